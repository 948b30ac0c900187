package consensus

// Backpressure from the applier. A replica that applies too slowly first sheds work: it refuses new requests,
// so that routers use another replica, and gives up its lease and its leadership. If its backlog still grows,
// it takes entries only as fast as it applies them. The group then commits without it, or at its rate if a
// majority or its site needs it. If every replica lags, all refuse requests until their backlogs have drained.
// A replica whose log has stalled takes no entries at all, and so leaves requests to the others as well.
// See journal/lagging-replicas.md.

import (
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// A replica lags from when a committed entry has waited maxApplyLag until one is applied within recoveredApplyLag.
	maxApplyLag       = time.Second
	recoveredApplyLag = 400 * time.Millisecond
	// The hold-down is the time after a lag or a stall of the log in which a replica takes leadership or a lease only from an unfit one.
	minHoldDown    = 4 * time.Second
	maxHoldDown    = 2 * time.Minute
	holdDownFactor = 4

	// The replicas of a host have equal shares of maxHostUnappliedBytes, of at least minUnappliedBytes.
	maxHostUnappliedBytes = 48 << 20
	minUnappliedBytes     = 2 << 20
	// maxSnapshotBacklogBytes replaces the share of a replica that cannot apply until a snapshot has arrived.
	maxSnapshotBacklogBytes = 512 << 20
	// laggingRetentionFactor times RetainedLogBytes is the most that a leader keeps for a lagging replica.
	laggingRetentionFactor = 4
	// appendWindowDuration is how long a replica reports its append window after it has refused entries.
	appendWindowDuration = 10 * time.Second
)

// applyLag times one committed entry at a time.
type applyLag struct {
	sampleIndex uint64
	sampleTime  time.Duration
	lagHoldDown holdDown
	isLagging   bool
	// appendWindowDeadline is in the loop's time.
	appendWindowDeadline time.Duration
}

// holdDown is a period after a fault. It grows by holdDownFactor each time that the fault recurs within its maximum after its end.
type holdDown struct{ duration, end time.Duration }

func (h *holdDown) isActive(now time.Duration) bool { return now < h.end }

// extend makes the period count from now, and reports whether it is a new one.
func (h *holdDown) extend(now, minimum, maximum time.Duration) (isNew bool) {
	if isNew = !h.isActive(now); isNew {
		if now > h.end+maximum {
			h.duration = 0
		}
		h.duration = min(max(holdDownFactor*h.duration, minimum), maximum)
	}
	h.end = now + h.duration
	return isNew
}

func (r *replica) tickApplyLag() {
	now := r.loop.now
	if age := now - r.sampleTime; r.log.appliedIndex >= r.sampleIndex || r.isAwaitingSnapshot() {
		r.isLagging = r.isLagging && age > recoveredApplyLag
		r.sampleIndex, r.sampleTime = r.log.commit, now
	} else if age > maxApplyLag {
		r.isLagging = true
	}
	if (r.isLagging || r.loop.isDiskStalled()) && r.lagHoldDown.extend(now, minHoldDown, maxHoldDown) {
		r.group.logger.Warn("replica is too slow to lead", "disk_stalled", r.loop.isDiskStalled(), "unapplied_bytes", r.countBacklogBytes())
	}
}

func (r *replica) hasRecentlyLagged() bool { return r.lagHoldDown.isActive(r.loop.now) }

// checkApplyLag returns the error for a new request. Those that were already accepted continue.
// It is Overloaded, which keeps a router from trying the others, unless this replica knows of one that keeps up.
func (r *replica) checkApplyLag() error {
	if r.loop.isDiskStalled() && !r.isLeader() && r.hasFitPeer() {
		return r.group.newDiskStallError()
	}
	if !r.isLagging {
		return nil
	}
	code := rpc.Overloaded
	if r.hasFitPeer() {
		code = rpc.NotReady
	}
	return rpc.Errorf(code, "replica of group %d on node %s has not applied %d committed entries",
		r.log.group, r.group.host.self.Name, r.log.commit-min(r.log.appliedIndex, r.log.commit))
}

// hasFitPeer reports whether another replica of a data site keeps up.
func (r *replica) hasFitPeer() bool {
	for _, p := range r.peers {
		if p.isLive() && p.canLead && slices.Contains(r.loop.dataSites, r.getSite(p.id)) {
			return true
		}
	}
	return false
}

func (g *Group) newDiskStallError() error {
	return rpc.Errorf(rpc.NotReady, "replica of group %d is behind, because the metadata disk of node %s is full or has stalled", g.config.ID, g.host.self.Name)
}

// countBacklogBytes returns the size of the entries that are committed and unapplied.
func (r *replica) countBacklogBytes() int64 {
	return r.log.countBytesAfter(r.log.appliedIndex) - r.log.countBytesAfter(r.log.commit)
}

// getUnappliedLimit bounds a leader's unapplied entries, and the committed ones among a follower's.
func (r *replica) getUnappliedLimit() int64 {
	if r.needsSnapshot() {
		return maxSnapshotBacklogBytes
	}
	return max(maxHostUnappliedBytes/int64(max(len(r.loop.replicas), 1)), minUnappliedBytes)
}

// countFreeBacklogBytes is 0 while the log has stalled. Entries would wait for it in memory, and the leader would repeat them.
func (r *replica) countFreeBacklogBytes() int64 {
	if r.loop.isDiskStalled() {
		return 0
	}
	return r.getUnappliedLimit() - r.countBacklogBytes()
}

// admitEntries reports whether the backlog has room for the entries of an append.
func (r *replica) admitEntries(entries []*consensuspb.Entry) bool {
	if len(entries) == 0 || r.countFreeBacklogBytes() > 0 {
		return true
	}
	for _, entry := range entries {
		refusedEntryBytes.Add(int64(len(entry.Data)))
	}
	r.appendWindowDeadline = r.loop.now + appendWindowDuration
	return false
}

// computeAppendWindow returns the room in the backlog, or nil if the replica keeps up. The window is positive whenever admitEntries would succeed.
func (r *replica) computeAppendWindow() *int64 {
	if r.loop.now >= r.appendWindowDeadline && !r.hasRecentlyLagged() {
		return nil
	}
	return new(r.countFreeBacklogBytes())
}

// consumeAppendWindow reports whether to send an append with byteCount bytes of entries. The library takes a refused append for a lost
// one, and repeats it after each heartbeat, at many times the rate of the log's growth. So one that p would refuse is dropped here.
func (p *peer) consumeAppendWindow(byteCount int) bool {
	if p.appendWindowBytes == nil || byteCount == 0 {
		return true
	}
	hasRoom := *p.appendWindowBytes > 0
	*p.appendWindowBytes -= int64(byteCount)
	return hasRoom
}

// limitRetention returns the index after which this leader keeps its log for p, whose log ends at matchIndex.
// One that stays too slow needs a snapshot sooner than others, so that its backlog does not fill the leaders' memory.
func (r *replica) limitRetention(p *peer, matchIndex uint64) uint64 {
	if !p.hasRecentlyLagged {
		return matchIndex
	}
	return max(matchIndex, r.log.findSuffix(laggingRetentionFactor*r.group.host.config.RetainedLogBytes))
}
