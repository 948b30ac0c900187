package consensus

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	heartbeatTicks    = 2
	heartbeatInterval = heartbeatTicks * tickInterval
	// A follower campaigns by its rank, and at the latest after 1 to 2 times electionTicks without a leader.
	// A shorter timeout would gain nothing, as a new leader commits only after promiseDuration.
	electionTicks = 15
	// leaderTimeout is how long requests wait for an election; startupTimeout applies after a start.
	leaderTimeout  = 1500 * time.Millisecond
	startupTimeout = 3 * time.Second
	// applyStallTimeout is the time without progress of the applier after which a replica should not lead.
	applyStallTimeout = 2 * time.Second

	maxAppendBytes      = 1 << 20
	maxInflightMessages = 4096
	maxInflightBytes    = 16 << 20
	maxApplyingBytes    = 8 << 20
)

// replica is the protocol state of a Group. It belongs to the event loop.
type replica struct {
	group    *Group
	loop     *eventLoop
	self     rpc.NodeID
	log      *memoryLog
	node     *raft.RawNode
	isActive bool
	status   Status

	// generation counts replacements of the database. The applier drops tasks of earlier ones.
	generation        uint64
	membership        *consensuspb.Membership
	lastApplyProgress time.Duration
	pendingWriteCount int
	// committedEntries await submitCommitted, which holds them until nextApplyTime.
	committedEntries []*raftpb.Entry
	nextApplyTime    time.Duration
	// acknowledged is the last entry that this incarnation acknowledged, with the leader's term.
	acknowledged entryID
	// leaderDeadline is the time at which requests stop waiting for a leader.
	leaderDeadline time.Duration
	// siteIndex is the last entry known to be committed and durable in every data site.
	siteIndex uint64
	// replicatedIndex is the last entry that all replicas hold, according to the leader.
	replicatedIndex uint64
	// fetchIndex is the minimum index of the snapshot fetch in progress, or 0.
	fetchIndex uint64
	// hashedDatabase is the database that status.StateHash describes.
	hashedDatabase *database
	// hashReadError is set if an error of the disk has prevented that hash.
	hashReadError error

	peerSet
	applyLag
	recovery
	markCollection
	rollbackEvidence
	forcedRecovery
	appendPause
	leadership
	siteLag
	proposer
	reader
	notices
	leases
}

func startReplica(g *Group, state appliedState) {
	loop := g.host.loop
	r := &replica{group: g, loop: loop, self: g.host.self.ID, log: loop.getLog(g.config.ID), leaderDeadline: loop.now + startupTimeout}
	r.peerSet = peerSet{peers: map[rpc.NodeID]*peer{}, seenIncarnations: map[uint64]bool{}}
	g.replica, loop.replicas[g.config.ID], r.log.databaseIndex = r, r, &g.store.appliedIndex
	r.anyHolderDeadline = loop.clock + promiseDuration
	r.restartNode(state)
	if loop.diskFailure != nil {
		r.stop(loop.diskFailure)
		return
	}
	r.startProbe()
	r.publishStatus()
	r.activate()
}

// restartNode builds the RawNode over a database that was just opened or replaced.
func (r *replica) restartNode(state appliedState) {
	log := r.log
	log.appliedIndex, r.lastApplyProgress, r.committedEntries = state.index, r.loop.now, nil
	r.sampleIndex, r.sampleTime, r.isLagging = 0, r.loop.now, false
	r.setMembership(state.membership)
	r.status.HaltReason = state.haltReason
	if state.discardReason != nil {
		r.status.DiscardCount++
		r.status.DiscardReason = state.discardReason.Error()
	}
	// The state is committed, so a log that lacks its last entry holds nothing of value.
	// After a skipped frame the log may start at an uncommitted entry. Raft takes the first
	// entry as committed and would acknowledge it to any leader, so that log is dropped too.
	if !log.contains(state.entryID) && (!r.needsSnapshot() || log.commit < log.base.index) {
		log.reset(state.entryID)
	}
	log.commit = log.clampIndex(max(log.commit, state.index))
	if lastTerm := log.getLastID().term; log.term < lastTerm {
		if GetEpoch(log.term) != GetEpoch(lastTerm) {
			log.recoveryNonce = 0
		}
		log.term, log.vote = lastTerm, raft.None
	}
	r.write(log.buildRecord(log.getLastIndex()), nil)

	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(r.self), ElectionTick: electionTicks, HeartbeatTick: heartbeatTicks,
		Storage: raftStorage{log, state.membership}, Applied: log.clampIndex(state.index),
		AsyncStorageWrites: true, PreVote: true, CheckQuorum: true, StepDownOnRemoval: true, DisableProposalForwarding: true,
		MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
		MaxCommittedSizePerReady: maxApplyingBytes, Logger: libraryLogger{r.group.logger},
	})
	if err != nil {
		panic(fmt.Sprintf("invalid Raft configuration: %v", err))
	}
	r.node = node
	r.observeLeader()
}

// needsSnapshot reports whether the database is behind the start of the log. Such a replica
// still votes and acknowledges entries, as its log is intact, but cannot apply or lead.
func (r *replica) needsSnapshot() bool { return r.log.appliedIndex < r.log.base.index }

// isAwaitingSnapshot ends with the installation, before the fetch has removed the previous database.
func (r *replica) isAwaitingSnapshot() bool {
	return r.needsSnapshot() || r.log.appliedIndex < r.fetchIndex
}

func (r *replica) isLeader() bool { return r.status.Leader == r.self }

