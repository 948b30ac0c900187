package metadata

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// commitResult has committer link an output that writer has stored. The error is the batch's or the result's.
func commitResult(ctx context.Context, committer, writer *Client, jobID string, ordinal int) (*blobpb.Blob, error) {
	task := fmt.Sprintf("%05d", ordinal)
	ticket, output := openObject(writer, jobID+"/"+task, 1)
	defer ticket.Close()
	result := &metadatapb.NewResult{Ordinal: uint64(ordinal), Task: []byte(task), Blob: output.Blob}
	if err := writer.ExportTicket(ticket, testBucket.Id, result); err != nil {
		return nil, err
	}
	encoded, _ := result.MarshalVT()
	batch := &metadatapb.ResultBatch{
		JobId: jobID, Epoch: 1, Results: [][]byte{encoded}, Naming: &metadatapb.OutputNaming{BucketId: testBucket.Id, KeyPrefix: jobID + "/"},
	}
	rejections, err := committer.CommitResults(ctx, ticket.ID.Shard, testBucket, batch)
	return output.Blob, errors.Join(append(rejections, err)...)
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
	commit := func(jobID string, ordinal int, expected error) *blobpb.Blob {
		output, err := commitResult(f.ctx, f.east, f.west, jobID, ordinal)
		require.ErrorIs(t, err, expected)
		return output
	}
	commit("job", 0, ErrJobClosed)
	for _, jobID := range []string{"job", "job2"} {
		require.NoError(t, f.east.OpenJob(f.ctx, jobID))
	}
	committed, late := commit("job", 0, nil), commit("job", 0, ErrResultExists)
	require.NoError(t, f.west.ReportProgress(f.ctx))
	require.Equal(t, metadatapb.CopyStatus_COPY_STATUS_REFERENCED, f.classifyCopy(committed))
	require.Equal(t, metadatapb.CopyStatus_COPY_STATUS_UNREFERENCEABLE, f.classifyCopy(late))

	commit("job2", 0, nil)
	require.NoError(t, f.west.FenceJob(f.ctx, "job2", 2))
	commit("job2", 1, ErrJobRevision)

	counts, err := f.east.CloseJob(f.ctx, "job")
	require.NoError(t, err)
	require.Equal(t, map[uint32]PhaseCounts{0: {Succeeded: 1}}, counts)
	require.NoError(t, f.east.DeleteJob(f.ctx, "job"))
	require.NoError(t, f.west.OpenJob(f.ctx, "job"))
	commit("job", 0, ErrJobClosed)
	require.Empty(t, f.collectResults("job"))
	require.Len(t, f.collectResults("job2"), 1)
}

func TestScanResultsMergesInTaskOrder(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3, 0)
	require.NoError(t, f.east.OpenJob(f.ctx, "job"))
	tasks := formatKeys("%05d", resultPageRowCount+100)
	f.runConcurrently(len(tasks), func(number int) error {
		_, err := commitResult(f.ctx, f.getClient(number), f.east, "job", number)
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

// DeleteJob removes the job's result rows from every shard and then its record. The job stays closed.
func (c *Client) DeleteJob(ctx context.Context, id string) error {
	if err := c.DeleteResults(ctx, id); err != nil {
		return err
	}
	return c.applyWithoutBlob(ctx, id, &metadatapb.Mutation{Operation: &metadatapb.Mutation_DeleteJob{DeleteJob: id}})
}
