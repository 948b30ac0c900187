package metadata

import (
	"cmp"
	"context"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// Usage counts referenced blobs and their bytes. A blob counts once, however many copies it has.
type Usage struct {
	ObjectCount, ObjectBytes int64
	// Superseded versions that pins retain.
	RetainedCount, RetainedBytes int64
	// Parts of open uploads.
	PartCount, PartBytes int64
	// Noncurrent versions of versioned buckets.
	NoncurrentCount, NoncurrentBytes int64
	// DeletedOwnerID is set for a bucket whose deletion has begun: its owner at that time.
	DeletedOwnerID uint64
	// UncertainPartBytes is the share of PartBytes that may belong to removed uploads, until their cleanup ends.
	UncertainPartBytes int64
	// StagedBytes is the share of ObjectBytes that belongs to staged writes, which may be aborted.
	StagedBytes int64
}

func (u Usage) addBucket(bucket *metadatapb.BucketState) Usage {
	if bucket.HasRemovedUploads {
		u.UncertainPartBytes += bucket.PartBytes
	}
	return Usage{
		u.ObjectCount + bucket.ObjectCount, u.ObjectBytes + bucket.ObjectBytes,
		u.RetainedCount + bucket.RetainedCount, u.RetainedBytes + bucket.RetainedBytes,
		u.PartCount + bucket.PartCount, u.PartBytes + bucket.PartBytes,
		u.NoncurrentCount + bucket.NoncurrentCount, u.NoncurrentBytes + bucket.NoncurrentBytes,
		0, u.UncertainPartBytes, u.StagedBytes + bucket.StagedBytes,
	}
}

// Add returns the sum of two usages.
func (u Usage) Add(other Usage) Usage {
	u.ObjectCount, u.ObjectBytes = u.ObjectCount+other.ObjectCount, u.ObjectBytes+other.ObjectBytes
	u.RetainedCount, u.RetainedBytes = u.RetainedCount+other.RetainedCount, u.RetainedBytes+other.RetainedBytes
	u.PartCount, u.PartBytes = u.PartCount+other.PartCount, u.PartBytes+other.PartBytes
	u.NoncurrentCount, u.NoncurrentBytes = u.NoncurrentCount+other.NoncurrentCount, u.NoncurrentBytes+other.NoncurrentBytes
	u.UncertainPartBytes += other.UncertainPartBytes
	u.StagedBytes += other.StagedBytes
	return u
}

// GetTotalBytes returns the bytes that count against a storage quota. It must include every byte counter.
func (u Usage) GetTotalBytes() int64 {
	return u.ObjectBytes + u.NoncurrentBytes + u.RetainedBytes + u.PartBytes
}

// GetUsage returns the counters by bucket ID and by shard, without a scan. Deleted buckets stay listed.
func (c *Client) GetUsage(ctx context.Context) (byBucket map[uint64]Usage, byShard []Usage, err error) {
	bucketsByShard, err := collectAllShards(ctx, c, newTableQuery(metadatapb.Table_TABLE_BUCKETS), (*metadatapb.Answer).GetBuckets)
	if err != nil {
		return nil, nil, err
	}
	byBucket, byShard = map[uint64]Usage{}, make([]Usage, len(c.shards))
	for shardID, buckets := range bucketsByShard {
		for _, bucket := range buckets {
			usage := byBucket[bucket.Id].addBucket(bucket)
			usage.DeletedOwnerID = cmp.Or(byBucket[bucket.Id].DeletedOwnerID, bucket.OwnerId)
			byBucket[bucket.Id], byShard[shardID] = usage, byShard[shardID].addBucket(bucket)
		}
	}
	return byBucket, byShard, nil
}
