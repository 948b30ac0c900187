package service

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/retry"
	"github.com/mobula-store/mobula/internal/rpc"
)

// EvictLostIntermediates follows a restore, which may have revived the hidden objects of jobs that were removed or evicted since the backup.
// It deletes those of ended jobs for which every holder reports an absent copy. As after any eviction, a reuse or a retry runs their tasks again.
func (s *Service) EvictLostIntermediates(ctx context.Context) {
	for backoff := (retry.Backoff{}); ; {
		err := s.evictLostIntermediates(ctx)
		if err == nil {
			return
		}
		if !rpc.IsTransient(err) || backoff.Wait(ctx) != nil {
			s.logger.Warn("the intermediate outputs of ended jobs could not be checked after the restore", "error", err)
			return
		}
	}
}

func (s *Service) evictLostIntermediates(ctx context.Context) error {
	byBucket, _, err := s.objects.Metadata.GetUsage(ctx)
	for bucketID, usage := range byBucket {
		if !cluster.IsIntermediateBucket(bucketID) || usage.ObjectCount == 0 {
			continue
		}
		ended, err := listEndedJobs(ctx, s.objects.Metadata, bucketID, func(string) bool { return true })
		for ; err == nil && len(ended) > 0; ended = ended[1:] {
			err = s.deleteObjectsWithoutCopies(ctx, cluster.NewIntermediateBucket(bucketID), jobplan.GetIntermediateRoot(ended[0].Plan))
		}
		if err != nil {
			return err
		}
	}
	return err
}

func (s *Service) deleteObjectsWithoutCopies(ctx context.Context, bucket *clusterpb.Bucket, prefix string) error {
	for options := (metadata.ListOptions{Prefix: prefix, Limit: sweepPageSize}); ; {
		listing, err := s.objects.Metadata.ListObjects(ctx, metadatapb.NewBucketRef(bucket), options)
		if err != nil {
			return err
		}
		var deletions errgroup.Group
		deletions.SetLimit(maxRecordReadCount)
		for _, listed := range listing.Objects {
			deletions.Go(func() error {
				hidden, err := s.objects.GetObject(ctx, bucket, listed.Key)
				if err == nil && s.objects.Blobs.AreAllCopiesAbsent(ctx, hidden.Blob, job.RequestTimeout) {
					_, err = s.objects.Metadata.DeleteVersion(ctx, metadatapb.NewBucketRef(bucket), &metadatapb.DeleteObject{Key: listed.Key})
				}
				if errors.Is(err, metadata.ErrNoSuchKey) {
					return nil
				}
				return err
			})
		}
		if err := deletions.Wait(); err != nil || !listing.Truncated {
			return err
		}
		options.StartAfter = listing.NextStartAfter
	}
}
