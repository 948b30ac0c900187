package cluster

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// ListNodesInMaintenance returns those that have not been removed.
func (m *Map) ListNodesInMaintenance() (ids []rpc.NodeID) {
	for _, node := range m.ListNodes(clusterpb.Role_ROLE_UNSPECIFIED) {
		if node.IsInMaintenance() && node.State != clusterpb.NodeState_NODE_STATE_REMOVED {
			ids = append(ids, rpc.NodeID(node.Id))
		}
	}
	return ids
}

// SetMaintenance starts, extends or ends the maintenance of nodes. A start fails with Stale if its check is outdated.
func (m *Member) SetMaintenance(ctx context.Context, change *clusterpb.MaintenanceChange) error {
	return m.execute(ctx, &clusterpb.Command{Operation: &clusterpb.Command_SetMaintenance{SetMaintenance: change}})
}

// setMaintenance keeps two operators from each stopping nodes that are safe to stop only without the other's.
func setMaintenance(m *Map, change *clusterpb.MaintenanceChange) (rows []*clusterpb.Row, err error) {
	if change.UntilUnixMs != 0 {
		checked := slices.Concat(change.Nodes, change.CheckedNodes)
		isUnchecked := func(id rpc.NodeID) bool { return !slices.Contains(checked, uint32(id)) }
		if change.BaseTopologyVersion != m.topologyVersion || slices.ContainsFunc(m.ListNodesInMaintenance(), isUnchecked) {
			return nil, rpc.Errorf(rpc.Stale, "the replicas or the nodes in maintenance have changed since the check")
		}
	}
	for _, id := range change.Nodes {
		node := proto.CloneOf(m.nodes[rpc.NodeID(id)])
		if node == nil {
			return nil, rpc.Errorf(rpc.Absent, "node %d does not exist", id)
		}
		if change.ExpiredUnixMs == 0 || node.MaintenanceUntilUnixMs <= change.ExpiredUnixMs {
			node.MaintenanceUntilUnixMs = change.UntilUnixMs
			rows = append(rows, newNodeRow(node))
		}
	}
	return rows, nil
}
