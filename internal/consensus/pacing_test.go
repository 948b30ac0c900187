package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/wait"
)

// iteration is what the pacer lets one iteration of the loop do.
type iteration struct{ takesEvents, isWriting, isSending bool }

func newPacerAtRate(byteRate int64) *loopPacer {
	p := newLoopPacer(defaultPacedByteRate)
	for range 10 * rateTickCount {
		p.tickByteCount = byteRate / int64(time.Second/tickInterval)
		p.updateByteRate()
	}
	return &p
}

func (p *loopPacer) runIteration(cause trigger) iteration {
	p.pacedEvents.Push(func() {})
	return iteration{len(p.beginIteration(cause, nil)) > 0, p.isWriting, p.isSending}
}

func TestIdleLoopNeverWaits(t *testing.T) {
	p := newPacerAtRate(defaultPacedByteRate / 2)
	for _, cause := range []trigger{triggerEvent, triggerSync, triggerTick, triggerEvent} {
		require.Equal(t, iteration{true, true, true}, p.runIteration(cause))
		require.NotNil(t, p.getReadyChannel())
		require.Nil(t, p.joinApplyRound(nil))
	}
}

func TestCycleWritesOnceAndSendsOnce(t *testing.T) {
	p := newPacerAtRate(2 * defaultPacedByteRate)
	for position, step := range []struct {
		cause    trigger
		expected iteration
	}{
		{triggerEvent, iteration{takesEvents: true, isWriting: true}},
		{triggerEvent, iteration{}},
		{triggerSync, iteration{takesEvents: true, isSending: true}},
		{triggerSync, iteration{takesEvents: true}},
		{triggerCycleEnd, iteration{takesEvents: true, isWriting: true}},
		{triggerTick, iteration{takesEvents: true, isSending: true}},
		// The sync outlasts its cycle.
		{triggerCycleEnd, iteration{true, true, true}},
		{triggerSync, iteration{takesEvents: true, isSending: true}},
	} {
		require.Equal(t, step.expected, p.runIteration(step.cause), "step %d", position)
		require.Nil(t, p.getReadyChannel())
	}
}

func TestCycleWithoutSyncSendsAtOnceAndCyclesEndWithTheLoad(t *testing.T) {
	p := newPacerAtRate(2 * defaultPacedByteRate)
	p.runIteration(triggerEvent)
	p.endIteration(true)
	require.Empty(t, p.synced)
	p.endIteration(false)
	require.Len(t, p.synced, 1)
	p.beginIteration(triggerSync, nil)
	p.beginIteration(triggerCycleEnd, nil)
	require.True(t, p.isWriting && p.isSending)
	require.NotNil(t, p.getReadyChannel())
}

func TestApplyRoundWakesTheLoopAfterItsLastMember(t *testing.T) {
	p, wake := newPacerAtRate(2*defaultPacedByteRate), make(chan struct{}, 1)
	p.runIteration(triggerEvent)
	p.joinApplyRound(wake).leave()
	slowMember := p.joinApplyRound(wake)
	p.endIteration(true)
	require.Empty(t, wake)

	p.runIteration(triggerSync)
	p.joinApplyRound(wake).leave()
	p.endIteration(true)
	require.Len(t, wake, 1, "a slow member of an earlier round delays a later one")
	wait.ClearNotification(wake)
	slowMember.leave()
	require.Len(t, wake, 1)
}

func TestLargeCommandsAreLittleLoad(t *testing.T) {
	countLoad := func(commandCount, commandBytes int) int64 {
		data := make([]byte, commandHeaderBytes)
		encodeCommandHeader(data, 1, 1)
		for range commandCount {
			data = appendField(data, make([]byte, commandBytes))
		}
		var l eventLoop
		l.write(&consensuspb.LogRecord{Entries: []*consensuspb.Entry{{}, {Data: data}}}, nil)
		return l.tickByteCount
	}
	require.InEpsilon(t, 100*240, countLoad(100, 240), 0.1)
	require.InEpsilon(t, maxCountedCommandBytes, countLoad(1, 100*240), 0.1)
}
