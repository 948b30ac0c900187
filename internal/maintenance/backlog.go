package maintenance

import (
	"context"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// Backlog is the maintenance that one storage node still needs.
type Backlog struct {
	// GarbageCount is the number of its copies in the shards' deletion queues.
	GarbageCount int64
	// The other fields come from its last heartbeat. PendingRepairCount is a lower bound while Reconciling is set.
	PendingRepairCount uint64
	Reconciling        bool
}

// GetBacklog returns the backlog of every storage node that is not removed. Its cost
// is proportional to the length of the deletion queues, and it needs a majority only.
func GetBacklog(ctx context.Context, objects *object.Service) (map[rpc.NodeID]Backlog, error) {
	var nodes []rpc.NodeID
	for _, node := range objects.Member.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE) {
		nodes = append(nodes, rpc.NodeID(node.Id))
	}
	garbageCounts, err := objects.Metadata.CountGarbage(ctx, nodes)
	if err != nil {
		return nil, err
	}
	backlog := map[rpc.NodeID]Backlog{}
	for _, node := range nodes {
		status := objects.Member.GetNodeStatus(node)
		backlog[node] = Backlog{garbageCounts[node], status.GetPendingRepairCount(), status.GetReconciling()}
	}
	return backlog, nil
}
