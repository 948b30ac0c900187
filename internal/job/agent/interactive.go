package agent

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/job/service"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// shellPollTimeout bounds the wait of one read or write.
	shellPollTimeout = 5 * time.Second
	// A shell is removed after shellDisconnectTimeout without a request, and killed after shellIdleTimeout without input or output.
	shellDisconnectTimeout = 30 * time.Second
	shellIdleTimeout       = time.Hour
	maxShellCountPerUser   = 16
	// A shell's unread output is at most maxShellChunkCount reads of shellChunkSize. Beyond that its writes block.
	shellChunkSize     = 64 << 10
	maxShellChunkCount = 16
)

// shellSession is a shell and the state that makes its client's requests repeatable.
type shellSession struct {
	job        *jobState
	streams    *sandbox.Shell
	isTerminal bool
	// started is closed when the shell has its sandbox and files. chunks is closed after the last output.
	started chan struct{}
	chunks  chan *jobpb.ShellResponse
	// ended is closed when failure and startErr are final.
	ended    chan struct{}
	failure  *jobpb.Failure
	startErr error
	isIdle   atomic.Bool
	// lastRequest and lastActivity are Unix times in nanoseconds.
	lastRequest, lastActivity atomic.Int64

	writeMutex  sync.Mutex
	inputOffset int64

	// readMutex guards lastRead, which is repeated until a read acknowledges its offset.
	readMutex sync.Mutex
	lastRead  *jobpb.ShellResponse
}

func (s *shellSession) hasTerminal() bool { return s != nil && s.isTerminal }

func (s *shellSession) markStarted() *sandbox.Shell {
	s.lastRequest.Store(time.Now().UnixNano())
	close(s.started)
	return s.streams
}

func (a *Agent) registerShellMethods(transport *rpc.Transport) {
	job.OpenShellMethod.Handle(transport, a.handleOpenShell)
	job.ReadShellMethod.Handle(transport, a.withShell((*shellSession).readOutputWithRights))
	job.WriteShellMethod.Handle(transport, a.withShell((*shellSession).writeInput))
	job.CloseShellMethod.Handle(transport, a.withShell(func(s *shellSession, _ context.Context, _ *jobpb.ShellRequest) (*jobpb.ShellResponse, error) {
		a.removeShell(s)
		return &jobpb.ShellResponse{}, nil
	}))
}

// withShell returns a handler that finds the shell of the request's user and calls serve.
func (a *Agent) withShell(serve func(*shellSession, context.Context, *jobpb.ShellRequest) (*jobpb.ShellResponse, error),
) func(context.Context, rpc.NodeID, *jobpb.ShellRequest) (*jobpb.ShellResponse, error) {
	return func(ctx context.Context, _ rpc.NodeID, request *jobpb.ShellRequest) (*jobpb.ShellResponse, error) {
		a.mutex.Lock()
		s := a.shells[request.ShellId]
		a.mutex.Unlock()
		if s == nil || s.job.plan.OwnerId != request.OwnerId {
			return nil, rpc.Errorf(rpc.Absent, "the shell does not exist: it was closed, had no client for %v, or node %s restarted", shellDisconnectTimeout, a.self.Name)
		}
		s.lastRequest.Store(time.Now().UnixNano())
		return serve(s, ctx, request)
	}
}

func (a *Agent) handleOpenShell(ctx context.Context, _ rpc.NodeID, request *jobpb.OpenShellRequest) (*rpc.Empty, error) {
	s, err := a.addShell(request)
	if err != nil {
		return nil, err
	}
	select {
	case <-s.started:
		return &rpc.Empty{}, nil
	case <-s.ended:
		if err = s.startErr; err == nil {
			return &rpc.Empty{}, nil
		}
	case <-ctx.Done():
		err = rpc.Errorf(rpc.Overloaded, "node %s did not start the shell in time", a.self.Name)
	}
	a.removeShell(s)
	return nil, err
}

