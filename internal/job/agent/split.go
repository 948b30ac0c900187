package agent

// A split input is one task, so it has one result. The task's node cuts it, runs pieces in its own slot and in any that are idle,
// offers others to the input's second holder, and writes their outputs in order. See journal/split.md.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/job/split"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// maxPieceCount bounds an input's chunks, whose size grows to fit.
	maxPieceCount = 1 << 20
	// piecesAheadPerSlot bounds the outputs that wait for an earlier piece.
	piecesAheadPerSlot = 8
	slotPollInterval   = 20 * time.Millisecond
	// A holder that has declined a piece is offered none for declineInterval.
	declineInterval = 500 * time.Millisecond
)

// pieceRun is one piece, or the count of one chunk's lines.
type pieceRun struct {
	request *jobpb.PieceRequest
	// input is set if the piece has been cut already.
	input *spool

	done chan struct{}
	// These are valid once done is closed. output is nil for a count.
	response *jobpb.PieceResponse
	output   *spool
}

// splitRun is the state of a split task. Only the goroutine that dispatches pieces uses the fields after file.
type splitRun struct {
	*execution
	file *io.SectionReader

	// ownSlot holds a value while the task's own slot is free. remoteSlots has one for each slot that the other holder may have free.
	ownSlot, remoteSlots chan struct{}
	remote               rpc.NodeID
	window               int
}

// pieceFailure ends a split task with the failure of a piece.
type pieceFailure struct{ failure *jobpb.Failure }

func (f pieceFailure) Error() string { return f.failure.Message }

func (e *execution) runSplit(output io.Writer) (*jobpb.Failure, error) {
	input, err := e.openPinned(e.attempt.task.Input)
	if err != nil {
		return nil, err
	}
	return e.splitFile(input, output)
}

func (e *execution) splitFile(input sandbox.File, output io.Writer) (*jobpb.Failure, error) {
	err := readFile(input, func(content *io.SectionReader) error { return e.newSplitRun(content).runPieces(output) })
	if failed, ok := errors.AsType[pieceFailure](err); ok {
		return failed.failure, nil
	}
	if errors.Is(err, split.ErrMalformed) {
		return job.NewFailure(api.InputUnavailable, "%v", err), nil
	}
	return nil, err
}

func (e *execution) newSplitRun(file *io.SectionReader) *splitRun {
	s := &splitRun{execution: e, file: file, ownSlot: make(chan struct{}, 1)}
	s.ownSlot <- struct{}{}
	member, remoteSlotCount := e.agent.config.Objects.Member, 0
	for _, stored := range e.attempt.task.Input.Object.Blob.GetCopies() {
		node := rpc.NodeID(stored.Node)
		if node != e.agent.self.ID && member.IsLive(node) && member.GetMap().GetNode(node) != nil && remoteSlotCount == 0 {
			s.remote, remoteSlotCount = node, job.CountSlots(member.GetMap().GetNode(node), e.plan.Limits)
		}
	}
	s.remoteSlots = make(chan struct{}, remoteSlotCount)
	for range remoteSlotCount {
		s.remoteSlots <- struct{}{}
	}
	s.window = piecesAheadPerSlot * (remoteSlotCount + max(1, int(e.agent.config.Resources.Millicores/job.DefaultMillicores)))
	return s
}

func (s *splitRun) runPieces(output io.Writer) error {
	chunks, cutter, err := split.Divide(s.file, max(s.plan.PieceSize, s.file.Size()/maxPieceCount))
	if err != nil {
		return err
	}
	pieceIndex := 0
	collectOutput := func(run *pieceRun) error {
		pieceIndex++
		return s.collectPiece(run, pieceIndex, output)
	}
	if cutter != nil {
		return s.dispatch(func(emit func(*pieceRun) error) error { return s.cutStream(cutter, emit) }, collectOutput)
	}
	lineCounts := make([]int64, 0, len(chunks))
	if s.plan.RecordLineCount > 1 {
		unaligned := make([]split.Piece, len(chunks)-1)
		for index := range unaligned {
			unaligned[index].Chunk = chunks[index]
		}
		err = s.dispatch(s.listPieces(unaligned, true), func(run *pieceRun) error {
			lineCounts = append(lineCounts, run.response.LineCount)
			return nil
		})
	}
	if err != nil {
		return err
	}
	return s.dispatch(s.listPieces(split.Align(chunks, lineCounts[:len(chunks)], s.plan.RecordLineCount), false), collectOutput)
}

func (s *splitRun) newRun(isFirst bool) *pieceRun {
	return &pieceRun{done: make(chan struct{}), request: &jobpb.PieceRequest{JobId: s.plan.Id, Input: s.attempt.task.Input, IsFirst: isFirst}}
}

func (s *splitRun) listPieces(pieces []split.Piece, countsLines bool) func(emit func(*pieceRun) error) error {
	return func(emit func(*pieceRun) error) error {
		for index, piece := range pieces {
			run := s.newRun(index == 0)
			request := run.request
			request.Offset, request.Size, request.IsCompressed = piece.Offset, piece.Size, piece.IsCompressed
			request.HeadLineCount, request.TailLineCount, request.CountsLines = piece.HeadLineCount, piece.TailLineCount, countsLines
			if err := emit(run); err != nil {
				return err
			}
		}
		return nil
	}
}

