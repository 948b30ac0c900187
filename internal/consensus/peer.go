package consensus

import (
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
	// envelope is the unsent envelope of this iteration, or nil.
	envelope *consensuspb.Envelope

	// incarnation is the latest that the replica has learned of, directly or from others.
	incarnation uint64
	// knownIncarnations is the list in the peer's last envelope.
	knownIncarnations  []uint64
	epoch, echoedEpoch uint32
	// voteTerm is the last term in which the peer's vote for this replica was counted.
	voteTerm uint64
	// surveyReadID is the read request whose answer confirms this leader to surveyIncarnation, or 0.
	surveyReadID, surveyIncarnation uint64

	// The times are in the loop's time. eligibleSince is the start of an unbroken period of canLead.
	liveDeadline, silenceDeadline, eligibleSince time.Duration
	canLead                                      bool

	// The last proposal that this replica, as leader, appended for the peer.
	proposalIncarnation, proposalSequence uint64
	// awaitedIndex is the entry whose confirmation the peer awaits; sentSiteIndex is what it was told.
	awaitedIndex, sentSiteIndex uint64
	stateHash                   *consensuspb.StateHash
}

type peerSet struct {
	peers map[rpc.NodeID]*peer
	// knownIncarnations lists each peer's incarnation. It is replaced, never modified.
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
func (p *peer) getEnvelope() *consensuspb.Envelope { return p.replica.loop.reserveEnvelope(p, 0) }

// sealEnvelope adds the replica's current state to the envelope, just before it is sent.
func (p *peer) sealEnvelope() {
	r, envelope := p.replica, p.envelope
	envelope.Group, envelope.Incarnation, envelope.KnownIncarnations = uint32(r.log.group), r.group.incarnation, r.knownIncarnations
	envelope.Epoch, envelope.EchoedEpoch = p.epoch, p.echoedEpoch
	envelope.Writable, envelope.CanLead = r.isWritable(), r.canLead()
	if r.isLeader() {
		envelope.SiteIndex, envelope.ReplicatedIndex, envelope.SilentSite = r.siteIndex, r.replicatedIndex, r.status.SilentSite
		p.sentSiteIndex = r.siteIndex
	}
	p.envelope = nil
}

func (r *replica) sendMessage(message *raftpb.Message) {
	if message.GetTo() == placeholderVoter || message.GetType() == raftpb.MsgPreVote && !r.canCampaign() {
		return
	}
	byteCount := 0
	for _, entry := range message.Entries {
		byteCount += len(entry.Data) + entryOverheadBytes
	}
	envelope := r.loop.reserveEnvelope(r.getPeer(rpc.NodeID(message.GetTo())), byteCount)
	encoded := encodeMessage(message, r.self)
	if last := len(envelope.Messages) - 1; last >= 0 && supersedes(encoded, envelope.Messages[last]) {
		envelope.Messages[last] = encoded
	} else {
		envelope.Messages = append(envelope.Messages, encoded)
	}
}

// supersedes reports whether next makes the message just before it redundant.
func supersedes(next, previous *consensuspb.Message) bool {
	if next.Type != previous.Type || next.Term != previous.Term || next.Reject || previous.Reject {
		return false
	}
	switch raftpb.MessageType(next.Type) {
	case raftpb.MsgApp:
		return len(previous.Entries) == 0 && next.Index == previous.Index
	case raftpb.MsgAppResp:
		return next.Index >= previous.Index
	case raftpb.MsgHeartbeat:
		return len(next.Context) > 0 || len(previous.Context) == 0
	default:
		return false
	}
}

func (r *replica) receiveEnvelope(from rpc.NodeID, envelope *consensuspb.Envelope) {
	r.activate()
	p := r.getPeer(from)
	r.learnIncarnations(p, envelope)
	p.echoedEpoch = envelope.Epoch
	now := r.loop.now
	if !p.isLive() || !p.canLead {
		p.eligibleSince = now
	}
	p.liveDeadline, p.canLead = now+liveTimeout, envelope.CanLead
	if envelope.Writable {
		p.silenceDeadline = now + siteSilenceTimeout
		if r.isLeader() && r.status.SilentSite != "" {
			r.status.SilentSite = r.findSilentSite()
		}
	}
	if envelope.SurveyReply != nil {
		r.receiveSurveyReply(p, envelope.SurveyReply)
	}
	if envelope.Survey {
		r.answerSurvey(p, envelope.Incarnation)
	}
	if r.isIsolated {
		return
	}
	for _, message := range envelope.Messages {
		if r.admitMessage(p, message, envelope.EchoedEpoch == p.epoch) {
			r.step(decodeMessage(message, from, r.self))
		}
	}
	r.siteIndex = max(r.siteIndex, envelope.SiteIndex)
	if from == r.status.Leader {
		r.replicatedIndex, r.status.SilentSite = envelope.ReplicatedIndex, envelope.SilentSite
	}
	r.receiveProposals(p, envelope.Proposals)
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
	}
	switch messageType {
	case raftpb.MsgPreVote:
		// The rejection of an old term is how a candidate learns the current one.
		return !id.isBehind(r.surveyEntry)
	case raftpb.MsgVote:
		return !id.isBehind(r.surveyEntry) && message.Term > r.surveyTerm
	case raftpb.MsgVoteResp:
		if !isCurrentEpoch || message.Term == r.abandonedTerm {
			return false
		}
		p.voteTerm = max(p.voteTerm, message.Term)
	case raftpb.MsgAppResp:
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
		return len(message.Entries) == 0 || r.log.appliedIndex >= r.log.commit ||
			r.log.countBytesAfter(r.log.appliedIndex) < maxFollowerUnappliedBytes
	case raftpb.MsgSnap:
		// As an empty append, it is acknowledged as soon as the log reaches id.
		message.Type = int32(raftpb.MsgApp)
		if message.Term >= r.status.Term && id.index > r.log.commit && !r.log.contains(id) {
			r.startFetch(id.index)
		}
	case raftpb.MsgReadIndex:
		return r.mayRequestReadIndex()
	}
	return true
}

var leaderMessageTypes = []raftpb.MessageType{raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap}
