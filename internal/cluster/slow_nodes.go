package cluster

// A node is slow if it is far slower than the others of its site and roles, so a site that is busy as a whole has none.
// The result only changes preferences. See journal/slow-hosts.md.

import (
	"cmp"
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	ticksPerSecond = uint64(time.Second / trackerTickInterval)
	// The nodes are compared every comparisonTicks. An outlier is slow once it has been one for outlierTicks.
	comparisonTicks = ticksPerSecond / 2
	outlierTicks    = 2 * ticksPerSecond
	// An outlier has at least the minimum, and outlierFactor times its peers' median. Both are rounded down to
	// powers of two, so their true ratio exceeds 4.
	minSlowDelayMilliseconds = 16
	minSlowSyncMilliseconds  = 32
	outlierFactor            = 8
	// A node flaps if its outages within flapWindowTicks weigh flapWeight: two pauses, four short ones, or four restarts.
	flapWindowTicks                        = 30 * ticksPerSecond
	flapWeight, pauseWeight, restartWeight = 4, 2, 1
	shortPauseWeight                       = 1
	// The hold-down doubles while the cause recurs, since the load that the node has shed may have hidden it.
	minHoldDownTicks = 15 * ticksPerSecond
	maxHoldDownTicks = 240 * ticksPerSecond
)

// slowNodeDetector belongs to a tracker. It performs no I/O.
type slowNodeDetector struct {
	nodes map[rpc.NodeID]*nodeHistory
	// suspensions holds the tick until which a peer group has no slow node.
	suspensions map[peerGroup]uint64
}

// peerGroup names the nodes that have the same kind of machine and of load.
type peerGroup struct {
	site  string
	roles uint32
}

type nodeHistory struct {
	liveness
	outages []outage
	// The node has been an outlier since outlierTick, unless that is 0.
	outlierTick                uint64
	holdDownTicks, holdDownEnd uint64
}

type outage struct{ endTick, weight uint64 }

func (d *slowNodeDetector) getSlowness(id rpc.NodeID, current liveness) clusterpb.Slowness {
	history := d.nodes[id]
	switch {
	case history != nil && history.isSlow():
		return history.slowness
	case current.live && current.status.GetHasLateTicks():
		return clusterpb.Slowness_SLOWNESS_LATE_TICKS
	default:
		return clusterpb.Slowness_SLOWNESS_NONE
	}
}

func (d *slowNodeDetector) advance(nodes []*clusterpb.Node, table *livenessTable, tick uint64) {
	if tick%comparisonTicks != 0 {
		return
	}
	if d.nodes == nil {
		d.nodes, d.suspensions = map[rpc.NodeID]*nodeHistory{}, map[peerGroup]uint64{}
	}
	groups := map[peerGroup][]*nodeHistory{}
	var all []*nodeHistory
	for _, node := range nodes {
		id, group := rpc.NodeID(node.Id), peerGroup{site: node.Site}
		entry := table.entries[id]
		if entry == nil || entry.status == nil || node.State == clusterpb.NodeState_NODE_STATE_REMOVED {
			delete(d.nodes, id)
			continue
		}
		if d.nodes[id] == nil {
			d.nodes[id] = &nodeHistory{liveness: liveness{live: true, status: entry.status}}
		}
		d.nodes[id].observe(entry.liveness, tick)
		for _, role := range node.Roles {
			group.roles |= 1 << role
		}
		groups[group], all = append(groups[group], d.nodes[id]), append(all, d.nodes[id])
	}
	for group, members := range groups {
		// A witness, or a site's only scheduler, has no peers but the whole cluster.
		peers := members
		if len(members) == 1 {
			peers = all
		}
		if tick >= d.suspensions[group] && !updateGroup(members, computeBaseline(peers, len(members) == 1), tick) {
			d.suspensions[group] = tick + minHoldDownTicks
		}
	}
}

