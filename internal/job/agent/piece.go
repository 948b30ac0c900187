package agent

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/contextio"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/publish"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/job/split"
	"github.com/mobula-store/mobula/internal/rpc"
)

// chunkLifetime bounds the wait of a decompressed chunk for its piece, which may never be requested.
const chunkLifetime = time.Minute

// chunkCache holds chunks between their summaries and their pieces' runs, so that each is decompressed once.
type chunkCache struct{ spools sync.Map }

// take returns nil if the chunk is absent.
func (c *chunkCache) take(id uint64) *spool {
	value, _ := c.spools.LoadAndDelete(id)
	chunk, _ := value.(*spool)
	return chunk
}

func (c *chunkCache) discard(id uint64) {
	if chunk := c.take(id); chunk != nil {
		chunk.remove()
	}
}

func (a *Agent) summarizeChunk(
	ctx context.Context, id uint64, layout *split.Layout, file *io.SectionReader, chunk split.Chunk,
) (split.Summary, error) {
	if !chunk.IsCompressed {
		return layout.SummarizeChunk(contextio.NewWriter(ctx, io.Discard), file, chunk)
	}
	content := a.newSpool()
	summary, err := layout.SummarizeChunk(contextio.NewWriter(ctx, content), file, chunk)
	if err := errors.Join(err, content.finish(0o444)); err != nil {
		content.remove()
		return nil, err
	}
	a.chunks.spools.Store(id, content)
	time.AfterFunc(chunkLifetime, func() { a.chunks.discard(id) })
	return summary, nil
}

// acquireIdleSlot takes a slot for a piece if no task waits for it, and returns its release or nil.
func (a *Agent) acquireIdleSlot(j *jobState, raisedMemoryBytes uint64) (release func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, other := range a.jobs {
		if len(other.queue) > 0 {
			return nil
		}
	}
	reservation := jobplan.GetReservation(j.plan, &jobpb.Task{RaisedMemoryBytes: raisedMemoryBytes})
	charge := j.computeCharge(reservation, a.allocator.capacity)
	if j.ctx.Err() != nil || !a.allocator.used.add(charge).fitsIn(a.allocator.capacity) {
		return nil
	}
	a.allocator.acquireCharge(j, charge)
	return func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.allocator.release(j, charge)
		a.startAttempts()
	}
}

// getPieceName returns the input's base name without the suffix of its compression.
func getPieceName(key string) string {
	name := jobplan.GetFileName(key)
	for _, suffix := range []string{".gz", ".bgz", ".bgzf"} {
		if stem, hasSuffix := strings.CutSuffix(name, suffix); hasSuffix {
			return stem
		}
	}
	return name
}

// runPiece serves request from file, or from input if the piece has been cut already, and removes input. The caller holds a slot.
func (a *Agent) runPiece(ctx context.Context, j *jobState, request *jobpb.PieceRequest, file *io.SectionReader, input *spool) (response *jobpb.PieceResponse, output *spool, err error) {
	response = &jobpb.PieceResponse{}
	layout := &split.Layout{Format: getSplitFormat(j.plan), HeaderSize: request.HeaderSize, Delimiters: request.Delimiters}
	piece := split.Piece{
		Chunk: split.Chunk{
			Offset: request.Offset, End: request.End, SkipSize: request.SkipSize, Size: request.Size, IsCompressed: request.IsCompressed,
		},
		StartState: request.StartState, EndState: request.EndState, IsFirst: request.IsFirst,
	}
	if request.Summarizes {
		response.Summary, err = a.summarizeChunk(ctx, request.Id, layout, file, piece.Chunk)
		return response, nil, err
	}
	if input == nil {
		input = a.newSpool()
		copyPiece := func(content io.Reader) error {
			return layout.CopyPiece(contextio.NewWriter(ctx, input), file, piece, content)
		}
		if chunk := a.chunks.take(request.Id); chunk != nil {
			err = readFile(chunk.getFile(""), func(content *io.SectionReader) error { return copyPiece(content) })
			err = cmp.Or(chunk.verifyContent(), err)
			chunk.remove()
		} else {
			err = copyPiece(nil)
		}
	}
	defer input.remove()
	if err = errors.Join(err, input.finish(0o444)); err != nil {
		return nil, nil, err
	}
	output = a.newSpool()
	// An empty input runs once, as it does unsplit.
	if content := input.getFile(getPieceName(request.Input.Key)); request.IsFirst || content.Path != "" || len(content.Data) > 0 {
		t := &attempt{job: j, task: jobpb.Task{Input: request.Input, RaisedMemoryBytes: request.RaisedMemoryBytes}, ctx: ctx}
		run := func() (*jobpb.Result, error) {
			return (&execution{agent: a, attempt: t, plan: j.plan, ctx: ctx, piece: &content}).produceOutput(output)
		}
		response.Result, err = run()
		// Nothing has left the node, so the piece needs no new attempt of its task.
		if replacement, ok := errors.AsType[replacementError](err); ok && replacement.task.DeclinesStreams {
			output.remove()
			output, t.task.DeclinesStreams = a.newSpool(), true
			response.Result, err = run()
		}
		if err = cmp.Or(err, input.verifyContent()); err != nil {
			a.discardStagedFiles(t)
		}
	}
	if err = errors.Join(err, output.finish(0o444)); err != nil {
		output.remove()
		return nil, nil, err
	}
	return response, output, nil
}

