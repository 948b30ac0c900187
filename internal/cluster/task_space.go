package cluster

// Task outputs leave part of each store to clients' writes. A store enforces that for each chunk of a large copy, so
// it bounds all running tasks together. Small copies follow the nodes' last reports. See journal/job-space.md.

import (
	"slices"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// clientReservePercent is that part, of the space which the store can use.
const clientReservePercent = 5

// ComputeClientReserve returns the free bytes of a node that task outputs must leave.
func ComputeClientReserve(status *clusterpb.NodeStatus) int64 {
	return int64(status.GetStoredBytes()+status.GetFreeBytes()) / 100 * clientReservePercent
}

// CheckTaskSpace fails with NoSpace if a data site has live nodes, and all of them have reached their client reserve.
func (m *Member) CheckTaskSpace() error {
	placement := m.view.Load().placement
	targets := placement.getTargets()
	isLive := func(index int32) bool { return targets[index].live }
	hasSpace := func(index int32) bool { return isLive(index) && targets[index].taskOutputBytes > 0 }
	for _, site := range placement.getCopysets().sites {
		if !slices.ContainsFunc(site.nodes, hasSpace) && slices.ContainsFunc(site.nodes, isLive) {
			return rpc.Errorf(rpc.NoSpace, "site %q is out of space for task outputs, which leave %d%% of each node free",
				site.name, clientReservePercent)
		}
	}
	return nil
}
