package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// UpgradeQuorum tells a node whose directory an earlier release wrote whether the others have been upgraded too.
// It writes no file.
type UpgradeQuorum struct {
	transport *rpc.Transport
	topology  *Map
	seeds     []MetadataNode
}

// NewUpgradeQuorum takes the Cluster, Transport, TopologyPath and Seeds of config. The transport then only exchanges greetings.
func NewUpgradeQuorum(config MemberConfig) *UpgradeQuorum {
	rows := config.Cluster.buildTopologyRows()
	if saved := readDeltaFile(config.TopologyPath); saved != nil {
		rows = saved.Rows
	}
	config.Transport.SetIdentity(rpc.Identity{Cluster: describeCluster(config.Cluster.buildSettings()), IsWaiting: true})
	return &UpgradeQuorum{config.Transport, new(Map).applyRows(0, rows), config.Seeds}
}

// Check succeeds if a compatible node has joined the cluster, or a majority of the control group's replicas are compatible.
func (q *UpgradeQuorum) Check() error {
	nodes := slices.Clone(q.topology.ListNodes(clusterpb.Role_ROLE_METADATA))
	for _, seed := range q.seeds {
		if row := seed.buildRow(); !slices.ContainsFunc(nodes, func(node *clusterpb.Node) bool { return node.Address == row.Address }) {
			nodes = append(nodes, row)
		}
	}
	identities, failures := make([]rpc.Identity, len(nodes)), make([]error, len(nodes))
	var probes sync.WaitGroup
	for index, node := range nodes {
		if peer := (rpc.Peer{ID: rpc.NodeID(node.Id), Name: node.Name, Site: node.Site, Address: node.Address}); peer.ID != q.transport.Self().ID {
			probes.Go(func() { identities[index], failures[index] = q.transport.ProbePeer(peer) })
		}
	}
	probes.Wait()
	replicas, answered := q.topology.GetReplicas(ControlGroup), map[rpc.NodeID]bool{}
	for index, node := range nodes {
		if failures[index] == nil && identities[index].HasJoined {
			return nil
		}
		if id := rpc.NodeID(node.Id); failures[index] == nil && slices.Contains(replicas, id) {
			answered[id] = true
		}
	}
	if 2*len(answered) > len(replicas) {
		return nil
	}
	return fmt.Errorf("%d of the control group's %d replicas run this release: %w",
		len(answered), len(replicas), cmp.Or(errors.Join(failures...), errors.New("no other is known")))
}
