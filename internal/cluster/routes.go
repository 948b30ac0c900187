package cluster

// A node that has lost its route to a data site still sends heartbeats to the replicas of its own, so it stays live. Only the node
// can notice: the liveness table lists nodes of that site, which shows that others reach them, and none answers its pings.
// A cut between the sites takes those nodes off the table, so it marks no node. See journal/lost-routes.md.

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// routeCheckInterval stretches as heartbeatInterval does.
	routeCheckInterval = 500 * time.Millisecond
	// A route is in doubt after doubtRoundCount rounds without an answer, and lost after lostRoundCount in which the site was live.
	// The latter outlasts the table's delay at the start of a cut between the sites, and a redial at its end.
	doubtRoundCount = 2
	lostRoundCount  = 6
	// Each round without an answer doubles the targets, since those may be the faulty nodes.
	minPingCount, maxPingCount = 2, 16
)

var pingMethod = rpc.NewMethod[rpc.Empty, rpc.Empty]("cluster.Ping", rpc.Control).ForStorageNodes()

// route leads to the nodes of one role in one site.
type route struct {
	site string
	role clusterpb.Role
}

// routeState belongs to runRouteChecks, apart from isAnswered. Rounds are counted instead of time, so a pause of this node loses no route.
type routeState struct {
	isAnswered atomic.Bool
	// silentRoundCount counts the rounds since the last answer, and failedRoundCount the latest of them that had targets.
	silentRoundCount, failedRoundCount int
	hasTargets                         bool
}

// endRound evaluates the pings so far. An answer counts however late it is.
func (s *routeState) endRound() {
	switch s.silentRoundCount++; {
	case s.isAnswered.Swap(false):
		s.silentRoundCount, s.failedRoundCount = 0, 0
	case s.hasTargets:
		s.failedRoundCount++
	default:
		s.failedRoundCount = 0
	}
}

// GetUnreachableSite returns the data site to which a live node has no route although other nodes do, or "". It is a hint.
func (m *Member) GetUnreachableSite(node rpc.NodeID) string {
	if node != m.id {
		return m.view.Load().nodes[node].getUnreachableSite()
	}
	site, _ := m.unreachableSite.Load().(string)
	return site
}

// HasRoutedStorageNode reports whether a live storage node that runs tasks reaches both data sites. Without one, the others keep their tasks.
func (m *Member) HasRoutedStorageNode() bool {
	return slices.ContainsFunc(m.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE), func(node *clusterpb.Node) bool {
		id := rpc.NodeID(node.Id)
		return node.TaskMillicores > 0 && !node.RefusesTasks() && m.IsStoreLive(id) && m.GetUnreachableSite(id) == ""
	})
}

// GetRouteHealth reports whether the other data site's metadata nodes have answered this one lately, and whether GetUnreachableSite names one.
func (m *Member) GetRouteHealth() (reachesAllSites, hasLostRoute bool) {
	return m.reachesAllSites.Load(), m.GetUnreachableSite(m.id) != ""
}

// listRoutes returns the routes that this node's roles need for a write.
func (m *Member) listRoutes(clusterMap *Map) (routes []route) {
	sites, isStorage := clusterMap.GetDataSites(), m.self.HasRole(clusterpb.Role_ROLE_STORAGE)
	if !slices.Contains(sites, m.self.Site) {
		return nil
	}
	for _, site := range sites {
		isOther := site != m.self.Site
		if isOther && m.self.HasRole(clusterpb.Role_ROLE_METADATA) {
			routes = append(routes, route{site, clusterpb.Role_ROLE_METADATA})
		}
		if isOther && isStorage || !isStorage && (m.self.HasRole(clusterpb.Role_ROLE_GATEWAY) || m.self.HasRole(clusterpb.Role_ROLE_SCHEDULER)) {
			routes = append(routes, route{site, clusterpb.Role_ROLE_STORAGE})
		}
	}
	return routes
}

