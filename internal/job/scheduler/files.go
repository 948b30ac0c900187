package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/job/publish"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/retry"
	"github.com/mobula-store/mobula/internal/wait"
)

// reservationRetryDelay is the mean wait of a batch in which a result's files could not be reserved yet.
const reservationRetryDelay = 100 * time.Millisecond

// commitWithFiles runs commitResults between the reservation and the linking of the batch's files,
// so a task counts as finished only when its files are visible. A result whose files conflict becomes a failure.
func (r *runner) commitWithFiles(stage uint32, batch *commitBatch, commitResults func(*commitBatch) error) (err error) {
	var publications []*publish.Publication
	var decoder *metadatapb.ResultDecoder
	for index := range batch.commits {
		c := &batch.commits[index]
		if c.publication = nil; !c.outcome.GetHasFiles() {
			continue
		}
		if decoder == nil {
			decoder, publications = new(metadatapb.ResultDecoder), make([]*publish.Publication, 0, len(batch.commits))
		}
		if c.publication, err = r.newPublication(stage, c, decoder); err != nil {
			return err
		}
		if c.publication != nil {
			publications = append(publications, c.publication)
		}
	}
	if len(publications) == 0 {
		return commitResults(batch)
	}
	defer r.publisher.Abandon(publications)
	ready, others, err := r.reserveFiles(batch.commits)
	if err == nil && len(ready) > 0 {
		err = commitResults(&commitBatch{shard: batch.shard, commits: ready})
	}
	if err != nil {
		return err
	}
	batch.commits = append(ready, others...)
	// Links take no credit, so the shard's next batch need not wait for them.
	r.post(func() { r.machine.commitQueues[batch.shard].inFlightCount-- })
	err = r.finishReservations(batch.commits)
	r.post(func() { r.machine.commitQueues[batch.shard].inFlightCount++ })
	if err != nil || !slices.ContainsFunc(others, commit.isBusy) {
		return err
	}
	// The jitter separates two jobs that have each reserved some of the same keys.
	return wait.Sleep(r.ctx, retry.AddJitter(reservationRetryDelay))
}

func (r *runner) newPublication(stage uint32, c *commit, decoder *metadatapb.ResultDecoder) (*publish.Publication, error) {
	result, err := decoder.DecodeResult(c.outcome.Result)
	if err != nil {
		return nil, err
	}
	publication, err := r.publisher.NewPublication(stage, result.Task, result.Body)
	if publication != nil && c.keeper != nil {
		err = publication.AddUnlinkedFiles(c.outcome.UnlinkedFiles, c.keeper.id)
	}
	return publication, err
}

func (c commit) isBusy() bool { return c.status == commitBusy }

func (c commit) publishesFiles() bool { return c.publication != nil && c.hasSucceeded() }

// listPublications returns those of the commits that isSelected accepts.
func listPublications(commits []commit, isSelected func(commit) bool) (publications []*publish.Publication) {
	for _, c := range commits {
		if c.publication != nil && isSelected(c) {
			publications = append(publications, c.publication)
		}
	}
	return publications
}

// reserveFiles returns the commits that can be sent, of which some may have become failures, and the others with their status.
func (r *runner) reserveFiles(commits []commit) (ready, others []commit, _ error) {
	ready = make([]commit, 0, len(commits))
	if err := r.publisher.Reserve(r.ctx, listPublications(commits, commit.publishesFiles)); err != nil {
		return nil, nil, err
	}
	// A write that follows a cancellation finds the key reserved, or this check finds the cancellation.
	cancellation, err := r.readCancellation()
	if err != nil {
		return nil, nil, err
	}
	for _, c := range commits {
		switch publication := c.publication; {
		case !c.publishesFiles():
		case cancellation != nil || publication.Failure != nil:
			if err := c.replaceResult(r.initial.Plan, cmp.Or(publication.Failure, cancellation)); err != nil {
				return nil, nil, err
			}
		case publication.IsLost:
			c.status = commitRejected
			others = append(others, c)
			continue
		case publication.WaitingReason != "":
			r.post(func() { r.machine.recordWaiting(publication.WaitingReason) })
			c.status = commitBusy
			others = append(others, c)
			continue
		}
		ready = append(ready, c)
	}
	return ready, others, nil
}

// readCancellation returns the failure of all unfinished tasks, or nil. It reads the record, because a notification may be lost.
func (r *runner) readCancellation() (*jobpb.Failure, error) {
	err := r.retryTransient(func() error {
		record, err := job.GetRecord(r.ctx, r.objects.Metadata, r.initial.Plan.Id)
		if err == nil {
			r.observeRecord(record)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return queryLoop(r, func() *jobpb.Failure { return r.machine.cancellation })
}

// finishReservations follows the commit.
func (r *runner) finishReservations(commits []commit) error {
	isPublished := func(c commit) bool { return c.status == commitDone && c.hasSucceeded() }
	if err := r.publisher.Link(r.ctx, listPublications(commits, isPublished)); err != nil {
		return err
	}
	if err := r.publisher.Release(r.ctx, listPublications(commits, commit.isBusy)); err != nil {
		return err
	}
	isDiscarded := func(c commit) bool { return !isPublished(c) && !c.isBusy() }
	return r.publisher.Discard(r.ctx, listPublications(commits, isDiscarded))
}

// finishPublications links the files of rows that an earlier scheduler committed.
func (r *runner) finishPublications(stage uint32, rows []*metadatapb.TaskResult) error {
	var publications []*publish.Publication
	for _, row := range rows {
		publication, err := r.publisher.NewPublication(stage, row.Task, row.Body)
		if err != nil {
			return err
		}
		if publication != nil {
			publications = append(publications, publication)
		}
	}
	return r.publisher.Link(r.ctx, publications)
}