// cutStream decompresses plain gzip on one core, at most one piece ahead of the slots.
func (s *splitRun) cutStream(cutter *split.Cutter, emit func(*pieceRun) error) (err error) {
	for isFirst, hasMore := true, true; hasMore && err == nil; isFirst = false {
		run := s.newRun(isFirst)
		run.input = s.agent.newSpool()
		if hasMore, err = cutter.CopyNext(contextWriter{s.ctx, run.input}, s.plan.RecordLineCount); err == nil {
			err = emit(run)
		}
		if err != nil {
			run.input.remove()
		}
	}
	return err
}

// dispatch starts each run that list emits as soon as there is a slot, and passes the finished ones to collect in order.
func (s *splitRun) dispatch(list func(emit func(*pieceRun) error) error, collect func(*pieceRun) error) error {
	group, ctx := errgroup.WithContext(s.ctx)
	started := make(chan *pieceRun, s.window)
	group.Go(func() error {
		defer close(started)
		return list(func(run *pieceRun) error {
			select {
			case started <- run:
			case <-ctx.Done():
				return ctx.Err()
			}
			return s.startRun(ctx, group, run, run.input == nil)
		})
	})
	var uncollected []*pieceRun
	group.Go(func() error {
		for run := range started {
			uncollected = []*pieceRun{run}
			select {
			case <-run.done:
			case <-ctx.Done():
				return ctx.Err()
			}
			if err := collect(run); err != nil {
				return err
			}
			run.removeOutput()
		}
		return nil
	})
	err := group.Wait()
	for run := range started {
		uncollected = append(uncollected, run)
	}
	for _, run := range uncollected {
		run.removeOutput()
	}
	return err
}

func (r *pieceRun) removeOutput() {
	if r.output != nil {
		r.output.remove()
	}
}

// startRun waits for a slot, and starts run there. A run that the other holder does not finish waits for a slot on this node.
func (s *splitRun) startRun(ctx context.Context, group *errgroup.Group, run *pieceRun, mayLeaveNode bool) error {
	runHere := func(release func()) {
		group.Go(func() (err error) {
			defer release()
			if run.response, run.output, err = s.agent.runPiece(ctx, s.attempt.job, run.request, s.file, run.input); err == nil {
				close(run.done)
			}
			return err
		})
	}
	remoteSlots := s.remoteSlots
	if !mayLeaveNode {
		remoteSlots = nil
	}
	for {
		if len(s.ownSlot) == 0 {
			if release := s.agent.acquireIdleSlot(s.attempt.job); release != nil {
				runHere(release)
				return nil
			}
		}
		select {
		case <-s.ownSlot:
			runHere(func() { s.ownSlot <- struct{}{} })
			return nil
		case <-remoteSlots:
			group.Go(func() error {
				if s.runRemotely(ctx, run) {
					s.remoteSlots <- struct{}{}
					close(run.done)
					return nil
				}
				time.AfterFunc(declineInterval, func() { s.remoteSlots <- struct{}{} })
				return s.startRun(ctx, group, run, false)
			})
			return nil
		case <-time.After(slotPollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// runRemotely reports whether the other holder has finished run, and its output has arrived.
func (s *splitRun) runRemotely(ctx context.Context, run *pieceRun) bool {
	objects := s.agent.config.Objects
	response, err := job.RunPieceMethod.Call(ctx, objects.Member.GetTransport(), s.remote, run.request)
	if err != nil {
		return false
	}
	output := s.agent.newSpool()
	if staged := response.StagedOutput; staged != nil {
		err = job.CopyStagedFile(ctx, objects, s.plan, 0, staged, output)
		_ = job.DeleteStagedFile(ctx, objects, s.plan, 0, staged) // The job's cleanup does it otherwise.
	} else {
		_, err = output.Write(response.Output)
	}
	if err := errors.Join(err, output.finish(0o444)); err != nil {
		output.remove()
		return false
	}
	run.response, run.output, response.Output = response, output, nil
	return true
}

// collectPiece adds the finished piece with this number to the task's output and result.
func (s *splitRun) collectPiece(run *pieceRun, number int, output io.Writer) error {
	result := run.response.Result
	s.peakMemoryBytes, s.stderrSize = max(s.peakMemoryBytes, result.GetPeakMemoryKib()<<10), s.stderrSize+result.GetStderrOffset()
	if failure := result.GetFailure(); failure != nil {
		failure.Message = fmt.Sprintf("piece %d: %s", number, failure.Message)
		s.stderrSize += int64(len(failure.Stderr))
		return pieceFailure{failure}
	}
	s.stderrSize += int64(len(result.GetStderr()))
	s.stderr.WriteString(result.GetStderr())
	s.stderr.Next(max(0, s.stderr.Len()-job.MaxStderrSize))
	s.stagedFiles = append(s.stagedFiles, result.GetFiles()...)
	return copyFile(run.output.getFile(""), output)
}

// contextWriter fails once its context has ended.
type contextWriter struct {
	ctx    context.Context
	output io.Writer
}

func (w contextWriter) Write(data []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	return w.output.Write(data)
}
