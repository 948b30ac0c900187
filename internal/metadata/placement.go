package metadata

// The topology fence. A mutation carries the placement epoch of the writer's map if that map allows
// its new copies, and zero otherwise. Only the shard rejects it, after it has checked for an earlier
// delivery, so a rejection is definitive. A writer that no change affects only needs the newer map.

import (
	"context"
	"errors"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/rpc"
)

// FencePlacement makes every shard reject the copies that were placed under an older topology than clusterMap's.
// A scan that starts afterwards sees every copy that clusterMap does not allow. It is idempotent.
func (c *Client) FencePlacement(ctx context.Context, clusterMap *cluster.Map) error {
	fence := &metadatapb.Mutation_FencePlacement{FencePlacement: clusterMap.GetPlacementEpoch()}
	_, err := c.applyToAllShards(ctx, &metadatapb.Mutation{Operation: fence}, directMajority)
	return err
}

func computePlacementEpoch(clusterMap *cluster.Map, mutation *metadatapb.Mutation) uint64 {
	epoch := clusterMap.GetPlacementEpoch()
	if epoch == 0 {
		return 0
	}
	if node := mutation.GetChangeCopy().GetAddNode(); node != 0 && clusterMap.AcceptsCopies(rpc.NodeID(node)) {
		return epoch
	}
	return computeCopiesEpoch(clusterMap, mutation.Bucket.GetId(), shard.GetNewBlob(mutation).GetCopies())
}

// computeCopiesEpoch returns the map's placement epoch if the map allows a new blob with these copies, and zero otherwise.
func computeCopiesEpoch(clusterMap *cluster.Map, bucketID uint64, copies []*blobpb.Copy) uint64 {
	var nodes []rpc.NodeID
	for _, blobCopy := range copies {
		if !clusterMap.AcceptsCopies(rpc.NodeID(blobCopy.Node)) {
			return 0
		}
		nodes = append(nodes, rpc.NodeID(blobCopy.Node))
	}
	if !clusterMap.HasCopiesInEachSite(bucketID, nodes) {
		return 0
	}
	return clusterMap.GetPlacementEpoch()
}

// applyMutation is sendAttempt under the topology fence. After ErrStalePlacement the member's map is fresh.
func (c *Client) applyMutation(ctx context.Context, ticket *Ticket, mutation *metadatapb.Mutation, mode delivery) (*metadatapb.Outcome, error) {
	mutation.PlacementEpoch = computePlacementEpoch(c.member.GetMap(), mutation)
	for {
		outcome, err := c.sendAttempt(ctx, ticket, mutation, mode)
		if !errors.Is(err, ErrStalePlacement) {
			return outcome, err
		}
		clusterMap, err := c.member.RefreshMap(ctx)
		if err != nil {
			return nil, err
		}
		switch epoch := computePlacementEpoch(clusterMap, mutation); {
		case epoch > mutation.PlacementEpoch:
			mutation.PlacementEpoch = epoch
		case epoch > 0 || clusterMap.GetPlacementEpoch() == 0:
			return nil, rpc.Errorf(rpc.NotReady, "shard %d is fenced beyond placement epoch %d of the current map", ticket.ID.Shard, epoch)
		default:
			return outcome, ErrStalePlacement
		}
	}
}
