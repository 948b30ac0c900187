package cluster

import (
	"math/rand/v2"
	"time"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// liveness is what is known about one node.
type liveness struct {
	live bool
	// downSince is zero while the node is live.
	downSince time.Time
	// status is the last heartbeat, or nil.
	status *clusterpb.NodeStatus
	// slowness is set only in a tracker's merged table and its copies.
	slowness clusterpb.Slowness
}

// applyLivenessDelta updates the nodes that delta names. It reports whether a node's liveness or incarnation changed.
func applyLivenessDelta(nodes map[rpc.NodeID]liveness, delta *clusterpb.LivenessDelta, now time.Time) (changed bool) {
	for _, entry := range delta.GetEntries() {
		id := rpc.NodeID(entry.Node)
		previous, next := nodes[id], liveness{live: entry.Live, status: entry.Status, slowness: entry.Slowness}
		if !next.live {
			next.downSince = now.Add(-time.Duration(entry.DownMilliseconds) * time.Millisecond)
		}
		if next.status == nil {
			next.status = previous.status
		}
		changed = changed || isUrgentChange(previous, next)
		nodes[id] = next
	}
	return changed
}

// isUrgentChange reports whether a change ends a long poll. Other changes travel with the next response.
func isUrgentChange(previous, next liveness) bool {
	return previous.live != next.live || previous.status.GetIncarnation() != next.status.GetIncarnation() ||
		previous.isStoreLive() != next.isStoreLive() || previous.slowness != next.slowness || previous.getUnreachableSite() != next.getUnreachableSite()
}

func (l liveness) getUnreachableSite() string {
	if !l.live {
		return ""
	}
	return l.status.GetUnreachableSite()
}

func (l liveness) isStoreLive() bool { return l.live && l.status.GetStoreProblem() == "" }

// GetSlowness says why a node is avoided. Like IsLive it is a hint.
func (m *Member) GetSlowness(node rpc.NodeID) clusterpb.Slowness {
	return m.view.Load().nodes[node].slowness
}

// IsSlow reports whether a node should be used only if no other can be: it is slow, or has lost a route.
func (m *Member) IsSlow(node rpc.NodeID) bool { return m.view.Load().nodes[node].isAvoided() }

func (l liveness) isAvoided() bool { return l.isSlow() || l.getUnreachableSite() != "" }

func (l liveness) isSlow() bool { return l.slowness != clusterpb.Slowness_SLOWNESS_NONE }

// IsStoreLive is IsLive for a node's copies: it is also false while the node's disk fails.
func (m *Member) IsStoreLive(node rpc.NodeID) bool { return m.view.Load().nodes[node].isStoreLive() }

// GetStoreDownDuration is GetDownDuration for IsStoreLive. It lags as the counters of GetNodeStatus do.
func (m *Member) GetStoreDownDuration(node rpc.NodeID) time.Duration {
	return m.GetDownDuration(node) + time.Duration(m.GetNodeStatus(node).GetStoreFailureMilliseconds())*time.Millisecond
}

func isSameStatus(a, b *clusterpb.NodeStatus) bool {
	if a == b || a == nil || b == nil {
		return a == b
	}
	// proto.Equal would cost a reflective walk for each heartbeat.
	encodedA, errA := a.MarshalVT()
	encodedB, errB := b.MarshalVT()
	return errA == nil && errB == nil && string(encodedA) == string(encodedB)
}

// livenessTable is a versioned table from which watchers receive deltas.
type livenessTable struct {
	id      uint64
	version uint64
	// urgentVersion is the version of the last urgent change.
	urgentVersion uint64
	entries       map[rpc.NodeID]*livenessTableEntry
}

type livenessTableEntry struct {
	liveness
	version, urgentVersion uint64
}

func newLivenessTable() *livenessTable {
	return &livenessTable{id: rand.Uint64() | 1, entries: map[rpc.NodeID]*livenessTableEntry{}}
}

// set records next. A node that stays down keeps its downSince.
func (t *livenessTable) set(id rpc.NodeID, next liveness) {
	entry := t.entries[id]
	if entry != nil && next.status == nil {
		next.status = entry.status
	}
	if entry != nil && entry.live == next.live && entry.slowness == next.slowness && isSameStatus(entry.status, next.status) {
		return
	}
	t.version++
	urgentVersion := t.version
	if entry == nil || isUrgentChange(entry.liveness, next) {
		t.urgentVersion = t.version
	} else {
		urgentVersion = entry.urgentVersion
	}
	if entry != nil && !entry.live && !next.live {
		next.downSince = entry.downSince
	}
	t.entries[id] = &livenessTableEntry{liveness: next, version: t.version, urgentVersion: urgentVersion}
}

func (t *livenessTable) hasUrgentChange(cursor *clusterpb.LivenessCursor) bool {
	return cursor.GetTable() != t.id || cursor.GetVersion() < t.urgentVersion
}

func (t *livenessTable) buildDelta(cursor *clusterpb.LivenessCursor, urgentOnly bool, now time.Time) *clusterpb.LivenessDelta {
	delta := &clusterpb.LivenessDelta{Cursor: &clusterpb.LivenessCursor{Table: t.id, Version: t.version}}
	var since uint64
	if cursor.GetTable() == t.id {
		since = cursor.GetVersion()
	}
	if since == t.version || urgentOnly && since >= t.urgentVersion {
		return delta
	}
	for id, entry := range t.entries {
		if entry.version <= since || urgentOnly && entry.urgentVersion <= since {
			continue
		}
		encoded := &clusterpb.LivenessEntry{Node: uint32(id), Live: entry.live, Status: entry.status, Slowness: entry.slowness}
		if !entry.live {
			encoded.DownMilliseconds = uint64(max(0, now.Sub(entry.downSince).Milliseconds()))
		}
		delta.Entries = append(delta.Entries, encoded)
	}
	return delta
}
