package scheduler

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/counter"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	jobresult "github.com/mobula-store/mobula/internal/job/result"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

var batchCounter = counter.Get("result_batches")

// sendBatch commits a batch of the stage's results, however long that takes, and returns it to the machine.
func (r *runner) sendBatch(stage uint32, batch *commitBatch) {
	batchCounter.Add(1)
	defer r.timeline.recordShard("commit", int(batch.shard), time.Now(), len(batch.commits))
	batch.prefetchResults()
	if err := r.persistHostPrograms(batch); err != nil {
		r.stop(err)
		return
	}
	err := r.commitWithFiles(stage, batch, func(batch *commitBatch) error {
		return r.retryTransient(func() error {
			if err := r.commitResults(stage, batch); err != nil {
				return fmt.Errorf("cannot commit an output: %w", err)
			}
			return nil
		})
	})
	switch {
	case errors.Is(err, metadata.ErrJobRevision):
		r.stop(errSuperseded)
	case err != nil:
		r.stop(err)
	default:
		r.post(func() { r.machine.handleBatch(batch) })
	}
}

// commitResults sets the outcome and the status of each commit. It may be repeated after a transient error.
func (r *runner) commitResults(stage uint32, batch *commitBatch) error {
	plan := r.initial.Plan
	for index := range batch.commits {
		if c := &batch.commits[index]; c.outcome == nil {
			if err := c.replaceResult(plan, c.task.failure); err != nil {
				return err
			}
		}
	}
	// A reducer fails if a restore has undone the results that it reads. The next claim runs those tasks again.
	if stage > 0 && slices.ContainsFunc(batch.commits, func(c commit) bool { return !c.hasSucceeded() }) {
		if _, err := r.countResults(*r.upstreamCounts.Load()); err != nil {
			return err
		}
	}
	batch.sortCommits()
	request, bucket := jobresult.NewResultBatch(plan, stage, r.initial.Epoch)
	request.Results = make([][]byte, len(batch.commits))
	for index, c := range batch.commits {
		request.Results[index] = c.result
	}
	if current := r.objects.Member.GetMap().GetBucketByID(bucket.Id); current.GetGeneration() > bucket.Generation {
		bucket = current
	}
	var rejections []error
	err := r.objects.WithBucket(r.ctx, bucket, func(ctx context.Context, reference *metadatapb.BucketRef) (err error) {
		if !slices.ContainsFunc(batch.commits, commit.hasSucceeded) {
			reference = nil // Failures commit whether or not the bucket exists.
		}
		rejections, err = r.objects.Metadata.CommitResults(ctx, batch.shard, reference, request)
		return err
	})
	if shuffle.IsBucketDeleted(err) {
		return r.failOutputs(stage, batch, jobplan.NewFailure(api.AccessDenied, "output bucket %s has been deleted", bucket.Name))
	}
	for index := range batch.commits {
		batch.commits[index].status = commitDone
	}
	for index, rejection := range rejections {
		batch.commits[index].status = classifyRejection(rejection)
	}
	return err
}

// classifyRejection takes an existing result for the rejected one: earlier epochs
// were fenced before the scan of their results, so it stems from a resent batch.
func classifyRejection(rejection error) commitStatus {
	switch {
	case rejection == nil || errors.Is(rejection, metadata.ErrResultExists):
		return commitDone
	case errors.Is(rejection, metadata.ErrKeyBusy):
		return commitBusy
	}
	return commitRejected
}

// failOutputs commits failure in place of each successful result of the batch.
func (r *runner) failOutputs(stage uint32, batch *commitBatch, failure *jobpb.Failure) error {
	for index := range batch.commits {
		if c := &batch.commits[index]; c.hasSucceeded() {
			if err := c.replaceResult(r.initial.Plan, failure); err != nil {
				return err
			}
		}
	}
	return r.commitResults(stage, batch)
}

func (c commit) hasSucceeded() bool {
	return c.outcome.Kind == jobpb.OutcomeKind_OUTCOME_KIND_SUCCEEDED
}

func (c *commit) replaceResult(plan *jobpb.Plan, failure *jobpb.Failure) error {
	var decoded jobpb.Task
	if err := decoded.UnmarshalVTUnsafe(c.task.payload); err != nil {
		return err
	}
	outcome, err := jobresult.NewOutcome(plan, &decoded, &jobpb.Result{Failure: failure}, &metadatapb.NewResult{})
	if err == nil {
		outcome.Attempt, c.outcome, c.result = c.outcome.GetAttempt(), outcome, outcome.Result
	}
	return err
}
