package agent

// A split input is one task, so it has one result. The task's node cuts it, runs pieces in its own slot and in any that are idle,
// offers others to the input's second holder, and writes their outputs in order. See journal/split.md.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/contextio"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/publish"
	jobresult "github.com/mobula-store/mobula/internal/job/result"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/job/split"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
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

// pieceRun is one piece on its way.
type pieceRun struct {
	chunk split.Chunk
	// input is set instead if the piece has been cut already.
	input *spool

	// summarized is closed when endState, the state at the chunk's end, is valid.
	summarized chan struct{}
	endState   split.State
	// done is closed when these are valid.
	done   chan struct{}
	result *jobpb.Result
	output *spool
}

// splitRun is the state of a split task.
type splitRun struct {
	*execution
	file   *io.SectionReader
	remote rpc.NodeID
	// ownSlot holds a value while the task's own slot is free. remoteSlots has one for each slot that the other holder may have free.
	ownSlot, remoteSlots chan struct{}
	// slotCount is that of both holders. It bounds the pieces that have been started and are not done.
	slotCount int

	layout *split.Layout
	// unterminated is set while the output ends in a piece without its last newline.
	unterminated *shuffle.TextDetector
	joiner       *shuffle.Joiner
}

// pieceSlot is where a piece runs. The zero value is no slot.
type pieceSlot struct {
	isRemote bool
	release  func()
}

func (s *pieceSlot) clear() {
	if s.release != nil {
		s.release()
	}
	*s = pieceSlot{}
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
	err := readFile(input, func(content *io.SectionReader) error {
		s := e.newSplitRun(content)
		if err := s.inspectInput(); err != nil {
			return err
		}
		return s.runPieces(output)
	})
	if failed, ok := errors.AsType[pieceFailure](err); ok {
		return failed.failure, nil
	}
	if errors.Is(err, split.ErrMalformed) {
		if e.plan.AllowDamagedInputs {
			err = fmt.Errorf("%w; --allow-damaged-inputs covers a damaged input only without --split", err)
		}
		return jobplan.NewFailure(api.InputUnavailable, "%v", err), nil
	}
	return nil, err
}

func (e *execution) newSplitRun(file *io.SectionReader) *splitRun {
	s := &splitRun{execution: e, file: file, ownSlot: make(chan struct{}, 1), joiner: shuffle.NewJoiner(e.plan)}
	s.ownSlot <- struct{}{}
	member, remoteSlotCount := e.agent.config.Objects.Member, 0
	for _, stored := range e.attempt.task.Input.Object.Blob.GetCopies() {
		node := rpc.NodeID(stored.Node)
		if node != e.agent.self.ID && member.IsLive(node) && member.GetMap().GetNode(node) != nil && remoteSlotCount == 0 {
			s.remote, remoteSlotCount = node, jobplan.CountSlots(member.GetMap().GetNode(node), e.attempt.reservation)
		}
	}
	s.remoteSlots = make(chan struct{}, remoteSlotCount)
	for range remoteSlotCount {
		s.remoteSlots <- struct{}{}
	}
	s.slotCount = remoteSlotCount + 1
	if self := member.GetMap().GetNode(e.agent.self.ID); self != nil {
		s.slotCount += jobplan.CountSlots(self, e.attempt.reservation)
	}
	if limit := e.attempt.maxPieceCount; limit > 0 {
		s.slotCount = min(s.slotCount, limit)
	}
	return s
}

// inspectInput sets the layout. It refuses a gzip file that was truncated to nothing, which only its name shows.
func (s *splitRun) inspectInput() (err error) {
	if key := s.attempt.task.Input.Key; s.file.Size() == 0 && getPieceName(key) != jobplan.GetFileName(key) {
		return fmt.Errorf("%w: %s is empty, so it is truncated gzip", split.ErrMalformed, jobplan.GetFileName(key))
	}
	s.layout, err = split.ReadLayout(s.file, getSplitFormat(s.plan))
	return err
}

func getSplitFormat(plan *jobpb.Plan) split.Format {
	return split.Format{
		Name: api.SplitFormat(plan.SplitFormat), RecordLineCount: plan.RecordLineCount,
		LacksHeader: plan.SplitLacksHeader, HeaderLineCount: plan.HeaderLineCount,
	}
}

