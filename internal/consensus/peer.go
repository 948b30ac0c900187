package consensus

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// liveTimeout is the silence after which a leader does not rely on a peer for a handover or a membership change.
const liveTimeout = 4 * heartbeatInterval

// peer is what a replica knows of another replica of its group.
type peer struct {
	replica *replica
	id      rpc.NodeID
	// envelope is the unsent envelope, or nil.
	envelope *consensuspb.Envelope

	// incarnation is the latest that the replica has learned of, directly or from others.
	incarnation uint64
	// possibleIncarnations are those that may be the live one. Incarnations have no order, so the latest learned may be an old one.
	possibleIncarnations []uint64
	// knownIncarnations is the list in the peer's last envelope.
	knownIncarnations  []uint64
	epoch, echoedEpoch uint32
	// voteTerm is the last term in which the peer's vote for this replica was counted.
	voteTerm uint64
	// probeReadID is the read request whose answer confirms this leader to probeIncarnation, or 0.
	probeReadID, probeIncarnation uint64

	// The times are in the loop's time. eligibleSince is the start of an unbroken period of canLead without a recent lag or a missed site.
	liveDeadline, silenceDeadline, eligibleSince time.Duration
	canLead, hasRecentlyLagged, isUnverified     bool

	// defersThisReplica is set while the peer leads and needs no prompt acknowledgements.
	defersThisReplica bool
	// hasAnsweredStop is set once a probe reply has arrived while this replica is stopping.
	hasAnsweredStop bool

	// appendWindowBytes is what remains of the window in the peer's last envelope, or nil.
	appendWindowBytes *int64

	stateHash *consensuspb.StateHash
	peerProgress
	peerLease
	peerShutdownRecord
}

// peerProgress is a leader's record of one peer in one term.
type peerProgress struct {
	// acknowledgedIndex is what the peer has synced. admittedIndex is the part that the library knows of.
	acknowledgedIndex, admittedIndex uint64
	// awaitedIndex is the entry whose confirmation the peer awaits. The others are what it was told.
	awaitedIndex, sentCommit, sentSiteIndex, sentNoticeIndex uint64
	// readNoticeIndex is the leader's sentNoticeIndex at the peer's latest read request.
	readNoticeIndex uint64
	// isDeferred is set while commits do not need the peer, so that its appends can wait for a tick.
	isDeferred bool
}

type peerSet struct {
	peers map[rpc.NodeID]*peer
	// knownIncarnations lists each peer's possibleIncarnations. It is replaced, never modified.
	knownIncarnations []uint64
	seenIncarnations  map[uint64]bool
}

func (r *replica) getPeer(id rpc.NodeID) *peer {
	p := r.peers[id]
	if p == nil {
		p = &peer{replica: r, id: id, epoch: rand.Uint32()}
		r.peers[id] = p
	}
	return p
}

// getSite returns "" for a node that the transport does not know.
func (r *replica) getSite(id rpc.NodeID) string {
	if id == r.self {
		return r.group.host.self.Site
	}
	node, _ := r.group.host.config.Transport.GetPeer(id)
	return node.Site
}

func (p *peer) isLive() bool { return p.replica.loop.now < p.liveDeadline }

// getEnvelope makes sure that p is sent an envelope in this iteration.
func (p *peer) getEnvelope() *consensuspb.Envelope {
	return p.replica.loop.reserveEnvelope(p, 0, sendNow)
}

// sealEnvelope adds the replica's current state to envelope, just before it is sent.
func (p *peer) sealEnvelope(envelope *consensuspb.Envelope) {
	r := p.replica
	envelope.RecoveryEpoch, envelope.RecoveryNonce = r.getEpoch(), r.log.recoveryNonce
	envelope.Group, envelope.Incarnation, envelope.KnownIncarnations = uint32(r.log.group), r.group.incarnation, r.knownIncarnations
	envelope.Epoch, envelope.EchoedEpoch = p.epoch, p.echoedEpoch
	envelope.Writable, envelope.CanLead, envelope.Term = r.isWritable(), r.canLead(), r.status.Term
	envelope.LeadsOtherVoters = r.getEpoch() > 0 && r.isLeader() && len(r.membership.Voters) > 1
	envelope.RecentlyLagged, envelope.Unverified = r.hasRecentlyLagged(), !r.isVerified
	envelope.AppendWindowBytes, envelope.MissesSite = r.computeAppendWindow(), r.loop.missesSite
	if r.isLeader() {
		envelope.SiteIndex, envelope.ReplicatedIndex, envelope.SilentSite = r.siteIndex, r.replicatedIndex, r.status.SilentSite
		envelope.DefersReceiver = p.isDeferred && !r.isSiteLagging
		p.sentCommit, p.sentSiteIndex = r.log.commit, r.siteIndex
	}
}

