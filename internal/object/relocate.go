package object

import (
	"context"
	"errors"
	"slices"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// retryStalePlacement continues a commit whose proposal ended with err. While the shard rejects the placement
// of stored, it adds the copies that the current map requires, updates stored.Copies and proposes again.
func (c *copySet) retryStalePlacement(ctx context.Context, err error, stored *blobpb.Blob, propose func(context.Context, *metadatapb.BucketRef) error) error {
	for errors.Is(err, metadata.ErrStalePlacement) {
		if err := c.relocateBlob(ctx, stored); err != nil {
			return err
		}
		err = c.service.WithBucket(ctx, c.bucket, propose)
	}
	return err
}

// relocateBlob completes the durable copies under the current map, and updates stored.Copies.
func (c *copySet) relocateBlob(ctx context.Context, stored *blobpb.Blob) error {
	ctx, cancel := withTransferTimeout(ctx, stored.Size, c.reachesStorageNodes)
	defer cancel()
	relocated, err := c.replicateMissing(ctx, stored.Size, stored.Checksum)
	if err == nil {
		// The earlier copies stay: a delivery from before a fence may have linked them.
		stored.Copies, c.proposed = relocated.Copies, slices.Concat(c.proposed, relocated.Copies)
	}
	return err
}

// commitComposed runs propose, which links stored, under the current bucket generation and topology.
func commitComposed(ctx context.Context, c *copySet, stored *blobpb.Blob, propose func(context.Context, *metadatapb.BucketRef) (*metadatapb.Object, error)) (object *metadatapb.Object, err error) {
	proposeObject := func(ctx context.Context, ref *metadatapb.BucketRef) (err error) {
		object, err = propose(ctx, ref)
		return err
	}
	err = c.retryStalePlacement(ctx, c.service.WithBucket(ctx, c.bucket, proposeObject), stored, proposeObject)
	return object, err
}

// reachesStorageNodes reports whether each data site has a live storage node to which no connection of this node has failed.
// A removed site follows the witness, so its liveness table alone would not show a cut.
func (c *copySet) reachesStorageNodes() bool {
	member, reachedSites := c.service.Member, map[string]bool{}
	for _, node := range member.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE) {
		if id := rpc.NodeID(node.Id); member.IsLive(id) && !member.GetTransport().HasFailed(id) {
			reachedSites[node.Site] = true
		}
	}
	return !slices.ContainsFunc(member.GetMap().GetDataSites(), func(site string) bool { return !reachedSites[site] })
}
