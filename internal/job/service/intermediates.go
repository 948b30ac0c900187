package service

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/publish"
	"github.com/mobula-store/mobula/internal/job/table"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
)

const (
	sweepPageSize = 1000
	// maxRecordReadCount concurrent reads list thousands of jobs within the timeout of a scheduler's scan.
	maxRecordReadCount = 64
	// minLogQuota is what the logs of a user with a smaller storage quota may take.
	minLogQuota = 8 << 20
)

// keepsMapOutputs reports whether a succeeded job keeps the hidden outputs of its leading maps, for a job that reuses them.
func keepsMapOutputs(record *jobpb.Record, now time.Time) bool {
	return record.State == jobpb.State_STATE_SUCCEEDED && !record.Removed && len(record.Plan.Stages) > 1 && jobplan.HasLeadingMap(record.Plan) &&
		now.Sub(time.UnixMilli(record.EndedUnixMs)) < pinRetention
}

// deleteIntermediates deletes what an ended job does not keep. Besides the files of its init command, a job of one stage has at most
// the staged files of attempts that did not count, which are left to SweepIntermediates.
func deleteIntermediates(ctx context.Context, records *metadata.Client, record *jobpb.Record, now time.Time) (err error) {
	plan := record.Plan
	if !hasStarted(record) {
		return records.DeletePrefix(ctx, plan.IntermediateBucket.Id, jobplan.GetIntermediateRoot(plan))
	}
	if archive := record.Init.GetArchive(); archive != nil {
		location := publish.GetInitLocation(plan, archive)
		if err := records.DeletePrefix(ctx, location.Bucket.Id, location.Key); err != nil {
			return err
		}
	}
	if !keepsMapOutputs(record, now) && len(plan.Stages) > 1 {
		return records.DeletePrefix(ctx, jobplan.GetIntermediateBucket(plan).Id, jobplan.GetIntermediateRoot(plan))
	}
	for stage := 1; stage < len(plan.Stages)-1 && err == nil; stage++ {
		err = records.DeletePrefix(ctx, jobplan.GetIntermediateBucket(plan).Id, publish.GetStageRoot(plan, uint32(stage)))
	}
	return err
}