func (r *replica) sendMessage(message *raftpb.Message) {
	if message.GetTo() == placeholderVoter || message.GetType() == raftpb.MsgPreVote && !r.canCampaign() || isLocalCommitResponse(message) {
		return
	}
	byteCount := 0
	for _, entry := range message.Entries {
		byteCount += len(entry.Data) + entryOverheadBytes
	}
	p := r.getPeer(rpc.NodeID(message.GetTo()))
	if message.GetType() == raftpb.MsgApp && !p.consumeAppendWindow(byteCount) {
		return
	}
	encoded := encodeMessage(message, r.self)
	envelope := r.loop.reserveEnvelope(p, byteCount, r.getUrgency(p, message))
	switch message.GetType() {
	case raftpb.MsgPreVoteResp:
		r.attachCommittedEntry(encoded)
	case raftpb.MsgVoteResp:
		envelope.Promises = r.listPromises()
	case raftpb.MsgReadIndexResp:
		encoded.Index = max(encoded.Index, p.readNoticeIndex)
		p.awaitedIndex = max(p.awaitedIndex, encoded.Index)
	}
	if last := len(envelope.Messages) - 1; last < 0 || !mergeMessage(envelope.Messages[last], encoded) {
		envelope.Messages = append(envelope.Messages, encoded)
	}
}

// getUrgency delays a message that no request waits for. notifyPeers hastens a commit index that one does.
func (r *replica) getUrgency(p *peer, message *raftpb.Message) urgency {
	switch message.GetType() {
	case raftpb.MsgApp:
		if len(message.Entries) == 0 || p.isDeferred && p.awaitedIndex <= message.GetIndex() {
			return sendAtTick
		}
		return sendAtSync
	case raftpb.MsgAppResp:
		if message.GetReject() {
			break
		}
		if p.defersThisReplica && r.loop.isInCycle || !r.acknowledged.isBehind(entryID{term: message.GetTerm(), index: message.GetIndex()}) {
			return sendAtTick
		}
		return sendAtSync
	case raftpb.MsgHeartbeatResp:
		isIdle := r.acknowledged == entryID{term: r.status.Term, index: r.log.getLastIndex()} && r.log.commit == r.acknowledged.index
		if isIdle && len(message.Context) == 0 {
			return sendAtHeartbeat
		} else if len(message.Context) == 0 {
			return sendAtSync
		}
	}
	return sendNow
}

// mergeMessage makes previous stand for next as well, if it can.
func mergeMessage(previous, next *consensuspb.Message) bool {
	if next.Type != previous.Type || next.Term != previous.Term || next.Reject || previous.Reject {
		return false
	}
	switch raftpb.MessageType(next.Type) {
	case raftpb.MsgApp:
		if next.Index != previous.Index+uint64(len(previous.Entries)) {
			return false
		}
		previous.Entries = append(previous.Entries, next.Entries...)
	case raftpb.MsgAppResp:
		previous.Index = max(previous.Index, next.Index)
	case raftpb.MsgHeartbeat:
		if len(next.Context) > 0 {
			previous.Context = next.Context
		}
	default:
		return false
	}
	previous.Commit = next.Commit
	return true
}

