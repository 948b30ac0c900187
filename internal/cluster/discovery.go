package cluster

// The control group moves, so the static configuration may no longer name its replicas. A node that
// reaches none asks every metadata node that it knows, and its seeds, for a newer topology. It also
// saves the topology, so that a whole cluster can restart. Such a topology is a hint: it selects whom
// to call and which replicas to start, and never what to delete or when a write is durable.
//
//	topology file: format 1, one byte | CRC-32 of the rest, big-endian | clusterpb.MapDelta

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/durable"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	topologyFileFormat      = 1
	topologyFileHeaderBytes = 5
	discoveryInterval       = time.Second
	// maxAskedPeerCount bounds the nodes, besides seeds and metadata nodes, that one round asks.
	maxAskedPeerCount = 16
)

var readTopologyMethod = rpc.NewMethod[clusterpb.MapCursor, clusterpb.MapDelta]("cluster.ReadTopology", rpc.Control).
	ForJoiningNodes()

// GetTopology returns the map with the newest settings, groups and metadata nodes that this node has seen. It may lack other rows.
func (m *Member) GetTopology() *Map {
	current := m.GetMap()
	if hint := m.topologyHint.Load(); hint != nil && hint.topologyVersion > current.topologyVersion {
		return hint
	}
	return current
}

// GetMapWithTopology returns the cached map, with the rows of GetTopology in place of its older ones.
func (m *Member) GetMapWithTopology() *Map {
	topology, current := m.GetTopology(), m.GetMap()
	if topology.topologyVersion <= current.topologyVersion {
		return current
	}
	merged := current.applyRows(current.version, topology.buildTopologyDelta().Rows)
	merged.topologyVersion = topology.topologyVersion
	return merged
}

func (m *Map) buildTopologyDelta() *clusterpb.MapDelta {
	rows := []*clusterpb.Row{newSettingsRow(m.settings)}
	for id, group := range m.groups {
		rows = append(rows, newGroupRow(&clusterpb.Group{
			Id: uint32(id), InitialVoters: rpc.ConvertIDs[uint32](group.initialVoters), Replicas: rpc.ConvertIDs[uint32](group.replicas),
		}))
	}
	for _, node := range m.ListNodes(clusterpb.Role_ROLE_METADATA) {
		rows = append(rows, newNodeRow(node))
	}
	return &clusterpb.MapDelta{Version: m.topologyVersion, Rows: rows}
}

func (m *Member) adoptTopology(delta *clusterpb.MapDelta) {
	m.updateMutex.Lock()
	defer m.updateMutex.Unlock()
	if delta.Version <= m.GetTopology().topologyVersion {
		return
	}
	hint := new(Map).applyRows(0, delta.Rows)
	if hint.GetClusterID() != m.config.ClusterID {
		return
	}
	if err := m.checkIdentity(hint); err != nil {
		m.refuseIdentity(err)
		return
	}
	hint.topologyVersion = delta.Version
	for _, node := range hint.nodes {
		m.setPeer(node)
	}
	m.updateHistory(hint)
	m.topologyHint.Store(hint)
	m.changed.broadcast()
}

// updateHistory tells the transport of a site removal, and saves it, before the node can act on it.
// So a node that has confirmed a write in one site alone never joins a half that lacks it, even after a restart.
func (m *Member) updateHistory(topology *Map) {
	if topology.topologyVersion <= m.historyVersion {
		return
	}
	m.historyVersion = topology.topologyVersion
	history := rpc.History{Epoch: topology.settings.GetRecoveryVersion()}
	if sites := topology.GetDataSites(); len(sites) == 1 {
		history.SoleSite, history.PlacementEpoch = sites[0], topology.GetPlacementEpoch()
		history.ReturnEpoch, history.ReturnPlacementEpoch = topology.settings.SiteReturnRecoveryVersion, topology.settings.SiteReturnPlacementEpoch
	}
	if history != m.transport.GetHistory() {
		m.saveTopology(topology)
		m.transport.SetHistory(history)
	}
}

func (m *Member) setPeer(node *clusterpb.Node) {
	if id := rpc.NodeID(node.Id); id != m.id {
		m.transport.SetPeer(rpc.Peer{
			ID: id, Name: node.Name, Site: node.Site, Address: node.Address,
			IsControlPlane: IsControlPlane(node.Roles), IsRemoved: node.State == clusterpb.NodeState_NODE_STATE_REMOVED,
		})
	}
}

