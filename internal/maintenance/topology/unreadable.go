package topology

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// A status examines at most sampledCopyCount copies for each of maxSampleCount pairs of a lost node and a shard.
	sampledCopyCount = 1000
	maxSampleCount   = 64
)

// listSuspectHolders returns nodes of which one has a copy of every blob that has none on a live node.
func (a *Administrator) listSuspectHolders(v view) (suspects []rpc.NodeID) {
	// A blob need not have a copy in a joining site.
	for index, site := range slices.DeleteFunc(slices.Clone(v.GetDataSites()), func(site string) bool { return site == v.GetJoiningSite() }) {
		var lost, removed []rpc.NodeID
		for _, node := range v.ListNodes(clusterpb.Role_ROLE_STORAGE) {
			switch id := rpc.NodeID(node.Id); {
			case node.Site != site:
			case node.State == clusterpb.NodeState_NODE_STATE_REMOVED:
				removed = append(removed, id)
			case !a.member.IsLive(id):
				lost = append(lost, id)
			}
		}
		if lost = append(lost, removed...); index == 0 || len(lost) < len(suspects) {
			suspects = lost
		}
	}
	return suspects
}

// countBlobsWithoutLiveCopy returns a lower bound, which isExact if the sample was complete. It costs nothing while a data site has all its nodes.
func (a *Administrator) countBlobsWithoutLiveCopy(ctx context.Context, v view) (count int64, isExact bool) {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	suspects := a.listSuspectHolders(v)
	var found, sampleCount atomic.Int64
	var isPartial atomic.Bool
	var samples errgroup.Group
	for shardID := range v.GetShardCount() {
		samples.Go(func() error {
			for _, node := range suspects {
				if sampleCount.Load() >= maxSampleCount {
					isPartial.Store(true)
					return nil
				}
				records, err := a.objects.Metadata.ListCopies(ctx, shardID, node, nil, sampledCopyCount)
				if err != nil {
					return err
				}
				if len(records) > 0 {
					sampleCount.Add(1)
				}
				if len(records) >= sampledCopyCount {
					isPartial.Store(true)
				}
				for _, record := range records {
					// A blob with several suspect holders counts at the first of them.
					first := slices.IndexFunc(record.Blob.Copies, func(stored *blobpb.Copy) bool { return slices.Contains(suspects, rpc.NodeID(stored.Node)) })
					if first >= 0 && rpc.NodeID(record.Blob.Copies[first].Node) == node &&
						!slices.ContainsFunc(record.Blob.Copies, func(stored *blobpb.Copy) bool { return a.member.IsLive(rpc.NodeID(stored.Node)) }) {
						found.Add(1)
					}
				}
			}
			return nil
		})
	}
	err := samples.Wait()
	return found.Load(), err == nil && !isPartial.Load()
}
