package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// livenessSimulation runs trackers in lockstep. Nodes 1 and 2 are the trackers of east, 3 and 4 those of west.
// Each tracker has one observer, which stands for a member that follows it.
type livenessSimulation struct {
	now       time.Time
	tick      int
	nodes     []*clusterpb.Node
	trackers  map[rpc.NodeID]*tracker
	observers map[rpc.NodeID]map[rpc.NodeID]liveness
	cursors   map[[2]rpc.NodeID]*clusterpb.LivenessCursor
	stopped   map[rpc.NodeID]bool
	isCut     func(from, to rpc.NodeID) bool
}

const eastStorageID, westStorageID = rpc.NodeID(5), rpc.NodeID(6)

func newLivenessSimulation() *livenessSimulation {
	s := &livenessSimulation{
		now: time.Unix(1e9, 0), trackers: map[rpc.NodeID]*tracker{}, observers: map[rpc.NodeID]map[rpc.NodeID]liveness{},
		cursors: map[[2]rpc.NodeID]*clusterpb.LivenessCursor{}, stopped: map[rpc.NodeID]bool{},
		isCut: func(_, _ rpc.NodeID) bool { return false },
	}
	for index, site := range []string{"east", "east", "west", "west", "east", "west"} {
		id := rpc.NodeID(index + 1)
		s.nodes = append(s.nodes, &clusterpb.Node{Id: uint32(id), Site: site})
		if id < eastStorageID {
			s.restartTracker(id)
			s.observers[id] = map[rpc.NodeID]liveness{}
		}
	}
	s.run(2*warmUpTicks, nil)
	return s
}

func (s *livenessSimulation) restartTracker(id rpc.NodeID) {
	s.trackers[id], s.stopped[id] = newTracker(s.nodes[id-1].Site), false
	for peer := range eastStorageID {
		if peer != id {
			delete(s.cursors, [2]rpc.NodeID{id, peer})
		}
	}
}

func (s *livenessSimulation) pollTable(table *livenessTable, from, to rpc.NodeID) *clusterpb.LivenessDelta {
	delta := table.buildDelta(s.cursors[[2]rpc.NodeID{from, to}], false, s.now)
	s.cursors[[2]rpc.NodeID{from, to}] = delta.Cursor
	return delta
}

// run advances time, and calls check, if it is set, after each tick.
func (s *livenessSimulation) run(tickCount int, check func()) {
	for range tickCount {
		s.now, s.tick = s.now.Add(trackerTickInterval), s.tick+1
		for id := rpc.NodeID(1); id < eastStorageID; id++ {
			if s.stopped[id] {
				continue
			}
			tracker := s.trackers[id]
			tracker.advanceTick(s.nodes, s.now)
			for _, node := range s.nodes {
				peer := rpc.NodeID(node.Id)
				if s.stopped[peer] || s.isCut(peer, id) {
					continue
				}
				if node.Site == tracker.site && s.tick%3 == 0 {
					tracker.recordHeartbeat(peer, &clusterpb.Heartbeat{Status: &clusterpb.NodeStatus{Node: node.Id}}, s.now)
				}
				if peer != id && peer < eastStorageID {
					tracker.recordReport(peer, s.pollTable(s.trackers[peer].direct, id, peer), s.now)
				}
			}
			applyLivenessDelta(s.observers[id], s.pollTable(tracker.merged, id, id), s.now)
		}
		if check != nil {
			check()
		}
	}
}

// requireDown requires that the observers see exactly the expected nodes as not live.
func (s *livenessSimulation) requireDown(t *testing.T, observers []rpc.NodeID, expected ...rpc.NodeID) {
	t.Helper()
	for _, observer := range observers {
		for _, node := range s.nodes {
			id := rpc.NodeID(node.Id)
			require.Equal(t, !slices.Contains(expected, id), s.observers[observer][id].live, "node %d at observer %d, tick %d", id, observer, s.tick)
		}
	}
}

var allObservers = []rpc.NodeID{1, 2, 3, 4}

