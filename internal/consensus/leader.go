package consensus

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// siteSilenceTimeout is the silence of a data site after which AllSites proposals are refused.
	siteSilenceTimeout = 2 * time.Second
	// rebalanceDelay is how long a preferred replica must have been eligible before it is made leader.
	rebalanceDelay = 2 * time.Second
	// The wait between a replica's transfers doubles, so that a target that cannot win causes no churn.
	minTransferBackoff = 2 * time.Second
	maxTransferBackoff = 2 * time.Minute
	// maxWitnessTransferBackoff replaces it for a leader that confirms no writes.
	maxWitnessTransferBackoff = 4 * time.Second
	// snapshotReminderInterval is the period at which a follower is told that it needs a snapshot.
	snapshotReminderInterval = 5 * heartbeatInterval
)

type leadership struct {
	isTransferring                    bool
	nextTransferTime, transferBackoff time.Duration
	// catchUpIndex is the commit index at the previous heartbeat. A peer that holds it is caught up.
	catchUpIndex uint64
	// liveReplicatedIndex is the last entry that all live replicas hold, apart from those that lag too far.
	liveReplicatedIndex uint64
	// candidateTicks counts the ticks as a candidate since there was a leader.
	candidateTicks    int
	nextStateHashTime time.Duration
	// desiredVoters has been the result of GetReplicas since desiredSince.
	desiredVoters []uint64
	desiredSince  time.Duration
	isStopping    bool
	// handedOver, if not nil, is closed once this replica does not lead.
	handedOver chan struct{}
}

// campaignByRank bounds the silence before an election, and gives the preferred successor the first turn.
func (r *replica) campaignByRank() {
	// The voters' own timeouts must have ended, and their ticks have other phases.
	const baseTicks, ticksPerRank = electionTicks + 2, 2
	silenceTicks := int((r.loop.now - r.leaderDeadline + leaderTimeout) / tickInterval)
	if r.status.Leader == 0 || silenceTicks < baseTicks || !r.canLead() {
		return
	}
	successors := slices.DeleteFunc(r.rankVoters(), func(id rpc.NodeID) bool { return id == r.status.Leader })
	if rank := slices.Index(successors, r.self); rank >= 0 && silenceTicks >= baseTicks+ticksPerRank*rank {
		_ = r.node.Campaign()
	}
}

// retrySplitElection campaigns again without a second election timeout. The delay grows with the
// rank, so the rivals do not collide again. It happens once, in case the votes are merely slow.
func (r *replica) retrySplitElection() {
	const baseTicks, ticksPerRank = 3, 2
	if r.status.Leader != 0 {
		r.candidateTicks = 0
	} else if r.isCandidate {
		r.candidateTicks++
		if r.candidateTicks == baseTicks+ticksPerRank*slices.Index(r.rankVoters(), r.self) {
			_ = r.node.Campaign()
		}
	}
}

func (r *replica) startLeading() {
	r.group.logger.Info("elected leader", "term", r.status.Term)
	r.catchUpIndex, r.desiredSince, r.candidateTicks = r.log.getLastIndex(), r.loop.now, 0
	for _, p := range r.peers {
		p.probeReadID, p.peerProgress = 0, peerProgress{}
	}
	r.notices, r.acceptedSequences = notices{}, map[uint64]uint64{}
	r.startLeasing()
	r.proposeNonce()
	// Followers do not hear each other, so only a site that was already silent counts as silent.
	for _, id := range r.status.Voters {
		if id != r.self && r.getSite(id) != r.status.SilentSite {
			r.getPeer(id).silenceDeadline = r.loop.now + siteSilenceTimeout
		}
	}
}

