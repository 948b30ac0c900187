package cluster

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/pki"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

// MemberConfig configures a Member.
type MemberConfig struct {
	Cluster *Config
	// Transport supplies the node's name and site.
	Transport *rpc.Transport
	// Address is the HOST:PORT that other nodes dial.
	Address string
	Roles   []clusterpb.Role
	// Rack is optional.
	Rack string
	// The resources available to tasks. All are zero if the node runs none.
	TaskMillicores, TaskMemoryBytes, TaskDiskBytes uint64
	// Version names the node's build in its row.
	Version string
	Logger  *slog.Logger
	// Keyring seals secret keys on a metadata node, and opens them on a gateway.
	Keyring *pki.Keyring
	// TopologyPath, if set, is the file in which the node saves the location of the Raft groups.
	TopologyPath string
	// KnownMapPath, if set, is the file in which a gateway saves the rows that amend a restored backup.
	KnownMapPath string
	// AuditStartUnixMs identifies a gateway's audit log.
	AuditStartUnixMs int64
	// Seeds are further nodes that can tell that location.
	Seeds []MetadataNode
	// DisableWarming opens no connection in advance, or to check a route. It lets 1,000 members fit in one test process.
	DisableWarming bool
}

// Member is a node's view of the cluster. It registers the node, sends its
// heartbeats, follows the map and keeps the transport's peer addresses current.
// All methods are safe for concurrent use, and the getters take no lock.
type Member struct {
	config       *Config
	id           rpc.NodeID
	self         *clusterpb.Node
	incarnation  uint64
	creationTime time.Time
	// withCredentials is set on the nodes that authenticate users or act for them.
	withCredentials bool
	keyring         *pki.Keyring
	disableWarming  bool
	transport       *rpc.Transport
	router          *consensus.Router
	logger          *slog.Logger

	// updatedRow is self after SetTaskResources.
	updatedRow atomic.Pointer[clusterpb.Node]

	view atomic.Pointer[view]
	// earlierEpochVersion is the highest map version of an earlier recovery epoch that this process has seen.
	// It is 0 unless the process has made a linearizable read in such an epoch.
	earlierEpochVersion atomic.Uint64
	// updateMutex serializes the replacements of view.
	updateMutex sync.Mutex
	changed     signal

	// topologyHint is a topology from a peer or from topologyPath. See discovery.go.
	topologyHint               atomic.Pointer[Map]
	topologyPath, knownMapPath string
	// savedTopologyVersion belongs to saveMutex.
	savedTopologyVersion uint64
	saveMutex            sync.Mutex
	// historyVersion is the topology version behind the transport's history. It belongs to updateMutex.
	historyVersion uint64
	seeds          []rpc.NodeID
	// probedAddress is an earlier address of this node at which no process has answered. It belongs to updateMutex.
	probedAddress string

	// onceUnassigned is a set of consensus.GroupID, for HostReport.once_unassigned_groups.
	onceUnassigned sync.Map

	// These are the results of runRouteChecks. unreachableSite holds a string.
	unreachableSite atomic.Value
	reachesAllSites atomic.Bool

	heartbeats heartbeatSender
	refreshes  refreshQueue
	confirmed  consensus.ConfirmedEntry

	// registered is closed after the first registration, and refused after refusal has been set.
	registered, refused chan struct{}
	refusal             error
	refuseOnce          sync.Once

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// view is an immutable snapshot of everything that a Member knows.
type view struct {
	clusterMap     *Map
	nodes          map[rpc.NodeID]liveness
	reachableSites map[string]bool
	placement      *placement
}

// NewMember returns a Member that holds the static configuration. Before Start, it only checks that no process runs at an earlier address of the node.
func NewMember(config MemberConfig) (*Member, error) {
	peer := config.Transport.Self()
	self := &clusterpb.Node{
		Id: uint32(peer.ID), Name: peer.Name, Site: peer.Site, Address: config.Address, Version: config.Version,
		Rack: config.Rack, NewestVersion: format.Current, AuditStartUnixMs: config.AuditStartUnixMs,
		Roles:          slices.Compact(slices.Sorted(slices.Values(config.Roles))),
		TaskMillicores: config.TaskMillicores, TaskMemoryBytes: config.TaskMemoryBytes, TaskDiskBytes: config.TaskDiskBytes,
	}
	if err := validateNode(self, config.Cluster.buildSettings()); err != nil {
		return nil, err
	}
	m := &Member{
		config: config.Cluster, id: peer.ID, self: self, incarnation: rand.Uint64(), creationTime: time.Now(),
		withCredentials: self.HasRole(clusterpb.Role_ROLE_GATEWAY) || self.HasRole(clusterpb.Role_ROLE_SCHEDULER),
		transport:       config.Transport, logger: config.Logger, topologyPath: config.TopologyPath, knownMapPath: config.KnownMapPath, keyring: config.Keyring,
		registered: make(chan struct{}), refused: make(chan struct{}), disableWarming: config.DisableWarming,
	}
	if m.logger == nil {
		m.logger = slog.Default()
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.heartbeats.wake, m.refreshes.wake = make(chan struct{}, 1), make(chan struct{}, 1)
	m.heartbeats.selector.responses = map[rpc.NodeID]heartbeatResponse{}
	m.storeView(&view{clusterMap: &Map{}}, new(Map).applyRows(0, config.Cluster.buildTopologyRows()), nil)
	m.router = consensus.NewRouter(m.transport, func(group consensus.GroupID) []rpc.NodeID { return m.GetTopology().GetReplicas(group) })
	m.announceIdentity(false)
	m.serveCachedVersion()
	if err := m.prepareDiscovery(config.Seeds); err != nil {
		return nil, err
	}
	return m, m.checkIdentity(m.GetTopology())
}

// Start joins the cluster in the background. Call it once the node's handlers are registered.
func (m *Member) Start() {
	m.goroutines.Go(m.runHeartbeats)
	m.goroutines.Go(m.runWatch)
	m.goroutines.Go(m.runRefreshes)
	m.goroutines.Go(m.runDiscovery)
	m.goroutines.Go(m.runKnownMapSaves)
	m.goroutines.Go(m.runKnownMapOffers)
	m.goroutines.Go(m.runCredentialRefreshes)
	m.goroutines.Go(m.runRegistration)
	m.goroutines.Go(m.runDuplicateDetection)
	m.goroutines.Go(m.runConnectionWarming)
	m.goroutines.Go(m.runRouteChecks)
}

// Close stops the background work. The getters keep returning the last state.
func (m *Member) Close() {
	m.cancel()
	m.goroutines.Wait()
}

// GetTransport returns the node's transport.
func (m *Member) GetTransport() *rpc.Transport { return m.transport }

// GetIncarnation returns the random number that identifies this run of the node in its heartbeats.
func (m *Member) GetIncarnation() uint64 { return m.incarnation }

// GetRouter returns a router that follows the map's replica assignments.
func (m *Member) GetRouter() *consensus.Router { return m.router }

// GetMap returns the cached map. Before the first contact it holds the static configuration only.
func (m *Member) GetMap() *Map { return m.view.Load().clusterMap }

// GetDataSites returns the data sites as consensus.Config needs them: both until this run has read
// a fresh map, so that an old map from the time of a site removal cannot weaken a write's durability.
func (m *Member) GetDataSites() []string {
	if !m.isRegistered() {
		return m.config.DataSites
	}
	return m.GetMap().GetDataSites()
}

// GetAssignedReplicas returns a group's replicas as consensus.GroupConfig needs them: nil until this run
// has read a fresh map, so that the static configuration or a lagging replica cannot undo a membership change.
func (m *Member) GetAssignedReplicas(group consensus.GroupID) []rpc.NodeID {
	if !m.isRegistered() {
		return nil
	}
	return m.GetMap().GetReplicas(group)
}

// WatchChanges returns a channel that is closed at the next change of the map or of any node's liveness or incarnation.
func (m *Member) WatchChanges() <-chan struct{} { return m.changed.watch() }

// WaitUntil evaluates condition now and after each change that WatchChanges reports. It returns false if ctx ends first.
func (m *Member) WaitUntil(ctx context.Context, condition func() bool) bool {
	return m.changed.waitUntil(ctx, condition)
}

// IsLive reports whether the node's heartbeats arrive. It is a hint, never a basis for safety.
// The nodes of a site that this node's site cannot reach are not live.
func (m *Member) IsLive(node rpc.NodeID) bool { return m.view.Load().nodes[node].live }

// GetDownDuration returns the time since the node was marked not live. It is 0 for a live node and
// for one of which nothing is known yet. A restart of control replicas can shorten it.
func (m *Member) GetDownDuration(node rpc.NodeID) time.Duration {
	if since := m.view.Load().nodes[node].downSince; !since.IsZero() {
		return time.Since(since)
	}
	return 0
}

// IsSiteReachable reports whether this node's site exchanges status with site. It is a hint.
func (m *Member) IsSiteReachable(site string) bool {
	return site == m.self.Site || m.view.Load().reachableSites[site]
}

// GetNodeStatus returns the node's last heartbeat, or nil. A new incarnation arrives at once;
// the counters lag by up to 1 s on gateways and schedulers, and by up to 6 s on other nodes, or 40 s on one of 1,200 storage nodes.
func (m *Member) GetNodeStatus(node rpc.NodeID) *clusterpb.NodeStatus {
	return m.view.Load().nodes[node].status
}

func (m *Member) buildCursor() *clusterpb.MapCursor {
	return &clusterpb.MapCursor{Version: m.GetMap().version, WithCredentials: m.withCredentials}
}

// applyDeltas advances the view and returns its map. Either delta may be nil.
func (m *Member) applyDeltas(mapDelta *clusterpb.MapDelta, livenessDelta *clusterpb.LivenessDelta) *Map {
	m.updateMutex.Lock()
	defer m.updateMutex.Unlock()
	previous := m.view.Load()
	clusterMap, nodes, livenessChanged := previous.clusterMap.applyDelta(mapDelta), previous.nodes, false
	if clusterMap != previous.clusterMap {
		if err := m.checkIdentity(clusterMap); err != nil {
			m.refuseIdentity(err)
			return previous.clusterMap
		}
	}
	m.recordEarlierEpoch(previous.clusterMap, clusterMap, mapDelta)
	if len(livenessDelta.GetEntries()) > 0 {
		nodes = make(map[rpc.NodeID]liveness, len(previous.nodes))
		maps.Copy(nodes, previous.nodes)
		livenessChanged = applyLivenessDelta(nodes, livenessDelta, time.Now())
	} else if clusterMap == previous.clusterMap {
		return clusterMap
	}
	m.storeView(previous, clusterMap, nodes)
	if livenessChanged || clusterMap != previous.clusterMap {
		m.changed.broadcast()
	}
	return clusterMap
}

// storeView gives the transport the changed addresses before any reader can see their nodes.
func (m *Member) storeView(previous *view, clusterMap *Map, nodes map[rpc.NodeID]liveness) {
	next := &view{clusterMap: clusterMap, nodes: nodes, reachableSites: map[string]bool{}}
	var slowNodes []rpc.NodeID
	for id, node := range clusterMap.nodes {
		if nodes[id].isAvoided() {
			slowNodes = append(slowNodes, id)
		}
		if known := previous.clusterMap.nodes[id]; known != node {
			m.setPeer(node)
			// The process at the earlier address may still run, and must receive no more copies.
			if id != m.id && known.HasRole(clusterpb.Role_ROLE_STORAGE) && known.Address != node.Address {
				m.transport.CloseDataConnections(id)
			}
		}
		if nodes[id].live {
			next.reachableSites[node.Site] = true
		}
	}
	m.transport.SetSlowNodes(slowNodes)
	next.placement = buildPlacement(previous.placement, clusterMap, nodes, m.self)
	m.updateHistory(clusterMap)
	m.view.Store(next)
	if m.isIdentityRegistered(clusterMap) && !m.isIdentityRegistered(previous.clusterMap) {
		wait.Notify(m.heartbeats.wake)
	}
}
