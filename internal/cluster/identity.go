package cluster

// Copies, votes and heartbeats are addressed by a node's name alone, and keys by the shard count. So a member adopts no
// map of another cluster ID or shard count, and none under which another process has its name. It is refused instead.

import (
	"fmt"
	"time"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

// duplicateProbeInterval separates the probes of a member that sees heartbeats of another incarnation under its name.
const duplicateProbeInterval = time.Second

func describeCluster(settings *clusterpb.Settings) string {
	return fmt.Sprintf("cluster_id %s and shard_count %d", settings.GetClusterId(), settings.GetShardCount())
}

func (m *Member) announceIdentity(hasJoined bool) {
	m.transport.SetIdentity(rpc.Identity{Cluster: describeCluster(m.config.buildSettings()), Incarnation: m.incarnation, HasJoined: hasJoined})
}

// CheckNameUnused fails if another process answers at address under the name of transport's node.
func CheckNameUnused(transport *rpc.Transport, address string) error {
	if transport.FindDuplicate(address) {
		return rpc.Errorf(rpc.Conflict, "another process runs as node %q at %s; stop it, or choose another name", transport.Self().Name, address)
	}
	return nil
}

// checkIdentity decides whether the member may adopt next. It runs under updateMutex, and dials only if the node's address has changed.
func (m *Member) checkIdentity(next *Map) error {
	if actual, configured := describeCluster(next.settings), describeCluster(m.config.buildSettings()); actual != configured {
		return rpc.Errorf(rpc.Conflict, "the cluster has %s, and this node's %s has %s", actual, ConfigFileName, configured)
	}
	if err := next.checkVersion(m.self); err != nil {
		return err
	}
	row, current := next.GetNode(m.id), m.GetMap()
	// The registration refuses another name or site.
	if row.GetName() != m.self.Name || row.Site != m.self.Site || row.Address == m.self.Address {
		return nil
	}
	// Only a recovery brings an earlier address back. This process lacks what its successor has stored since, so it must not take the name again.
	if m.isRegistered() && m.isIdentityRegistered(current) && next.settings.GetRecoveryVersion() == current.settings.GetRecoveryVersion() {
		return rpc.Errorf(rpc.Conflict, "another process has registered as node %q at %s", row.Name, row.Address)
	}
	if row.Address == m.probedAddress {
		return nil
	}
	if err := CheckNameUnused(m.transport, row.Address); err != nil {
		return err
	}
	m.probedAddress = row.Address
	return nil
}

// refuseIdentity disconnects the node at once, because no peer may take it for the node of that name while it stops.
func (m *Member) refuseIdentity(err error) {
	m.recordRefusal(err)
	m.transport.Close()
}

// runDuplicateDetection stops a process whose address, such as a DNS name, now leads to its replacement.
func (m *Member) runDuplicateDetection() {
	for m.WaitUntil(m.ctx, func() bool { return m.IsLive(m.id) && m.GetNodeStatus(m.id).GetIncarnation() != m.incarnation }) {
		if err := CheckNameUnused(m.transport, m.self.Address); err != nil {
			m.refuseIdentity(err)
			return
		}
		if wait.Sleep(m.ctx, duplicateProbeInterval) != nil {
			return
		}
	}
}
