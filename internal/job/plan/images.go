package plan

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// ErrImageNotPinned means that the image did not exist when the snapshot was taken.
var ErrImageNotPinned = errors.New("the snapshot lacks the image")

// GetImage returns the image in which the plan's commands run, or nil for the host.
func GetImage(plan *jobpb.Plan) *clusterpb.Image {
	if len(plan.GetImages()) == 0 {
		return nil
	}
	return plan.Images[0]
}

// GetImageOwner returns the plan whose snapshot pins one of plan's images: its ImagePlan, or else itself.
func GetImageOwner(plan *jobpb.Plan, image *clusterpb.Image) *jobpb.Plan {
	isSameObject := func(other *clusterpb.Image) bool {
		return other.BucketId == image.GetBucketId() && other.Key == image.GetKey()
	}
	if slices.ContainsFunc(plan.ImagePlan.GetImages(), isSameObject) {
		return plan.ImagePlan
	}
	return plan
}

// GetPinnedImage returns the object of one of the plan's images, with its current copies.
func GetPinnedImage(
	ctx context.Context, records *metadata.Client, plan *jobpb.Plan, image *clusterpb.Image,
) (*metadatapb.PinnedObject, error) {
	plan = GetImageOwner(plan, image)
	pinned, err := GetPinnedObjects(ctx, records, plan, NewNamedKey(plan, image.BucketId, image.Key))
	if err != nil {
		return nil, err
	}
	if pinned[0].Object == nil {
		return nil, fmt.Errorf("%w: %s@%s", ErrImageNotPinned, image.Name, image.Digest)
	}
	return pinned[0], nil
}