func (h *nodeHistory) observe(next liveness, tick uint64) {
	if next.status.Incarnation != h.status.Incarnation {
		h.outages, h.outlierTick, h.holdDownEnd = append(h.outages, outage{tick, restartWeight}), 0, 0
	} else if next.live && !h.live {
		h.outages = append(h.outages, outage{tick, pauseWeight})
	} else if next.status.ShortPauseCount > h.status.ShortPauseCount {
		h.outages = append(h.outages, outage{tick, shortPauseWeight})
	}
	h.outages = slices.DeleteFunc(h.outages, func(o outage) bool { return o.endTick+flapWindowTicks < tick })
	h.live, h.status = next.live, next.status
}

func (h *nodeHistory) sumOutages() (weight uint64) {
	for _, o := range h.outages {
		weight += o.weight
	}
	return weight
}

// baseline holds the lower medians of the peers.
type baseline struct{ delayMilliseconds, syncMilliseconds, outageWeight uint64 }

// computeBaseline with isMixed ignores the nodes that report no syncs, which may have no disk.
func computeBaseline(peers []*nodeHistory, isMixed bool) baseline {
	var delays, syncs, weights []uint64
	for _, peer := range peers {
		if weights = append(weights, peer.sumOutages()); peer.live {
			delays = append(delays, uint64(peer.status.HeartbeatDelayMilliseconds))
		}
		if sync := peer.status.SyncMilliseconds; peer.live && (sync > 0 || !isMixed) {
			syncs = append(syncs, uint64(sync))
		}
	}
	return baseline{findLowerMedian(delays), findLowerMedian(syncs), findLowerMedian(weights)}
}

// findLowerMedian sorts values. It returns 0 if there is none.
func findLowerMedian[Value cmp.Ordered](values []Value) (median Value) {
	if slices.Sort(values); len(values) > 0 {
		median = values[(len(values)-1)/2]
	}
	return median
}

func (h *nodeHistory) findCause(peers baseline) clusterpb.Slowness {
	isOutlier := func(value uint32, minimum, median uint64) bool {
		return h.live && uint64(value) >= max(minimum, outlierFactor*median)
	}
	switch {
	case h.sumOutages() >= peers.outageWeight+flapWeight:
		return clusterpb.Slowness_SLOWNESS_FLAPPING
	case isOutlier(h.status.HeartbeatDelayMilliseconds, minSlowDelayMilliseconds, peers.delayMilliseconds):
		return clusterpb.Slowness_SLOWNESS_DELAYED
	case isOutlier(h.status.SyncMilliseconds, minSlowSyncMilliseconds, peers.syncMilliseconds):
		return clusterpb.Slowness_SLOWNESS_DISK
	default:
		return clusterpb.Slowness_SLOWNESS_NONE
	}
}

// updateGroup fails, and leaves no member slow, if most would be: the slowness has then followed the load.
func updateGroup(members []*nodeHistory, peers baseline, tick uint64) bool {
	slowCount := 0
	for _, h := range members {
		if h.updateSlowness(h.findCause(peers), tick); h.isSlow() {
			slowCount++
		}
	}
	if slowCount <= max(1, len(members)/2) {
		return true
	}
	for _, h := range members {
		h.slowness, h.outlierTick, h.holdDownEnd = clusterpb.Slowness_SLOWNESS_NONE, 0, 0
	}
	return false
}

func (h *nodeHistory) updateSlowness(cause clusterpb.Slowness, tick uint64) {
	if cause == clusterpb.Slowness_SLOWNESS_NONE {
		h.outlierTick = 0
	} else if h.outlierTick == 0 {
		h.outlierTick = tick
	}
	switch isHeld := tick < h.holdDownEnd; {
	case cause == clusterpb.Slowness_SLOWNESS_FLAPPING:
		h.slowness = cause // Its window is its hold-down.
	case h.outlierTick != 0 && (isHeld || tick >= h.outlierTick+outlierTicks):
		if !isHeld && h.holdDownEnd > 0 && tick < h.holdDownEnd+maxHoldDownTicks {
			h.holdDownTicks = min(2*h.holdDownTicks, maxHoldDownTicks)
		} else if !isHeld {
			h.holdDownTicks = minHoldDownTicks
		}
		h.slowness, h.holdDownEnd = cause, tick+h.holdDownTicks
	case isHeld:
		h.slowness = clusterpb.Slowness_SLOWNESS_RECENT
	default:
		h.slowness = clusterpb.Slowness_SLOWNESS_NONE
	}
}
