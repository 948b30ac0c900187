package recovery

// A restore continues from the newest running replica, unless the operator rolls a shard back to a backup. So only
// a rollback can undo a lock that a running node knows, and it is refused then.

import (
	"context"
	"fmt"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// checkLocks adds a problem to the plan if its backups would replace a replica that has a later lock.
func (s *Service) checkLocks(ctx context.Context, r *restoration, backup *api.Backup) {
	var buckets []*clusterpb.Bucket
	for _, bucket := range s.member.CollectKnownMap(ctx).ListBuckets() {
		if bucket.ObjectLock != nil {
			buckets = append(buckets, bucket)
		}
	}
	for shardID := range r.GetShardCount() {
		group := cluster.GetShardGroup(shardID)
		source, _, err := chooseRestoreSource(r.View, group)
		if err != nil || len(buckets) == 0 || isBehindBackup(source, backup.Groups[group]) {
			continue
		}
		if r.FindLeader(group) == nil {
			err = fmt.Errorf("%s is not older than the backup and has no leader, so its locks cannot be read; "+
				"restore it without --accept-data-loss first", topology.FormatGroup(group))
		} else {
			err = s.findLaterLock(ctx, shardID, buckets, computeSharedIndex(source, backup.Groups[group]))
		}
		if err != nil {
			topology.AppendFormatted(&r.plan.Problems, "a rollback must not undo Object Lock: %v", err)
			return
		}
	}
}

// computeSharedIndex returns an index up to which the backup has all of replica's locks. Indexes of two epochs are
// not comparable.
func computeSharedIndex(replica topology.Replica, saved api.BackupGroup) uint64 {
	generation, _ := consensus.SplitTerm(replica.LastTerm)
	if savedGeneration, _ := consensus.SplitTerm(saved.Term); generation != savedGeneration {
		return 0
	}
	return saved.Index
}

// findLaterLock fails at the first version whose lock was set after index and is still in force.
func (s *Service) findLaterLock(ctx context.Context, shardID uint32, buckets []*clusterpb.Bucket, index uint64) error {
	now, err := maintenance.ReadReachedTime(ctx, s.member, shardID)
	if err != nil {
		return err
	}
	for _, bucket := range buckets {
		checkPage := func(page []*metadatapb.Object) error {
			for _, version := range page {
				if version.Lock.GetChangeIndex() > index && version.Lock.IsActiveAt(now.UnixMilli()) {
					return fmt.Errorf("the backup may lack the lock of version %s of key %q in bucket %s; "+
						"use a later backup, or end that lock", version.FormatVersionID(), version.Key, bucket.Name)
				}
			}
			return nil
		}
		reference := metadata.NewUnfencedBucketRef(bucket.Id)
		err := s.objects.Metadata.ScanVersions(ctx, shardID, reference, metadata.ListOptions{}, false, checkPage)
		if err != nil {
			return err
		}
	}
	return nil
}
