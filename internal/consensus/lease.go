package consensus

// The leader and one follower in each other data site hold a read lease. The invariant is that an
// entry is committed only when each holder has it in its log or has lost its lease. Nothing is
// applied anywhere before it is committed, so that covers every reader. See lease_read.go for reads.
//
//   - Each heartbeat carries an offer: the leader's clock and the holders. A follower promises to
//     report those holders with any vote during the next promiseDuration, and echoes the clock.
//   - The leader's own lease lasts LeaseDuration from a clock value that a majority has echoed.
//   - A follower's request is its own clock. The leader grants the rest of its own lease, counted
//     from that request, and withholds all acknowledgements beyond the follower's until it expires.
//   - A new leader has the promises of a majority. It commits nothing until each reported holder
//     has reached its term, which ends a lease, or the promise has expired.
//   - A restart forgets promises, so a started replica reports every member for promiseDuration.
//   - A holder whose wall clock gains on its boot clock may have been frozen, and gives up its lease. No promise ends sooner for that.
//   - Membership changes are more than promiseDuration apart, so the two majorities intersect.
//
// Leases add no packet and no log entry. test/model/leases.pml models this file.

import (
	"math"
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// LeaseDuration bounds how long an isolated replica answers reads, and about how long writes
	// stall when a holder dies. Renewal needs up to five heartbeats of it.
	LeaseDuration = 800 * time.Millisecond
	// driftMargin tolerates clocks that each run up to 5% fast or slow.
	driftMargin     = LeaseDuration / 8
	promiseDuration = LeaseDuration + driftMargin
	// maxHolderLagCount is the number of heartbeats that a holder may take to acknowledge an entry.
	maxHolderLagCount = 3
)

// bootTime is a reading of one machine's CLOCK_BOOTTIME, which also counts time spent suspended.
type bootTime = time.Duration

type leases struct {
	// leaseExpiry ends this replica's lease.
	leaseExpiry bootTime
	// holders is the list in the latest offer of this term. It is replaced, never modified.
	holders []uint32
	// anyHolderDeadline ends the promise that names every member.
	anyHolderDeadline bootTime

	// pendingGrant awaits its entry. A grant for a request up to releaseClock is void.
	pendingGrant *consensuspb.LeaseOffer
	releaseClock bootTime
	// wallStepClock is the last step of the wall clock. A promise for an offer up to then may have expired.
	wallStepClock bootTime

	// recentLastIndexes is the end of this leader's log at the latest heartbeats, oldest first.
	recentLastIndexes [maxHolderLagCount]uint64
}

// peerLease is the lease state of one peer. Clocks are this replica's, except those of requests.
type peerLease struct {
	// promiseDeadline bounds a lease that the peer may hold from any leader so far.
	promiseDeadline bootTime
	// term is the peer's. It holds no lease of an earlier one.
	term uint64

	// The rest belongs to one term as leader.
	echoedClock                  bootTime
	requestClock, requestReceipt bootTime
	grantedRequest               bootTime
	grantDeadline                bootTime
	isHolder                     bool
	holderSince                  bootTime
	// lastUnfitTime is the last heartbeat, in the loop's time, at which the peer could not be a holder or had recently lagged.
	lastUnfitTime time.Duration
}

func readWallClock() time.Duration { return time.Duration(time.Now().UnixNano()) }

// readClocks ends every lease of this host if the wall clock shows time that the boot clock has missed.
func (l *eventLoop) readClocks() {
	previousOffset, wallClock := l.wallOffset, readWallClock()
	l.clock = wait.ReadBootClock()
	if l.wallOffset = wallClock - l.clock; l.wallOffset-previousOffset > driftMargin/2 {
		for _, r := range l.replicas {
			r.dropLease()
			r.wallStepClock = l.clock
		}
	}
}

func (r *replica) isHolder() bool { return slices.Contains(r.holders, uint32(r.self)) }

func (r *replica) shouldHoldLease() bool {
	return r.canLead() && r.isVoter(r.self)
}

// dropLease ends this replica's lease before any message can say so.
func (r *replica) dropLease() {
	r.leaseExpiry, r.pendingGrant, r.releaseClock = 0, nil, r.loop.clock
	r.group.mutex.Lock()
	defer r.group.mutex.Unlock()
	r.group.lease = leaseView{}
}

// returnLease lets the leader commit without this follower at once.
func (r *replica) returnLease() {
	r.dropLease()
	if r.status.Leader != 0 && !r.isLeader() {
		r.getPeer(r.status.Leader).getEnvelope().LeaseReply = &consensuspb.LeaseReply{Term: r.status.Term, ReleaseClock: int64(r.releaseClock)}
	}
}

