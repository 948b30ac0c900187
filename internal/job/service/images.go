package service

import (
	"context"
	"errors"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job/imagestore"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/shell"
	"github.com/mobula-store/mobula/internal/rpc"
)

// resolveImage adds the image that reference selects to the plan and its snapshot. The plan gets no read scope for it,
// so neither a removal nor the end of a share stops a job that has been submitted.
func (s *Service) resolveImage(
	ctx context.Context,
	user *clusterpb.User,
	reference string,
	resolved *resolvedSpec,
) error {
	image, err := s.images.Resolve(ctx, user, reference)
	if err != nil || image.Digest == "" {
		return err
	}
	plan := resolved.plan
	plan.Images, plan.Buckets = append(plan.Images, image), append(plan.Buckets, cluster.NewImageBucket(image.BucketId))
	key := jobplan.NewNamedKey(plan, image.BucketId, image.Key)
	key.LookupOnly = true
	resolved.snapshot.Keys = append(resolved.snapshot.Keys, key)
	if image.LacksBash {
		return checkPlainCommands(plan)
	}
	return nil
}

func checkPlainCommands(plan *jobpb.Plan) error {
	var commands []string
	if plan.Init != "" {
		commands = append(commands, plan.Init)
	}
	for _, stage := range plan.Stages {
		commands = append(commands, stage.Commands...)
	}
	for _, command := range commands {
		// An interactive shell has the command bash.
		if parsed, err := shell.Parse(command); err != nil || parsed.GetPipeline() == nil || command == "bash" {
			return rpc.Errorf(
				rpc.Invalid,
				"image %s has no bash, so it runs only a plain pipeline of programs, which %.200q is not",
				formatImage(plan),
				command,
			)
		}
	}
	return nil
}

// checkPinnedImages fails if an image was removed between its resolution and the snapshot.
func (s *Service) checkPinnedImages(ctx context.Context, plan *jobpb.Plan) error {
	for _, image := range plan.Images {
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

// formatStoredImage is formatImage, but empty for the host.
func formatStoredImage(plan *jobpb.Plan) string {
	if jobplan.GetImage(plan) == nil {
		return ""
	}
	return formatImage(plan)
}
