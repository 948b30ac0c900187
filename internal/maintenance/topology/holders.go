package topology

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/rpc"
)

// maxConcurrentIndexReads bounds the calls of countReferencedCopies.
const maxConcurrentIndexReads = 64

// listStorageNodes returns the storage nodes for which isSelected holds, the removed ones included.
func listStorageNodes(clusterMap *cluster.Map, isSelected func(*clusterpb.Node) bool) (nodes []rpc.NodeID) {
	for _, node := range clusterMap.ListNodes(clusterpb.Role_ROLE_UNSPECIFIED) {
		if node.HasRole(clusterpb.Role_ROLE_STORAGE) && isSelected(node) {
			nodes = append(nodes, rpc.NodeID(node.Id))
		}
	}
	return nodes
}

// countReferencedCopies counts the records that name each of nodes, up to limit in each shard. It omits the nodes that none names.
func countReferencedCopies(ctx context.Context, records *metadata.Client, nodes []rpc.NodeID, limit int) (map[rpc.NodeID]uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, QuorumTimeout)
	defer cancel()
	var mutex sync.Mutex
	counts := map[rpc.NodeID]uint64{}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentIndexReads)
	for _, node := range nodes {
		for shardID := range records.GetShardCount() {
			reads.Go(func() error {
				page, err := records.ListCopies(ctx, shardID, node, nil, limit)
				if len(page) > 0 {
					mutex.Lock()
					defer mutex.Unlock()
					counts[node] += uint64(len(page))
				}
				return err
			})
		}
	}
	return counts, reads.Wait()
}

// isReconciling reports whether a storage node has yet to compare its disk with the records, since its start or since a shard's recovery.
func isReconciling(status *clusterpb.NodeStatus, generationSum uint64) bool {
	return status.GetReconciling() || status.GetReconciledGenerationSum() < generationSum
}

// sumShardGenerations counts the forced recoveries and restores of the shards that have a leader.
func (v View) sumShardGenerations() (generationSum uint64) {
	for shardID := range v.GetShardCount() {
		generation, _ := consensus.SplitTerm(v.FindLeader(cluster.GetShardGroup(shardID)).GetTerm())
		generationSum += generation
	}
	return generationSum
}

// unconfirmedHolders are the storage nodes that records name, and whose heartbeats say nothing of the copies that they lack.
type unconfirmedHolders struct {
	removed, reconciling map[rpc.NodeID]uint64
}

func (a *Administrator) findUnconfirmedHolders(ctx context.Context, v View) (holders unconfirmedHolders, err error) {
	if holders.removed, err = countReferencedCopies(ctx, a.objects.Metadata, listStorageNodes(v.Map, isRemoved), sampledCopyCount); err != nil {
		return holders, err
	}
	generationSum := v.sumShardGenerations()
	holders.reconciling, err = countReferencedCopies(ctx, a.objects.Metadata, listStorageNodes(v.Map, func(node *clusterpb.Node) bool {
		status := a.member.GetNodeStatus(rpc.NodeID(node.Id))
		return a.member.IsStoreLive(rpc.NodeID(node.Id)) && isReconciling(status, generationSum) && status.GetPendingRepairCount() == 0
	}), 1)
	return holders, err
}

func (h unconfirmedHolders) annotateNode(id rpc.NodeID, node *api.NodeStatus) {
	if node.State == api.StateRemoved {
		node.PendingRepairCount, node.SourcelessRepairCount = h.removed[id], 0
	} else if h.reconciling[id] > 0 && node.Problem == "" {
		node.Problem = "the copies have not been checked since a start or a recovery on"
	}
}
