package agent

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/sandbox"
)

// An admitted attempt of a job of very short tasks runs the commands of the next queued attempts too, in one request to its sandbox.
// It finishes those followers whose results are short. The others return to the head of the queue with their results, and
// are admitted like any other. See journal/task-batches.md.

const (
	// A batch holds as many tasks as are expected to take batchDuration, and at most maxBatchSize.
	batchDuration = 20 * time.Millisecond
	maxBatchSize  = 32
	// declinedBatchPause attempts start alone after a batch has wasted a run.
	declinedBatchPause = 64
)

// recordHeaderSize leaves room for a usual header of the store's record. A record that does not fit gets its own buffer.
const recordHeaderSize = 1 << 10

// batchBuffer holds the store's records of a batch's inputs.
type batchBuffer [sandbox.MaxBatchBytes + maxBatchSize*recordHeaderSize]byte

var batchBuffers = sync.Pool{New: func() any { return new(batchBuffer) }}

// canBatch reports whether the attempt is one command over one small copy in this node's store.
func (a *Agent) canBatch(t *attempt) bool {
	plan, source := t.job.plan, t.task.Input.GetObject().GetBlob()
	if t.task.RaisedMemoryBytes > 0 {
		return false
	}
	return t.batchResult == nil && t.task.Stage == 0 && !t.isRemote && t.task.Reused == nil && len(t.task.Sidecars) == 0 &&
		source.GetSize() > 0 && source.Size <= sandbox.MaxBatchBytes/2 && a.findLocalCopy(source) != nil &&
		len(plan.Stages[0].Commands) == 1 && !plan.Stages[0].ReadsFiles && plan.PieceSize == 0 && a.config.Sandboxes != nil
}

// takeFollowers removes the attempts that run with leader from the queue. It leaves the job's other slots their share. The caller holds the mutex.
func (a *Agent) takeFollowers(leader *attempt) (followers []*attempt) {
	j := leader.job
	if j.batchPause = max(0, j.batchPause-1); j.batchPause > 0 || j.meanDuration == 0 || j.shell != nil || !a.canBatch(leader) {
		return nil
	}
	maxCount := min(int(batchDuration/j.meanDuration), maxBatchSize, len(j.queue)/max(1, a.allocator.launchLimit)+1) - 1
	for size := leader.task.Input.Object.Blob.Size; len(followers) < maxCount && a.canBatch(j.queue[0]); {
		if size += j.queue[0].task.Input.Object.Blob.Size; size > sandbox.MaxBatchBytes {
			break
		}
		followers = append(followers, j.queue[0])
		j.queue[0], j.queue = nil, j.queue[1:]
	}
	return followers
}

// runBatch runs the leader's batch, if it has one. An attempt that gets no result here meets its error, or its failure, when it runs alone.
func (a *Agent) runBatch(leader *attempt) {
	if len(leader.followers) == 0 {
		return
	}
	members := slices.Concat([]*attempt{leader}, leader.followers)
	var results []sandbox.BatchResult
	isDeclined, duration := true, time.Duration(0)
	_ = job.CatchPanic(func() error {
		results, isDeclined, duration = a.computeBatch(members)
		return nil
	})
	// Each member's duration includes its share of the batch's.
	share := duration / time.Duration(max(1, len(results)))
	a.finishShortResults(a.distributeResults(leader, members, results, share, isDeclined))
}

// distributeResults returns the followers for finishShortResults, and queues the others again.
func (a *Agent) distributeResults(
	leader *attempt, members []*attempt, results []sandbox.BatchResult, share time.Duration, isDeclined bool,
) []*attempt {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	j := leader.job
	for index := range results {
		members[index].batchResult, members[index].setupDuration = &results[index], -share
	}
	if isDeclined {
		j.batchPause = declinedBatchPause
	}
	// A follower may have been revoked, or its session closed.
	followers := slices.DeleteFunc(leader.followers, func(t *attempt) bool { return j.attempts[t.id] != t })
	admitted, followers := a.admitShortResults(followers)
	j.queue, leader.followers, leader.startedAt = slices.Insert(j.queue, 0, followers...), nil, time.Now()
	a.startAttempts()
	return admitted
}

func (a *Agent) computeBatch(members []*attempt) (results []sandbox.BatchResult, isDeclined bool, duration time.Duration) {
	j, ctx, key := members[0].job, members[0].ctx, members[0].getSandboxKey(0)
	var box *sandbox.Sandbox
	var err error
	if key.worker != nil {
		var cancel context.CancelFunc
		ctx, cancel = a.newWorkerContext(ctx, j, key.worker)
		defer cancel()
		box = a.sandboxes.takeWorker(j, key)
	} else {
		box, err = a.acquireSandbox(ctx, j, key)
	}
	if box == nil || err != nil {
		return nil, err != nil, 0
	}
	start, buffer := time.Now(), batchBuffers.Get().(*batchBuffer)
	defer batchBuffers.Put(buffer)
	inputs, unused := make([]sandbox.BatchInput, 0, len(members)), buffer[:]
	for _, t := range members {
		pinned := t.task.Input
		size := min(int(pinned.Object.Blob.Size)+recordHeaderSize, len(unused))
		data, err := a.readSmallCopy(pinned.Object.Blob, unused[:size:size])
		if err != nil {
			a.sandboxes.put(j, key, box)
			return nil, true, 0
		}
		unused = unused[size:]
		inputs = append(inputs, newBatchInput(j.plan, &t.task, data))
	}
	if results, isDeclined, err = box.RunBatch(ctx, j.plan.Stages[0].Commands[0], inputs); err != nil {
		box.Close()
	} else {
		a.collectHostPrograms(j, box)
		a.sandboxes.put(j, key, box)
	}
	return results, isDeclined, time.Since(start)
}
