package consensus

// Raft assumes that a disk never forgets. Ours may come back empty, old or damaged, and an old
// disk looks like a current one. So every start is treated as a loss of votes and entries.
//
// A started replica is isolated: it takes no part in Raft while it probes its peers. This recovery probe
// ends when the replies cover every majority that the replica can have been part of, or when a
// leader has confirmed its term with a majority that excludes the replica. From then on the
// replica follows no leader below the highest term reported, votes only above that term, and only
// for a log at least as current as the best one reported. It campaigns once its own log is. shutdown_record.go has a third way to end a probe.
//
// A vote or acknowledgement of the previous incarnation may still be in flight, or counted toward
// a majority that is not yet complete and that the probe therefore cannot see. Any such majority
// includes a probed peer. Every envelope lists the incarnations that its sender knows, so the
// leader or candidate learns of the restart no later than it receives that peer's response, and
// fences the previous incarnation first.
//
// A probed peer may restart too, and forget the first restart. Its own probe then either tells it
// again, or tells its peers of the second restart before they answer the first probe. So a reply
// counts only while no other incarnation of its sender can be the live one. test/model/restarts.pml models this.

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// placeholderVoter is an ID that no node has. See resetProgress.
	placeholderVoter = math.MaxUint32 + 1
	// maxSeenIncarnations bounds the remembered incarnations. Forgetting one only repeats a fence.
	maxSeenIncarnations = 1024
	// maxPossibleIncarnations bounds the incarnations of one peer that an envelope lists.
	maxPossibleIncarnations = 16
	// eagerCampaignPeriod is how long after its probe the preferred leader campaigns without an election timeout.
	eagerCampaignPeriod = time.Second
)

// recoveryProbe holds the latest reply of each peer to one incarnation.
type recoveryProbe map[rpc.NodeID]*consensuspb.ProbeReply

// probeProgress says how far the replies of a probe suffice.
type probeProgress uint8

const (
	probeInsufficient probeProgress = iota
	// probeSufficient waits a little for the other peers, whose replies help if several disks were lost.
	probeSufficient
	probeComplete
)

func getLastEntry(reply *consensuspb.ProbeReply) entryID {
	return entryID{term: reply.LastTerm, index: reply.LastIndex}
}

// summarize returns the highest term, the most current log and the latest membership among own and the replies.
func (s recoveryProbe) summarize(own *consensuspb.ProbeReply) (term uint64, best entryID, membership *consensuspb.Membership) {
	term, best, membership = own.Term, getLastEntry(own), own.Membership
	for _, reply := range s {
		term = max(term, reply.Term)
		if last := getLastEntry(reply); best.isBehind(last) {
			best = last
		}
		if reply.Membership.GetIndex() > membership.Index {
			membership = reply.Membership
		}
	}
	return term, best, membership
}

// evaluate returns the outcome of the probe of replica self, whose own state is own.
func (s recoveryProbe) evaluate(self rpc.NodeID, own *consensuspb.ProbeReply, desiredVoters []uint64) probeProgress {
	for _, reply := range s {
		if reply.LeaderConfirmed {
			return probeComplete
		}
	}
	term, best, membership := s.summarize(own)
	// A forced recovery empties every replica but one. Until another has copied that log
	// up to the promotion, it holds a prefix with an old membership, which must elect no leader.
	if best.term>>electionBits < term>>electionBits {
		return probeInsufficient
	}
	if best == initialEntry {
		// Any member that has not replied may hold the group. The initial voters may since have been replaced.
		if min(s.evaluateVoters(self, membership, true), s.evaluateVoters(self, &consensuspb.Membership{Voters: desiredVoters}, true)) != probeComplete {
			return probeInsufficient
		}
		return probeComplete
	}
	// Two replicas that both lost their disks cannot confirm each other.
	return s.evaluateVoters(self, membership, getLastEntry(own) != initialEntry)
}

func (s recoveryProbe) evaluateVoters(self rpc.NodeID, membership *consensuspb.Membership, countEmptyLogs bool) probeProgress {
	peerCount, replyCount, countedReplyCount := 0, 0, 0
	for _, voter := range membership.Voters {
		if rpc.NodeID(voter) == self {
			continue
		}
		peerCount++
		if reply := s[rpc.NodeID(voter)]; reply != nil {
			replyCount++
			if countEmptyLogs || getLastEntry(reply) != initialEntry {
				countedReplyCount++
			}
		}
	}
	// A majority that included self had this many other members. One of them must have replied.
	otherMemberCount := countMajorityPeers(membership, peerCount)
	switch {
	case replyCount == peerCount:
		return probeComplete
	case peerCount-countedReplyCount < otherMemberCount:
		return probeSufficient
	default:
		return probeInsufficient
	}
}

