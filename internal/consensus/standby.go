package consensus

import (
	"math"
	"slices"
)

// A commit needs the leader, the lease holder and the leader's neighbour in its site. The other voters are standbys, which
// deferStandbys selects. Appends to them wait for a tick, and under load so do their acknowledgements: two hosts that are
// standbys of each other's groups would otherwise release each other's appends without end. See journal/host-cycle.md.

// siteLagTimeout is the time in which the leader and its neighbour normally sync an entry twice over.
const siteLagTimeout = 5 * PacingInterval

// siteLag is a leader's view of the replicas in its own site.
type siteLag struct {
	// siteSampleIndex was the end of the log at siteSampleClock, and is replaced once they have synced it.
	siteSampleIndex uint64
	siteSampleClock bootTime
	isSiteLagging   bool
}

// flushStandbyAppends lets the standbys complete the majority while the disk of the leader or of its neighbour is slow.
func (r *replica) flushStandbyAppends() {
	index, lastIndex := r.syncedIndex, r.log.getLastIndex()
	for _, p := range r.peers {
		if !p.isDeferred && !p.isHolder && r.isVoter(p.id) {
			index = min(index, p.acknowledgedIndex)
		}
	}
	if index >= min(r.siteSampleIndex, lastIndex) {
		r.siteSampleIndex, r.siteSampleClock = lastIndex, r.loop.clock
	}
	if r.isSiteLagging = r.loop.clock-r.siteSampleClock > siteLagTimeout; !r.isSiteLagging {
		return
	}
	for _, p := range r.peers {
		if p.isDeferred && p.envelope != nil {
			r.loop.reserveEnvelope(p, 0, sendAtSync)
		}
	}
}

// getReportedSpareRate returns the rate by which this host limits its peers' deferrable work. No write waits for the
// witness or for a slow host, so those limit nothing until their backlog of entries threatens to need a snapshot.
func (l *eventLoop) getReportedSpareRate() int32 {
	self := l.host.self
	isLimiting := slices.Contains(l.dataSites, self.Site) && !l.isHostSlow(self.ID)
	for _, r := range l.replicas {
		if isLimiting || r.countBacklogBytes() > r.getUnappliedLimit()/2 {
			return l.host.config.Budget.GetSpareRate()
		}
	}
	return math.MaxInt32
}
