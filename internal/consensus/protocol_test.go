package consensus

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestProbeThreshold(t *testing.T) {
	const empty, filled = 1, 9
	five := []uint64{1, 2, 3, 4, 5}
	for _, test := range []struct {
		name            string
		voters, desired []uint64
		own             uint64
		// replies holds the last index of nodes 2, 3 and so on.
		replies  []uint64
		expected probeProgress
	}{
		{"single voter", five[:1], nil, filled, nil, probeComplete},
		{"one of two peers", five[:3], nil, filled, []uint64{filled}, probeInsufficient},
		{"both peers", five[:3], nil, filled, []uint64{filled, filled}, probeComplete},
		{"two of three peers", five[:4], nil, filled, []uint64{filled, filled}, probeSufficient},
		{"two of four peers", five, nil, filled, []uint64{filled, filled}, probeInsufficient},
		{"three of four peers", five, nil, empty, []uint64{filled, filled, filled}, probeSufficient},
		{"first boot, or four lost disks", five, five, empty, []uint64{empty, empty, empty}, probeInsufficient},
		{"first boot", five, five, empty, []uint64{empty, empty, empty, empty}, probeComplete},
		{"two lost disks and a silent peer", five, five, empty, []uint64{empty, filled, filled}, probeInsufficient},
		{"two lost disks and all peers", five, five, empty, []uint64{empty, filled, filled, filled}, probeComplete},
		{"lost disk of the only initial voter", five[:1], five[:3], empty, nil, probeInsufficient},
	} {
		buildReply := func(index uint64) *consensuspb.ProbeReply {
			return &consensuspb.ProbeReply{LastTerm: 1, LastIndex: index, Membership: &consensuspb.Membership{Index: 1, Voters: test.voters}}
		}
		replies := recoveryProbe{}
		for i, index := range test.replies {
			replies[rpc.NodeID(i+2)] = buildReply(index)
		}
		assert.Equal(t, test.expected, replies.evaluate(1, buildReply(test.own), test.desired), test.name)
	}
}

// scriptedPeers drives one real replica from within a single iteration of its loop. No
// tick and no log write completes meanwhile, so the order of events is exactly the script's.
type scriptedPeers struct {
	*replica
	ids []rpc.NodeID
}

func runScript(t *testing.T, script func(peers scriptedPeers)) {
	c := newTestCluster(t, fiveVoters)
	c.start(fiveVoters[0])
	for _, name := range fiveVoters[1:] {
		c.AddNode(name, (&testNode{name: name}).getSite())
	}
	c.nodes[fiveVoters[0]].inspect(func(r *replica) { script(scriptedPeers{r, computeIDs(fiveVoters[1:])}) })
}

func (s scriptedPeers) deliver(peerIndex int, envelope *consensuspb.Envelope) {
	id := s.ids[peerIndex]
	envelope.Incarnation = uint64(id) << 32
	if envelope.EchoedEpoch == 0 {
		envelope.EchoedEpoch = s.getPeer(id).epoch
	}
	s.receiveEnvelope(id, envelope)
	s.advance()
}

func (s scriptedPeers) deliverMessage(peerIndex int, messageType raftpb.MessageType, message *consensuspb.Message, knownIncarnations ...uint64) {
	message.Type = int32(messageType)
	s.deliver(peerIndex, &consensuspb.Envelope{Messages: []*consensuspb.Message{message}, KnownIncarnations: knownIncarnations})
}

func (s scriptedPeers) answerProbe(term uint64, last entryID) {
	for i := range s.ids {
		s.deliver(i, &consensuspb.Envelope{ProbeReply: &consensuspb.ProbeReply{Incarnation: s.group.incarnation, Term: term, LastTerm: last.term, LastIndex: last.index}})
	}
}

// campaign makes the replica a candidate in term 2.
func (s scriptedPeers) campaign() {
	s.answerProbe(1, initialEntry)
	_ = s.node.Campaign()
	for i := range 3 {
		s.deliverMessage(i, raftpb.MsgPreVoteResp, &consensuspb.Message{Term: 2})
	}
}

