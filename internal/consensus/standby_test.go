package consensus

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
)

func TestLeaderHastensStandbysWhileItsSiteLags(t *testing.T) {
	runScript(t, func(s scriptedPeers) {
		s.elect()
		s.acknowledge(2, eastPeer, westPeer, otherWestPeer, witnessPeer)
		s.finishSync(2)
		standby := s.getPeer(s.ids[otherWestPeer])
		standby.isDeferred, s.getPeer(s.ids[witnessPeer]).isDeferred, s.getPeer(s.ids[westPeer]).isHolder = true, true, true
		outbox := s.loop.outboxes[standby.id]
		s.loop.sendPacket(standby.id, outbox)

		s.queueEntry([]byte{kindStateHash})
		s.advance()
		s.finishSync(s.log.getLastIndex())
		s.loop.clock += siteLagTimeout
		s.advance()
		assert.Equal(t, sendAtTick, outbox.urgency)
		s.loop.clock++
		s.advance()
		assert.Equal(t, sendAtSync, outbox.urgency, "the leader's neighbour has not acknowledged")
		s.acknowledge(s.log.getLastIndex(), eastPeer)
		assert.False(t, s.isSiteLagging)
	})
}

func TestBusyStandbyAcknowledgesAtTheTick(t *testing.T) {
	runScript(t, func(s scriptedPeers) {
		s.follow()
		defer func(isInCycle bool) { s.loop.isInCycle = isInCycle }(s.loop.isInCycle)
		getUrgency := func(isInCycle, defersReceiver bool) urgency {
			s.loop.isInCycle = isInCycle
			s.deliver(westPeer, &consensuspb.Envelope{DefersReceiver: defersReceiver})
			return s.getUrgency(s.getPeer(s.ids[westPeer]), &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Term: new(uint64(2)), Index: new(uint64(2))})
		}
		assert.Equal(t, []urgency{sendAtTick, sendAtSync, sendAtSync}, []urgency{getUrgency(true, true), getUrgency(true, false), getUrgency(false, true)})
	})
}

func TestSlowHostLimitsNoDeferrableWork(t *testing.T) {
	runScript(t, func(s scriptedPeers) {
		s.loop.host.config.Budget.RecordCPU(4, 1)
		assert.Negative(t, s.loop.getReportedSpareRate())
		s.loop.slowHoldDown.extend(s.loop.now, minSlowHoldDown, maxSlowHoldDown)
		assert.EqualValues(t, math.MaxInt32, s.loop.getReportedSpareRate())
	})
}