// selectVoterReplies returns the probe as if the learners had not replied yet, provided that it then suffices and most voters
// have a log of this epoch. Otherwise it returns s. A learner never campaigns, so its uncommitted entry would prevent every election.
func (s recoveryProbe) selectVoterReplies(self rpc.NodeID, own *consensuspb.ProbeReply, desiredVoters []uint64) recoveryProbe {
	term, _, membership := s.summarize(own)
	selected, logCount := recoveryProbe{}, 0
	for _, id := range rpc.ConvertIDs[rpc.NodeID](membership.Voters) {
		reply := s[id]
		if id == self {
			reply = own
		} else if reply != nil {
			selected[id] = reply
		}
		if reply != nil && getLastEntry(reply) != initialEntry && GetEpoch(reply.LastTerm) == GetEpoch(term) {
			logCount++
		}
	}
	if 2*logCount <= len(membership.Voters) || selected.evaluate(self, own, desiredVoters) == probeInsufficient {
		return s
	}
	return selected
}

type recovery struct {
	isIsolated bool
	// recoveryProbe is nil unless one is in progress.
	recoveryProbe recoveryProbe
	// wasSufficient is set if the probe was sufficient at the previous tick.
	wasSufficient bool
	// probeTerm and probeEntry are the result of the probe.
	probeTerm             uint64
	probeEntry            entryID
	eagerCampaignDeadline time.Duration
	// abandonedTerm is a term whose election counted a vote of a fenced incarnation.
	abandonedTerm uint64
	isCandidate   bool
}

func (r *replica) isBehindProbe() bool {
	return r.isIsolated || r.isOutdated(r.log.getLastID())
}

// isOutdated reports whether a log that ends at last may lack a committed entry. A leader's
// log replaces the marks as evidence: it has their entries, or the group is about to halt.
func (r *replica) isOutdated(last entryID) bool {
	return last.isBehind(r.probeEntry) || !r.hasSeenLeader && last.isBehind(r.markEntry)
}

func (r *replica) startProbe() {
	r.isIsolated, r.recoveryProbe = true, recoveryProbe{}
	r.sendProbeRequests()
	r.checkProbe()
}

func (r *replica) tickRecovery() {
	if !r.isIsolated && (r.status.Leader != 0 || !r.isBehindProbe()) {
		r.recoveryProbe = nil
		r.campaignEagerly()
		return
	}
	// The best log of a probe may end in uncommitted entries that no reachable replica holds any
	// more. While there is no leader, further probes replace the result, so that one can be elected.
	if r.recoveryProbe == nil {
		if r.loop.now <= r.leaderDeadline {
			return
		}
		r.recoveryProbe, r.wasSufficient = recoveryProbe{}, false
	}
	if r.wasSufficient && r.evaluateProbe() != probeInsufficient {
		r.finishProbe()
		return
	}
	r.wasSufficient = r.evaluateProbe() != probeInsufficient
	r.sendProbeRequests()
	r.checkProbe()
}

func (r *replica) sendProbeRequests() {
	_, _, membership := r.recoveryProbe.summarize(r.buildProbeReply())
	known := rpc.ConvertIDs[uint64](slices.Collect(maps.Keys(r.peers)))
	for _, id := range slices.Concat(membership.Voters, r.membership.PreviousVoters, r.group.getDesiredVoters(), known) {
		if rpc.NodeID(id) != r.self {
			r.getPeer(rpc.NodeID(id)).getEnvelope().Probe = true
		}
	}
}

func (r *replica) buildProbeReply() *consensuspb.ProbeReply {
	last := r.log.getLastID()
	// The applied membership may be two changes old, and its majorities need not intersect those of the current one.
	membership, _ := r.computeMembership(r.log.commit) // The applier reports a malformed entry.
	reply := &consensuspb.ProbeReply{Term: r.log.term, LastTerm: last.term, LastIndex: last.index, Membership: membership, Participating: !r.isIsolated}
	reply.HasLeader, reply.BehindProbe = r.status.Leader != 0, last.isBehind(r.probeEntry)
	if !r.hasSeenLeader {
		reply.Mark, reply.MarkHolder = &consensuspb.Mark{Term: r.markEntry.term, Index: r.markEntry.index}, r.markHolder
	}
	return reply
}

