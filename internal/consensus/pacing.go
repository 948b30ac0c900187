package consensus

// A packet, a sync and the wake-up of a goroutine cost a host the same however little they carry. So under load the loop runs
// in cycles of PacingInterval, with one sync and one packet for each peer:
//
//   - The first iteration takes the received packets and starts the sync.
//   - The end of that sync starts the second. It takes the packets again, appends or forwards the proposals, and sends.
//     So an acknowledgement leaves as soon as it is durable, together with everything else for its peer.
//   - Either may commit entries. One more iteration follows when all their appliers have finished, so the replies share packets.
//
// Reads and ticks start an iteration at any time, and only appends, acknowledgements and proposals wait for a send.
// The load is the rate of log bytes, which pacing does not change, apart from those of large commands.
// See journal/host-cycle.md and writes-beside-jobs.md.

import (
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/consensus/consensuspb"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// PacingInterval separates a busy node's messages to one peer, on the whole path of a write.
	PacingInterval = 4 * time.Millisecond
	// defaultPacedByteRate is about 2,500 small writes a second.
	defaultPacedByteRate = 600_000
	// A command counts with at most maxCountedCommandBytes. A job's results are many bytes in few packets and syncs,
	// so cycles would save little, and delay each write beside them.
	maxCountedCommandBytes = 512
	// The rate is a moving average over about this many ticks.
	rateTickCount = 4
)

// trigger is what starts an iteration of the loop.
type trigger uint8

const (
	triggerEvent trigger = iota
	triggerCycleEnd
	triggerSync
	triggerTick
)

// loopPacer belongs to the event loop, apart from pacedEvents and synced.
type loopPacer struct {
	pacedEvents *wait.Queue[func()]
	// synced follows the push of a finished sync to pacedEvents.
	synced chan struct{}
	// cycleTimer runs while isInCycle.
	cycleTimer *time.Timer
	isInCycle  bool
	// The current cycle has taken a paced event, and has had its send.
	hasEvents, hasSent bool
	// isWriting and isSending say whether this iteration submits the log's records, and sends what waits for a sync.
	isWriting, isSending bool
	// applyRound belongs to this iteration. It is nil until joinApplyRound.
	applyRound *applyRound
	// tickByteCount counts the log bytes since the last tick.
	tickByteCount, byteRate, pacedByteRate int64
}

func newLoopPacer(pacedByteRate int64) loopPacer {
	cycleTimer := time.NewTimer(time.Hour)
	cycleTimer.Stop()
	return loopPacer{pacedEvents: wait.NewQueue[func()](), synced: make(chan struct{}, 1), cycleTimer: cycleTimer, pacedByteRate: pacedByteRate}
}

// getReadyChannel returns the channel that announces paced events, or nil during a cycle.
func (p *loopPacer) getReadyChannel() <-chan struct{} {
	if p.isInCycle {
		return nil
	}
	return p.pacedEvents.Ready
}

// beginIteration sets isWriting and isSending, and returns the paced events that the iteration takes. It reuses previous.
func (p *loopPacer) beginIteration(cause trigger, previous []func()) []func() {
	if p.isInCycle && cause == triggerEvent {
		p.isWriting, p.isSending = false, false
		clear(previous)
		return previous[:0]
	}
	// A notification that is left over would start an empty iteration.
	wait.ClearNotification(p.pacedEvents.Ready)
	wait.ClearNotification(p.synced)
	events := p.pacedEvents.Drain(previous)
	p.hasEvents = p.hasEvents || len(events) > 0
	switch {
	case p.isInCycle && cause == triggerTick:
		p.isWriting, p.isSending = false, true
	case p.isInCycle && cause == triggerSync:
		p.isWriting, p.isSending, p.hasSent = false, !p.hasSent, true
	default:
		// A slow disk delays only the acknowledgements that need it.
		isSendOverdue := p.isInCycle && !p.hasSent
		if p.isInCycle = p.hasEvents && p.byteRate >= p.pacedByteRate; p.isInCycle {
			p.cycleTimer.Reset(PacingInterval)
		}
		p.isWriting, p.isSending, p.hasEvents, p.hasSent = true, !p.isInCycle || isSendOverdue, false, false
	}
	return events
}

// endIteration follows the submission of the iteration's writes and committed entries.
func (p *loopPacer) endIteration(isSyncPending bool) {
	if p.isWriting && !p.isSending && !isSyncPending {
		wait.Notify(p.synced)
	}
	if round := p.applyRound; round != nil {
		p.applyRound = nil
		round.leave()
	}
}

// countBulkBytes returns the bytes of entries that are no part of the load.
func countBulkBytes(entries []*consensuspb.Entry) (count int64) {
	for _, entry := range entries {
		if _, _, hasCommands := decodeCommandHeader(entry.Data); !hasCommands {
			continue
		}
		// The applier reports a truncated command.
		for command, rest := []byte(nil), entry.Data[commandHeaderBytes:]; len(rest) > 0; {
			command, rest, _ = cutField(rest)
			count += int64(max(0, len(command)-maxCountedCommandBytes))
		}
	}
	return count
}

func (p *loopPacer) updateByteRate() {
	p.byteRate += (p.tickByteCount*int64(time.Second/tickInterval) - p.byteRate) / rateTickCount
	p.tickByteCount = 0
}

// applyRound wakes the loop once for the reports of all appliers that one iteration has fed.
// If one of them is slow, the cycle's next iteration takes the others' reports.
type applyRound struct {
	memberCount atomic.Int32
	wake        chan<- struct{}
}

// joinApplyRound returns nil outside a cycle. The loop itself is a member until endIteration.
func (p *loopPacer) joinApplyRound(wake chan<- struct{}) *applyRound {
	if !p.isInCycle {
		return nil
	}
	if p.applyRound == nil {
		p.applyRound = &applyRound{wake: wake}
		p.applyRound.memberCount.Add(1)
	}
	p.applyRound.memberCount.Add(1)
	return p.applyRound
}

func (r *applyRound) leave() {
	if r.memberCount.Add(-1) == 0 {
		wait.Notify(r.wake)
	}
}