// listEndedJobs returns the ended jobs that have objects below root in an intermediate bucket, among those that
// isSelected accepts. root is empty or jobplan.LogsPrefix.
func listEndedJobs(
	ctx context.Context, records *metadata.Client, bucketID uint64, root string, isSelected func(jobID string) bool,
) (ended []*jobpb.Record, err error) {
	for options := (metadata.ListOptions{Prefix: root, Delimiter: "/", Limit: sweepPageSize}); ; {
		listing, err := records.ListObjects(ctx, metadatapb.NewBucketRef(cluster.NewIntermediateBucket(bucketID)), options)
		if err != nil {
			return nil, err
		}
		found := make([]*jobpb.Record, len(listing.CommonPrefixes))
		var group errgroup.Group
		group.SetLimit(maxRecordReadCount)
		for index, prefix := range listing.CommonPrefixes {
			if jobID := strings.TrimSuffix(prefix[len(root):], "/"); isSelected(jobID) {
				group.Go(func() (err error) {
					if found[index], err = job.GetRecord(ctx, records, jobID); errors.Is(err, metadata.ErrNoSuchJob) {
						return nil
					}
					return err
				})
			}
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		ended = append(ended, slices.DeleteFunc(found, func(record *jobpb.Record) bool { return record == nil || !job.HasEnded(record) })...)
		if options.StartAfter = listing.NextStartAfter; !listing.Truncated {
			return ended, nil
		}
	}
}

// SweepIntermediates deletes the hidden objects of ended jobs that no longer keep them, among the jobs that isSelected accepts.
// Those are outputs whose retention has ended, and files that an attempt staged too late or in vain.
func SweepIntermediates(ctx context.Context, records *metadata.Client, now time.Time, isSelected func(jobID string) bool) error {
	byBucket, _, err := records.GetUsage(ctx)
	for bucketID, usage := range byBucket {
		if !cluster.IsIntermediateBucket(bucketID) || usage.ObjectCount == 0 {
			continue
		}
		ended, err := listEndedJobs(ctx, records, bucketID, "", isSelected)
		if err == nil && bucketID == jobplan.SharedBucket.Id && isSelected("") {
			err = table.SweepKeys(ctx, records, now.Add(-AbandonTimeout))
		}
		for _, record := range ended {
			hasOnlyStagedFiles := bucketID != jobplan.GetIntermediateBucket(record.Plan).Id
			if err == nil && (hasOnlyStagedFiles || (record.IntermediatesDeleted || record.Removed) && !keepsMapOutputs(record, now)) {
				err = records.DeletePrefix(ctx, bucketID, jobplan.GetIntermediateRoot(record.Plan))
			}
		}
		if err == nil {
			err = sweepLogs(ctx, records, bucketID, isSelected)
		}
		if err != nil {
			return err
		}
	}
	return err
}

// sweepLogs deletes the failure logs of attempts that did not count, or that ended after their job's removal.
func sweepLogs(ctx context.Context, records *metadata.Client, bucketID uint64, isSelected func(jobID string) bool) error {
	ended, err := listEndedJobs(ctx, records, bucketID, jobplan.LogsPrefix, isSelected)
	for _, record := range ended {
		if err == nil && (record.Removed || record.State == jobpb.State_STATE_SUCCEEDED) {
			err = records.DeletePrefix(ctx, bucketID, jobplan.GetLogRoot(record.Plan))
		}
	}
	return err
}

// EvictIntermediates deletes what ended jobs keep for a reuse or a retry, oldest job first, until it fits in the unused part of their
// submitter's storage quota. Those tasks then run again. It considers the users that isSelected accepts.
func EvictIntermediates(ctx context.Context, objects *object.Service, isSelected func(userID uint64) bool) error {
	clusterMap := objects.Member.GetMap()
	if !clusterMap.HasQuotas() {
		return nil
	}
	byOwner, err := objects.GetUsageByOwner(ctx)
	for userID, usage := range byOwner {
		limit, isLimited := clusterMap.GetStorageQuota(userID)
		fitsQuota := func(usage object.OwnerUsage) bool {
			return usage.IntermediateBytes <= max(0, limit-usage.GetTotalBytes())
		}
		if !isLimited || fitsQuota(usage) || !isSelected(userID) {
			continue
		}
		if usage, err = evictOldestJobs(ctx, objects, userID, "", usage, fitsQuota); err != nil {
			return err
		}
		// Logs cannot be computed again, so they may take as much as the quota itself.
		if _, err := evictOldestJobs(ctx, objects, userID, jobplan.LogsPrefix, usage, func(usage object.OwnerUsage) bool {
			return usage.IntermediateBytes <= max(limit, minLogQuota)
		}); err != nil {
			return err
		}
	}
	return err
}

// evictOldestJobs deletes the hidden objects of the user's ended jobs below root until isSatisfied accepts the usage, which it returns.
func evictOldestJobs(
	ctx context.Context, objects *object.Service, userID uint64, root string, usage object.OwnerUsage,
	isSatisfied func(object.OwnerUsage) bool,
) (object.OwnerUsage, error) {
	if isSatisfied(usage) {
		return usage, nil
	}
	bucketID := cluster.GetIntermediateBucketID(userID)
	ended, err := listEndedJobs(ctx, objects.Metadata, bucketID, root, func(string) bool { return true })
	slices.SortFunc(ended, func(a, b *jobpb.Record) int { return cmp.Compare(a.EndedUnixMs, b.EndedUnixMs) })
	for ; len(ended) > 0 && !isSatisfied(usage); ended = ended[1:] {
		if err := objects.Metadata.DeletePrefix(ctx, bucketID, root+jobplan.GetIntermediateRoot(ended[0].Plan)); err != nil {
			return usage, err
		}
		current, err := objects.GetUsageByOwner(ctx)
		if err != nil {
			return usage, err
		}
		usage = current[userID]
	}
	return usage, err
}
