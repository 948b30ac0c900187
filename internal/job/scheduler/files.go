package scheduler

import (
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/job/publish"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// maxConcurrentPublications bounds the results of one batch whose files are handled at once.
const maxConcurrentPublications = 128

func runPublications(count int, handle func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentPublications)
	for index := range count {
		group.Go(func() error { return handle(index) })
	}
	return group.Wait()
}

// commitWithFiles runs commitBatch between the reservation and the publication of the batch's files,
// so a task counts as finished only when its files are visible. A result whose files conflict becomes a failure.
func (r *runner) commitWithFiles(stage uint32, batch *commitBatch, commitBatch func() error) error {
	// The commit sorts the batch, so these are found by their outcomes.
	var outcomes []*jobpb.Outcome
	var positions []int
	for position, c := range batch.commits {
		if c.outcome.GetHasFiles() {
			outcomes, positions = append(outcomes, c.outcome), append(positions, position)
		}
	}
	if len(outcomes) == 0 {
		return commitBatch()
	}
	publications, hasFailed := make([]*publish.Publication, len(outcomes)), make([]bool, len(outcomes))
	err := runPublications(len(outcomes), func(index int) (err error) {
		var result metadatapb.NewResult
		if err := result.UnmarshalVTUnsafe(outcomes[index].Result); err != nil {
			return err
		}
		if publications[index], err = r.publisher.NewPublication(stage, result.Task, result.Body); publications[index] == nil {
			return err
		}
		failure, err := publications[index].Reserve(r.ctx)
		if failure == nil {
			return err
		}
		if err := publications[index].Release(r.ctx); err != nil {
			return err
		}
		hasFailed[index] = true
		c := &batch.commits[positions[index]]
		err = c.replaceResult(r.initial.Plan, failure)
		outcomes[index] = c.outcome
		return err
	})
	if err == nil {
		err = commitBatch()
	}
	if err != nil {
		return err
	}
	isCommitted := map[*jobpb.Outcome]bool{}
	for _, c := range batch.commits {
		isCommitted[c.outcome] = c.status == commitDone
	}
	return runPublications(len(outcomes), func(index int) error {
		switch publication := publications[index]; {
		case publication == nil:
			return nil
		case hasFailed[index] && isCommitted[outcomes[index]]:
			// Until now a successor could have adopted the attempt, so its files had to stay.
			return publication.Discard(r.ctx)
		case isCommitted[outcomes[index]]:
			return publication.Publish(r.ctx)
		default:
			return publication.Release(r.ctx)
		}
	})
}

// finishPublications publishes the files of rows that an earlier scheduler committed.
func (r *runner) finishPublications(stage uint32, rows []*metadatapb.TaskResult) error {
	return runPublications(len(rows), func(index int) error {
		publication, err := r.publisher.NewPublication(stage, rows[index].Task, rows[index].Body)
		if publication == nil {
			return err
		}
		return publication.Publish(r.ctx)
	})
}