func (r *replica) tickLeader() {
	matches := map[rpc.NodeID]uint64{}
	var needSnapshot []uint64
	isRebuilding := false
	r.replicatedIndex, r.liveReplicatedIndex = math.MaxUint64, math.MaxUint64
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		matches[rpc.NodeID(id)] = progress.Match
		r.replicatedIndex = min(r.replicatedIndex, progress.Match)
		if p := r.peers[rpc.NodeID(id)]; p != nil && p.isLive() {
			r.liveReplicatedIndex = min(r.liveReplicatedIndex, r.limitRetention(p, progress.Match))
			isRebuilding = isRebuilding || progress.Match < r.log.base.index
		}
		if progress.State == tracker.StateSnapshot {
			needSnapshot = append(needSnapshot, id)
		}
	})
	if r.loop.now%snapshotReminderInterval == 0 {
		for _, id := range needSnapshot {
			r.node.ReportSnapshot(id, raft.SnapshotFailure)
		}
	}
	isCaughtUp := func(id rpc.NodeID) bool {
		p := r.peers[id]
		return p != nil && p.isLive() && p.canLead && matches[id] >= r.catchUpIndex
	}
	r.status.SilentSite = r.findSilentSite()
	r.offerLeases()
	r.deferStandbys()
	r.reconcileMembership(isCaughtUp)
	// A successor may lack the entries after the snapshot that a replica is fetching, which would then need another.
	if !isRebuilding || !r.isSuitableLeader() {
		r.balanceLeadership(isCaughtUp)
	}
	r.scheduleStateHash()
	r.catchUpIndex = r.log.commit
}

// deferStandbys lets appends wait for a tick if commits do not need their receiver. While all voters of the data sites are in
// good order, those are the witness and, if a majority remains, each follower whose site has another one as its lease holder.
func (r *replica) deferStandbys() {
	var witnesses, standbys []*peer
	isNeeded := !slices.Contains(r.loop.dataSites, r.getSite(r.self))
	for _, id := range r.status.Voters {
		if id == r.self {
			continue
		}
		p, site := r.getPeer(id), r.getSite(id)
		p.isDeferred = false
		if !slices.Contains(r.loop.dataSites, site) {
			witnesses = append(witnesses, p)
			continue
		}
		isNeeded = isNeeded || !p.isLive() || !p.canLead
		if !p.isHolder && slices.ContainsFunc(r.holders, func(holder uint32) bool { return rpc.NodeID(holder) != r.self && r.getSite(rpc.NodeID(holder)) == site }) {
			standbys = append(standbys, p)
		} else if p.acknowledgedIndex < r.catchUpIndex {
			// It is more than a heartbeat behind, and another follower has to complete the majority.
			isNeeded = true
		}
	}
	for count, p := range slices.Concat(witnesses, standbys) {
		p.isDeferred = !isNeeded && 2*(count+1) < len(r.status.Voters)
	}
}

func (r *replica) findSilentSite() string {
	for _, site := range r.loop.dataSites {
		if !slices.ContainsFunc(r.status.Voters, func(id rpc.NodeID) bool {
			return r.getSite(id) == site && (id == r.self || r.loop.now < r.getPeer(id).silenceDeadline)
		}) {
			return site
		}
	}
	return ""
}

// confirmsWrites is false for a witness. It may lead while the data sites are cut from each other, and then no write may succeed.
// It hands over at once, and its successor confirms what it has appended.
func (r *replica) confirmsWrites() bool {
	return slices.Contains(r.loop.dataSites, r.getSite(r.self))
}

// advanceSiteIndex derives siteIndex from the voters' acknowledgements, each of which follows a sync.
func (r *replica) advanceSiteIndex() {
	if r.siteIndex >= r.log.commit || !r.confirmsWrites() {
		return
	}
	var buffer [4]uint64
	siteMatches := append(buffer[:0], make([]uint64, len(r.loop.dataSites))...)
	r.node.WithProgress(func(id uint64, progressType raft.ProgressType, progress tracker.Progress) {
		if progressType == raft.ProgressTypePeer && progress.Match > r.siteIndex {
			if site := slices.Index(r.loop.dataSites, r.getSite(rpc.NodeID(id))); site >= 0 {
				siteMatches[site] = max(siteMatches[site], progress.Match)
			}
		}
	})
	index := slices.Min(append(siteMatches, r.log.commit))
	// A new leader's own Match is assumed, not acknowledged, until it reaches an entry of its term.
	if index <= r.siteIndex || r.log.getID(index).term != r.status.Term {
		return
	}
	r.siteIndex = index
}

