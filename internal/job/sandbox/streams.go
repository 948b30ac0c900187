package sandbox

import (
	"bytes"
	"errors"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
	"github.com/mobula-store/mobula/internal/job/sandbox/trace"
)

// A stream is work that the runner does in place of programs, beside the task's processes and within its limits.
// It advances by one chunk in each round of Wait. See journal/streams.md.

const (
	// maxStreamCount bounds the streams' memory, and their share of the runner's one thread.
	maxStreamCount = 6
	// A reader that takes 4 KiB at a time would wake the writer of a full pipe for each. So the runner sleeps instead,
	// for about the time in which the reader takes half of the pipe. Beyond maxStreamDelay it waits for the reader.
	minStreamDelay, maxStreamDelay = 25 * time.Microsecond, 3200 * time.Microsecond
	// A smaller pipe is empty sooner than any sleep ends.
	minDelayedPipeBytes = 64 << 10
)

// Producer computes the output of a stream.
type Producer interface {
	// Next does a bounded amount of work. Its result is valid until the next call, and may be empty.
	// io.EOF ends the stream, and an AwaitedInput pauses it. Any other error voids the execution.
	Next() ([]byte, error)
	// Stop says that nothing reads the output any more. Next is still called until it returns an error.
	Stop()
	// Finish is the last call. isComplete is set if all of the output has been written. An error voids the execution.
	Finish(isComplete bool) error
}

// AwaitedInput is a descriptor that must be readable before a Producer can go on.
type AwaitedInput int

func (AwaitedInput) Error() string { return "the stream has no input yet" }

type stream struct {
	producer Producer
	// process, if set, is the one that the stream stands in for.
	process *trace.Suspension
	output  int
	pending []byte

	hasEnded, isStopped bool
	// pipeSize is the capacity of output, once that has been full.
	pipeSize, writtenSize int64
	// pausedSize is writtenSize at the last pause. That lasts for delay, until resumeTime, or while isBlocked.
	pausedSize int64
	delay      time.Duration
	resumeTime time.Time
	isBlocked  bool
	// awaited is the event that ends isBlocked.
	awaited unix.PollFd
}

// AllowsStreams reports whether StartStream may be called.
func (e *Execution) AllowsStreams() bool {
	isOrdinaryTask := !e.request.IsInit && e.request.Shell == nil && e.worker == nil
	return isOrdinaryTask && !e.request.DeclinesStreams && len(e.streams) < maxStreamCount
}

// ObservesStdin reports whether the processes that read the task's stdin must be known.
func (e *Execution) ObservesStdin() bool { return e.request.ObservesStdin }

// StartStream makes Wait write the producer's output to a descriptor, which must not block, and close that.
// process may be nil. It follows PrepareOutputPipes.
func (e *Execution) StartStream(producer Producer, output int, process *trace.Suspension) {
	if e.watchdog.streamStartCPUTime == 0 {
		e.watchdog.streamStartCPUTime = getCPUTime(unix.RUSAGE_THREAD)
	}
	e.hasStreamedInput = e.hasStreamedInput || process == nil
	e.streams = append(e.streams, &stream{producer: producer, process: process, output: output, delay: minStreamDelay})
}

// RecordStreamBuffers says that a stream needs more memory than its program. A task that exceeds its limit then runs again without streams.
func (e *Execution) RecordStreamBuffers() { e.hasStreamBuffers = true }

// DeclineStreams voids the execution. The task runs again, and AllowsStreams is then false.
func (e *Execution) DeclineStreams() {
	e.request.DeclinesStreams = true
	e.abortForRerun()
}

// IsReadOnlyPath reports whether path names an input or an asset.
func (r *Runner) IsReadOnlyPath(path string) bool {
	return strings.HasPrefix(path, inputPath+"/") && filepath.Clean(path) == path || r.IsAssetPath(path)
}

// AnnounceDecoding keeps the node from checking a file beside a stream that decodes it.
func (e *Execution) AnnounceDecoding(path string) error {
	if !slices.ContainsFunc(e.request.ObservedPaths, func(observed []byte) bool { return bytes.Equal(observed, []byte(path)) }) {
		return nil
	}
	return e.replies.send(&sandboxpb.Reply{DecodedPath: []byte(path)}, e.nullDevice) // See frameReader.
}

// RecordStreamRead takes how much of a file's start a stream's programs would have read, and the argument of
// inputcheck.File.RecordIntactPrefix.
func (e *Execution) RecordStreamRead(path string, readSize, intactSize int64) {
	if e.readObserver != nil {
		e.readObserver.recordStreamRead(path, readSize, intactSize)
	}
}

