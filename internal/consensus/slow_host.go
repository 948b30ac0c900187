package consensus

// Every commit waits for the leader and the lease holder, and one from the holder's site for the leader's neighbour too. A host
// that loses its CPU or its disk for tens of milliseconds at a time never lags by a second (lag.go), and yet sets the tail latency
// of all those groups. So each host counts its late ticks and tells its peers. One that has far more than they do is slow, and the
// groups prefer to use it as a standby. That only changes preferences. See journal/slow-hosts.md.

import (
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/counter"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// A tick is late if the loop takes it after lateTickDelay, or if the log's current sync is that old.
	lateTickDelay = 10 * time.Millisecond
	// A host is an outlier if, of its last 128 ticks, at least Config.MinLateTickCount and lateTickFactor times the median of its peers were late.
	lateTickFactor = 4
	// A handover delays its shard's writes too, so a host must stay an outlier for outlierDuration, which exceeds the burst
	// of a job or a compaction, with no gap above maxOutlierGap. One with severeLateTickCount late ticks need not.
	outlierDuration     = 20 * time.Second
	maxOutlierGap       = 5 * time.Second
	severeLateTickCount = 64
	// minEvaluatedByteRate is the log's growth at about 600 small writes a second.
	minEvaluatedByteRate = 150_000
	// The load that a slow host sheds may have been the cause, so it returns only after a hold-down.
	minSlowHoldDown = 2 * time.Minute
	maxSlowHoldDown = 30 * time.Minute
)

var lateTickCount = counter.Get("raft_late_ticks")

// hostHealth belongs to the event loop, apart from its atomic fields.
type hostHealth struct {
	isDeclaredSlow, isOutlier atomic.Bool
	// syncStartTime is nil between syncs.
	syncStartTime atomic.Pointer[time.Time]
	// lateTicks has a bit for each recent tick.
	lateTicks [2]uint64
	// The host has been an outlier since outlierStart, unless outlierDeadline has passed.
	outlierStart, outlierDeadline time.Duration
	slowHoldDown                  holdDown
	peerHealth                    map[rpc.NodeID]peerHealth
	siteHealth
}

type peerHealth struct {
	lateTickCount uint32
	isSlow        bool
	// deadline is in the loop's time.
	deadline time.Duration
}

func (h *hostHealth) countLateTicks() uint32 {
	return uint32(bits.OnesCount64(h.lateTicks[0]) + bits.OnesCount64(h.lateTicks[1]))
}

// recordTick reports whether the host has more late ticks than a general overload explains. It is false without peers.
func (h *hostHealth) recordTick(isLate bool, minLateTickCount uint32, now time.Duration) (isOutlier bool) {
	h.lateTicks = [2]uint64{h.lateTicks[0] << 1, h.lateTicks[1]<<1 | h.lateTicks[0]>>63}
	if !isLate {
		return false
	}
	lateTickCount.Add(1)
	h.lateTicks[0] |= 1
	var counts []uint32
	for _, peer := range h.peerHealth {
		if now < peer.deadline {
			counts = append(counts, peer.lateTickCount)
		}
	}
	slices.Sort(counts)
	return minLateTickCount > 0 && len(counts) > 0 && h.countLateTicks() >= max(minLateTickCount, lateTickFactor*counts[len(counts)/2])
}

// recordOutlier reports whether the host is slow.
func (h *hostHealth) recordOutlier(now time.Duration) (isSlow bool) {
	if now < h.suspensionEnd {
		return false
	}
	if now >= h.outlierDeadline {
		h.outlierStart = now
	}
	h.outlierDeadline = now + maxOutlierGap
	return now-h.outlierStart >= outlierDuration || h.countLateTicks() >= severeLateTickCount || h.slowHoldDown.isActive(now)
}

// tickHealth takes the time at which the tick was due. An idle host is never slow: it delays few writes, and its ticks say little.
func (l *eventLoop) tickHealth(dueTime time.Time) {
	if start := l.syncStartTime.Load(); start != nil && start.Before(dueTime) {
		dueTime = *start
	}
	if l.recordTick(time.Since(dueTime) > lateTickDelay, l.host.config.MinLateTickCount, l.now) && l.byteRate >= minEvaluatedByteRate &&
		l.recordOutlier(l.now) && l.slowHoldDown.extend(l.now, minSlowHoldDown, maxSlowHoldDown) {
		l.host.config.Logger.Warn("node is slower than its peers, and hands over its leaderships and leases",
			"late_tick_count", l.countLateTicks(), "hold_down", l.slowHoldDown.duration)
	}
	l.tickSiteHealth()
	l.isOutlier.Store(l.now < l.outlierDeadline)
	l.isDeclaredSlow.Store(l.slowHoldDown.isActive(l.now))
}

func (l *eventLoop) receiveHealth(from rpc.NodeID, packet *consensuspb.Packet) {
	l.peerHealth[from] = peerHealth{packet.LateTickCount, packet.IsSlow, l.now + siteSilenceTimeout}
}

// HasLateTicks reports whether the host has declared itself slow.
func (h *Host) HasLateTicks() bool { return h.loop.isDeclaredSlow.Load() }

// IsOutlier reports whether the host has had far more late ticks than its peers within the last maxOutlierGap.
func (h *Host) IsOutlier() bool { return h.loop.isOutlier.Load() }

// isHostSlow also holds for a host that the cluster has found slow.
func (l *eventLoop) isHostSlow(id rpc.NodeID) bool {
	if l.host.config.Transport.IsSlow(id) {
		return true
	}
	if id == l.host.self.ID {
		return l.slowHoldDown.isActive(l.now)
	}
	peer := l.peerHealth[id]
	return peer.isSlow && l.now < peer.deadline
}

// demoteSlowHosts sorts the data sites' voters stably: first those of a site without a slow one, and last the slow ones.
func (r *replica) demoteSlowHosts(voters []rpc.NodeID) {
	if !slices.ContainsFunc(voters, r.loop.isHostSlow) {
		return
	}
	penalties := map[rpc.NodeID]int{}
	for _, slow := range voters {
		if !r.loop.isHostSlow(slow) {
			continue
		}
		penalties[slow] += len(voters)
		for _, id := range voters {
			if r.getSite(id) == r.getSite(slow) {
				penalties[id]++
			}
		}
	}
	slices.SortStableFunc(voters, func(first, second rpc.NodeID) int { return penalties[first] - penalties[second] })
}