func TestSilentNodeIsDownEverywhereWithinFifteenTicks(t *testing.T) {
	s := newLivenessSimulation()
	s.stopped[westStorageID] = true
	s.run(9, func() { s.requireDown(t, allObservers) })
	s.run(6, nil)
	s.requireDown(t, allObservers, westStorageID)

	// The down time survives a restart of any one tracker.
	downSince := s.observers[1][westStorageID].downSince
	for _, id := range allObservers {
		s.restartTracker(id)
		s.run(2*warmUpTicks, func() { s.requireDown(t, allObservers, westStorageID) })
		require.WithinDuration(t, downSince, s.observers[id][westStorageID].downSince, 2*trackerTickInterval)
	}
	s.stopped[westStorageID] = false
	s.run(4, nil)
	s.requireDown(t, allObservers)
}

func TestTrackerFailuresDoNotMarkHealthyNodesDown(t *testing.T) {
	s := newLivenessSimulation()
	checkStorageNodes := func() {
		for _, observer := range allObservers {
			require.True(t, s.observers[observer][eastStorageID].live && s.observers[observer][westStorageID].live, "observer %d, tick %d", observer, s.tick)
		}
	}
	s.stopped[1] = true
	s.run(100, checkStorageNodes)
	s.requireDown(t, []rpc.NodeID{2, 3, 4}, 1)
	s.stopped[1] = false
	s.run(100, checkStorageNodes)

	// Both trackers of a site restart, and the storage node takes 2 s to reconnect.
	s.restartTracker(1)
	s.restartTracker(2)
	s.isCut = func(from, _ rpc.NodeID) bool { return from == eastStorageID }
	s.run(20, checkStorageNodes)
	s.isCut = func(from, to rpc.NodeID) bool { return from == eastStorageID && to == 1 }
	s.run(100, checkStorageNodes)
	s.requireDown(t, allObservers)
}

func TestNodeThatNoRestartedTrackerHearsIsDownAfterWarmUp(t *testing.T) {
	s := newLivenessSimulation()
	s.stopped[eastStorageID] = true
	s.restartTracker(1)
	s.restartTracker(2)
	s.run(warmUpTicks+2, nil)
	s.requireDown(t, allObservers, eastStorageID)
}

func TestCutSiteIsDownOnTheOtherSide(t *testing.T) {
	s := newLivenessSimulation()
	s.isCut = func(from, to rpc.NodeID) bool { return s.nodes[from-1].Site != s.nodes[to-1].Site }
	s.run(15, nil)
	s.requireDown(t, []rpc.NodeID{1, 2}, 3, 4, westStorageID)
	s.requireDown(t, []rpc.NodeID{3, 4}, 1, 2, eastStorageID)
	s.isCut = func(_, _ rpc.NodeID) bool { return false }
	s.run(2, nil)
	s.requireDown(t, allObservers)
}

func TestOnlyLivenessAndIncarnationChangesAreUrgent(t *testing.T) {
	table, now := newLivenessTable(), time.Now()
	for id := range rpc.NodeID(100) {
		table.set(id, liveness{live: true, status: &clusterpb.NodeStatus{Incarnation: 1}})
	}
	cursor := table.buildDelta(nil, false, now).Cursor
	table.set(1, liveness{live: true, status: &clusterpb.NodeStatus{Incarnation: 1}})
	table.set(2, liveness{live: true, status: &clusterpb.NodeStatus{Incarnation: 1, FreeBytes: 7}})
	require.False(t, table.hasUrgentChange(cursor))
	require.Len(t, table.buildDelta(cursor, false, now).Entries, 1)
	table.set(3, liveness{live: true, status: &clusterpb.NodeStatus{Incarnation: 2}})
	require.True(t, table.hasUrgentChange(cursor))
	require.Len(t, table.buildDelta(cursor, false, now).Entries, 2)
	table.set(3, liveness{live: true, status: &clusterpb.NodeStatus{Incarnation: 2, FreeBytes: 7}})
	urgent := table.buildDelta(cursor, true, now)
	require.Len(t, urgent.Entries, 1)
	require.EqualValues(t, 3, urgent.Entries[0].Node)
	require.Empty(t, table.buildDelta(urgent.Cursor, true, now).Entries)
	require.Len(t, table.buildDelta(nil, true, now).Entries, 100)
}