// getStreamTimeout returns how long the streams can wait, up to timeout.
func (e *Execution) getStreamTimeout(timeout time.Duration) time.Duration {
	for _, s := range e.streams {
		if !s.isBlocked && !e.watchdog.isThrottled {
			timeout = min(timeout, time.Until(s.resumeTime))
		}
	}
	return timeout
}

// setStreamPolls sets an entry for each stream. Any event ends that stream's pause.
func (e *Execution) setStreamPolls(polls []unix.PollFd) {
	for index, s := range e.streams {
		// POLLERR is always reported, when the pipe has lost its reader.
		if polls[index].Fd = int32(s.output); e.watchdog.isThrottled {
			polls[index].Fd = -1
		} else if s.isBlocked {
			polls[index] = s.awaited
		}
	}
}

func (e *Execution) handleStreamPolls(polls []unix.PollFd) {
	for index, s := range e.streams {
		if polls[index].Revents != 0 {
			s.isBlocked, s.resumeTime = false, time.Time{}
		}
	}
}

// advanceStreams removes the streams that end. With checksSignals it looks for signals to their processes.
func (e *Execution) advanceStreams(checksSignals bool) {
	e.streams = slices.DeleteFunc(e.streams, func(s *stream) bool {
		isKilled := !e.CanContinue() || s.process != nil && !s.process.IsActive()
		if !isKilled && checksSignals && s.process != nil && s.process.HasFatalSignal() {
			s.stop()
		}
		if !isKilled && (s.isBlocked || e.watchdog.isThrottled || time.Now().Before(s.resumeTime)) {
			return false
		}
		var err error
		if !isKilled {
			if err = s.advance(); err == nil {
				return false
			}
		}
		if !errors.Is(err, io.EOF) && err != nil {
			e.DeclineStreams()
		} else if !e.CanContinue() {
			signalAll(unix.SIGKILL) // A suspended program must not write its output again.
		}
		if closeAll(s.output); s.producer.Finish(errors.Is(err, io.EOF) && !s.isStopped) != nil {
			e.DeclineStreams()
		}
		return true
	})
}

// advance returns io.EOF at the stream's end.
func (s *stream) advance() (err error) {
	if len(s.pending) == 0 && !s.hasEnded {
		s.pending, err = s.producer.Next()
		if input, isAwaited := errors.AsType[AwaitedInput](err); isAwaited {
			s.isBlocked, s.awaited = true, unix.PollFd{Fd: int32(input), Events: unix.POLLIN}
			return nil
		}
		if s.hasEnded = errors.Is(err, io.EOF); err != nil && !s.hasEnded {
			return err
		}
	}
	if s.hasEnded {
		return io.EOF
	}
	if s.isStopped || len(s.pending) == 0 {
		s.pending = nil
		return nil
	}
	count, err := unix.Write(s.output, s.pending)
	if errors.Is(err, unix.EPIPE) {
		s.stop()
		return nil
	} else if err != nil && !errors.Is(err, unix.EAGAIN) {
		return err
	}
	if s.pending, s.writtenSize = s.pending[max(count, 0):], s.writtenSize+int64(max(count, 0)); len(s.pending) > 0 {
		s.pause()
	}
	return nil
}

func (s *stream) stop() {
	if !s.isStopped {
		s.isStopped, s.pending, s.isBlocked, s.resumeTime = true, nil, false, time.Time{}
		s.producer.Stop()
	}
}

// pause follows a write to a full pipe.
func (s *stream) pause() {
	if s.pipeSize == 0 {
		size, _ := unix.FcntlInt(uintptr(s.output), unix.F_GETPIPE_SZ, 0)
		s.pipeSize = int64(size)
	}
	switch acceptedSize := s.writtenSize - s.pausedSize; {
	case s.pipeSize < minDelayedPipeBytes, acceptedSize == 0 && s.delay == maxStreamDelay:
		s.isBlocked, s.awaited = true, unix.PollFd{Fd: int32(s.output), Events: unix.POLLOUT}
		return
	case acceptedSize < s.pipeSize/3:
		s.delay = min(2*s.delay, maxStreamDelay)
	case acceptedSize > s.pipeSize*3/4:
		s.delay = max(s.delay/2, minStreamDelay)
	}
	s.pausedSize, s.resumeTime = s.writtenSize, time.Now().Add(s.delay)
}