// readDeltaFile returns nil for an absent, unreadable or damaged file, which the next save replaces.
func readDeltaFile(path string) *clusterpb.MapDelta {
	content, _ := os.ReadFile(path)
	if delta := new(clusterpb.MapDelta); len(content) > topologyFileHeaderBytes && content[0] == topologyFileFormat &&
		binary.BigEndian.Uint32(content[1:]) == crc32.ChecksumIEEE(content[topologyFileHeaderBytes:]) &&
		delta.UnmarshalVT(content[topologyFileHeaderBytes:]) == nil {
		return delta
	}
	return nil
}

func writeDeltaFile(path string, delta *clusterpb.MapDelta) error {
	payload, err := delta.MarshalVT()
	if err != nil {
		return err
	}
	header := binary.BigEndian.AppendUint32([]byte{topologyFileFormat}, crc32.ChecksumIEEE(payload))
	return durable.ReplaceFile(vfs.Default, path, append(header, payload...))
}

// prepareDiscovery loads the saved topology, unless it is absent or damaged, and serves the node's own.
func (m *Member) prepareDiscovery(seeds []MetadataNode) error {
	if delta := readDeltaFile(m.topologyPath); delta != nil {
		if m.adoptTopology(delta); m.refusal != nil {
			return m.refusal
		}
	}
	for _, seed := range seeds {
		row := seed.buildRow()
		if err := validateNode(row, m.config.buildSettings()); err != nil {
			return err
		}
		m.setPeer(row)
		m.seeds = append(m.seeds, rpc.NodeID(row.Id))
	}
	readTopologyMethod.HandleInline(m.transport, func(_ rpc.NodeID, cursor *clusterpb.MapCursor, reply func(*clusterpb.MapDelta, error)) {
		if topology := m.GetTopology(); topology.topologyVersion > cursor.Version {
			reply(topology.buildTopologyDelta(), nil)
		} else {
			reply(&clusterpb.MapDelta{}, nil)
		}
	})
	return nil
}

// saveTopology skips a topology that is no newer than the saved one. runDiscovery repeats a failed save.
func (m *Member) saveTopology(topology *Map) {
	m.saveMutex.Lock()
	defer m.saveMutex.Unlock()
	if m.topologyPath == "" || topology.topologyVersion <= m.savedTopologyVersion {
		return
	}
	if err := writeDeltaFile(m.topologyPath, topology.buildTopologyDelta()); err != nil {
		m.logger.Debug("saving the topology failed", "error", err)
		return
	}
	m.savedTopologyVersion = topology.topologyVersion
}

func (m *Member) runDiscovery() {
	for wait.Pause(m.ctx, m.computeAlignedDelay(discoveryInterval)); m.ctx.Err() == nil; wait.Pause(m.ctx, m.computeAlignedDelay(discoveryInterval)) {
		if err := m.transport.GetClusterMismatch(); err != nil && !m.isRegistered() {
			m.refuseIdentity(fmt.Errorf("%w; install the %s with which the cluster was created", err, ConfigFileName))
		}
		topology := m.GetTopology()
		m.saveTopology(topology)
		if m.isControlGroupReachable() {
			continue
		}
		candidates := slices.Clone(m.seeds)
		for _, node := range topology.ListNodes(clusterpb.Role_ROLE_METADATA) {
			candidates = append(candidates, rpc.NodeID(node.Id))
		}
		// After the loss of every metadata disk, only the nodes that keep calling this one know where the groups were.
		if m.GetMap().version == 0 && m.self.HasRole(clusterpb.Role_ROLE_METADATA) {
			peers := slices.DeleteFunc(m.transport.ListPeers(), func(id rpc.NodeID) bool { return slices.Contains(candidates, id) })
			rand.Shuffle(len(peers), func(first, second int) { peers[first], peers[second] = peers[second], peers[first] })
			candidates = append(candidates, peers[:min(len(peers), maxAskedPeerCount)]...)
		}
		for _, node := range candidates {
			readTopologyMethod.Start(m.transport, node, &clusterpb.MapCursor{Version: topology.topologyVersion}, func(delta *clusterpb.MapDelta, err error) {
				if err == nil && delta.Version > 0 {
					go m.adoptTopology(delta)
				}
			})
		}
	}
}

func (m *Member) isControlGroupReachable() bool {
	m.refreshes.mutex.Lock()
	lastError := m.refreshes.lastError
	m.refreshes.mutex.Unlock()
	if lastError != nil {
		m.refreshes.joinNext() // A success clears the error.
	}
	m.heartbeats.mutex.Lock()
	defer m.heartbeats.mutex.Unlock()
	return m.isRegistered() && lastError == nil && m.heartbeats.selector.isResponsive(m.heartbeats.selector.source)
}