// runPieces starts each piece as soon as there is a slot, and collects the finished ones in order.
func (s *splitRun) runPieces(output io.Writer) error {
	group, ctx := errgroup.WithContext(s.ctx)
	started, active := make(chan *pieceRun, piecesAheadPerSlot*s.slotCount), semaphore.NewWeighted(int64(s.slotCount))
	var runs []*pieceRun
	startRun := func(run *pieceRun) error {
		var previous *pieceRun
		if runs = append(runs, run); len(runs) > 1 {
			previous = runs[len(runs)-2]
		}
		run.summarized, run.done = make(chan struct{}), make(chan struct{})
		select {
		case started <- run:
		case <-ctx.Done():
		}
		if err := active.Acquire(ctx, 1); err != nil {
			return err
		}
		slot, err := s.acquireSlot(ctx, run.input == nil)
		if err == nil {
			group.Go(job.GuardPanic(func() error {
				defer active.Release(1)
				return s.completeRun(ctx, run, previous, slot)
			}))
		}
		return err
	}
	group.Go(job.GuardPanic(func() error {
		defer close(started)
		return s.listPieces(ctx, startRun)
	}))
	group.Go(job.GuardPanic(func() (err error) {
		for number := 1; err == nil; number++ {
			run, isOpen := <-started
			if !isOpen {
				break
			}
			if err = waitForClose(ctx, run.done); err == nil {
				err = s.collectPiece(run, number, output)
				run.removeFiles()
			}
		}
		return err
	}))
	err := group.Wait()
	for _, run := range runs {
		// Only a failed task has results that were not collected.
		s.attempt.stagedFiles = append(s.attempt.stagedFiles, run.result.GetFiles()...)
		run.removeFiles()
	}
	return err
}