// addShell queues the shell as the only attempt of a job, so that it is admitted and accounted like a task.
func (a *Agent) addShell(request *jobpb.OpenShellRequest) (*shellSession, error) {
	streams, err := sandbox.NewShell(request.Command, request.TerminalType)
	if err != nil {
		return nil, err
	}
	streams.Resize(uint16(request.RowCount), uint16(request.ColumnCount))
	s := &shellSession{
		streams: streams, isTerminal: request.TerminalType != "", lastRead: &jobpb.ShellResponse{},
		started: make(chan struct{}), ended: make(chan struct{}), chunks: make(chan *jobpb.ShellResponse, maxShellChunkCount),
	}
	s.lastRequest.Store(time.Now().Add(service.ShellStartTimeout).UnixNano())
	s.lastActivity.Store(time.Now().UnixNano())

	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err := a.checkShellAllowed(request.Plan); err != nil {
		streams.Close()
		return nil, err
	}
	s.job = a.addJob(request.Plan)
	s.job.closeSession()
	s.job.shell, a.shells[request.Plan.Id] = s, s
	t := &attempt{}
	t.task.Input, t.task.Sidecars = request.Task.Input, request.Task.Sidecars
	s.job.addAttempt(t)
	a.startAttempts()
	return s, nil
}

func (a *Agent) checkShellAllowed(plan *jobpb.Plan) error {
	count := 0
	for _, other := range a.shells {
		if other.job.plan.OwnerId == plan.OwnerId {
			count++
		}
	}
	switch {
	case a.ctx.Err() != nil:
		return rpc.Errorf(rpc.NotReady, "node %s is stopping", a.self.Name)
	case count >= maxShellCountPerUser:
		return rpc.Errorf(rpc.Conflict, "the user has reached the limit of %d shells on node %s", maxShellCountPerUser, a.self.Name)
	}
	return nil
}

// runShell carries an admitted shell to its end.
func (a *Agent) runShell(t *attempt) *jobpb.Outcome {
	s := t.job.shell
	var readers sync.WaitGroup
	readers.Go(func() { s.forwardOutput(s.streams.Stdout, false) })
	if s.streams.Stderr != nil {
		readers.Go(func() { s.forwardOutput(s.streams.Stderr, true) })
	}
	result, err := (&execution{agent: a, attempt: t, plan: t.job.plan, ctx: t.ctx}).produceOutput(io.Discard)
	s.streams.CloseTaskEnds()
	a.sandboxes.closeIdle(func(idle idleSandbox) bool { return idle.job == t.job })
	switch {
	case s.isIdle.Load():
		s.failure = jobplan.NewFailure(api.Timeout, "the shell had no input or output for %v", shellIdleTimeout)
	case errors.Is(err, shuffle.ErrUnavailable):
		s.failure, s.startErr = jobplan.NewFailure(api.InputUnavailable, "%v", err), rpc.Errorf(rpc.Invalid, "%v", err)
	case errors.Is(err, errUnreadable):
		s.failure, s.startErr = jobplan.NewFailure(api.InputUnavailable, "node %s: %v", a.self.Name, err), err
	case err != nil:
		s.failure, s.startErr = jobplan.NewFailure(api.Internal, "node %s: %v", a.self.Name, err), err
	default:
		s.failure = result.Failure
	}
	close(s.ended)
	a.group.Go(func() {
		readers.Wait()
		s.streams.Close()
		close(s.chunks)
	})
	return &jobpb.Outcome{}
}

// forwardOutput queues a stream's bytes until its end, which a terminal reports as EIO.
func (s *shellSession) forwardOutput(stream *os.File, isStderr bool) {
	buffer := make([]byte, shellChunkSize)
	for {
		count, err := stream.Read(buffer)
		if err != nil {
			return
		}
		s.lastActivity.Store(time.Now().UnixNano())
		chunk := &jobpb.ShellResponse{Stdout: append([]byte(nil), buffer[:count]...)}
		if isStderr {
			chunk.Stdout, chunk.Stderr = nil, chunk.Stdout
		}
		select {
		case s.chunks <- chunk:
		case <-s.job.ctx.Done():
			return
		}
	}
}

