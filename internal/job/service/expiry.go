package service

// The setting job-retention removes ended jobs as `job rm` does, and then the uploaded assets that no job names.
// See journal/job-index.md.

import (
	"context"
	"errors"
	"regexp"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/wallclock"
)

// maxConcurrentExpiryCount bounds the jobs that are being removed.
const maxConcurrentExpiryCount = 16

// uploadedAssetPattern matches the directory, named by a digest, in which the command line stores one local asset.
var uploadedAssetPattern = regexp.MustCompile(`^` + api.UploadedAssetPrefix + `[0-9a-f]{64}/`)

// ExpireJobs removes the jobs that ended before cutoff.
func (s *Service) ExpireJobs(ctx context.Context, cutoff time.Time) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentExpiryCount)
	var err error
	for _, state := range []jobpb.State{jobpb.State_STATE_SUCCEEDED, jobpb.State_STATE_FAILED, jobpb.State_STATE_CANCELLED} {
		err = errors.Join(err, s.scanIndex(ctx, &metadatapb.ScanJobIndex{State: uint32(state)}, func(page []*jobpb.Record) (bool, error) {
			for _, record := range page {
				if record.EndedUnixMs < cutoff.UnixMilli() {
					group.Go(func() error { return s.expireJob(ctx, record) })
				}
			}
			return page[len(page)-1].SubmittedUnixMs < cutoff.UnixMilli(), nil
		}))
	}
	return errors.Join(err, group.Wait())
}

// expireJob leaves a record that has changed since it was read to the next pass.
func (s *Service) expireJob(ctx context.Context, record *jobpb.Record) error {
	ctx, cancel := context.WithTimeout(ctx, job.RequestTimeout)
	defer cancel()
	record.Removed, record.CleanedUp = true, false
	if err := job.PutRecord(ctx, s.objects.Metadata, record); errors.Is(err, metadata.ErrJobRevision) {
		return nil
	} else if err != nil {
		return err
	}
	return CleanUp(ctx, s.objects.Metadata, record, wallclock.Now())
}

// ExpireAssets deletes the uploaded assets in the user's own bucket that are older than cutoff, and that none of the
// user's jobs names. cutoff must precede the present by api.MinAssetRetention.
func (s *Service) ExpireAssets(ctx context.Context, user *clusterpb.User, cutoff time.Time) error {
	bucket := s.findUserBucket(user)
	if bucket == nil {
		return nil
	}
	filesByDirectory, err := s.listOldAssets(ctx, bucket, cutoff)
	if err != nil || len(filesByDirectory) == 0 {
		return err
	}
	// A job that is submitted from here on has renewed its assets, so the conditional deletes below spare them.
	err = s.scanIndex(ctx, &metadatapb.ScanJobIndex{OwnerId: user.Id}, func(page []*jobpb.Record) (bool, error) {
		for _, record := range page {
			for _, summary := range record.Plan.AssetSummaries {
				if source, _ := parseLocation(summary.Url); source.Bucket == bucket.Name {
					delete(filesByDirectory, uploadedAssetPattern.FindString(source.Key))
				}
			}
		}
		return len(filesByDirectory) > 0, nil
	})
	for _, files := range filesByDirectory {
		for index := 0; index < len(files) && err == nil; index++ {
			err = s.deleteOldAssetFile(ctx, bucket, files[index], cutoff)
		}
	}
	return err
}

// deleteOldAssetFile spares a job's output, and a file that has been written since cutoff.
func (s *Service) deleteOldAssetFile(ctx context.Context, bucket *clusterpb.Bucket, key string, cutoff time.Time) error {
	stored, err := s.objects.GetObject(ctx, bucket, key)
	if err == nil && stored.ModifiedUnixMs < cutoff.UnixMilli() && stored.GetAttributes().GetProvenance() == nil {
		err = s.objects.DeleteObject(ctx, bucket, key, &metadatapb.Condition{SourceBlobId: stored.Blob.GetId()})
	}
	if errors.Is(err, metadata.ErrNoSuchKey) || errors.Is(err, metadata.ErrPartChanged) {
		return nil
	}
	return err
}

// findUserBucket is EnsureUserBucket, but returns nil instead of creating one.
func (s *Service) findUserBucket(user *clusterpb.User) *clusterpb.Bucket {
	for index := range maxUserBucketNameCount {
		if bucket := s.objects.Member.GetMap().GetBucket(formatUserBucketName(user.Id, index)); bucket == nil || bucket.OwnerId == user.Id {
			return bucket
		}
	}
	return nil
}

// listOldAssets leaves out an asset of which any file is newer than cutoff.
func (s *Service) listOldAssets(
	ctx context.Context, bucket *clusterpb.Bucket, cutoff time.Time,
) (map[string][]string, error) {
	filesByDirectory, isKept := map[string][]string{}, map[string]bool{"": true}
	for options := (metadata.ListOptions{Prefix: api.UploadedAssetPrefix, Limit: sweepPageSize}); ; {
		listing, err := s.objects.ListObjects(ctx, bucket, options)
		if err != nil {
			return nil, err
		}
		for _, stored := range listing.Objects {
			directory := uploadedAssetPattern.FindString(stored.Key)
			if isKept[directory] || stored.ModifiedUnixMs >= cutoff.UnixMilli() {
				isKept[directory] = true
				delete(filesByDirectory, directory)
			} else {
				filesByDirectory[directory] = append(filesByDirectory[directory], stored.Key)
			}
		}
		if options.StartAfter = listing.NextStartAfter; !listing.Truncated {
			return filesByDirectory, nil
		}
	}
}
