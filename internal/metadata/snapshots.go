package metadata

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/credit"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// The timeout of a barrier's holds doubles with each attempt. It is the longest that a stalled barrier delays writes.
	minHoldTimeout = time.Second
	maxHoldTimeout = 8 * time.Second
	// Barriers that start in one barrierEpoch have equal priority and never wait for each other. An epoch
	// shorter than a barrier lets them form a convoy; a longer one delays writes (journal/snapshot-barrier.md).
	barrierEpoch = 50 * time.Millisecond
	// maxPinKeysPerEntry bounds the named keys in one log entry.
	maxPinKeysPerEntry = 1024
	// A KeyBlock has up to maxBlockKeyCount keys, and ends after maxBlockSize bytes.
	maxBlockKeyCount  = 128
	maxBlockSize      = 2 << 10
	maxBlocksPerEntry = 256
	// A first page is small, so that the first tasks start early. A later one occupies a core for about 6 ms.
	firstSnapshotPageRowCount, snapshotPageRowCount = 1024, 2048
	// A job ends with its slowest shard, and any replica has the page. So a second one is asked
	// after pageHedgeFactor times the duration of the previous page. See journal/stalled-nodes.md.
	pageHedgeFactor   = 4
	minPageHedgeDelay = 50 * time.Millisecond
)

// SnapshotRequest describes a snapshot. The ID is new for each call. Keys may number millions.
// Selectors are sorted by position. A key that is selected or named twice has the smaller position.
type SnapshotRequest struct {
	ID        string
	Selectors []*metadatapb.Selector
	Keys      []*metadatapb.NamedKey
	// SidecarRules derive from each key that Selectors select further keys, which are pinned for GetPinnedObjects.
	SidecarRules []*metadatapb.SuffixRule
	// OpenJobID, if set, is opened in every shard by the same entries.
	OpenJobID string
	// WaitForWrites, if set, returns once the caller's writes to some of Keys have ended. They overlap the transfer of the keys.
	WaitForWrites func() error
	// IsTransient marks a snapshot that only its caller's request reads. Like a read, it needs a majority and not both
	// sites: if a forced recovery loses the pins, its queries fail.
	IsTransient bool
	// SkipsMatching leaves Snapshot.SelectorMatched nil, which saves a scan of the selectors' prefixes.
	SkipsMatching bool
}

func (r SnapshotRequest) getDelivery() delivery {
	if r.IsTransient {
		return sharedMajority
	}
	return shared
}

// Snapshot is a set of pins, one in each shard.
type Snapshot struct {
	ID string
	// Indexes holds each shard's pinned log index.
	Indexes []uint64
	// SelectorMatched reports for each selector whether it matches any object. Only PinSnapshot sets it.
	SelectorMatched []bool
}

// PinSnapshot pins the selected objects as they stood at one instant during the call.
// After an error it releases the pins in the background; ListSnapshots shows any that remain.
func (c *Client) PinSnapshot(ctx context.Context, request SnapshotRequest) (*Snapshot, error) {
	if err := shard.ValidateNewSelectors(request.Selectors); err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%w", err)
	}
	snapshot, err := c.runBarrier(ctx, request)
	if err == nil && len(request.Selectors) > 0 && !request.SkipsMatching {
		snapshot.SelectorMatched, err = c.matchSelectors(ctx, snapshot, len(request.Selectors))
	}
	if err != nil {
		c.runInBackground("release a failed snapshot",
			func(ctx context.Context) error { return c.ReleaseUnusedSnapshot(ctx, request.ID) })
		return nil, err
	}
	return snapshot, nil
}