// joinJob returns the job's state on this node. Any storage node may ask for a piece, so the plan comes from the job's record.
func (a *Agent) joinJob(ctx context.Context, id string) (*jobState, error) {
	var plan *jobpb.Plan
	var initResult *jobpb.InitResult
	for {
		a.mutex.Lock()
		j := a.jobs[id]
		if j == nil && plan != nil && a.ctx.Err() == nil {
			j = a.addJob(plan)
			j.closeSession()
			j.initResult.Store(initResult)
		}
		if j != nil && j.session == 0 {
			j.lastContact = time.Now()
		}
		a.mutex.Unlock()
		if j != nil && j.plan.PieceSize > 0 {
			return j, nil
		}
		if j != nil || plan != nil {
			return nil, rpc.Errorf(rpc.NotReady, "node %s runs no pieces of job %s", a.self.Name, id)
		}
		record, err := job.GetRecord(ctx, a.config.Objects.Metadata, id)
		if err != nil {
			return nil, err
		}
		if plan, initResult = record.Plan, record.Init; record.State != jobpb.State_STATE_RUNNING {
			return nil, rpc.Errorf(rpc.Absent, "job %s is not running", id)
		}
	}
}

// handleRunPiece runs a piece of another node's task on this node's copy. After any error that node runs the piece itself.
func (a *Agent) handleRunPiece(ctx context.Context, _ rpc.NodeID, request *jobpb.PieceRequest) (*jobpb.PieceResponse, error) {
	if a.config.Objects.Member.GetMap().GetNode(a.self.ID).RefusesTasks() {
		return nil, rpc.Errorf(rpc.NotReady, "node %s is cordoned or in maintenance", a.self.Name)
	}
	j, err := a.joinJob(ctx, request.JobId)
	if err != nil {
		return nil, err
	}
	release := a.acquireIdleSlot(j, request.RaisedMemoryBytes)
	if release == nil {
		return nil, rpc.Errorf(rpc.Overloaded, "node %s has no idle slot", a.self.Name)
	}
	defer release()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(j.ctx, cancel)()

	source := request.Input.GetObject().GetBlob()
	id := a.findLocalCopy(source)
	if id == nil {
		return nil, rpc.Errorf(rpc.Absent, "node %s has no copy of the input", a.self.Name)
	}
	var response *jobpb.PieceResponse
	var output *spool
	run := func(content io.ReaderAt) error {
		return job.CatchPanic(func() (err error) {
			response, output, err = a.runPiece(ctx, j, request, io.NewSectionReader(content, 0, source.Size), nil)
			return err
		})
	}
	if source.Size > blob.MaxSmallSize {
		err = a.readVerified(ctx, id, run)
	} else if data, readErr := a.config.Store.ReadSmall(id, nil); readErr != nil || int64(len(data)) != source.Size {
		err = errors.Join(errUnreadable, readErr)
	} else {
		err = run(bytes.NewReader(data))
	}
	if output == nil {
		return response, err
	}
	defer output.remove()
	if response.HostPrograms = a.listHostPrograms(j); err == nil {
		err = a.awaitVerification(ctx, j)
	}
	if file := output.getFile("stdout"); err == nil && file.Path != "" {
		response.StagedOutput, err = a.stageFile(ctx, j, file, output.checksum, func(content *io.SectionReader) (*jobpb.OutputFile, error) {
			return publish.StagePieceOutput(ctx, a.config.Objects, j.plan, content)
		})
	} else {
		response.Output = file.Data
	}
	return response, err
}

// readVerified calls read with a large copy, and then verifies the ranges that it has read.
func (a *Agent) readVerified(ctx context.Context, id *blobpb.WriteID, read func(io.ReaderAt) error) error {
	file, err := a.config.Store.OpenFile(ctx, id)
	if err != nil {
		return err
	}
	defer file.Close()
	handle, err := os.Open(file.Path)
	if err != nil {
		return err
	}
	defer handle.Close()
	recorder := &rangeRecorder{file: handle}
	err = read(recorder)
	for _, current := range recorder.ranges {
		if err == nil {
			err = file.Verify(ctx, current.start, current.end-current.start)
		}
	}
	return err
}

// rangeRecorder notes ranges that cover all reads. A short read is a damaged copy, since the caller knows the size.
type rangeRecorder struct {
	file   *os.File
	ranges []readRange
}

type readRange struct{ start, end int64 }

func (r *rangeRecorder) ReadAt(data []byte, offset int64) (int, error) {
	index := slices.IndexFunc(r.ranges, func(current readRange) bool { return current.start <= offset && offset <= current.end })
	if index < 0 {
		index, r.ranges = len(r.ranges), append(r.ranges, readRange{offset, offset})
	}
	r.ranges[index].end = max(r.ranges[index].end, offset+int64(len(data)))
	return r.file.ReadAt(data, offset)
}

// runPieceCommands runs the leading maps over e.piece.
func (e *execution) runPieceCommands(output io.Writer) (*jobpb.Failure, error) {
	input := e.attempt.task.Input
	e.piece.ModifiedUnixMs = input.GetObject().GetModifiedUnixMs()
	return e.runCommands(sandbox.Task{Input: e.piece, InputURL: jobplan.FormatURL(e.plan, input.BucketId, input.Key)}, output)
}
