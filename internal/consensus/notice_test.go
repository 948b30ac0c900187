package consensus

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
)

// The indexes of a script's peers. The scripted replica is east-1.
const (
	eastPeer = iota
	westPeer
	otherWestPeer
	witnessPeer
)

// follow makes the replica follow westPeer in term 2, with an unsynced entry at index 2.
func (s scriptedPeers) follow() {
	s.answerProbe(2, initialEntry)
	s.deliverMessage(westPeer, raftpb.MsgApp, &consensuspb.Message{Term: 2, LogTerm: 1, Index: 1, Entries: []*consensuspb.Entry{{Term: 2}}})
}

// finishSync releases the replica's acknowledgement of index in term 2 to its leader, which may be itself.
func (s scriptedPeers) finishSync(index uint64) {
	s.releaseResponses([]*raftpb.Message{{
		Type: raftpb.MsgAppResp.Enum(), From: new(uint64(s.self)), To: new(uint64(s.status.Leader)), Term: new(uint64(2)), Index: &index,
	}})
	s.advance()
}

func (s scriptedPeers) acknowledge(index uint64, peerIndexes ...int) {
	for _, peerIndex := range peerIndexes {
		s.deliverMessage(peerIndex, raftpb.MsgAppResp, &consensuspb.Message{Term: 2, Index: index})
	}
}

func TestNoticeCommitsOnlyWhatIsSynced(t *testing.T) {
	runScript(t, func(s scriptedPeers) {
		s.follow()
		s.deliver(westPeer, &consensuspb.Envelope{Notice: &consensuspb.Notice{Term: 2, Index: 3}})
		assert.EqualValues(t, 1, s.log.commit)
		s.finishSync(2)
		assert.EqualValues(t, 2, s.log.commit)
		assert.EqualValues(t, 2, s.siteIndex)
	})
}

func TestNoticeIsFencedByRestartAndTerm(t *testing.T) {
	runScript(t, func(s scriptedPeers) {
		s.follow()
		notice, previousEpoch := &consensuspb.Notice{Term: 2, Index: 2}, s.getPeer(s.ids[westPeer]).epoch
		s.deliver(westPeer, &consensuspb.Envelope{Notice: notice})
		s.deliver(witnessPeer, &consensuspb.Envelope{KnownIncarnations: []uint64{s.getNextIncarnation(otherWestPeer)}})
		s.finishSync(2)
		assert.EqualValues(t, 1, s.log.commit, "the notice may count the previous incarnation")
		s.deliver(westPeer, &consensuspb.Envelope{Notice: notice, EchoedEpoch: previousEpoch})
		assert.EqualValues(t, 1, s.log.commit, "a delayed copy of the notice")
		s.deliver(westPeer, &consensuspb.Envelope{Notice: &consensuspb.Notice{Term: 1, Index: 2}})
		s.deliver(witnessPeer, &consensuspb.Envelope{Notice: notice})
		assert.EqualValues(t, 1, s.log.commit, "a notice of another term, and one from a follower")
		s.deliver(westPeer, &consensuspb.Envelope{Notice: notice})
		assert.EqualValues(t, 2, s.log.commit)
	})
}

func TestNoticeNeedsSyncsAndRaisesReadIndex(t *testing.T) {
	runScript(t, func(s scriptedPeers) {
		s.elect()
		s.acknowledge(2, eastPeer, westPeer, otherWestPeer)
		s.finishSync(2)
		proposal := make([]byte, commandHeaderBytes)
		encodeCommandHeader(proposal, uint64(s.ids[westPeer])<<32, 1)
		s.deliver(westPeer, &consensuspb.Envelope{Proposals: []*consensuspb.Proposal{{Term: 2, Data: proposal}}})
		s.acknowledge(3, eastPeer)
		assert.Zero(t, s.sentNoticeIndex, "the leader has not synced")
		s.finishSync(3)
		assert.EqualValues(t, 3, s.getPeer(s.ids[westPeer]).envelope.GetNotice().GetIndex())

		local := &readBatch{completion: newCompletion()}
		s.group.openRead = local
		s.takeRead()
		s.deliverMessage(witnessPeer, raftpb.MsgReadIndex, &consensuspb.Message{Entries: []*consensuspb.Entry{{Data: []byte("remote")}}})
		for _, peerIndex := range []int{eastPeer, witnessPeer} {
			s.deliverMessage(peerIndex, raftpb.MsgHeartbeatResp, &consensuspb.Message{Term: 2, Context: binary.LittleEndian.AppendUint64(nil, s.lastReadID+1)})
		}
		var remoteIndex uint64
		for _, message := range s.getPeer(s.ids[witnessPeer]).envelope.Messages {
			if raftpb.MessageType(message.Type) == raftpb.MsgReadIndexResp {
				remoteIndex = message.Index
			}
		}
		assert.Equal(t, []uint64{2, 3, 3}, []uint64{s.log.commit, local.index, remoteIndex})
	})
}

func TestOtherSiteConfirmsBeforeLeaderCommits(t *testing.T) {
	c := startTestCluster(t, fiveVoters, false)
	leader := c.waitForPreferredLeader(fiveVoters...)
	c.SetRoundTrip(80 * time.Millisecond)
	site := getOtherDataSite(leader.getSite())
	c.waitForHolder(site)
	for _, name := range []string{site + "-1", site + "-2"} {
		var count uint64
		c.waitUntil(name+" has confirmed a write that the leader has not committed", func() (isAhead bool) {
			count = c.write(name, "key", AllSites)
			leader.inspect(func(r *replica) { isAhead = r.log.commit < c.nodes[name].getStatus().AppliedIndex })
			return isAhead
		})
		for _, reader := range fiveVoters {
			require.GreaterOrEqual(t, c.read(reader, "key"), count)
			count = c.write(name, "key", AllSites)
		}
	}
}