// runBarrier repeats the barrier until there was an instant at which every shard held its writes.
func (c *Client) runBarrier(ctx context.Context, request SnapshotRequest) (*Snapshot, error) {
	holdKeys, err := c.addPinKeys(ctx, request)
	if err == nil && request.WaitForWrites != nil {
		err = request.WaitForWrites()
	}
	if err != nil {
		return nil, err
	}
	snapshot := &Snapshot{ID: request.ID, Indexes: make([]uint64, len(c.shards))}
	priority := time.Now().UnixNano() / int64(barrierEpoch)
	for attempt, timeout := uint32(1), minHoldTimeout; ; attempt, timeout = attempt+1, min(2*timeout, maxHoldTimeout) {
		start := wait.ReadBootClock()
		var anyQueued atomic.Bool
		err := c.forEachShard(ctx, func(ctx context.Context, shardID uint32) (err error) {
			snapshot.Indexes[shardID], err = c.beginHold(ctx, shardID, request.getDelivery(), &anyQueued, &metadatapb.BeginHold{
				SnapshotId: request.ID, Attempt: attempt, Priority: priority, TimeoutMs: uint32(timeout.Milliseconds()),
				Selectors: request.Selectors, SidecarRules: request.SidecarRules,
				Keys: holdKeys[shardID], OpenJobId: request.OpenJobID,
			})
			return err
		})
		if err != nil {
			return nil, err
		}
		// A hold is a lease that starts after start. If all were granted in half of its term, none had lapsed by then,
		// and nobody needs to wait for the second phase. The grant of a queued hold is not yet durable in both sites.
		if wait.ReadBootClock()-start < timeout/2 && !anyQueued.Load() {
			c.runInBackground("end snapshot holds", func(ctx context.Context) error { return c.endHolds(ctx, request.ID, attempt, sharedMajority) })
			return snapshot, nil
		}
		if err := c.endHolds(ctx, request.ID, attempt, request.getDelivery()); !errors.Is(err, errHoldLapsed) {
			return snapshot, err
		}
	}
}

// addPinKeys sends long lists of keys ahead of the barrier, and returns for each shard the keys that travel with its hold.
func (c *Client) addPinKeys(ctx context.Context, request SnapshotRequest) ([][]*metadatapb.NamedKey, error) {
	keysByShard := make([][]*metadatapb.NamedKey, len(c.shards))
	for _, key := range request.Keys {
		shardID := c.ComputeShard(key.Bucket.GetId(), key.Key)
		keysByShard[shardID] = append(keysByShard[shardID], key)
	}
	return keysByShard, c.forEachShard(ctx, func(ctx context.Context, shardID uint32) error {
		keys := compactNamedKeys(keysByShard[shardID])
		if keysByShard[shardID] = keys; len(keys) <= maxPinKeysPerEntry {
			return nil
		}
		keysByShard[shardID] = nil
		// The hold comes later in the log, and makes these entries durable in both sites.
		return forEachChunk(ctx, splitPinKeys(request.ID, keys), 1, func(ctx context.Context, entries []*metadatapb.AddPinKeys) error {
			mutation := &metadatapb.Mutation{Operation: &metadatapb.Mutation_AddPinKeys{AddPinKeys: entries[0]}}
			rowCount := len(entries[0].Keys) + len(entries[0].Blocks)
			_, err := c.applyToShard(withRowCost(ctx, credit.Job, rowCount), shardID, mutation, directMajority)
			return err
		})
	})
}

// splitPinKeys returns the log entries of sorted keys. Those are in blocks if no scan needs any.
func splitPinKeys(snapshotID string, keys []*metadatapb.NamedKey) (entries []*metadatapb.AddPinKeys) {
	if slices.ContainsFunc(keys, func(key *metadatapb.NamedKey) bool { return !key.LookupOnly }) {
		for chunk := range slices.Chunk(keys, maxPinKeysPerEntry) {
			entries = append(entries, &metadatapb.AddPinKeys{SnapshotId: snapshotID, Keys: chunk})
		}
		return entries
	}
	var blocks []*metadatapb.KeyBlock
	for len(keys) > 0 {
		block, count := &metadatapb.KeyBlock{Bucket: keys[0].Bucket}, 0
		for ; count < min(len(keys), maxBlockKeyCount) && len(block.Keys) < maxBlockSize; count++ {
			if keys[count].Bucket.GetId() != block.Bucket.GetId() {
				break
			}
			block.AddKey(keys[count].Key)
		}
		blocks, keys = append(blocks, block), keys[count:]
	}
	for chunk := range slices.Chunk(blocks, maxBlocksPerEntry) {
		entries = append(entries, &metadatapb.AddPinKeys{SnapshotId: snapshotID, Blocks: chunk})
	}
	return entries
}