// listPingTargets returns live nodes, in an order of this node's own. It returns none for a site without a live control
// replica, whose nodes may be live only through the witness, and none while this node hears no replica, since its table is then old.
func (m *Member) listPingTargets(clusterMap *Map, r route) (targets []rpc.NodeID) {
	var hasSource bool
	m.updateSelector(func(selector *sourceSelector) { hasSource = selector.isResponsive(selector.source) })
	if !hasSource || !clusterMap.hasLiveControlReplica(r.site, m.IsLive) {
		return nil
	}
	for _, node := range clusterMap.ListNodes(r.role) {
		if id := rpc.NodeID(node.Id); node.Site == r.site && node.State != clusterpb.NodeState_NODE_STATE_REMOVED && m.IsLive(id) {
			targets = append(targets, id)
		}
	}
	slices.SortFunc(targets, func(first, second rpc.NodeID) int { return cmp.Compare(first^m.id, second^m.id) })
	return targets
}

func (m *Map) hasLiveControlReplica(site string, isLive func(rpc.NodeID) bool) bool {
	return slices.ContainsFunc(m.GetReplicas(ControlGroup), func(id rpc.NodeID) bool { return m.GetNode(id).GetSite() == site && isLive(id) })
}

// handlePing fails between two metadata nodes if this one cannot connect to the caller, since Raft needs both directions.
func (m *Member) handlePing(from rpc.NodeID, _ *rpc.Empty, reply func(*rpc.Empty, error)) {
	if m.self.HasRole(clusterpb.Role_ROLE_METADATA) && m.GetMap().GetNode(from).HasRole(clusterpb.Role_ROLE_METADATA) && m.transport.HasFailed(from) {
		reply(nil, rpc.Errorf(rpc.Unreachable, "node %s cannot connect to the caller", m.self.Name))
		return
	}
	reply(&rpc.Empty{}, nil)
}

// checkRoute ends a round and starts the next.
func (m *Member) checkRoute(clusterMap *Map, r route, state *routeState) {
	state.endRound()
	targets := m.listPingTargets(clusterMap, r)
	state.hasTargets = len(targets) > 0
	for _, target := range targets[:min(len(targets), minPingCount<<min(state.failedRoundCount, lostRoundCount), maxPingCount)] {
		pingMethod.Start(m.transport, target, &rpc.Empty{}, func(_ *rpc.Empty, err error) {
			// A node of format 4 lacks the method, and its refusal is an answer too.
			if rpc.GetCode(err) != rpc.Unreachable {
				state.isAnswered.Store(true)
			}
		})
	}
}

func (m *Member) runRouteChecks() {
	if m.disableWarming {
		return
	}
	pingMethod.HandleInline(m.transport, m.handlePing)
	for states := map[route]*routeState{}; m.ctx.Err() == nil; {
		clusterMap, unreachableSite, reachesAllSites := m.GetMap(), "", true
		previous := states
		states = map[route]*routeState{}
		for _, r := range m.listRoutes(clusterMap) {
			state := cmp.Or(previous[r], &routeState{silentRoundCount: doubtRoundCount})
			states[r] = state
			if m.checkRoute(clusterMap, r, state); state.failedRoundCount >= lostRoundCount {
				unreachableSite = r.site
			}
			reachesAllSites = reachesAllSites && (r.role != clusterpb.Role_ROLE_METADATA || state.silentRoundCount < doubtRoundCount)
		}
		m.reachesAllSites.Store(reachesAllSites)
		if unreachableSite != m.GetUnreachableSite(m.id) {
			m.logger.Warn("the data site that this node cannot reach, although other nodes can, has changed", "site", unreachableSite)
			m.unreachableSite.Store(unreachableSite)
			wait.Notify(m.heartbeats.wake)
		}
		wait.Pause(m.ctx, m.computeAlignedDelay(routeCheckInterval*m.computeIntervalFactor()))
	}
}