func (r *replica) isVoter(id rpc.NodeID) bool {
	return slices.Contains(r.membership.Voters, uint64(id))
}

func (r *replica) isWritable() bool {
	return !r.isIsolated && !r.isAwaitingPromotion() && !r.loop.isDiskStalled()
}

func (r *replica) isRecovering() bool {
	return r.isBehindProbe() || r.needsSnapshot() || r.hasConflict()
}

// canCampaign is the condition for safety; canLead adds those for good service.
func (r *replica) canCampaign() bool { return !r.isRecovering() && r.isWritable() && !r.isStopping }

func (r *replica) canLead() bool { return r.isMakingProgress() && !r.isLagging && !r.loop.hasLostRoute }

func (r *replica) isMakingProgress() bool {
	return r.canCampaign() && !r.isAwaitingSnapshot() && r.loop.now-r.lastApplyProgress < applyStallTimeout
}

// activate makes the loop call advance at the end of this iteration.
func (r *replica) activate() {
	if !r.isActive {
		r.isActive = true
		r.loop.active = append(r.loop.active, r)
	}
}

// stop fails all present and future requests with cause.
func (r *replica) stop(cause error) {
	if r.status.Failure != nil {
		return
	}
	delete(r.loop.replicas, r.log.group)
	r.status.Failure, r.status.Leader, r.status.Recovering = cause, 0, true
	r.group.publishStatus(&r.status, leaseView{})
	r.takeProposals()
	r.takeRead()
	r.failProposals(func(*proposalBatch) error { return cause })
	r.failReads(func(*readBatch) error { return cause })
}

func (r *replica) tick() {
	r.activate()
	if r.log.appliedIndex >= r.log.commit {
		r.lastApplyProgress = r.loop.now
	}
	r.tickApplyLag()
	isHeartbeatTick := r.loop.now%heartbeatInterval == 0
	switch {
	case r.isIsolated:
	case !r.isLeader():
		r.node.Tick()
		r.campaignByRank()
		r.retrySplitElection()
		// A replica that does not campaign, such as a learner, would otherwise name a dead leader for ever.
		if r.status.Leader != 0 && r.loop.now > r.leaderDeadline {
			_ = r.node.ForgetLeader()
		}
	case isHeartbeatTick:
		// All leaders of the host tick together, so that their heartbeats share packets.
		for range heartbeatTicks {
			r.node.Tick()
		}
		r.extendLeaderDeadline()
	}
	r.observeLeader()
	if !isHeartbeatTick {
		return
	}
	r.tickRecovery()
	r.resolveIncarnations()
	r.tickAnnouncements()
	r.tickRollbackEvidence()
	r.updateBlocker()
	if r.isLeader() {
		r.tickLeader()
	}
	if r.needsSnapshot() {
		r.startFetch(r.log.base.index)
	}
	r.tickProposals()
	r.tickReads()
	r.compactLog()
}

// advance acts on all the events of this iteration.
func (r *replica) advance() {
	if r.status.Failure != nil {
		return
	}
	if r.isLeader() {
		r.releaseAcknowledgements()
	}
	r.handleReady()
	r.commitLocally()
	if r.loop.isSending {
		r.sendProposals()
	}
	r.sendReadRequest()
	r.handleReady()
	r.submitCommitted()
	if r.isLeader() {
		r.advanceSiteIndex()
		// A notice must leave in the iteration that computes it, under the epochs that were known then.
		if r.loop.isSending {
			r.notifyPeers()
			r.flushStandbyAppends()
		}
	}
	r.acceptGrant()
	r.publishStatus()
	r.completeReads()
	r.checkHandover()
}

func (r *replica) publishStatus() {
	r.status.AppliedIndex, r.status.SiteIndex, r.status.Recovering = r.log.appliedIndex, r.siteIndex, r.isRecovering()
	r.status.IsLagging, r.status.IsDiskStalled = r.isLagging, r.loop.isDiskStalled()
	r.group.publishStatus(&r.status, r.buildLeaseView())
}

// step ignores errors: they mean that the sender is not a member or that a proposal was dropped.
func (r *replica) step(message *raftpb.Message) { _ = r.node.Step(message) }

// observeLeader brings the term and leader in status up to date.
func (r *replica) observeLeader() {
	basic := r.node.BasicStatus()
	leader, term := rpc.NodeID(basic.Lead), basic.GetTerm()
	r.isCandidate, r.isTransferring = basic.RaftState == raft.StateCandidate, basic.LeadTransferee != raft.None
	if leader == r.status.Leader && term == r.status.Term {
		return
	}
	r.status.Leader, r.status.Term = leader, term
	r.retryReads()
	r.discardNotices()
	r.dropLease()
	r.setHolders(nil)
	if leader != 0 {
		r.hasSeenLeader = true
		r.extendLeaderDeadline()
	}
	if r.isLeader() {
		r.startLeading()
	}
}

func (r *replica) extendLeaderDeadline() { r.leaderDeadline = r.loop.now + leaderTimeout }

// checkAvailability returns the error for requests once the group is halted, or has had no leader for leaderTimeout.
func (r *replica) checkAvailability() error {
	switch {
	case r.status.HaltReason != "":
		return r.group.newHaltedError(r.status.HaltReason)
	case r.loop.now <= r.leaderDeadline:
		return nil
	case r.isRecovering():
		return r.group.newRecoveringError()
	default:
		return r.newNoMajorityError()
	}
}

func (r *replica) newNoMajorityError() error {
	return rpc.Errorf(rpc.NoMajority, "node %s cannot reach a majority of group %d", r.group.host.self.Name, r.log.group)
}