// compactNamedKeys sorts keys, because sorted rows are cheaper to insert and to compact. Among equal keys
// it keeps the one with the smallest position, and one that is only for lookups if there is no other.
func compactNamedKeys(keys []*metadatapb.NamedKey) []*metadatapb.NamedKey {
	compareKeys := func(first, second *metadatapb.NamedKey) int {
		if first.Bucket.GetId() != second.Bucket.GetId() {
			return cmp.Compare(first.Bucket.GetId(), second.Bucket.GetId())
		}
		return strings.Compare(first.Key, second.Key)
	}
	getRank := func(key *metadatapb.NamedKey) int64 {
		if key.LookupOnly {
			return math.MaxInt64
		}
		return int64(key.Position)
	}
	slices.SortFunc(keys, func(first, second *metadatapb.NamedKey) int {
		if order := compareKeys(first, second); order != 0 {
			return order
		}
		return cmp.Compare(getRank(first), getRank(second))
	})
	return slices.CompactFunc(keys, func(first, second *metadatapb.NamedKey) bool { return compareKeys(first, second) == 0 })
}

// beginHold returns the pin's index once the hold is granted, or 0 if it expired in the queue.
func (c *Client) beginHold(ctx context.Context, shardID uint32, mode delivery, anyQueued *atomic.Bool,
	hold *metadatapb.BeginHold,
) (uint64, error) {
	outcome, err := c.applyToShard(ctx, shardID, &metadatapb.Mutation{Operation: &metadatapb.Mutation_BeginHold{BeginHold: hold}}, mode)
	if err != nil || outcome.Index != 0 {
		return outcome.GetIndex(), err
	}
	anyQueued.Store(true)
	answer, err := c.runQuery(ctx, lookupMethod, &metadatapb.Query{
		Shard: shardID, MinimumIndex: outcome.QueuedIndex, Operation: &metadatapb.Query_WaitForHold{WaitForHold: hold.SnapshotId},
	})
	return answer.GetPinIndex(), err
}

func newEndHold(snapshotID string, attempt uint32, expired bool) *metadatapb.Mutation {
	return &metadatapb.Mutation{Operation: &metadatapb.Mutation_EndHold{EndHold: &metadatapb.EndHold{SnapshotId: snapshotID, Attempt: attempt, Expired: expired}}}
}

// endHolds ends the hold in every shard, whatever the others answer.
func (c *Client) endHolds(ctx context.Context, snapshotID string, attempt uint32, mode delivery) error {
	var group errgroup.Group
	for shardID := range c.GetShardCount() {
		group.Go(func() error {
			_, err := c.applyToShard(ctx, shardID, newEndHold(snapshotID, attempt, false), mode)
			return err
		})
	}
	return group.Wait()
}

// matchSelectors asks the nearest replicas, which need no quorum, and returns as soon as every selector has a match.
func (c *Client) matchSelectors(ctx context.Context, snapshot *Snapshot, selectorCount int) ([]bool, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	matched := make([]bool, selectorCount)
	err := c.forEachShard(ctx, func(ctx context.Context, shardID uint32) error {
		return scanShard(ctx, c, shardID, &metadatapb.Query{
			MinimumIndex: snapshot.Indexes[shardID],
			Operation:    &metadatapb.Query_MatchSelectors{MatchSelectors: &metadatapb.PinQuery{SnapshotId: snapshot.ID}},
		}, (*metadatapb.Answer).GetMatched, func(page []bool) error {
			mutex.Lock()
			defer mutex.Unlock()
			for position, hasMatch := range page {
				matched[position] = matched[position] || hasMatch
			}
			if !slices.Contains(matched, false) {
				cancel()
			}
			return nil
		})
	})
	if !slices.Contains(matched, false) {
		return matched, nil
	}
	return matched, err
}

func (c *Client) checkSnapshot(snapshot *Snapshot) error {
	if len(snapshot.Indexes) != len(c.shards) {
		return rpc.Errorf(rpc.Invalid, "snapshot %s has %d indexes for %d shards", snapshot.ID, len(snapshot.Indexes), len(c.shards))
	}
	return nil
}

// SnapshotPage is a part of one shard's snapshot.
type SnapshotPage struct {
	Objects []*metadatapb.PinnedObject
	// HiddenCount counts the objects that are left out only because a wildcard does not match a leading dot.
	HiddenCount int64
	// NextCursor is empty after the last page.
	NextCursor []byte
}