func (r *replica) receiveEnvelope(from rpc.NodeID, envelope *consensuspb.Envelope) {
	r.activate()
	p := r.getPeer(from)
	r.learnIncarnations(p, envelope)
	r.withdrawAnnouncement(p, envelope)
	p.echoedEpoch, p.defersThisReplica, p.isUnverified = envelope.Epoch, envelope.DefersReceiver, envelope.Unverified
	now := r.loop.now
	// A peer that has just started may not know yet that it has lost a route.
	if !p.isLive() || !p.canLead || p.hasRecentlyLagged || envelope.MissesSite && !r.loop.missesSite {
		p.eligibleSince = now
	}
	p.liveDeadline, p.canLead, p.hasRecentlyLagged = now+liveTimeout, envelope.CanLead, envelope.RecentlyLagged
	p.appendWindowBytes = envelope.AppendWindowBytes
	if envelope.Writable {
		p.silenceDeadline = now + siteSilenceTimeout
		if r.isLeader() && r.status.SilentSite != "" {
			r.status.SilentSite = r.findSilentSite()
		}
	}
	if envelope.ShutdownRecord != nil {
		p.receiveShutdownRecord(envelope.ShutdownRecord)
	}
	if envelope.ProbeReply != nil {
		p.hasAnsweredStop = r.isStopping
		r.receiveProbeReply(p, envelope.ProbeReply)
	}
	if envelope.Probe {
		r.answerProbe(p, envelope.Incarnation)
	}
	if r.isIsolated || r.isAwaitingPromotion() {
		return
	}
	if envelope.EchoedEpoch == p.epoch {
		p.term = max(p.term, envelope.Term)
	}
	for _, promise := range envelope.Promises {
		r.recordPromise(rpc.NodeID(promise.Holder), r.loop.clock+bootTime(promise.RemainingNs))
	}
	for _, message := range envelope.Messages {
		if r.admitMessage(p, message, envelope.EchoedEpoch == p.epoch) {
			r.step(decodeMessage(message, from, r.self))
		}
	}
	// A change of leader changes the epoch, and the library may have made one since the last iteration.
	r.observeLeader()
	isCurrentEpoch := envelope.EchoedEpoch == p.epoch
	if envelope.Notice != nil {
		r.receiveNotice(p, envelope.Notice, isCurrentEpoch)
	}
	if envelope.LeaseOffer != nil {
		r.receiveLeaseOffer(p, envelope.LeaseOffer, isCurrentEpoch)
	}
	if envelope.LeaseReply != nil && isCurrentEpoch {
		r.receiveLeaseReply(p, envelope.LeaseReply)
	}
	r.siteIndex = max(r.siteIndex, envelope.SiteIndex)
	if from == r.status.Leader {
		r.replicatedIndex, r.status.SilentSite = envelope.ReplicatedIndex, envelope.SilentSite
	}
	r.receiveProposals(p, envelope.Proposals)
	if envelope.HaltReason != "" && r.isLeader() {
		r.requestHalt(envelope.HaltReason)
	}
	if envelope.StateHash != nil {
		p.stateHash = envelope.StateHash
		r.compareStateHashes()
	}
}

// admitMessage reports whether the library may see message, which it may adjust.
func (r *replica) admitMessage(p *peer, message *consensuspb.Message, isCurrentEpoch bool) bool {
	id := entryID{term: message.LogTerm, index: message.Index}
	messageType := raftpb.MessageType(message.Type)
	if message.Term >= r.status.Term && slices.Contains(leaderMessageTypes, messageType) {
		r.extendLeaderDeadline()
		if messageType != raftpb.MsgHeartbeat && r.detectConflict(message) {
			return false
		}
	}
	switch messageType {
	case raftpb.MsgPreVote:
		// The rejection of an old term is how a candidate learns the current one.
		return !r.isOutdated(id)
	case raftpb.MsgPreVoteResp:
		r.commitAttachedEntry(message)
	case raftpb.MsgVote:
		return !r.isOutdated(id) && message.Term > r.probeTerm
	case raftpb.MsgVoteResp:
		if !isCurrentEpoch || message.Term == r.abandonedTerm {
			return false
		}
		p.voteTerm = max(p.voteTerm, message.Term)
	case raftpb.MsgAppResp:
		if isCurrentEpoch && !message.Reject && r.isLeader() && message.Term == r.status.Term {
			return r.admitAcknowledgement(p, message)
		}
		return isCurrentEpoch
	case raftpb.MsgTimeoutNow:
		return r.canCampaign()
	case raftpb.MsgHeartbeat:
		// The library commits up to this index unchecked, though the leader may have
		// derived it from the acknowledgements of an earlier incarnation.
		if message.Term != r.acknowledged.term {
			message.Commit = 0
		}
		message.Commit = min(message.Commit, r.acknowledged.index, r.log.getLastIndex())
	case raftpb.MsgApp:
		return r.admitEntries(message.Entries)
	case raftpb.MsgSnap:
		// As an empty append, it is acknowledged as soon as the log reaches id.
		message.Type = int32(raftpb.MsgApp)
		if message.Term >= r.status.Term && id.index > r.log.commit && !r.log.contains(id) {
			r.startFetch(id.index)
		}
	case raftpb.MsgReadIndex:
		// This replica's own request comes back if it was elected meanwhile.
		if origin := cmp.Or(rpc.NodeID(message.Origin), p.id); origin != r.self {
			r.getPeer(origin).readNoticeIndex = r.sentNoticeIndex
		}
		return r.mayRequestReadIndex()
	}
	return true
}

var leaderMessageTypes = []raftpb.MessageType{raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap}
