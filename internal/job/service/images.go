package service

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job/imagestore"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/shell"
	"github.com/mobula-store/mobula/internal/rpc"
)

// getJobImage returns the reference of the job's own image. A job whose phases all have theirs needs no default image.
func getJobImage(spec *api.JobSpec) string {
	usesJobImage := spec.Init != "" || slices.ContainsFunc(spec.Phases, func(phase api.Phase) bool { return phase.Image == "" })
	if usesJobImage {
		return spec.Image
	}
	return cmp.Or(spec.Image, spec.Phases[0].Image)
}

// resolveImages adds the images of the job and of its phases to the plan and its snapshot. The plan gets no read scope
// for them, so neither a removal nor the end of a share stops a job that has been submitted.
func (s *Service) resolveImages(ctx context.Context, user *clusterpb.User, spec *api.JobSpec, resolved *resolvedSpec) error {
	plan := resolved.plan
	if err := s.setImages(ctx, user, spec, plan); err != nil {
		return err
	}
	for _, image := range jobplan.ListImages(plan) {
		if jobplan.GetBucket(plan, image.BucketId) == nil {
			plan.Buckets = append(plan.Buckets, cluster.NewImageBucket(image.BucketId))
		}
		key := jobplan.NewNamedKey(plan, image.BucketId, image.Key)
		key.LookupOnly = true
		resolved.snapshot.Keys = append(resolved.snapshot.Keys, key)
	}
	if plan.Init != "" {
		if err := checkCommandRuns(plan.Init, jobplan.GetImage(plan)); err != nil {
			return err
		}
	}
	for index, phase := range spec.Phases {
		if err := checkCommandRuns(phase.Command, jobplan.GetPhaseImage(plan, uint32(index))); err != nil {
			return err
		}
	}
	return nil
}

// setImages resolves each reference once, so all its uses get one version.
func (s *Service) setImages(ctx context.Context, user *clusterpb.User, spec *api.JobSpec, plan *jobpb.Plan) error {
	image, err := s.images.Resolve(ctx, user, getJobImage(spec))
	if err != nil {
		return err
	}
	if image.Digest != "" {
		plan.Images = []*clusterpb.Image{image}
	}
	imageByReference := map[string]*clusterpb.Image{getJobImage(spec): image}
	for index, phase := range spec.Phases {
		if phase.Image == "" {
			continue
		}
		if imageByReference[phase.Image] == nil {
			if imageByReference[phase.Image], err = s.images.Resolve(ctx, user, phase.Image); err != nil {
				return err
			}
		}
		plan.PhaseSettings[index].Image = imageByReference[phase.Image]
	}
	return nil
}

// checkCommandRuns fails if command needs bash and image lacks it.
func checkCommandRuns(command string, image *clusterpb.Image) error {
	if !image.GetLacksBash() {
		return nil
	}
	// An interactive shell has the command bash.
	if parsed, err := shell.Parse(command); err != nil || parsed.GetPipeline() == nil || command == "bash" {
		return rpc.Errorf(rpc.Invalid, "image %s has no bash, so it runs only a plain pipeline of programs, which %.200q is not",
			imagestore.FormatReference(image), command)
	}
	return nil
}

// checkPinnedImages fails if an image was removed between its resolution and the snapshot.
func (s *Service) checkPinnedImages(ctx context.Context, plan *jobpb.Plan) error {
	for _, image := range jobplan.ListImages(plan) {
		if _, err := jobplan.GetPinnedImage(ctx, s.objects.Metadata, plan, image); errors.Is(err, jobplan.ErrImageNotPinned) {
			return s.images.ExplainMissingObject(ctx, image)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// formatImage returns the reference of the job's image, as its submitter writes it.
func formatImage(plan *jobpb.Plan) string { return imagestore.FormatReference(jobplan.GetImage(plan)) }

// formatStoredImage returns the reference of image, or "" for the host.
func formatStoredImage(image *clusterpb.Image) string {
	if image.GetDigest() == "" {
		return ""
	}
	return imagestore.FormatReference(image)
}
