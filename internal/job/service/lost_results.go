package service

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/job/publish"
	jobresult "github.com/mobula-store/mobula/internal/job/result"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/retry"
	"github.com/mobula-store/mobula/internal/rpc"
)

// verifySuccess fails a succeeded job whose results the shards no longer have, and returns the job's record.
func (s *Service) verifySuccess(ctx context.Context, record *jobpb.Record) (*jobpb.Record, error) {
	if record.State != jobpb.State_STATE_SUCCEEDED || record.Removed {
		return record, nil
	}
	ctx, cancel := context.WithTimeout(ctx, job.RequestTimeout)
	defer cancel()
	counts, err := s.objects.Metadata.CountResults(ctx, record.Plan.Id)
	if err != nil {
		return nil, err
	}
	var lostCount int64
	for stage := range uint32(len(record.Plan.Stages)) {
		lostCount += max(0, CountTasks(record, stage)-counts[stage].Succeeded)
	}
	fileFailure, err := DescribeLostFiles(ctx, s.objects.Metadata, record)
	if err == nil && fileFailure == "" && lostCount == 0 {
		fileFailure, err = DescribeLostReusedFiles(ctx, s.objects.Metadata, record)
	}
	if err != nil {
		return nil, err
	}
	// A removal changes the record before it deletes the results.
	return job.UpdateRecord(ctx, s.objects.Metadata, record, func(record *jobpb.Record) error {
		if lostCount > 0 && record.State == jobpb.State_STATE_SUCCEEDED && !record.Removed {
			record.State = jobpb.State_STATE_FAILED
			record.Error = fmt.Sprintf("a restore of the metadata has undone %d of the job's results; submit it again with --reuse %s", lostCount, record.Plan.Id)
			record.Progress.SucceededCount, record.Progress.FailedCount = counts[0].Succeeded, record.Progress.InputCount-counts[0].Succeeded
		}
		if fileFailure != "" && record.State == jobpb.State_STATE_SUCCEEDED && !record.Removed {
			record.State, record.Error = jobpb.State_STATE_FAILED, fileFailure
		}
		return nil
	})
}

// DescribeLostFiles returns why the job must fail if a restore has undone some of its files, or kept those of undone results, or "".
func DescribeLostFiles(ctx context.Context, records *metadata.Client, record *jobpb.Record) (string, error) {
	if record.PublicationSum == 0 {
		return "", nil
	}
	sum, err := records.SumPublications(ctx, record.Plan.Id)
	if err != nil || sum == record.PublicationSum {
		return "", err
	}
	return fmt.Sprintf("a restore of the metadata has undone some of the job's files, or their results; delete any file of the job that its results do not list, "+
		"and submit it again with --reuse %s, and with --overwrite if it publishes", record.Plan.Id), nil
}

// DescribeLostReusedFiles is DescribeLostFiles for the files that the job has reused in place, which are in no sum of its own.
// They precede the job, so only a shard that has returned to a state before the job can have lost one.
func DescribeLostReusedFiles(ctx context.Context, records *metadata.Client, record *jobpb.Record) (string, error) {
	if record.Plan.PublishBucket == nil || record.Plan.ReusedJobId+record.RetryOfId == "" {
		return "", nil
	}
	shardIDs, err := records.ListShardsWithoutJob(ctx, record.Plan.Id)
	if err != nil || len(shardIDs) == 0 {
		return "", err
	}
	url, err := findReusedFile(ctx, records, record.Plan, shardIDs)
	if url == "" {
		return "", err
	}
	return fmt.Sprintf("a restore of the metadata may have undone %s, which the job has reused; submit it again with --reuse %s and --overwrite", url, record.Plan.Id), nil
}

// findReusedFile returns the URL of a file in one of the shards that the job has reused in place, or "".
func findReusedFile(ctx context.Context, records *metadata.Client, plan *jobpb.Plan, shardIDs []uint32) (url string, err error) {
	for stage := uint32(0); int(stage) < len(plan.Stages) && url == "" && err == nil; stage++ {
		err = shuffle.ScanRows(ctx, records, plan.Id, stage, false, func(rows []*metadatapb.TaskResult) error {
			for _, row := range rows {
				result, err := jobresult.DecodeResult(row)
				if err != nil {
					return err
				}
				for _, file := range result.Files {
					location := publish.GetFileLocation(plan, stage, row.Task, file)
					if file.StagedId == "" && slices.Contains(shardIDs, records.ComputeShard(location.Bucket.Id, location.Key)) {
						url = location.String()
					}
				}
			}
			return nil
		})
	}
	return url, err
}

// FailJobsWithLostResults follows a restore. It tries until ctx ends; the next request for a job's status checks that job too.
func (s *Service) FailJobsWithLostResults(ctx context.Context) {
	for backoff := (retry.Backoff{}); ; {
		records, err := job.ListRecords(ctx, s.objects.Metadata, 0, false)
		if err == nil {
			var group errgroup.Group
			group.SetLimit(maxConcurrentStatusCount)
			for _, record := range records {
				group.Go(func() error { _, err := s.verifySuccess(ctx, record); return err })
			}
			err = group.Wait()
		}
		if err == nil {
			return
		}
		if !rpc.IsTransient(err) || backoff.Wait(ctx) != nil {
			s.logger.Warn("the results of ended jobs could not be checked after the restore", "error", err)
			return
		}
	}
}
