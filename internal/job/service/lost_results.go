package service

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata"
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
	fileFailure, err := DescribeLostFiles(ctx, s.objects.Metadata, record)
	if err != nil {
		return nil, err
	}
	// A removal changes the record before it deletes the results.
	return job.UpdateRecord(ctx, s.objects.Metadata, record, func(record *jobpb.Record) error {
		var lostCount int64
		for stage := range uint32(len(record.Plan.Stages)) {
			lostCount += max(0, CountTasks(record, stage)-counts[stage].Succeeded)
		}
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