// ScanSnapshot streams one shard's pinned objects and absent named keys from cursor on, each once, in (bucket ID, key) order.
// The objects are as StripForTask leaves them, and valid only during the call of visit. It needs no quorum.
func (c *Client) ScanSnapshot(ctx context.Context, snapshot *Snapshot, shard uint32, cursor []byte, visit func(SnapshotPage) error) error {
	var decoder SnapshotPageDecoder
	return c.ScanEncodedSnapshot(ctx, snapshot, shard, cursor, func(page *metadatapb.Answer) error {
		inputs, err := decoder.DecodeInputs(page)
		if err != nil {
			return err
		}
		return visit(SnapshotPage{inputs, page.HiddenCount, page.Cursor})
	})
}

// ScanEncodedSnapshot is ScanSnapshot with each page's EncodedPinned, HiddenCount and Cursor as the shard has sent them.
func (c *Client) ScanEncodedSnapshot(ctx context.Context, snapshot *Snapshot, shard uint32, cursor []byte, visit func(*metadatapb.Answer) error) error {
	if err := c.checkSnapshot(snapshot); err != nil {
		return err
	}
	p := newPager(shard, &metadatapb.Query{
		MinimumIndex: snapshot.Indexes[shard], Cursor: cursor,
		Operation: &metadatapb.Query_ScanPin{ScanPin: &metadatapb.PinQuery{SnapshotId: snapshot.ID}},
	})
	limit, hedgeDelay := firstSnapshotPageRowCount, time.Duration(0)
	fetch := func(ctx context.Context) (pages []*metadatapb.Answer, hasMore bool, err error) {
		if hedgeDelay > 0 {
			ctx = consensus.WithEarlyHedge(ctx, hedgeDelay)
		}
		start := time.Now()
		page, err := c.fetchPage(ctx, p, limit)
		limit, hedgeDelay = snapshotPageRowCount, max(minPageHedgeDelay, pageHedgeFactor*time.Since(start))
		if len(page.GetEncodedPinned()) > 0 || page.GetHiddenCount() > 0 {
			pages = append(pages, page)
		}
		return pages, !p.exhausted, err
	}
	return visitPages(ctx, func(pages []*metadatapb.Answer) error { return visit(pages[0]) }, fetch)
}

// SnapshotPageDecoder decodes the pages of ScanEncodedSnapshot.
type SnapshotPageDecoder struct {
	decoders []metadatapb.InputDecoder
	inputs   []*metadatapb.PinnedObject
}

// DecodeInputs returns inputs that are valid until its next call.
func (d *SnapshotPageDecoder) DecodeInputs(page *metadatapb.Answer) (_ []*metadatapb.PinnedObject, err error) {
	count := len(page.EncodedPinned)
	if count > len(d.decoders) {
		d.decoders, d.inputs = make([]metadatapb.InputDecoder, count), make([]*metadatapb.PinnedObject, count)
	}
	for index, encoded := range page.EncodedPinned {
		if d.inputs[index], err = d.decoders[index].DecodePinned(encoded); err != nil {
			return nil, rpc.Errorf(rpc.Corrupt, "decode an input of a snapshot: %w", err)
		}
	}
	return d.inputs[:count], nil
}

// ListSnapshotWriters returns the jobs that wrote the objects under prefix that the snapshot's selectors select.
// It maps each job's ID to the smallest such key.
func (c *Client) ListSnapshotWriters(
	ctx context.Context, snapshot *Snapshot, bucket *metadatapb.BucketRef, prefix string,
) (map[string]string, error) {
	var mutex sync.Mutex
	keyByJobID := map[string]string{}
	request := &metadatapb.PinQuery{SnapshotId: snapshot.ID, WriterScope: &metadatapb.NamedKey{Bucket: bucket, Key: prefix}}
	return keyByJobID, c.forEachShard(ctx, func(ctx context.Context, shardID uint32) error {
		query := &metadatapb.Query{MinimumIndex: snapshot.Indexes[shardID], Operation: &metadatapb.Query_ScanPin{ScanPin: request}}
		return scanShard(ctx, c, shardID, query, (*metadatapb.Answer).GetJobOutputs, func(page []*metadatapb.JobOutput) error {
			mutex.Lock()
			defer mutex.Unlock()
			for _, output := range page {
				keyByJobID[output.JobId] = min(output.Key, cmp.Or(keyByJobID[output.JobId], output.Key))
			}
			return nil
		})
	})
}

