package metadata

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/mobula-store/mobula/internal/credit"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// DeleteMarkerError reports that the requested version is a delete marker. It matches ErrNoSuchKey.
type DeleteMarkerError struct{ Marker *metadatapb.Object }

func (e *DeleteMarkerError) Error() string {
	return ErrNoSuchKey.Error() + ": version " + e.Marker.FormatVersionID() + " is a delete marker"
}

func (e *DeleteMarkerError) Unwrap() error { return ErrNoSuchKey }

// DeleteVersion deletes the version that request names, or else the current one, which in a versioned bucket adds a delete
// marker. It returns the VersionId and DeleteMarker of the deleted version or of the new marker, or nil if there is neither.
func (c *Client) DeleteVersion(ctx context.Context, bucket *metadatapb.BucketRef, request *metadatapb.DeleteObject) (*metadatapb.Object, error) {
	return c.changeVersion(ctx, request.Key, &metadatapb.Mutation{Bucket: bucket, Operation: &metadatapb.Mutation_DeleteObject{DeleteObject: request}})
}

// SetVersionTags replaces a version's tags. In a versioned bucket it returns the version's VersionId.
func (c *Client) SetVersionTags(ctx context.Context, bucket *metadatapb.BucketRef, request *metadatapb.SetTags) (*metadatapb.Object, error) {
	return c.changeVersion(ctx, request.Key, &metadatapb.Mutation{Bucket: bucket, Operation: &metadatapb.Mutation_SetTags{SetTags: request}})
}

// SetLock changes a version's retention or legal hold, and returns its VersionId.
func (c *Client) SetLock(ctx context.Context, bucket *metadatapb.BucketRef,
	request *metadatapb.SetLock,
) (*metadatapb.Object, error) {
	operation := &metadatapb.Mutation_SetLock{SetLock: request}
	return c.changeVersion(ctx, request.Key, &metadatapb.Mutation{Bucket: bucket, Operation: operation})
}

func (c *Client) changeVersion(ctx context.Context, key string, mutation *metadatapb.Mutation) (*metadatapb.Object, error) {
	outcome, err := c.applyToShard(ctx, c.ComputeShard(mutation.Bucket.GetId(), key), mutation, batched)
	if errors.Is(err, ErrNoSuchKey) && outcome.GetObject().GetDeleteMarker() {
		return nil, &DeleteMarkerError{outcome.Object}
	}
	return outcome.GetObject(), err
}

func newVersionQuery(bucket *metadatapb.BucketRef, options ListOptions, afterOrdinal uint64, historyOnly bool) *metadatapb.Query {
	keys := &metadatapb.ListObjects{Bucket: bucket, Prefix: options.Prefix, Delimiter: options.Delimiter, StartAfter: options.StartAfter}
	return &metadatapb.Query{Operation: &metadatapb.Query_ListVersions{
		ListVersions: &metadatapb.ListVersions{Keys: keys, AfterOrdinal: afterOrdinal, HistoryOnly: historyOnly},
	}}
}

// ListVersions is ListObjects for all versions and delete markers, each key's newest first.
// If afterOrdinal is positive, the page starts with the versions of options.StartAfter that have a smaller ordinal.
func (c *Client) ListVersions(ctx context.Context, bucket *metadatapb.BucketRef, options ListOptions, afterOrdinal uint64) (*Listing, error) {
	return readVersionPage(ctx, c.newVersionMerger(bucket, options, afterOrdinal), options.Limit)
}

func (c *Client) newVersionMerger(bucket *metadatapb.BucketRef, options ListOptions, afterOrdinal uint64) *merger[*metadatapb.Object] {
	compareVersions := func(first, second *metadatapb.Object) int {
		return cmp.Or(cmp.Compare(first.Key, second.Key), cmp.Compare(second.Ordinal, first.Ordinal))
	}
	return newMerger(c, newVersionQuery(bucket, options, afterOrdinal, false), (*metadatapb.Answer).GetObjects, compareVersions)
}

func readVersionPage(ctx context.Context, versions *merger[*metadatapb.Object], limit int) (*Listing, error) {
	entries, truncated, err := readTruncatedPage(ctx, versions, limit)
	if err != nil {
		return nil, err
	}
	// A version that was promoted between two reads of its shard keeps the role that it had in the first.
	for index := 1; index < len(entries); index++ {
		if newer, version := entries[index-1], entries[index]; version.Key == newer.Key && version.IsCurrent() {
			version.NoncurrentUnixMs = max(newer.ModifiedUnixMs, 1)
		}
	}
	return newListing(entries, truncated), nil
}

// ScanVersions streams one shard's versions and delete markers, in the order of ListVersions. options has no delimiter
// or limit. historyOnly leaves out the current versions that are not delete markers.
func (c *Client) ScanVersions(ctx context.Context, shardID uint32, bucket *metadatapb.BucketRef, options ListOptions,
	historyOnly bool, visit func(page []*metadatapb.Object) error,
) error {
	query := newVersionQuery(bucket, options, 0, historyOnly)
	return scanShard(ctx, c, shardID, query, (*metadatapb.Answer).GetObjects, visit)
}

// SetLifecycleCursor records the last key that a pass of bucket's lifecycle rules has handled in a shard, or "" at
// its end. It takes the credit for scannedCount rows of that pass and for its next deletionCount deletions.
func (c *Client) SetLifecycleCursor(ctx context.Context, shardID uint32, bucket *metadatapb.BucketRef, key string,
	scannedCount, deletionCount int,
) error {
	work := credit.Work{Class: credit.Maintenance, Cost: uint32(scannedCount/scannedRowsPerCredit + deletionCount)}
	operation := &metadatapb.Mutation_SetLifecycleCursor{SetLifecycleCursor: key}
	mutation := &metadatapb.Mutation{Bucket: bucket, Operation: operation}
	_, err := c.applyToShard(credit.WithWork(ctx, work), shardID, mutation, direct)
	return err
}

// SetClock gives a shard a lower bound for the times that it records for lifecycle rules.
func (c *Client) SetClock(ctx context.Context, shardID uint32, now time.Time) error {
	_, err := c.applyToShard(ctx, shardID, &metadatapb.Mutation{Operation: &metadatapb.Mutation_SetClock{SetClock: now.UnixMilli()}}, directMajority)
	return err
}

// ListClockGaps returns the intervals of at least shard.MinClockGap between a shard's SetClock calls.
func (c *Client) ListClockGaps(ctx context.Context, shardID uint32) ([]*metadatapb.ClockGap, error) {
	return collectShard(ctx, c, shardID, newTableQuery(metadatapb.Table_TABLE_CLOCK_GAPS), (*metadatapb.Answer).GetClockGaps)
}
