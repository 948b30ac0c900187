package agent

// A failed task keeps the ends of its stderr and its stdout. Short ones fit in its result. The others become a hidden
// object in both sites, before the result leaves the node. See journal/failure-logs.md.

import (
	"crypto/rand"
	"fmt"
	"io"
	"sync"

	"github.com/dustin/go-humanize"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job/excerpt"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// maxInlineStdoutSize bounds the stdout in a failed task's result.
	maxInlineStdoutSize = 1 << 10
	// Each node stores its share of jobLogBudget for one job, and at least minNodeLogBudget.
	jobLogBudget     = 4 << 30
	minNodeLogBudget = 64 << 20
	// minLogCharge bounds the number of a job's logs, each of which costs a record and a commit.
	minLogCharge = 16 << 10
)

// streamCapture has the stderr of a task's commands, and the stdout of the last one that has started.
type streamCapture struct{ stderr, stdout excerpt.Buffer }

// streamCaptures saves a task that succeeds the allocations.
var streamCaptures = sync.Pool{New: func() any { return new(streamCapture) }}

func (e *execution) getCapture() *streamCapture {
	if e.capture == nil {
		e.capture = streamCaptures.Get().(*streamCapture)
		e.capture.stderr.Reset()
		e.capture.stdout.Reset()
	}
	return e.capture
}

// captureStdout returns the stdout of the next command, which passes its bytes to output.
func (e *execution) captureStdout(output io.Writer) io.Writer {
	stdout := &e.getCapture().stdout
	stdout.Reset()
	return io.MultiWriter(stdout, output)
}

// releaseCapture gives failure, unless that is nil or already has a piece's, what the commands have written.
func (e *execution) releaseCapture(failure *jobpb.Failure) {
	if e.capture == nil {
		return
	}
	if failure != nil && failure.Log == nil {
		failure.Log = &jobpb.FailureLog{Stderr: copyExcerpt(&e.capture.stderr), Stdout: copyExcerpt(&e.capture.stdout)}
	}
	streamCaptures.Put(e.capture)
	e.capture = nil
}

func copyExcerpt(buffer *excerpt.Buffer) *jobpb.StreamExcerpt {
	head, tail := buffer.CopyParts()
	return &jobpb.StreamExcerpt{Head: head, Tail: tail, Size: buffer.GetSize()}
}

// storeFailureLog replaces failure.Log, which no result may hold. failure may be nil.
func (a *Agent) storeFailureLog(t *attempt, failure *jobpb.Failure) error {
	log := failure.GetLog()
	if log == nil {
		return nil
	}
	if failure.Log = nil; log.Stdout.Size <= maxInlineStdoutSize {
		if failure.Stdout = log.Stdout.Head; log.Stderr.Size <= int64(len(failure.Stderr)) {
			return nil
		}
	}
	if code := api.TaskErrorCode(failure.Code); code == api.QuotaExceeded || code == api.OutOfSpace {
		failure.LogError = "it would take more of the space that the task's output has lacked"
		return nil
	}
	size := int64(log.SizeVT())
	if failure.LogError = a.chargeLog(t.job, size); failure.LogError != "" {
		return nil
	}
	a.mutex.Lock()
	a.markStoring(t, size)
	a.startAttempts()
	a.mutex.Unlock()
	id := rand.Text()
	err := a.retryStore(t.ctx, t.job, func() error {
		err := a.writeLog(t, id, log)
		if rpc.GetCode(err) == rpc.NoSpace {
			failure.LogError, id, err = fmt.Sprintf("there was no space for it: %v", err), "", nil
		}
		return err
	})
	failure.LogId = id
	return err
}

// chargeLog returns why the job may not store a log of size bytes, or "".
func (a *Agent) chargeLog(j *jobState, size int64) (refusal string) {
	nodeCount := len(a.config.Objects.Member.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE))
	budget := max(minNodeLogBudget, jobLogBudget/int64(max(1, nodeCount)))
	if j.logCharge.Add(max(size, minLogCharge)) > budget {
		return fmt.Sprintf("the job's earlier failures on node %s have taken its %s for logs",
			a.self.Name, humanize.IBytes(uint64(budget)))
	}
	return j.intermediateQuota.check(size, true).GetMessage()
}

func (a *Agent) writeLog(t *attempt, id string, log *jobpb.FailureLog) error {
	encoded, err := log.MarshalVT()
	if err != nil {
		return err
	}
	bucket, key := jobplan.GetIntermediateBucket(t.job.plan), jobplan.GetLogRoot(t.job.plan)+id
	options := object.WriteOptions{SizeHint: int64(len(encoded)), LocalCopy: true, IsTaskOutput: true}
	writer := a.config.Objects.NewWriter(t.ctx, bucket, key, options)
	defer writer.Close()
	if _, err = writer.Write(encoded); err == nil {
		_, err = writer.CommitObject(nil, nil)
	}
	return err
}