// elect makes the replica the leader of term 2, with an uncommitted entry at index 2.
func (s scriptedPeers) elect() {
	s.campaign()
	for i := range 3 {
		s.deliverMessage(i, raftpb.MsgVoteResp, &consensuspb.Message{Term: 2})
	}
	// No peer holds a lease of an earlier term.
	for i := range s.ids {
		s.deliver(i, &consensuspb.Envelope{Term: 2})
	}
}

func (s scriptedPeers) getNextIncarnation(peerIndex int) uint64 {
	return uint64(s.ids[peerIndex])<<32 | 1
}

func TestVotesOnlyAboveProbeResult(t *testing.T) {
	runScript(t, func(s scriptedPeers) {
		requestVote := func(term uint64, last entryID) bool {
			s.deliverMessage(0, raftpb.MsgVote, &consensuspb.Message{Term: term, LogTerm: last.term, Index: last.index})
			return s.log.vote != 0
		}
		best := entryID{term: 4, index: 20}
		assert.False(t, requestVote(9, best), "before the recovery probe")
		s.answerProbe(5, best)
		assert.False(t, requestVote(5, best), "in the highest term")
		assert.False(t, requestVote(6, entryID{term: 4, index: 19}), "for an older log")
		assert.False(t, s.canCampaign())
		assert.True(t, requestVote(6, best))
	})
}

func TestAcknowledgementOfPreviousIncarnationIsFenced(t *testing.T) {
	runScript(t, func(s scriptedPeers) {
		s.elect()
		acknowledgement := func() *consensuspb.Message {
			return &consensuspb.Message{Type: int32(raftpb.MsgAppResp), Term: 2, Index: 2}
		}
		previousEpoch := s.getPeer(s.ids[0]).epoch
		s.deliverMessage(0, raftpb.MsgAppResp, acknowledgement())
		s.deliverMessage(1, raftpb.MsgAppResp, acknowledgement())
		s.deliverMessage(2, raftpb.MsgAppResp, acknowledgement(), s.getNextIncarnation(0))
		assert.EqualValues(t, 1, s.log.commit, "the third peer knew that the first had restarted")
		s.deliver(0, &consensuspb.Envelope{Messages: []*consensuspb.Message{acknowledgement()}, EchoedEpoch: previousEpoch})
		assert.EqualValues(t, 1, s.log.commit, "a delayed copy of the acknowledgement")
		s.deliverMessage(3, raftpb.MsgAppResp, acknowledgement())
		assert.EqualValues(t, 2, s.log.commit)
	})
}

func TestVoteOfPreviousIncarnationIsFenced(t *testing.T) {
	runScript(t, func(s scriptedPeers) {
		s.campaign()
		assert.True(t, s.isCandidate)
		s.deliverMessage(0, raftpb.MsgVoteResp, &consensuspb.Message{Term: 2})
		s.deliverMessage(1, raftpb.MsgVoteResp, &consensuspb.Message{Term: 2})
		s.deliverMessage(2, raftpb.MsgVoteResp, &consensuspb.Message{Term: 2}, s.getNextIncarnation(0))
		assert.False(t, s.isLeader())
	})
}

func TestHeartbeatCommitsOnlyAcknowledgedEntries(t *testing.T) {
	runScript(t, func(s scriptedPeers) {
		s.answerProbe(2, initialEntry)
		s.deliverMessage(0, raftpb.MsgApp, &consensuspb.Message{Term: 2, LogTerm: 1, Index: 1, Entries: []*consensuspb.Entry{{Term: 2}}})
		s.releaseResponses([]*raftpb.Message{{Type: raftpb.MsgAppResp.Enum(), To: new(uint64(s.ids[0])), Term: new(uint64(2)), Index: new(uint64(2))}})
		// The leader of term 3 believes that this replica holds its entries up to 50.
		s.deliverMessage(1, raftpb.MsgHeartbeat, &consensuspb.Message{Term: 3, Commit: 50})
		assert.EqualValues(t, 1, s.log.commit)
	})
}

