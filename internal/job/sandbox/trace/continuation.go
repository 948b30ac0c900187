package trace

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// The kernel queues even an ignored signal for a tracee, and PTRACE_INTERRUPT acts like one. Either makes a blocked
// call return a partial count or EINTR, which it never does without a tracer, and programs such as python3 -u then
// lose data. So the thread completes such a call before it returns to the program. See journal/process-tracing.md.

const (
	interruptedResult = -int64(unix.EINTR)
	// The kernel's internal results from -ERESTARTSYS to -ERESTART_RESTARTBLOCK, which a tracer sees.
	maxRestartResult, minRestartResult = -512, -516
)

// continuation is an interrupted call that the thread is completing, under PTRACE_SYSCALL.
type continuation struct {
	// registers are those with which the program will continue. Their result is updated after each part.
	registers registers
	// transfers is the remainder of a call with a partial count. It is empty for a call that has failed with EINTR,
	// which is repeated until timeout has passed since start, its first interruption.
	transfers     []transfer
	repeated      call
	start         time.Time
	timeout       time.Duration
	timeoutResult int64
	// hasEntered is set between the entry stop and the exit stop of a call.
	hasEntered bool
}

// handleInterruption takes a thread that is about to get signal, or to continue after an event stop if that is 0.
func (t *thread) handleInterruption(signal unix.Signal) error {
	if t.continuation != nil {
		if t.hasSignalHandler(signal) {
			t.handledRegisters = t.continuation.registers
			t.endContinuation()
		}
		return nil
	}
	current, isRead := t.getRegisters()
	result := current.getResult()
	if !isRead || result <= 0 && result != interruptedResult || current == t.handledRegisters {
		return nil
	}
	interrupted, isReturning := current.getReturningCall(t.tracee)
	// A descriptor is closed even if its close fails.
	if !isReturning || interrupted.number == unix.SYS_CLOSE {
		return nil
	}
	next := &continuation{registers: current, repeated: interrupted, start: time.Now()}
	var err error
	if result == interruptedResult {
		next.timeout, next.timeoutResult = t.getTimeout(interrupted)
	} else if next.transfers, err = t.listRemainder(interrupted, uint64(result)); len(next.transfers) == 0 && err == nil {
		return nil
	}
	switch {
	case t.hasSignalHandler(signal):
		t.handledRegisters = current
	case err != nil:
		if _, isAlive := t.getRegisters(); isAlive {
			return fmt.Errorf("an ignored signal or the CPU limit has interrupted %w, which cannot be resumed", err)
		}
	default:
		t.continuation = next
		t.prepareNextCall()
	}
	return nil
}

// prepareNextCall leaves the thread before its system call instruction. If a signal with a handler is pending, its
// stop comes first and ends the continuation.
func (t *thread) prepareNextCall() {
	c := t.continuation
	next, changed := c.repeated, c.registers
	if len(c.transfers) > 0 {
		next = c.transfers[0].call
	} else if remaining := c.timeout - time.Since(c.start); remaining <= 0 {
		c.registers.setResult(c.timeoutResult)
		t.endContinuation()
		return
	} else if isEpollWait(next.number) && int32(next.arguments[3]) > 0 {
		next.arguments[3] = uint64(remaining.Milliseconds() + 1)
	}
	changed.setNextCall(next)
	t.setRegisters(changed)
}

// handleSyscallStop takes the entry and the exit of each call of a continuation.
func (t *thread) handleSyscallStop() {
	c := t.continuation
	if c.hasEntered = !c.hasEntered; c.hasEntered {
		return
	}
	current, _ := t.getRegisters()
	result := current.getResult()
	isIncomplete := result == interruptedResult || minRestartResult <= result && result <= maxRestartResult
	if !isIncomplete && len(c.transfers) == 0 {
		c.registers.setResult(result)
	} else if result > 0 {
		c.registers.setResult(c.registers.getResult() + result)
		c.transfers = skipBytes(c.transfers, uint64(result))
		isIncomplete = len(c.transfers) > 0
	}
	if result == -int64(unix.EPIPE) || result == -int64(unix.EFBIG) {
		t.handledRegisters = c.registers // A signal follows, which each further attempt would raise again.
	}
	if isIncomplete {
		t.prepareNextCall()
	} else {
		t.endContinuation()
	}
}

func (t *thread) endContinuation() {
	t.setRegisters(t.continuation.registers)
	t.continuation = nil
}
