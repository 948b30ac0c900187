package metadata

import (
	"context"
	"math"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/credit"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// MaxKeyBytes is S3's limit for an object's key.
const MaxKeyBytes = 1024

// NewUnfencedBucketRef returns a reference that no fence rejects, for cleaning up after a deleted bucket.
func NewUnfencedBucketRef(bucketID uint64) *metadatapb.BucketRef {
	return &metadatapb.BucketRef{Id: bucketID, Generation: math.MaxUint64}
}

// PutObject makes object the key's current version. If the condition fails, the shard queues the
// blob's deletion and the error is ErrPreconditionFailed, or ErrNoSuchKey for If-Match on an absent key.
func (c *Client) PutObject(ctx context.Context, ticket *Ticket, bucket *metadatapb.BucketRef, object *metadatapb.Object, condition *metadatapb.Condition) error {
	_, err := c.applyToKey(ctx, ticket, bucket.Id, object.Key, &metadatapb.Mutation{
		Bucket: bucket, Operation: &metadatapb.Mutation_PutObject{PutObject: &metadatapb.PutObject{Object: object, Condition: condition}},
	})
	return err
}

func (c *Client) applyWithoutBlob(ctx context.Context, key string, mutation *metadatapb.Mutation) error {
	_, err := c.applyToShard(ctx, c.ComputeShard(mutation.Bucket.GetId(), key), mutation, batched)
	return err
}

// GetVersion returns the version with an S3 version ID, or the current one if versionID is empty.
// The error for a delete marker is a *DeleteMarkerError.
func (c *Client) GetVersion(ctx context.Context, bucket *metadatapb.BucketRef, key, versionID string) (*metadatapb.Object, error) {
	shardID, named := c.ComputeShard(bucket.Id, key), &metadatapb.NamedKey{Bucket: bucket, Key: key, VersionId: versionID}
	answer, position, err := c.shards[shardID].lookups.submitItem(ctx, named, len(key))
	if err == nil && answer.Lookups[position].Code == metadatapb.Code_CODE_DEFERRED {
		// The key has a pending write. It waits in a call of its own, so that it delays no batch.
		position = 0
		answer, err = c.runQuery(ctx, lookupMethod, &metadatapb.Query{
			Shard: shardID, MinimumIndex: answer.AppliedIndex,
			Operation: &metadatapb.Query_GetObjects{GetObjects: &metadatapb.KeyList{Keys: []*metadatapb.NamedKey{named}}},
		})
	}
	if err != nil {
		return nil, err
	}
	lookup := answer.Lookups[position]
	if lookup.Code == metadatapb.Code_CODE_DELETE_MARKER {
		return nil, &DeleteMarkerError{lookup.Object}
	}
	return lookup.Object, convertCode(lookup.Code, "")
}

// ListOptions select one page of a listing. As in S3, a common prefix counts toward
// Limit, and one that is not greater than StartAfter is left out.
type ListOptions struct {
	Prefix, Delimiter, StartAfter string
	Limit                         int
}

// Listing is one page, merged over all shards. Objects have no attributes, and their blobs only a size and a checksum.
type Listing struct {
	Objects        []*metadatapb.Object
	CommonPrefixes []string
	Truncated      bool
	// NextStartAfter is the last key or common prefix of the page.
	NextStartAfter string
}

// ListObjects reflects every write that was confirmed before the call. It fails unless every shard answers.
func (c *Client) ListObjects(ctx context.Context, bucket *metadatapb.BucketRef, options ListOptions) (*Listing, error) {
	query := &metadatapb.Query{Operation: &metadatapb.Query_ListObjects{ListObjects: &metadatapb.ListObjects{
		Bucket: bucket, Prefix: options.Prefix, Delimiter: options.Delimiter, StartAfter: options.StartAfter,
	}}}
	compareKeys := func(first, second *metadatapb.Object) int { return strings.Compare(first.Key, second.Key) }
	entries, truncated, err := readTruncatedPage(ctx, newMerger(c, query, (*metadatapb.Answer).GetObjects, compareKeys), options.Limit)
	if err != nil {
		return nil, err
	}
	return newListing(entries, truncated), nil
}

func newListing(entries []*metadatapb.Object, truncated bool) *Listing {
	listing := &Listing{Truncated: truncated}
	for _, entry := range entries {
		if listing.NextStartAfter = entry.Key; entry.Blob == nil && !entry.DeleteMarker {
			listing.CommonPrefixes = append(listing.CommonPrefixes, entry.Key)
		} else {
			listing.Objects = append(listing.Objects, entry)
		}
	}
	return listing
}

// readTruncatedPage reads one row beyond limit. As in S3, a page of limit 0 is not truncated.
func readTruncatedPage[Row any](ctx context.Context, m *merger[Row], limit int) (rows []Row, truncated bool, err error) {
	limit = min(max(limit, 0), math.MaxInt32)
	if rows, err = m.readRows(ctx, limit+1); len(rows) > limit {
		return rows[:limit], limit > 0, nil
	}
	return rows, false, err
}

// FenceBucket makes every shard reject bucket.Generation and older ones, and reports whether all shards hold no version of it.
func (c *Client) FenceBucket(ctx context.Context, bucket *metadatapb.BucketRef) (empty bool, err error) {
	empty, _, err = c.FenceForDeletion(ctx, bucket, 0)
	return empty, err
}

// FenceForDeletion is FenceBucket that also records the bucket's owner, and returns
// the latest signing time of the bucket's writes that had an invocation ID, or zero.
func (c *Client) FenceForDeletion(ctx context.Context, bucket *metadatapb.BucketRef, ownerID uint64) (empty bool, lastSignedUnixS int64, err error) {
	fence := &metadatapb.Mutation{Operation: &metadatapb.Mutation_FenceBucket{FenceBucket: &metadatapb.FenceBucket{Bucket: bucket, OwnerId: ownerID}}}
	outcomes, err := c.applyToAllShards(ctx, fence, batched)
	for _, outcome := range outcomes {
		lastSignedUnixS = max(lastSignedUnixS, outcome.GetLastSignedUnixS())
	}
	return err == nil && !slices.ContainsFunc(outcomes, (*metadatapb.Outcome).GetMore), lastSignedUnixS, err
}

// EnsureFence is FenceBucket for a fence that is probably in place, which it then confirms with reads alone.
func (c *Client) EnsureFence(ctx context.Context, bucket *metadatapb.BucketRef) error {
	statesByShard, err := collectAllShards(ctx, c, newTableQuery(metadatapb.Table_TABLE_BUCKETS), (*metadatapb.Answer).GetBuckets)
	isFenced := func(state *metadatapb.BucketState) bool {
		return state.Id == bucket.Id && state.FencedGeneration >= bucket.Generation
	}
	if err == nil && slices.ContainsFunc(statesByShard, func(states []*metadatapb.BucketState) bool { return !slices.ContainsFunc(states, isFenced) }) {
		_, err = c.FenceBucket(ctx, bucket)
	}
	return err
}

// DeletePrefix deletes every object and upload under prefix in all shards, in bounded entries. It ignores fences.
func (c *Client) DeletePrefix(ctx context.Context, bucketID uint64, prefix string) error {
	return c.applyInSteps(ctx, direct, direct, func(cursor []byte) *metadatapb.Mutation {
		return &metadatapb.Mutation{
			Bucket:    NewUnfencedBucketRef(bucketID),
			Operation: &metadatapb.Mutation_DeletePrefix{DeletePrefix: &metadatapb.DeletePrefix{Prefix: prefix, Cursor: cursor}},
		}
	})
}

// applyInSteps repeats a bounded mutation in each shard until no rows remain. Only the first step waits for no credit.
func (c *Client) applyInSteps(ctx context.Context, firstMode, laterMode delivery,
	newStep func(cursor []byte) *metadatapb.Mutation,
) error {
	return c.forEachShard(ctx, func(ctx context.Context, shardID uint32) error {
		var cursor []byte
		var work credit.Work
		for mode := firstMode; ; mode = laterMode {
			outcome, err := c.applyToShard(credit.WithWork(ctx, work), shardID, newStep(cursor), mode)
			if err != nil || !outcome.GetMore() {
				return err
			}
			cursor, work = outcome.Cursor, credit.Work{Class: credit.Maintenance, Cost: stepCost}
		}
	})
}