func (r *replica) answerProbe(p *peer, incarnation uint64) {
	// The reply must cover the messages that were stepped earlier in this iteration.
	r.handleReady()
	r.sendProbeReply(p, incarnation, false)
	if r.isIsolated && r.recoveryProbe[p.id] == nil {
		p.getEnvelope().Probe = true
	}
	if r.isLeader() && (p.probeReadID == 0 || p.probeIncarnation != incarnation) {
		p.probeReadID, p.probeIncarnation, r.isReadRetryDue = r.lastReadID+1, incarnation, true
	}
}

func (r *replica) sendProbeReply(p *peer, incarnation uint64, leaderConfirmed bool) {
	reply := r.buildProbeReply()
	reply.Incarnation, reply.LeaderConfirmed = incarnation, leaderConfirmed
	if p.successor == incarnation {
		reply.ShutdownRecord = p.record
	}
	p.getEnvelope().ProbeReply = reply
}

// confirmProbes follows the answer to a read request. An isolated replica answers no
// heartbeat, so the majority that confirmed the request excludes it.
func (r *replica) confirmProbes(readID uint64) {
	for _, p := range r.peers {
		if p.probeReadID != 0 && p.probeReadID <= readID {
			p.probeReadID = 0
			if r.isLeader() {
				r.sendProbeReply(p, p.probeIncarnation, true)
			}
		}
	}
}

func (r *replica) receiveProbeReply(p *peer, reply *consensuspb.ProbeReply) {
	if r.recoveryProbe != nil && reply.Incarnation == r.group.incarnation && len(p.possibleIncarnations) == 1 {
		reply.LeaderConfirmed = reply.LeaderConfirmed && r.isIsolated
		r.recoveryProbe[p.id] = reply
		if reply.HasLeader {
			r.peerLeaderDeadline = r.loop.now + startupTimeout
		}
		r.recordMark(reply.MarkHolder, entryID{term: reply.Mark.GetTerm(), index: reply.Mark.GetIndex()})
		r.checkProbe()
	}
}

func (r *replica) evaluateProbe() probeProgress {
	if r.isAwaitingMarks() || r.isAwaitingPreviousVoters() {
		return probeInsufficient
	}
	progress := r.evaluateReplies()
	if progress == probeInsufficient && r.findShutdownRecord() != nil {
		return probeSufficient
	}
	return progress
}

func (r *replica) evaluateReplies() probeProgress {
	return r.recoveryProbe.evaluate(r.self, r.buildProbeReply(), r.group.getDesiredVoters())
}

func (r *replica) checkProbe() {
	if r.evaluateProbe() == probeComplete {
		r.finishProbe()
	}
}

func (r *replica) finishProbe() {
	if !r.isIsolated {
		r.recoveryProbe = r.recoveryProbe.selectVoterReplies(r.self, r.buildProbeReply(), r.group.getDesiredVoters())
	}
	term, best, _ := r.recoveryProbe.summarize(r.buildProbeReply())
	// The verification by an earlier probe covered only that probe's result.
	r.isVerified = r.isConfirmedByPeers()
	if shutdownRecord := r.findShutdownRecord(); shutdownRecord != nil && r.evaluateReplies() == probeInsufficient {
		term, r.isVerified = max(term, shutdownRecord.Term), true
		if last := (entryID{term: shutdownRecord.LastTerm, index: shutdownRecord.LastIndex}); best.isBehind(last) {
			best = last
		}
	}
	r.hasProbedLeader = slices.ContainsFunc(slices.Collect(maps.Values(r.recoveryProbe)), (*consensuspb.ProbeReply).GetHasLeader)
	r.recoveryProbe, r.probeEntry = nil, best
	if !r.isIsolated {
		return
	}
	r.isIsolated, r.probeTerm = false, term
	r.leaderDeadline = max(r.leaderDeadline, r.loop.now+leaderTimeout)
	r.eagerCampaignDeadline = r.loop.now + eagerCampaignPeriod
	// Any message raises the library's term; this one has no other effect.
	r.step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: new(term)})
	r.observeLeader()
	r.campaignEagerly()
}