func waitForClose(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (r *pieceRun) removeFiles() {
	for _, file := range []*spool{r.input, r.output} {
		if file != nil {
			file.remove()
		}
	}
	r.input, r.output, r.result = nil, nil, nil
}

// listPieces decompresses plain gzip on one core, at most one piece ahead of the slots. Other files it only divides.
func (s *splitRun) listPieces(ctx context.Context, emit func(*pieceRun) error) error {
	pieceSize := max(s.plan.PieceSize, s.file.Size()/maxPieceCount)
	if s.layout.Format == (split.Format{}) {
		pieceSize = math.MaxInt64 // A plan of format 2 or 3 may declare no records, so no cut is known to be safe.
	}
	chunks, cutter, err := s.layout.Divide(s.file, pieceSize)
	for index := 0; index < len(chunks) && err == nil; index++ {
		err = emit(&pieceRun{chunk: chunks[index]})
	}
	for hasMore := cutter != nil; hasMore && err == nil; {
		input := s.agent.newSpool()
		if hasMore, err = cutter.CopyNext(contextio.NewWriter(ctx, input)); err == nil {
			err = emit(&pieceRun{input: input})
		} else {
			input.remove()
		}
	}
	return err
}

func (s *splitRun) acquireSlot(ctx context.Context, mayLeaveNode bool) (pieceSlot, error) {
	remoteSlots := s.remoteSlots
	if !mayLeaveNode {
		remoteSlots = nil
	}
	for {
		if len(s.ownSlot) == 0 {
			if release := s.agent.acquireIdleSlot(s.attempt.job, s.attempt.task.RaisedMemoryBytes); release != nil {
				return pieceSlot{release: release}, nil
			}
		}
		select {
		case <-s.ownSlot:
			return pieceSlot{release: func() { s.ownSlot <- struct{}{} }}, nil
		case <-remoteSlots:
			return pieceSlot{isRemote: true, release: func() { s.remoteSlots <- struct{}{} }}, nil
		case <-time.After(slotPollInterval):
		case <-ctx.Done():
			return pieceSlot{}, ctx.Err()
		}
	}
}

// completeRun summarizes run's chunk if its boundaries depend on that, and runs the piece.
func (s *splitRun) completeRun(ctx context.Context, run, previous *pieceRun, slot pieceSlot) error {
	defer slot.clear()
	id := rand.Uint64()
	defer s.agent.chunks.discard(id)
	request := &jobpb.PieceRequest{
		JobId: s.plan.Id, Input: s.attempt.task.Input, Id: id, IsFirst: previous == nil,
		Offset: run.chunk.Offset, End: run.chunk.End, SkipSize: run.chunk.SkipSize, Size: run.chunk.Size, IsCompressed: run.chunk.IsCompressed,
		HeaderSize: s.layout.HeaderSize, Delimiters: s.layout.Delimiters, RaisedMemoryBytes: s.attempt.task.RaisedMemoryBytes,
	}
	if request.Summarizes = s.layout.NeedsSummaries() && run.input == nil; request.Summarizes {
		response, err := s.serveRequest(ctx, run, proto.CloneOf(request), &slot)
		if err != nil {
			return err
		}
		if previous != nil {
			// An earlier chunk may need this slot to be summarized.
			if !slot.isRemote && !wait.IsClosed(previous.summarized) {
				slot.clear()
			}
			if err := waitForClose(ctx, previous.summarized); err != nil {
				return err
			}
			request.StartState = previous.endState
		}
		run.endState = s.layout.ApplySummary(request.StartState, response.Summary)
		close(run.summarized)
		request.Summarizes, request.EndState = false, run.endState
	}
	response, err := s.serveRequest(ctx, run, request, &slot)
	if err == nil {
		run.result = response.Result
		close(run.done)
	}
	return err
}

// serveRequest sets run.output. It moves the piece to a slot of this node if it has none, or if the other holder does not serve it.
func (s *splitRun) serveRequest(ctx context.Context, run *pieceRun, request *jobpb.PieceRequest, slot *pieceSlot) (response *jobpb.PieceResponse, err error) {
	if slot.isRemote {
		if response, run.output, err = s.callRemote(ctx, request); err == nil {
			return response, nil
		}
		defer time.AfterFunc(declineInterval, slot.release) // Until then the piece would only displace another one.
		*slot = pieceSlot{}
	}
	if slot.release == nil {
		if *slot, err = s.acquireSlot(ctx, false); err != nil {
			return nil, err
		}
	}
	response, run.output, err = s.agent.runPiece(ctx, s.attempt.job, request, s.file, run.input)
	return response, err
}

func (s *splitRun) callRemote(ctx context.Context, request *jobpb.PieceRequest) (response *jobpb.PieceResponse, output *spool, err error) {
	objects := s.agent.config.Objects
	if response, err = job.RunPieceMethod.Call(ctx, objects.Member.GetTransport(), s.remote, request); err != nil {
		return nil, nil, err
	}
	s.agent.addHostPrograms(s.attempt.job, response.HostPrograms...)
	output = s.agent.newSpool()
	if staged := response.StagedOutput; staged != nil {
		err = publish.CopyStagedFile(ctx, objects, s.plan, 0, staged, output)
		_ = publish.DeleteStagedFile(ctx, objects, s.plan, 0, staged) // The job's cleanup does it otherwise.
	} else {
		_, err = output.Write(response.Output)
	}
	if err := errors.Join(err, output.finish(0o444)); err != nil {
		output.remove()
		return nil, nil, err
	}
	return response, output, nil
}

// collectPiece adds the finished piece with this number to the task's output and result.
func (s *splitRun) collectPiece(run *pieceRun, number int, output io.Writer) error {
	result := run.result
	s.peakMemoryBytes, s.stderrSize = max(s.peakMemoryBytes, result.GetPeakMemoryKib()<<10), s.stderrSize+result.GetStderrOffset()
	if failure := result.GetFailure(); failure != nil {
		failure.Message = fmt.Sprintf("piece %d: %s", number, failure.Message)
		s.stderrSize += int64(len(failure.Stderr))
		return pieceFailure{failure}
	}
	s.stderrSize += int64(len(result.GetStderr()))
	s.stderr.WriteString(result.GetStderr())
	s.stderr.Next(max(0, s.stderr.Len()-jobresult.MaxStderrSize))
	s.attempt.stagedFiles = append(s.attempt.stagedFiles, result.GetFiles()...)
	err := readFile(run.output.getFile(""), func(content *io.SectionReader) error { return s.appendOutput(content, output) })
	return errors.Join(err, run.output.verifyContent())
}

// appendOutput writes a piece's output, after the newline that the text before it lacks.
func (s *splitRun) appendOutput(content *io.SectionReader, output io.Writer) error {
	if content.Size() == 0 {
		return nil
	}
	if previous := s.unterminated; previous != nil {
		needsNewline, err := s.joiner.NeedsNewline(previous)
		if needsNewline {
			_, err = io.WriteString(output, "\n")
		}
		if err != nil {
			return err
		}
	}
	var lastByte [1]byte
	if _, err := content.ReadAt(lastByte[:], content.Size()-1); err != nil {
		return err
	}
	if s.unterminated = nil; lastByte[0] != '\n' && s.joiner != nil {
		s.unterminated = &shuffle.TextDetector{}
		output = io.MultiWriter(output, s.unterminated)
	}
	_, err := io.Copy(output, content)
	if err == nil && s.unterminated != nil && s.joiner.HasPieces() {
		_, err = s.joiner.NeedsNewline(s.unterminated) // The last piece can show that the earlier ones were binary.
	}
	return err
}