// readOutput returns the queued stdout up to and including the next chunk of stderr.
func (s *shellSession) readOutput(ctx context.Context, request *jobpb.ShellRequest) (*jobpb.ShellResponse, error) {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	switch last := s.lastRead; request.Offset {
	case last.Offset:
	case last.Offset - int64(len(last.Stdout)+len(last.Stderr)):
		return last, nil
	default:
		return nil, rpc.Errorf(rpc.Invalid, "offset is %d, expected %d", request.Offset, last.Offset)
	}
	ctx, cancel := context.WithTimeout(ctx, shellPollTimeout)
	defer cancel()
	response := &jobpb.ShellResponse{Offset: request.Offset}
	for count := 0; count == 0 || count < maxShellChunkCount/2 && len(s.chunks) > 0 && response.Stderr == nil; count++ {
		select {
		case chunk, isOpen := <-s.chunks:
			if !isOpen {
				response.HasEnded, response.Failure = true, s.failure
			}
			response.Stdout, response.Stderr = append(response.Stdout, chunk.GetStdout()...), chunk.GetStderr()
		case <-ctx.Done():
		}
	}
	response.Offset += int64(len(response.Stdout) + len(response.Stderr))
	s.lastRead = response
	return response, nil
}

func (s *shellSession) readOutputWithRights(ctx context.Context, request *jobpb.ShellRequest) (*jobpb.ShellResponse, error) {
	output, err := s.readOutput(ctx, request)
	if err != nil {
		return nil, err
	}
	return &jobpb.ShellResponse{
		Offset: output.Offset, Stdout: output.Stdout, Stderr: output.Stderr, HasEnded: output.HasEnded, Failure: output.Failure,
		Rights: s.getRights(),
	}, nil
}

// getRights returns what a gateway checks, since a storage node's map has no users.
func (s *shellSession) getRights() *jobpb.Plan {
	plan := s.job.plan
	return &jobpb.Plan{OwnerId: plan.OwnerId, Buckets: plan.Buckets, ReadScopes: plan.ReadScopes}
}

func (s *shellSession) writeInput(_ context.Context, request *jobpb.ShellRequest) (*jobpb.ShellResponse, error) {
	if request.RowCount > 0 && request.ColumnCount > 0 {
		s.streams.Resize(uint16(request.RowCount), uint16(request.ColumnCount))
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if request.Offset < 0 || request.Offset > s.inputOffset {
		return nil, rpc.Errorf(rpc.Invalid, "offset is %d, expected 0 to %d", request.Offset, s.inputOffset)
	}
	end := request.Offset + int64(len(request.Data))
	if end > s.inputOffset {
		s.lastActivity.Store(time.Now().UnixNano())
		deadlineErr := s.streams.Stdin.SetWriteDeadline(time.Now().Add(shellPollTimeout))
		count, err := s.streams.Stdin.Write(request.Data[s.inputOffset-request.Offset:])
		s.inputOffset += int64(count)
		if err = cmp.Or(deadlineErr, err); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, rpc.Errorf(rpc.Conflict, "the shell has closed its stdin")
		}
	}
	if request.EndsInput && !s.isTerminal && s.inputOffset == end {
		_ = s.streams.Stdin.Close() // A resent request closes it again.
	}
	return &jobpb.ShellResponse{Offset: s.inputOffset, Rights: s.getRights()}, nil
}

func (a *Agent) removeShell(s *shellSession) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(s.job.queue) > 0 {
		s.streams.Close() // runShell, which closes them otherwise, will not run.
	}
	delete(a.shells, s.job.plan.Id)
	a.dropJob(s.job)
}

// expireShells removes the shells whose client is gone, and kills the idle ones.
func (a *Agent) expireShells(now time.Time) {
	var disconnected []*shellSession
	a.mutex.Lock()
	for _, s := range a.shells {
		if now.Sub(time.Unix(0, s.lastRequest.Load())) > shellDisconnectTimeout {
			disconnected = append(disconnected, s)
		} else if now.Sub(time.Unix(0, s.lastActivity.Load())) > shellIdleTimeout {
			s.isIdle.Store(true)
			s.job.revokeAttempts([]uint64{0})
		}
	}
	a.mutex.Unlock()
	for _, s := range disconnected {
		a.removeShell(s)
	}
}
