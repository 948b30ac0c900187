package metadata

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

func commitResult(ctx context.Context, client *Client, jobID, task string) (output *metadatapb.Object, winner *metadatapb.TaskResult, err error) {
	ticket, output := openObject(client, jobID+"/"+task, 1)
	defer ticket.Close()
	result := &metadatapb.TaskResult{JobId: jobID, Task: []byte(task), OutputBucketId: testBucket.Id, OutputKey: output.Key}
	winner, err = client.CommitResult(ctx, ticket, testBucket, result, output)
	return output, winner, err
}

func (f *fixture) collectResults(jobID string) (results []*metadatapb.TaskResult) {
	require.NoError(f.t, f.west.ScanResults(f.ctx, jobID, 0, true, func(page []*metadatapb.TaskResult) error {
		results = append(results, page...)
		return nil
	}))
	return results
}

func TestLateAttemptCannotCommit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, 0)
	_, _, err := commitResult(f.ctx, f.east, "job", "early")
	require.ErrorIs(t, err, ErrJobClosed)
	for _, jobID := range []string{"job", "job2"} {
		require.NoError(t, f.east.OpenJob(f.ctx, jobID))
	}
	committed, _, err := commitResult(f.ctx, f.east, "job", "a")
	require.NoError(t, err)
	_, _, err = commitResult(f.ctx, f.east, "job2", "a")
	require.NoError(t, err)
	late, winner, err := commitResult(f.ctx, f.west, "job", "a")
	require.ErrorIs(t, err, ErrResultExists)
	require.Equal(t, formatWriteID(committed.Blob.Id), formatWriteID(winner.OutputBlobId))
	require.Contains(t, f.listGarbage(firstNode), formatWriteID(late.Blob.Id))

	failure := &metadatapb.TaskResult{JobId: "job", Task: []byte("b"), Failed: true, OutputBucketId: testBucket.Id, OutputKey: "job/b"}
	_, err = f.west.CommitResult(f.ctx, nil, nil, failure, nil)
	require.NoError(t, err)
	_, winner, err = commitResult(f.ctx, f.east, "job", "b")
	require.ErrorIs(t, err, ErrResultExists)
	require.True(t, winner.Failed)

	counts, err := f.east.CloseJob(f.ctx, "job")
	require.NoError(t, err)
	require.Equal(t, map[uint32]PhaseCounts{0: {Succeeded: 1, Failed: 1}}, counts)
	require.NoError(t, f.east.DeleteJob(f.ctx, "job"))
	require.NoError(t, f.west.OpenJob(f.ctx, "job"))
	_, _, err = commitResult(f.ctx, f.west, "job", "a")
	require.ErrorIs(t, err, ErrJobClosed)
	require.Empty(t, f.collectResults("job"))
	require.Len(t, f.collectResults("job2"), 1)
}

func TestScanResultsMergesInTaskOrder(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3, 0)
	require.NoError(t, f.east.OpenJob(f.ctx, "job"))
	tasks := formatKeys("%05d", resultPageRowCount+100)
	f.runConcurrently(len(tasks), func(number int) error {
		_, _, err := commitResult(f.ctx, f.getClient(number), "job", tasks[number])
		return err
	})
	f.putObject("job/"+tasks[5], 2)
	results := f.collectResults("job")
	require.Len(t, results, len(tasks))
	for number, result := range results {
		require.Equal(t, tasks[number], string(result.Task))
		require.Equal(t, number != 5, result.Output != nil, "task %d", number)
	}
	counts, err := f.west.CountResults(f.ctx, "job")
	require.NoError(t, err)
	require.EqualValues(t, len(tasks), counts[0].Succeeded)

	require.NoError(t, f.east.DeletePrefix(f.ctx, testBucket.Id, "job/"))
	byBucket, _, err := f.east.GetUsage(f.ctx)
	require.NoError(t, err)
	require.Zero(t, byBucket[testBucket.Id])
}

func TestJobRecordIsCompareAndSwap(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2, 0)
	for number := range 4 {
		revision, err := f.east.PutJob(f.ctx, &metadatapb.Job{Id: fmt.Sprint(number), OwnerId: uint64(1 + number%2), Active: true})
		require.NoError(t, err)
		require.EqualValues(t, 1, revision)
	}
	_, err := f.west.PutJob(f.ctx, &metadatapb.Job{Id: "0"})
	require.ErrorIs(t, err, ErrJobRevision)
	_, err = f.west.PutJob(f.ctx, &metadatapb.Job{Id: "0", OwnerId: 1, Revision: 1})
	require.NoError(t, err)
	job, err := f.east.GetJob(f.ctx, "0")
	require.NoError(t, err)
	require.EqualValues(t, 2, job.Revision)
	require.NoError(t, f.east.DeleteJob(f.ctx, "3"))
	_, err = f.west.GetJob(f.ctx, "3")
	require.ErrorIs(t, err, ErrNoSuchJob)

	listIDs := func(ownerID uint64, activeOnly bool) (ids string) {
		jobs, err := f.west.ListJobs(f.ctx, ownerID, activeOnly)
		require.NoError(t, err)
		for _, job := range jobs {
			ids += job.Id
		}
		return ids
	}
	require.Equal(t, []string{"012", "12", "02", "2"}, []string{listIDs(0, false), listIDs(0, true), listIDs(1, false), listIDs(1, true)})
}
