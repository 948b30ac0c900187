package service

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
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

// imageSet has the version that each reference of a specification selects, so all uses of a reference get one version.
type imageSet map[string]*clusterpb.Image

// resolveImages adds the versions that images lacks. It continues after an error that is not transient, and returns the first.
func (s *Service) resolveImages(ctx context.Context, user *clusterpb.User, spec *api.JobSpec, images imageSet) (firstErr error) {
	references := []string{getJobImage(spec)}
	for _, phase := range spec.Phases {
		references = append(references, cmp.Or(phase.Image, references[0]))
	}
	for _, reference := range references {
		if _, isResolved := images[reference]; isResolved {
			continue
		}
		image, err := s.images.Resolve(ctx, user, reference)
		if rpc.IsTransient(err) {
			return err
		}
		if firstErr = cmp.Or(firstErr, err); err != nil {
			image = nil
		}
		images[reference] = image
	}
	return firstErr
}

// addImages adds the images of the job and of its phases to the plan and its snapshot. The plan gets no read scope
// for them, so neither a removal nor the end of a share stops a job that has been submitted.
func (r *resolvedSpec) addImages(spec *api.JobSpec, images imageSet) {
	plan := r.plan
	if image := images[getJobImage(spec)]; image.GetDigest() != "" {
		plan.Images = []*clusterpb.Image{image}
	}
	for index, phase := range spec.Phases {
		if phase.Image != "" {
			plan.PhaseSettings[index].Image = images[phase.Image]
		}
	}
	for _, image := range jobplan.ListImages(plan) {
		if jobplan.GetBucket(plan, image.BucketId) == nil {
			plan.Buckets = append(plan.Buckets, cluster.NewImageBucket(image.BucketId))
		}
		key := jobplan.NewNamedKey(plan, image.BucketId, image.Key)
		key.LookupOnly = true
		r.snapshot.Keys = append(r.snapshot.Keys, key)
	}
}

// checkCommandsRun is checkCommandRuns for the init command and each phase.
func checkCommandsRun(spec *api.JobSpec, plan *jobpb.Plan) error {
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

// checkPinnedImages fails if an image was removed between its resolution and the snapshot, unless queued, the plan that the
// job has had in the queue, pins it. It then sets the plan's ImagePlan. queued may be nil.
func (s *Service) checkPinnedImages(ctx context.Context, plan, queued *jobpb.Plan) error {
	for _, image := range jobplan.ListImages(plan) {
		_, err := jobplan.GetPinnedImage(ctx, s.objects.Metadata, plan, image)
		// Version 4 would release the snapshot as abandoned.
		if errors.Is(err, jobplan.ErrImageNotPinned) && queued.GetSnapshotId() != "" && format.GetActive() >= format.Version5 {
			plan.ImagePlan = newImagePlan(queued, jobplan.ListImages(queued)...)
			_, err = jobplan.GetPinnedImage(ctx, s.objects.Metadata, plan, image)
		}
		if errors.Is(err, jobplan.ErrImageNotPinned) {
			return s.images.ExplainMissingObject(ctx, image)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// newImagePlan returns a Plan.ImagePlan for images, which the snapshot of owner pins.
func newImagePlan(owner *jobpb.Plan, images ...*clusterpb.Image) *jobpb.Plan {
	return &jobpb.Plan{SnapshotId: owner.SnapshotId, SnapshotIndexes: owner.SnapshotIndexes, Buckets: owner.Buckets, Images: images}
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