var errEnoughKeys = errors.New("the listing has exceeded its limit")

// ListLookupKeys returns the sorted keys of the snapshot's selector with LookupOnly and this prefix.
// It stops soon after maxCount keys. It needs format version 5.
func (c *Client) ListLookupKeys(
	ctx context.Context, snapshot *Snapshot, bucket *metadatapb.BucketRef, prefix string, maxCount int,
) (keys []string, _ error) {
	var mutex sync.Mutex
	request := &metadatapb.PinQuery{SnapshotId: snapshot.ID, LookupScope: &metadatapb.NamedKey{Bucket: bucket, Key: prefix}}
	err := c.forEachShard(ctx, func(ctx context.Context, shardID uint32) error {
		query := &metadatapb.Query{MinimumIndex: snapshot.Indexes[shardID], Operation: &metadatapb.Query_ScanPin{ScanPin: request}}
		return scanShard(ctx, c, shardID, query, (*metadatapb.Answer).GetEncodedPinned, func(page [][]byte) error {
			mutex.Lock()
			defer mutex.Unlock()
			for _, encoded := range page {
				var pinned metadatapb.PinnedObject
				if err := pinned.UnmarshalVT(encoded); err != nil {
					return rpc.Errorf(rpc.Corrupt, "decode a pinned object of shard %d: %w", shardID, err)
				}
				keys = append(keys, pinned.Key)
			}
			if len(keys) > maxCount {
				return errEnoughKeys
			}
			return nil
		})
	})
	if err != nil && len(keys) <= maxCount {
		return nil, err
	}
	slices.Sort(keys)
	return keys, nil
}

// GetPinnedObjects returns one entry for each key, in order, with the locations of its copies as the nearest replica
// has them now. It needs no quorum. A key that the snapshot neither names nor selects is an Invalid error.
func (c *Client) GetPinnedObjects(ctx context.Context, snapshot *Snapshot, keys []*metadatapb.NamedKey) ([]*metadatapb.PinnedObject, error) {
	if err := c.checkSnapshot(snapshot); err != nil {
		return nil, err
	}
	return lookUpByShard(ctx, c, keys,
		func(key *metadatapb.NamedKey) uint32 { return c.ComputeShard(key.Bucket.GetId(), key.Key) },
		func(ctx context.Context, shardID uint32, chunk []*metadatapb.NamedKey) ([]*metadatapb.PinnedObject, error) {
			answer, err := c.runQuery(ctx, scanMethod, &metadatapb.Query{
				Shard: shardID, MinimumIndex: snapshot.Indexes[shardID],
				Operation: &metadatapb.Query_GetPinned{GetPinned: &metadatapb.PinQuery{SnapshotId: snapshot.ID, Keys: chunk}},
			})
			return answer.GetPinned(), err
		}, maxBatchItemCount)
}

// LocatePinnedObject is GetPinnedObjects for one key with a linearizable read, so it never lists a copy that repair has replaced.
func (c *Client) LocatePinnedObject(ctx context.Context, snapshotID string, key *metadatapb.NamedKey) (*metadatapb.PinnedObject, error) {
	pinned, err := c.GetPinnedObjects(ctx, &Snapshot{ID: snapshotID, Indexes: make([]uint64, len(c.shards))}, []*metadatapb.NamedKey{key})
	if err != nil {
		return nil, err
	}
	return pinned[0], nil
}

// ReleaseSnapshot removes the pins. The shards then unlink the versions that only they retained. It is idempotent.
func (c *Client) ReleaseSnapshot(ctx context.Context, id string) error {
	return c.releasePins(ctx, id, shared, direct)
}

// ReleaseUnusedSnapshot is ReleaseSnapshot with a majority only, so ListSnapshots may show id again after a forced recovery.
func (c *Client) ReleaseUnusedSnapshot(ctx context.Context, id string) error {
	return c.releasePins(ctx, id, sharedMajority, directMajority)
}

func (c *Client) releasePins(ctx context.Context, id string, firstMode, laterMode delivery) error {
	return c.applyInSteps(ctx, firstMode, laterMode, func([]byte) *metadatapb.Mutation {
		return &metadatapb.Mutation{Operation: &metadatapb.Mutation_ReleasePin{ReleasePin: id}}
	})
}
