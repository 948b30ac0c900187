package agent

import (
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/publish"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// A busy node stores storeBatchCount outputs together, or those of storeDelay, so that they share fsyncs and packets.
	// See journal/job-commit-batching.md.
	storeDelay      = 200 * time.Millisecond
	storeBatchCount = 96
	// Admission pauses while this many outputs, or bytes of their buffers, wait to be stored.
	maxStoringCount    = 2048
	maxStoringSize     = 32 << 20
	storeRetryInterval = 200 * time.Millisecond
	// storeTimeout ends an attempt whose output cannot be stored, for a reason that may be particular to this node.
	storeTimeout = 30 * time.Second
)

// taskOutput receives an attempt's stdout. It opens a writer only once the bytes are too many to travel with the result.
type taskOutput struct {
	objects *object.Service
	attempt *attempt
	inline  []byte
	writer  *object.Writer
	// files are the attempt's named files, except those that it has staged.
	files publish.UnlinkedFiles
}

func (o *taskOutput) Write(data []byte) (int, error) {
	if o.writer == nil {
		if len(o.inline)+len(data) <= blobpb.MaxInlineSize {
			o.inline = append(o.inline, data...)
			return len(data), nil
		}
		bucket, key := jobplan.GetOutputLocation(o.attempt.job.plan, &o.attempt.task)
		options := object.WriteOptions{SizeHint: -1, LocalCopy: true, IsTaskOutput: true}
		options.OmitsMD5 = cluster.IsIntermediateBucket(bucket.Id)
		o.writer = o.objects.NewWriter(o.attempt.ctx, bucket, key, options)
		if _, err := o.writer.Write(o.inline); err != nil {
			return 0, err
		}
	}
	return o.writer.Write(data)
}

// ReadFrom lets a large output be read directly into the writer's buffers.
func (o *taskOutput) ReadFrom(reader io.Reader) (total int64, err error) {
	if o.writer == nil {
		total, err = io.Copy(struct{ io.Writer }{o}, io.LimitReader(reader, blobpb.MaxInlineSize+1))
		if err != nil || o.writer == nil {
			return total, err
		}
	}
	count, err := o.writer.ReadFrom(reader)
	return total + count, err
}

// hasTickets reports whether the attempt must be retained until its commit.
func (o *taskOutput) hasTickets() bool { return o.writer != nil || !o.files.IsEmpty() }

// close ends the tickets, after which the copies cannot be linked.
func (o *taskOutput) close() {
	if o.files.Close(); o.writer != nil {
		o.writer.Close()
		o.writer = nil
	}
}

// storeOutput makes the attempt's finished output ready to commit, and describes it in result. It outlasts the outage of a site, so that finished work is not repeated.
func (a *Agent) storeOutput(t *attempt, result *metadatapb.NewResult) error {
	writer := t.output.writer
	if writer == nil {
		digest := md5.Sum(t.output.inline)
		result.Blob, result.Md5 = metadata.NewInlineBlob(t.task.Shard, t.output.inline), digest[:]
		return nil
	}
	<-a.joinStoreBatch(t, min(writer.Finish().Size, blob.MaxSmallSize))
	return a.retryStoreWhile(t.ctx, t.job, writer.CanRetryCommit, func() error { return writer.StoreUnlinked(result) })
}

// encodeFiles returns Outcome.UnlinkedFiles. It follows the attempt's last transfer.
func (a *Agent) encodeFiles(t *attempt) ([]byte, error) {
	files, objects := &t.output.files, a.config.Objects
	if err := a.retryStoreWhile(t.ctx, t.job, files.CanRetry, func() error { return files.ReplaceLostCopies(t.ctx, objects) }); err != nil {
		return nil, err
	}
	return files.Encode(objects)
}

// isGeneralOutage reports whether a store that failed with err would fail on another node too.
func (a *Agent) isGeneralOutage(err error) bool {
	code, member := rpc.GetCode(err), a.config.Objects.Member
	return (code == rpc.SiteUnreachable || code == rpc.NoMajority || errors.Is(err, object.ErrCongested)) &&
		(member.GetUnreachableSite(a.self.ID) == "" || !member.HasRoutedStorageNode())
}

func (a *Agent) reportWaiting(j *jobState, cause error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	j.waiting, j.waitingSince = fmt.Sprintf("node %s cannot commit an output: %v", a.self.Name, cause), time.Now()
}

// joinStoreBatch moves a running attempt, which buffers bufferedSize bytes, to the storing state. It returns a
// channel that is closed when the store is to start: at once, unless the job has queued tasks that end later anyway.
func (a *Agent) joinStoreBatch(t *attempt, bufferedSize int64) <-chan struct{} {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	// An attempt whose files have waited for a batch stores its stdout at once.
	hasWaited := t.isStoring
	if a.markStoring(t, bufferedSize); hasWaited {
		started := make(chan struct{})
		close(started)
		return started
	}
	if a.storeBatch == nil {
		a.storeBatch = make(chan struct{})
		a.storeTimer.Reset(storeDelay)
	}
	batch := a.storeBatch
	if a.batchedCount++; len(t.job.queue) == 0 || a.batchedCount >= storeBatchCount || a.storingSize >= maxStoringSize/2 {
		a.startStoreBatch()
	}
	a.startAttempts()
	return batch
}

// markStoring frees the attempt's slot, and adds to the bytes that it buffers. The caller holds the mutex.
func (a *Agent) markStoring(t *attempt, bufferedSize int64) {
	if !t.isStoring {
		a.releaseSlot(t)
		t.isStoring = true
		t.job.storingCount++
		a.storingCount++
	}
	t.bufferedSize += bufferedSize
	a.storingSize += bufferedSize
}

// startStoreBatch releases the attempts that wait to store their outputs. The caller holds the mutex.
func (a *Agent) startStoreBatch() {
	if a.storeBatch != nil {
		close(a.storeBatch)
		a.storeBatch, a.batchedCount = nil, 0
		a.storeTimer.Stop()
	}
}