// rankVoters orders the voters by preference as leader. Those in data sites come first, and those about to be removed last.
// The preferred leader's successor is its lease holder, whose log is current and whose site still has the two replicas that commit notices need.
func (r *replica) rankVoters() []rpc.NodeID {
	var preferred, others, leaving, outgoing []rpc.NodeID
	desired := r.group.getDesiredVoters()
	for _, id := range r.status.Voters {
		switch {
		case uint64(id) == r.membership.OutgoingVoter:
			outgoing = append(outgoing, id)
		case len(desired) > 0 && !slices.Contains(desired, uint64(id)):
			leaving = append(leaving, id)
		case slices.Contains(r.loop.dataSites, r.getSite(id)):
			preferred = append(preferred, id)
		default:
			others = append(others, id)
		}
	}
	if len(preferred) == 0 {
		return slices.Concat(others, leaving, outgoing)
	}
	first := int(r.log.group) % len(preferred)
	if getLeader := r.group.config.GetPreferredLeader; getLeader != nil {
		if position := slices.Index(preferred, getLeader()); position >= 0 {
			first = position
		}
	}
	var sameSite, otherSite []rpc.NodeID
	for _, id := range preferred {
		if r.getSite(id) == r.getSite(preferred[first]) {
			sameSite = append(sameSite, id)
		} else {
			otherSite = append(otherSite, id)
		}
	}
	position := slices.Index(sameSite, preferred[first])
	holder := position % max(len(otherSite), 1)
	preferred = slices.Concat(sameSite[position:position+1], otherSite[holder:], otherSite[:holder], sameSite[position+1:], sameSite[:position])
	r.demoteSlowHosts(preferred)
	return slices.Concat(preferred, others, leaving, outgoing)
}

// isSuitableLeader reports whether a transfer would only spread the leaders.
func (r *replica) isSuitableLeader() bool {
	return r.canLead() && r.confirmsWrites() && !r.loop.isHostSlow(r.self) && slices.Contains(r.desiredVoters, uint64(r.self))
}

// balanceLeadership transfers leadership to a preferred replica, or to any if this one is unfit.
func (r *replica) balanceLeadership(isCaughtUp func(rpc.NodeID) bool) {
	now, isEligible := r.loop.now, r.canLead()
	if r.isTransferring || isEligible && now < r.nextTransferTime {
		return
	}
	// A leader that only lags is selective too: under a general overload, a transfer would help nothing.
	isSelective := r.isMakingProgress() && slices.Contains(r.loop.dataSites, r.getSite(r.self))
	for _, id := range r.rankVoters() {
		if id == r.self && isEligible {
			return
		}
		if !isCaughtUp(id) || isEligible && isSelective && r.loop.isHostSlow(id) || isSelective && (now-r.peers[id].eligibleSince < rebalanceDelay || !isEligible && !slices.Contains(r.loop.dataSites, r.getSite(id))) {
			continue
		}
		if now > r.nextTransferTime+2*r.transferBackoff {
			r.transferBackoff = 0
		}
		r.transferBackoff = min(max(2*r.transferBackoff, minTransferBackoff), maxTransferBackoff)
		if !r.confirmsWrites() {
			r.transferBackoff = min(r.transferBackoff, maxWitnessTransferBackoff)
		}
		r.nextTransferTime = now + r.transferBackoff
		r.group.logger.Info("transferring leadership", "target", id, "can_lead", isEligible)
		r.node.TransferLeader(uint64(id))
		r.observeLeader()
		return
	}
}

// beginHandover closes done once this replica does not lead, or has no one to hand over to, and knows the recipients of its shutdown record.
func (r *replica) beginHandover(done chan struct{}) {
	r.isStopping = true
	r.returnLease()
	if r.isLeader() {
		r.activate()
		r.balanceLeadership(func(id rpc.NodeID) bool {
			p := r.peers[id]
			return p != nil && p.isLive() && p.canLead && !r.group.host.config.Transport.IsSuspect(id)
		})
	}
	r.probeShutdownRecordSites()
	if r.isLeader() && r.isTransferring || r.isChoosingShutdownRecordSite() {
		r.handedOver = done
	} else {
		close(done)
	}
}

func (r *replica) checkHandover() {
	// The pending write is the vote for the successor.
	if r.handedOver != nil && !r.isLeader() && r.pendingWriteCount == 0 && !r.isChoosingShutdownRecordSite() {
		close(r.handedOver)
		r.handedOver = nil
	}
}