func TestDelayedRepliesDoNotConfirmLaterRead(t *testing.T) {
	runScript(t, func(s scriptedPeers) {
		s.elect()
		for i := range 3 {
			s.deliverMessage(i, raftpb.MsgAppResp, &consensuspb.Message{Term: 2, Index: 2})
		}
		startRead := func() *readBatch {
			batch := &readBatch{completion: newCompletion()}
			s.group.openRead = batch
			s.takeRead()
			s.advance()
			return batch
		}
		// In one term, the library numbers its rounds of heartbeats as this replica numbers its requests.
		answerHeartbeats := func(round uint64) {
			for i := range s.ids {
				s.deliverMessage(i, raftpb.MsgHeartbeatResp, &consensuspb.Message{Term: 2, Context: binary.LittleEndian.AppendUint64(nil, round)})
			}
		}
		first, firstID := startRead(), s.lastReadID
		s.loop.now += lossTimeout
		s.tickReads()
		s.advance()
		retryID := s.lastReadID
		assert.Greater(t, retryID, firstID, "a retry has a new ID")

		second := startRead()
		for _, round := range []uint64{firstID, retryID, firstID, retryID} {
			answerHeartbeats(round)
		}
		assert.EqualValues(t, 2, first.index)
		assert.Zero(t, second.index)
		answerHeartbeats(s.lastReadID)
		assert.EqualValues(t, 2, second.index)
	})
}

func TestPausedLeaderServesNoStaleRead(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	leader := c.waitForPreferredLeader(fiveVoters...)
	c.write(leader.name, "key", AllSites)
	resume := pauseLoop(t, leader)
	count := c.write(c.waitForLeader(excludeNames(fiveVoters, leader.name)...).name, "key", AllSites)
	go resume()
	require.Equal(t, count, c.read(leader.name, "key"))
}

func TestLostProposalIsResentOnce(t *testing.T) {
	c := startTestCluster(t, threeVoters, false)
	c.waitForPreferredLeader(threeVoters...)
	witness := c.nodes["witness-1"]
	var batch *proposalBatch
	outcome := newCompletion()
	witness.inspect(func(r *replica) {
		_ = r.group.StartProposal([]byte("key"), AllSites, func(_ []byte, err error) { outcome.complete(err) })
		r.takeProposals()
		batch = r.unsent[0]
		r.sendProposals()
		r.getPeer(r.status.Leader).getEnvelope().Proposals = nil
	})
	require.NoError(t, outcome.wait(t.Context()))
	require.Greater(t, batch.sequence, uint64(1))
	require.EqualValues(t, 2, c.write(witness.name, "key", AllSites))
}

// The first peer replies and restarts. Its next incarnation may not know of this replica's restart.
func TestProbeDiscardsRepliesOfEndedIncarnations(t *testing.T) {
	runScript(t, func(s scriptedPeers) {
		deliverReply := func(peerIndex int, echoedEpoch uint32, knownIncarnations ...uint64) {
			reply := &consensuspb.ProbeReply{Incarnation: s.group.incarnation, Term: 2, LastTerm: 2, LastIndex: 2}
			s.deliver(peerIndex, &consensuspb.Envelope{ProbeReply: reply, EchoedEpoch: echoedEpoch, KnownIncarnations: knownIncarnations})
		}
		previousEpoch := s.getPeer(s.ids[0]).epoch
		deliverReply(0, previousEpoch)
		deliverReply(1, 0, s.getNextIncarnation(0))
		deliverReply(2, 0)
		assert.Equal(t, probeInsufficient, s.evaluateProbe(), "the second peer knew that the first had restarted")
		deliverReply(0, previousEpoch)
		assert.Equal(t, probeInsufficient, s.evaluateProbe(), "a delayed copy of the reply")
		deliverReply(0, 0)
		assert.Equal(t, probeSufficient, s.evaluateProbe(), "a reply to a later request")
	})
}

// A restarted replica hears of a peer's incarnations in any order, and its leader may know only the older one.
func TestOlderIncarnationDoesNotHideARestart(t *testing.T) {
	runScript(t, func(s scriptedPeers) {
		older, newer := s.getNextIncarnation(0), uint64(s.ids[0])<<32
		s.deliver(1, &consensuspb.Envelope{KnownIncarnations: []uint64{newer}})
		s.deliver(2, &consensuspb.Envelope{KnownIncarnations: []uint64{older}})
		assert.Contains(t, s.knownIncarnations, newer)
		s.deliver(0, &consensuspb.Envelope{})
		s.deliver(0, &consensuspb.Envelope{})
		assert.Contains(t, s.knownIncarnations, newer)
		assert.NotContains(t, s.knownIncarnations, older, "the newer one has echoed the current epoch")
	})
}