func TestLivenessTimeoutFollowsHeartbeatInterval(t *testing.T) {
	tracker, now := newTracker("east"), time.Now()
	tracker.recordHeartbeat(1, &clusterpb.Heartbeat{IntervalFactor: maxIntervalFactor}, now)
	for range maxIntervalFactor * livenessTimeoutTicks {
		tracker.advanceTick(nil, now)
	}
	require.True(t, tracker.merged.entries[1].live)
	tracker.advanceTick(nil, now)
	require.False(t, tracker.merged.entries[1].live)
}

func TestSourceSelector(t *testing.T) {
	s := sourceSelector{local: []rpc.NodeID{1, 2}, remote: []rpc.NodeID{3}, responses: map[rpc.NodeID]heartbeatResponse{}}
	// runRounds lets the targets that are in mapVersions respond.
	runRounds := func(count int, mapVersions map[rpc.NodeID]uint64) {
		for range count {
			for _, target := range s.listTargets() {
				if version, responds := mapVersions[target]; responds {
					s.recordResponse(target, version, 0)
				}
			}
			s.advanceRound()
		}
	}
	runRounds(10, map[rpc.NodeID]uint64{1: 5, 2: 5, 3: 5})
	require.EqualValues(t, 1, s.source)
	require.Equal(t, s.local, s.listTargets())
	runRounds(lagTimeoutRounds-1, map[rpc.NodeID]uint64{1: 5, 2: 6})
	require.EqualValues(t, 1, s.source)
	runRounds(1, map[rpc.NodeID]uint64{1: 5, 2: 6})
	require.EqualValues(t, 2, s.source)
	runRounds(responseTimeoutRounds, map[rpc.NodeID]uint64{1: 6})
	require.EqualValues(t, 1, s.source)
	runRounds(responseTimeoutRounds+1, map[rpc.NodeID]uint64{3: 6})
	require.EqualValues(t, 3, s.source)
	runRounds(1, map[rpc.NodeID]uint64{2: 6, 3: 6})
	require.EqualValues(t, 2, s.source)
	require.Equal(t, s.local, s.listTargets())
}

// BenchmarkTrackerTick measures a tick of a tracker that hears 600 nodes and receives reports of 600 more.
func BenchmarkTrackerTick(b *testing.B) {
	clusterMap, _ := buildStorageCluster(b, 600)
	nodes, now := clusterMap.ListNodes(clusterpb.Role_ROLE_STORAGE), time.Now()
	trackers := map[string]*tracker{"east": newTracker("east"), "west": newTracker("west")}
	var cursor *clusterpb.LivenessCursor
	for tick := uint64(0); b.Loop(); tick++ {
		for index, node := range nodes {
			if (uint64(index)+2*tick)%5 < 2 { // 4 heartbeats in 10 ticks, each with a new status
				trackers[node.Site].recordHeartbeat(rpc.NodeID(node.Id), &clusterpb.Heartbeat{Status: &clusterpb.NodeStatus{FreeBytes: tick}}, now)
			}
		}
		delta := trackers["west"].direct.buildDelta(cursor, false, now)
		cursor = delta.Cursor
		trackers["east"].recordReport(1, delta, now)
		trackers["east"].advanceTick(nodes, now)
	}
}

func formatStorageName(site string, index int) string {
	return fmt.Sprintf("%s-storage-%d", site, index)
}

// A node that reaches no tracker of its own site sends its heartbeats to another site.
func TestDeadNodeIsDownAfterARestartOfTheRemoteTrackerThatLastHeardIt(t *testing.T) {
	s := newLivenessSimulation()
	s.trackers[3].recordHeartbeat(eastStorageID, &clusterpb.Heartbeat{}, s.now)
	s.run(2, nil)
	s.stopped[eastStorageID] = true
	s.restartTracker(3)
	s.run(warmUpTicks+livenessTimeoutTicks, nil)
	s.requireDown(t, allObservers, eastStorageID)
}
