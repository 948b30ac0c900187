package cluster

import (
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// Timeouts count the tracker's own ticks instead of elapsed time, so a tracker
// that was paused or starved of CPU does not attribute the silence to other nodes.
const (
	trackerTickInterval = 100 * time.Millisecond
	// livenessTimeoutTicks is the silence after which a node is not live, or a peer's report is ignored.
	// A node that sends heartbeats at a multiple of the base interval has that multiple of it.
	livenessTimeoutTicks = 12
	// warmUpTicks is the time that nodes have to reconnect to a new tracker before it reports them as not live.
	warmUpTicks = 30
)

// tracker is a control replica's failure detector. It performs no I/O and is not safe for concurrent use.
type tracker struct {
	site string
	tick uint64
	// direct is what this tracker hears itself. The other trackers follow it.
	direct *livenessTable
	// expiryTicks holds the last tick at which each node is live without another heartbeat.
	expiryTicks map[rpc.NodeID]uint64
	// reports are the other trackers' direct tables.
	reports []*peerReport
	// merged is the union of direct and the current reports. Members follow it.
	merged    *livenessTable
	slowNodes slowNodeDetector
}

type peerReport struct {
	peer  rpc.NodeID
	tick  uint64
	nodes map[rpc.NodeID]liveness
	// table identifies the peer's incarnation. A new one may never mention a node that its predecessor
	// reported as live, so expiryTicks holds the last tick at which each such entry counts.
	table       uint64
	expiryTicks map[rpc.NodeID]uint64
}

func newTracker(site string) *tracker {
	return &tracker{site: site, direct: newLivenessTable(), merged: newLivenessTable(), expiryTicks: map[rpc.NodeID]uint64{}}
}

func (t *tracker) recordHeartbeat(id rpc.NodeID, heartbeat *clusterpb.Heartbeat, now time.Time) {
	next := liveness{live: !heartbeat.Leaving, status: heartbeat.Status}
	if heartbeat.Leaving {
		next.downSince = now
	}
	t.expiryTicks[id] = t.tick + livenessTimeoutTicks*uint64(max(heartbeat.IntervalFactor, 1))
	version := t.direct.version
	if t.direct.set(id, next); t.direct.version != version {
		t.mergeNode(id, now)
	}
}

func (t *tracker) recordReport(peer rpc.NodeID, delta *clusterpb.LivenessDelta, now time.Time) {
	index := slices.IndexFunc(t.reports, func(report *peerReport) bool { return report.peer == peer })
	if index < 0 {
		index, t.reports = len(t.reports), append(t.reports, &peerReport{peer: peer, nodes: map[rpc.NodeID]liveness{}, expiryTicks: map[rpc.NodeID]uint64{}})
	}
	report := t.reports[index]
	if report.tick = t.tick; delta.GetCursor().GetTable() != report.table {
		report.table = delta.GetCursor().GetTable()
		for id, entry := range report.nodes {
			if entry.live && report.expiryTicks[id] == 0 {
				report.expiryTicks[id] = t.tick + warmUpTicks
			}
		}
	}
	applyLivenessDelta(report.nodes, delta, now)
	for _, entry := range delta.GetEntries() {
		delete(report.expiryTicks, rpc.NodeID(entry.Node))
		t.mergeNode(rpc.NodeID(entry.Node), now)
	}
}

// advanceTick expires heartbeats and reports. nodes are the registered nodes.
func (t *tracker) advanceTick(nodes []*clusterpb.Node, now time.Time) {
	t.tick++
	down := liveness{downSince: now}
	for id, tick := range t.expiryTicks {
		if t.tick > tick {
			t.direct.set(id, down)
			delete(t.expiryTicks, id)
		}
	}
	for _, report := range t.reports {
		for id, tick := range report.expiryTicks {
			if t.tick > tick {
				report.nodes[id] = down
				delete(report.expiryTicks, id)
			}
		}
	}
	t.slowNodes.advance(nodes, t.merged, t.tick)
	for id := range t.merged.entries {
		t.mergeNode(id, now)
	}
	if t.tick < warmUpTicks {
		return
	}
	for _, node := range nodes {
		id := rpc.NodeID(node.Id)
		if t.merged.entries[id] == nil {
			t.merged.set(id, down)
		}
		if node.Site == t.site && t.direct.entries[id] == nil {
			// A peer may know for how long the node has been down.
			if merged := t.merged.entries[id]; merged.live {
				t.direct.set(id, down)
			} else {
				t.direct.set(id, liveness{downSince: merged.downSince, status: merged.status})
			}
		}
	}
}

// countSilentSites counts the data sites in which no control replica is live.
func (t *tracker) countSilentSites(clusterMap *Map) (count uint32) {
	for _, site := range clusterMap.GetDataSites() {
		if !clusterMap.hasLiveControlReplica(site, func(id rpc.NodeID) bool { return t.merged.entries[id] != nil && t.merged.entries[id].live }) {
			count++
		}
	}
	return count
}

// mergeNode marks a node live if this tracker or a reachable one hears it.
func (t *tracker) mergeNode(id rpc.NodeID, now time.Time) {
	var best liveness
	known := false
	if entry := t.direct.entries[id]; entry != nil {
		best, known = entry.liveness, true
	}
	for _, report := range t.reports {
		if best.live {
			break
		}
		reported, exists := report.nodes[id]
		if reported.live && t.tick-report.tick > livenessTimeoutTicks {
			reported.live, reported.downSince = false, now
		}
		if exists && (!known || reported.live || reported.downSince.After(best.downSince)) {
			best, known = reported, true
		}
	}
	if known {
		best.slowness = t.slowNodes.getSlowness(id, best)
		t.merged.set(id, best)
	}
}
