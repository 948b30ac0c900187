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

// listLostHolders returns each data site's dead or removed storage nodes, the shortest list first.
// A blob that has no copy on a live node has one in every list. It need not have one in a joining site, which is left out.
func (a *Administrator) listLostHolders(v view) (lists [][]rpc.NodeID) {
	for _, site := range v.GetDataSites() {
		lost := listStorageNodes(v.Map, func(node *clusterpb.Node) bool {
			return node.Site == site && !a.member.IsStoreLive(rpc.NodeID(node.Id))
		})
		if site != v.GetJoiningSite() {
			lists = append(lists, lost)
		}
	}
	slices.SortFunc(lists, func(first, second []rpc.NodeID) int { return len(first) - len(second) })
	return lists
}

// countBlobsWithoutLiveCopy returns a lower bound, which isExact if a sample was complete. It costs nothing while a data site has all its nodes.
func (a *Administrator) countBlobsWithoutLiveCopy(ctx context.Context, v view) (count int64, isExact bool) {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	for _, suspects := range a.listLostHolders(v) {
		if count, isExact = a.sampleCopies(ctx, v, suspects); count > 0 || isExact {
			break
		}
	}
	return count, isExact
}

func (a *Administrator) sampleCopies(ctx context.Context, v view, suspects []rpc.NodeID) (count int64, isExact bool) {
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
						!slices.ContainsFunc(record.Blob.Copies, func(stored *blobpb.Copy) bool { return a.member.IsStoreLive(rpc.NodeID(stored.Node)) }) {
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