func (r *replica) setHolders(holders []uint32) {
	r.holders, r.status.LeaseHolder = holders, 0
	site := r.getSite(r.self)
	if r.status.Leader != 0 && r.getSite(r.status.Leader) == site {
		r.status.LeaseHolder = r.status.Leader
	}
	for _, holder := range holders {
		id := rpc.NodeID(holder)
		r.recordPromise(id, r.loop.clock+promiseDuration)
		if r.getSite(id) == site {
			r.status.LeaseHolder = id
		}
	}
}

// recordPromise takes holder 0 as any member.
func (r *replica) recordPromise(holder rpc.NodeID, deadline bootTime) {
	if holder == 0 {
		r.anyHolderDeadline = max(r.anyHolderDeadline, deadline)
	} else if holder != r.self {
		p := r.getPeer(holder)
		p.promiseDeadline = max(p.promiseDeadline, deadline)
	}
}

func (r *replica) listPromises() (promises []*consensuspb.Promise) {
	add := func(holder rpc.NodeID, deadline bootTime) {
		if deadline > r.loop.clock {
			promises = append(promises, &consensuspb.Promise{Holder: uint32(holder), RemainingNs: int64(deadline - r.loop.clock)})
		}
	}
	add(0, r.anyHolderDeadline)
	for id, p := range r.peers {
		add(id, p.promiseDeadline)
	}
	return promises
}

func (r *replica) receiveLeaseOffer(p *peer, offer *consensuspb.LeaseOffer, isCurrentEpoch bool) {
	if p.id != r.status.Leader || offer.Term != r.status.Term {
		return
	}
	r.setHolders(offer.Holders)
	reply := &consensuspb.LeaseReply{Term: offer.Term, EchoedClock: offer.Clock}
	if !r.isHolder() || !r.shouldHoldLease() {
		r.dropLease()
	} else if isCurrentEpoch && bootTime(offer.RequestClock) > r.releaseClock {
		r.pendingGrant = offer
	}
	if reply.ReleaseClock = int64(r.releaseClock); r.shouldHoldLease() {
		// The request must be later than the release that accompanies it.
		reply.RequestClock = int64(r.loop.clock) + 1
	}
	// The response to the heartbeat decides when this leaves.
	r.loop.reserveEnvelope(p, 0, sendAtHeartbeat).LeaseReply = reply
}

// acceptGrant starts to use a grant once the log has every entry that can have committed without this replica.
func (r *replica) acceptGrant() {
	if grant := r.pendingGrant; grant != nil && (grant.Index <= r.log.commit || r.log.getID(grant.Index).term == grant.Term) {
		r.leaseExpiry, r.pendingGrant = max(r.leaseExpiry, bootTime(grant.RequestClock+grant.DurationNs)), nil
	}
}

// startLeasing begins a term as leader.
func (r *replica) startLeasing() {
	r.recentLastIndexes = [maxHolderLagCount]uint64{}
	// A holder is a voter, and was a learner in any membership that this replica can still be using.
	for _, id := range slices.Concat(r.status.Voters, r.status.Learners) {
		r.recordPromise(id, r.anyHolderDeadline)
	}
	for _, p := range r.peers {
		p.peerLease = peerLease{promiseDeadline: p.promiseDeadline, term: p.term}
	}
}

func (r *replica) receiveLeaseReply(p *peer, reply *consensuspb.LeaseReply) {
	if !r.isLeader() || reply.Term != r.status.Term {
		return
	}
	if bootTime(reply.ReleaseClock) >= p.grantedRequest {
		p.grantDeadline = 0
	}
	if r.loop.clock >= p.grantDeadline {
		// A reboot resets the peer's clock, so requests are ordered only while a grant is in force.
		p.grantedRequest = 0
	}
	p.requestClock, p.requestReceipt = bootTime(reply.RequestClock), r.loop.clock
	p.echoedClock = max(p.echoedClock, bootTime(reply.EchoedClock))
	r.renewOwnLease()
}

// getPromisedClock returns the clock of the latest offer for which a majority has made its promise, or 0.
func (r *replica) getPromisedClock() bootTime {
	var buffer [8]bootTime
	clocks := buffer[:0]
	for _, id := range r.status.Voters {
		if id == r.self {
			clocks = append(clocks, r.loop.clock)
		} else {
			clocks = append(clocks, r.getPeer(id).echoedClock)
		}
	}
	if clock := getQuorumValue(clocks); clock > r.wallStepClock {
		return clock
	}
	return 0
}

