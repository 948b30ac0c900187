package maintenance

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/maintenance/maintenancepb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// maxConcurrentSweeps bounds the nodes that classify all their copies at once.
const maxConcurrentSweeps = 32

// Collect deletes everything that can never be read again and compacts the live storage nodes, without
// delays or throttling. It expires the writers of nodes that refuse connections. It restores and moves no copy.
// deleteKept includes the copies that were kept at a restore and that no record references (see marks.go), and the superseded databases.
func Collect(ctx context.Context, objects *object.Service, deleteKept bool) (*api.CollectionReport, error) {
	clusterMap, err := objects.RefreshMap(ctx)
	if err != nil {
		return nil, err
	}
	member, transport := objects.Member, objects.Member.GetTransport()
	for _, site := range clusterMap.GetDataSites() {
		if !member.IsSiteReachable(site) {
			return nil, rpc.Errorf(rpc.SiteUnreachable, "site %q is unreachable, and a deletion needs both data sites", site)
		}
	}
	report, liveNodes := &api.CollectionReport{SkippedNodes: []string{}}, map[rpc.NodeID]*clusterpb.Node{}
	for _, node := range clusterMap.ListNodes(clusterpb.Role_ROLE_UNSPECIFIED) {
		switch id := rpc.NodeID(node.Id); {
		case node.State == clusterpb.NodeState_NODE_STATE_REMOVED:
		case member.IsLive(id):
			liveNodes[id] = node
		case node.HasRole(clusterpb.Role_ROLE_STORAGE):
			report.SkippedNodes = append(report.SkippedNodes, node.Name)
		}
	}
	err = forEachNode(liveNodes, func(id rpc.NodeID, node *clusterpb.Node) error {
		ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
		defer cancel()
		_, err := flushWriterMethod.Call(ctx, transport, id, &rpc.Empty{})
		return annotateWithNode(err, node)
	})
	if err != nil {
		return nil, err
	}

	var garbageCount, orphanCount, keptCount atomic.Int64
	shards, shardContext := errgroup.WithContext(ctx)
	for shardID := range objects.Metadata.GetShardCount() {
		shards.Go(func() error {
			ctx, cancel := context.WithTimeout(shardContext, passTimeout)
			defer cancel()
			writers := writerExpiry{objects: objects, shardID: shardID, requiresRefusal: true}
			if err := cmp.Or(writers.expireDeadWriters(ctx), emptyDeletedBuckets(ctx, objects, shardID, deleteKept)); err != nil {
				return err
			}
			count, err := drainGarbage(shardContext, objects, shardID)
			garbageCount.Add(count)
			return err
		})
	}
	if err := shards.Wait(); err != nil {
		return nil, err
	}

	sweeps, sweepContext := errgroup.WithContext(ctx)
	sweeps.SetLimit(maxConcurrentSweeps)
	for id, node := range liveNodes {
		if node.HasRole(clusterpb.Role_ROLE_STORAGE) {
			sweeps.Go(func() error {
				response, err := sweepMethod.Call(sweepContext, transport, id, &maintenancepb.SweepRequest{DeleteKept: deleteKept})
				orphanCount.Add(response.GetOrphanCount())
				keptCount.Add(response.GetKeptCount())
				return annotateWithNode(err, node)
			})
		}
	}
	if err := sweeps.Wait(); err != nil {
		return nil, err
	}
	report.GarbageCount, report.OrphanCount, report.KeptCount = garbageCount.Load(), orphanCount.Load(), keptCount.Load()
	return report, forEachNode(liveNodes, func(id rpc.NodeID, node *clusterpb.Node) (err error) {
		if deleteKept && node.HasRole(clusterpb.Role_ROLE_METADATA) {
			_, err = consensus.DeleteSupersededMethod.Call(ctx, transport, id, &rpc.Empty{})
		}
		return annotateWithNode(err, node)
	})
}

func annotateWithNode(err error, node *clusterpb.Node) error {
	if err != nil {
		return fmt.Errorf("node %s: %w", node.Name, err)
	}
	return nil
}