// campaignEagerly shortens the first election. PreVote makes it harmless if there is a leader.
func (r *replica) campaignEagerly() {
	if r.loop.now < r.eagerCampaignDeadline && r.status.Leader == 0 && !r.isCandidate && r.canCampaign() {
		if ranking := r.rankVoters(); len(ranking) > 0 && ranking[0] == r.self {
			_ = r.node.Campaign()
		}
	}
}

// learnIncarnations fences each peer that the envelope of sender shows to have restarted.
func (r *replica) learnIncarnations(sender *peer, envelope *consensuspb.Envelope) {
	if !slices.Equal(envelope.KnownIncarnations, sender.knownIncarnations) {
		sender.knownIncarnations = envelope.KnownIncarnations
		for _, incarnation := range envelope.KnownIncarnations {
			if id := rpc.NodeID(incarnation >> 32); id != r.self && !r.seenIncarnations[incarnation] {
				r.fencePeer(r.getPeer(id), incarnation)
			}
		}
	}
	if envelope.Incarnation != sender.incarnation {
		r.fencePeer(sender, envelope.Incarnation)
	}
	// The sender was alive after the last fence, so the other incarnations are older.
	if len(sender.possibleIncarnations) > 1 && envelope.EchoedEpoch == sender.epoch {
		sender.possibleIncarnations = []uint64{envelope.Incarnation}
		r.updateKnownIncarnations()
	}
}

func (r *replica) updateKnownIncarnations() {
	r.knownIncarnations = nil
	for _, p := range r.peers {
		r.knownIncarnations = append(r.knownIncarnations, p.possibleIncarnations...)
	}
}

// fencePeer discards the votes, acknowledgements and probe replies that p has sent so far, received or not.
func (r *replica) fencePeer(p *peer, incarnation uint64) {
	if len(r.seenIncarnations) >= maxSeenIncarnations {
		clear(r.seenIncarnations)
	}
	r.seenIncarnations[incarnation] = true
	p.incarnation = incarnation
	p.recordIncarnation(incarnation)
	p.epoch++
	if possible := p.possibleIncarnations; !slices.Contains(possible, incarnation) {
		if len(possible) >= maxPossibleIncarnations {
			// Any of them may be the live one. A new number stands for all: no receiver has seen it, so each fences p again.
			possible = []uint64{uint64(p.id)<<32 | uint64(rand.Uint32())}
			r.seenIncarnations[possible[0]] = true
		}
		p.possibleIncarnations = append(possible, incarnation)
		r.updateKnownIncarnations()
	}
	delete(r.recoveryProbe, p.id)
	r.observeLeader()
	r.discardNotices()
	// A grant stays in force: incarnations have no order, so the one that holds it may be the live one.
	p.acknowledgedIndex, p.admittedIndex, p.echoedClock, p.requestClock = 0, 0, 0, 0
	if r.isLeader() {
		r.resetProgress(uint64(p.id))
		return
	}
	p.term = 0
	if r.isCandidate && p.voteTerm == r.status.Term {
		r.abandonedTerm = r.status.Term
	}
}

// resetProgress makes the leader forget what id has acknowledged. The library never lowers Match
// within a term, so the member is removed and added again, in this RawNode only. Meanwhile a
// placeholder that acknowledges nothing keeps the quorum from shrinking.
func (r *replica) resetProgress(id uint64) {
	apply := func(changeType raftpb.ConfChangeType, id uint64) {
		r.node.ApplyConfChange(newConfChange(changeType, id))
	}
	switch {
	case r.membership.OutgoingVoter != 0 && slices.Contains(slices.Concat(r.membership.Voters, r.membership.Learners), id):
		// The library refuses such changes in a joint configuration, so the leader ends its term instead.
		r.step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: new(r.status.Term + 1)})
		r.observeLeader()
	case slices.Contains(r.membership.Voters, id):
		apply(raftpb.ConfChangeAddNode, placeholderVoter)
		apply(raftpb.ConfChangeRemoveNode, id)
		apply(raftpb.ConfChangeAddNode, id)
		apply(raftpb.ConfChangeRemoveNode, placeholderVoter)
	case slices.Contains(r.membership.Learners, id):
		apply(raftpb.ConfChangeRemoveNode, id)
		apply(raftpb.ConfChangeAddLearnerNode, id)
	}
}