func (r *replica) renewOwnLease() {
	if clock := r.getPromisedClock(); clock != 0 && r.isHolder() {
		r.leaseExpiry = clock + LeaseDuration
	}
}

// offerLeases accompanies a leader's heartbeats.
func (r *replica) offerLeases() {
	holders := []uint32{uint32(r.self)}
	for _, site := range r.loop.dataSites {
		if p := r.chooseHolder(site); p != nil {
			holders = append(holders, uint32(p.id))
		}
	}
	copy(r.recentLastIndexes[:], r.recentLastIndexes[1:])
	r.recentLastIndexes[maxHolderLagCount-1] = r.log.getLastIndex()
	r.setHolders(holders)
	r.renewOwnLease()

	clock, promisedClock := r.loop.clock, r.getPromisedClock()
	duration := promisedClock + LeaseDuration - clock
	common := &consensuspb.LeaseOffer{Term: r.status.Term, Clock: int64(clock), Holders: holders}
	for _, p := range r.peers {
		wasHolder := p.isHolder
		if p.isHolder = slices.Contains(holders, uint32(p.id)); p.isHolder && !wasHolder {
			p.holderSince = clock
		}
		if !r.isVoter(p.id) {
			continue
		}
		offer := common
		if p.isHolder && promisedClock >= p.holderSince && duration > 0 && p.requestClock > p.grantedRequest {
			p.grantedRequest, p.grantDeadline = p.requestClock, max(p.grantDeadline, p.requestReceipt+duration+driftMargin)
			offer = &consensuspb.LeaseOffer{
				Term: common.Term, Clock: common.Clock, Holders: holders,
				RequestClock: int64(p.requestClock), DurationNs: int64(duration), Index: r.log.getLastIndex(),
			}
		}
		p.getEnvelope().LeaseOffer = offer
	}
}

// chooseHolder returns the follower that should hold the lease of site, or nil. It prefers the one that has
// the same position in its site as the leader, which spreads the holders as evenly as the leaders.
func (r *replica) chooseHolder(site string) (chosen *peer) {
	ownSite := r.getSite(r.self)
	if site == ownSite {
		return nil
	}
	var candidates []*peer
	position := 0
	for _, id := range r.status.Voters {
		if voterSite := r.getSite(id); voterSite == site {
			candidates = append(candidates, r.getPeer(id))
		} else if voterSite == ownSite && id < r.self {
			position++
		}
	}
	for i := range candidates {
		p := candidates[(i+position)%len(candidates)]
		if p.hasRecentlyLagged {
			p.lastUnfitTime = r.loop.now
		}
		switch {
		case !p.isLive() || p.requestClock == 0 || p.acknowledgedIndex < r.recentLastIndexes[0]:
			p.lastUnfitTime = r.loop.now
		case chosen != nil && r.loop.isHostSlow(p.id) != r.loop.isHostSlow(chosen.id):
			if r.loop.isHostSlow(chosen.id) {
				chosen = p
			}
		case chosen == nil, p.isHolder && r.loop.now-chosen.lastUnfitTime < rebalanceDelay:
			chosen = p
		}
	}
	return chosen
}

// getCommitLimit returns the last entry that every possible holder has acknowledged, apart from excluded.
func (r *replica) getCommitLimit(excluded *peer) uint64 {
	limit, clock := uint64(math.MaxUint64), r.loop.clock
	for _, p := range r.peers {
		if p != excluded && (clock < p.grantDeadline || clock < p.promiseDeadline && p.term < r.status.Term) {
			limit = min(limit, p.acknowledgedIndex)
		}
	}
	return limit
}

// admitAcknowledgement lowers an acknowledgement to the commit limit. It returns false if nothing new is left of it.
func (r *replica) admitAcknowledgement(p *peer, message *consensuspb.Message) bool {
	p.acknowledgedIndex = max(p.acknowledgedIndex, message.Index)
	if limit := r.getCommitLimit(nil); message.Index > limit {
		if message.Index = limit; limit <= p.admittedIndex {
			return false
		}
	}
	p.admittedIndex = max(p.admittedIndex, message.Index)
	return true
}

// releaseAcknowledgements passes to the library what the commit limit no longer withholds.
func (r *replica) releaseAcknowledgements() {
	limit := r.getCommitLimit(nil)
	for _, p := range r.peers {
		if index := min(p.acknowledgedIndex, limit); index > p.admittedIndex {
			p.admittedIndex = index
			r.step(decodeMessage(&consensuspb.Message{Type: int32(raftpb.MsgAppResp), Term: r.status.Term, Index: index}, p.id, r.self))
		}
	}
}
