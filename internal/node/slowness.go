package node

import (
	"slices"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

func (n *Node) fillLatencies(status *clusterpb.NodeStatus) {
	status.SyncMilliseconds = max(n.raftSyncs.GetMilliseconds(), n.blobSyncs.GetMilliseconds())
	if role := n.metadataRole.Load(); role != nil {
		status.HasLateTicks = role.host.HasLateTicks()
		status.LateTicksHaveEnded = status.HasLateTicks && !role.host.IsOutlier()
	}
}

// shedsClients reports whether this gateway is slow or has lost a route, and its site has one in good order. A slow disk, or late ticks of
// its Raft loop, do not delay its requests more than another gateway's.
func (n *Node) shedsClients() bool {
	self := n.transport.Self()
	if !n.transport.IsSlow(self.ID) {
		return false
	}
	slowness := n.Member.GetSlowness(self.ID)
	if (slowness == clusterpb.Slowness_SLOWNESS_DISK || slowness == clusterpb.Slowness_SLOWNESS_LATE_TICKS) && n.checkRoutes() == nil {
		return false
	}
	return slices.ContainsFunc(n.Member.GetMap().ListNodes(clusterpb.Role_ROLE_GATEWAY), func(other *clusterpb.Node) bool {
		id := rpc.NodeID(other.Id)
		return other.Site == self.Site && n.Member.IsLive(id) && !n.Member.IsSlow(id)
	})
}
