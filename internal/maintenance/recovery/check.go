package recovery

// Repair and rebalancing move the copies of a retained blob like any other, so a restored record may name none that
// still exists. The nodes keep the moved copies, because the restored shard does not know them. The check finds one
// by its label and checksum, and links a new copy of it. It never links the kept copy itself, whose write ID the
// shard may have declared unreferenceable.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// maxUnreadableBatchSize bounds the records in memory. Each batch lists the kept copies of all nodes.
	maxUnreadableBatchSize = 1 << 17
	maxConcurrentListings  = 32
	maxConcurrentRelinks   = 32
	listingTimeout         = time.Minute
)

// shardChecker checks one shard after its restore.
type shardChecker struct {
	*Worker
	shardID uint32
	// The check of restore checkedNumber is not repeated before dueTime.
	checkedNumber uint64
	dueTime       time.Time
	// previousDuration is that of the last pass of deleteDuplicatesIfDue.
	previousDuration time.Duration
}

func (c *shardChecker) checkIfDue(ctx context.Context, state *metadatapb.RecoveryState) error {
	if state.Check == nil || state.Check.Number == c.checkedNumber && time.Now().Before(c.dueTime) {
		return nil
	}
	if len(state.RestoredWrites) > 0 {
		// The scan of the records would wait for them.
		return c.decideRestoredWrites(ctx, state.RestoredWrites)
	}
	startTime, result := time.Now(), &metadatapb.RestoreCheck{Number: state.Check.Number, IsScanned: true}
	if err := c.checkRecords(ctx, result); err != nil {
		return err
	}
	if !proto.Equal(result, state.Check) {
		ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
		defer cancel()
		change := &metadatapb.RecoveryChange{Operation: &metadatapb.RecoveryChange_RecordCheck{RecordCheck: result}}
		if err := c.objects.Metadata.ChangeRecovery(ctx, c.shardID, change); err != nil {
			return err
		}
	}
	idleDuration := time.Since(startTime)
	if result.IsScanned {
		idleDuration *= checkIdleRatio
	}
	c.checkedNumber, c.dueTime = result.Number, time.Now().Add(idleDuration)
	return nil
}

// isListed reports whether a user can read record's blob.
func isListed(record *metadatapb.BlobRecord) bool {
	return record.Kind != metadatapb.OwnerKind_OWNER_KIND_BACKUP &&
		record.Kind != metadatapb.OwnerKind_OWNER_KIND_RETAINED_VERSION
}

func isInEveryDataSite(clusterMap *cluster.Map, stored *blobpb.Blob) bool {
	return !slices.ContainsFunc(clusterMap.GetDataSites(), func(site string) bool {
		return findCopyInSite(clusterMap, stored, site) == nil
	})
}

func findCopyInSite(clusterMap *cluster.Map, stored *blobpb.Blob, site string) *blobpb.Copy {
	for _, named := range stored.Copies {
		if clusterMap.GetNode(rpc.NodeID(named.Node)).GetSite() == site {
			return named
		}
	}
	return nil
}

func (c *shardChecker) checkRecords(ctx context.Context, result *metadatapb.RestoreCheck) error {
	var unreadable []*metadatapb.BlobRecord
	scanRecords := func(ctx context.Context, visit func([]*metadatapb.BlobRecord) error) error {
		return c.objects.Metadata.ScanRecords(ctx, c.shardID, visit)
	}
	err := metadata.ScanWithTimeout(ctx, object.RequestTimeout, scanRecords, func(page []*metadatapb.BlobRecord) error {
		page = slices.DeleteFunc(page, func(record *metadatapb.BlobRecord) bool {
			return len(record.Blob.GetCopies()) == 0 || cluster.IsIntermediateBucket(record.BucketId)
		})
		clusterMap := c.objects.Member.GetMap()
		for _, record := range page {
			if isListed(record) && !isInEveryDataSite(clusterMap, record.Blob) {
				result.UnderreplicatedCount++
			}
		}
		found, err := maintenance.SelectUnreadableRecords(ctx, c.objects, page)
		if unreadable = append(unreadable, found...); err == nil && len(unreadable) >= maxUnreadableBatchSize {
			unreadable, err = nil, c.relinkRecords(ctx, unreadable, result)
		}
		return err
	})
	if err != nil || len(unreadable) == 0 {
		return err
	}
	return c.relinkRecords(ctx, unreadable, result)
}

// relinkRecords counts the records for which no live node has a moved copy. One that has such a copy, and could not
// link it, leaves the check unfinished.
func (c *shardChecker) relinkRecords(ctx context.Context, records []*metadatapb.BlobRecord,
	result *metadatapb.RestoreCheck,
) error {
	liveNodes, _ := c.listStorageNodes()
	moved, err := c.findMovedCopies(ctx, liveNodes, records)
	if err != nil {
		return err
	}
	failures := make([]error, len(records))
	var relinks errgroup.Group
	relinks.SetLimit(maxConcurrentRelinks)
	for index, record := range records {
		relinks.Go(func() error {
			failures[index] = errNoMovedCopy
			if sources := moved[record]; len(sources) > 0 {
				failures[index] = c.relinkBlob(ctx, record.Blob, sources)
			}
			return nil
		})
	}
	_ = relinks.Wait() // The errors are in failures.
	if slices.ContainsFunc(failures, func(err error) bool { return rpc.GetCode(err) == rpc.NoSpace }) {
		result.LacksSpace = format.GetActive() >= format.Version5
		if err := c.deleteDuplicateCopies(ctx, liveNodes); err != nil {
			c.logger.Debug("the duplicates among the kept copies were not deleted", "error", err)
		}
	}
	for index, failure := range failures {
		if failure == nil || errors.Is(failure, metadata.ErrBlobChanged) {
			continue
		}
		if !blob.IsDamage(failure) {
			result.IsScanned = false
			c.logger.Debug("a moved copy was not linked", "shard", c.shardID, "key", records[index].Key, "error", failure)
		} else if isListed(records[index]) {
			result.UnreadableCount++
		}
	}
	return ctx.Err()
}

var errNoMovedCopy = rpc.Errorf(rpc.Absent, "no live node has a moved copy")

// findMovedCopies matches a copy of format version 1, which has no label, by its size and checksum alone.
func (c *shardChecker) findMovedCopies(ctx context.Context, nodes []rpc.NodeID,
	records []*metadatapb.BlobRecord,
) (map[*metadatapb.BlobRecord][]*blobpb.Copy, error) {
	type content struct {
		size     int64
		checksum uint64
	}
	recordsByContent := map[content][]*metadatapb.BlobRecord{}
	for _, record := range records {
		key := content{record.Blob.Size, record.Blob.Checksum}
		recordsByContent[key] = append(recordsByContent[key], record)
	}
	var mutex sync.Mutex
	moved := map[*metadatapb.BlobRecord][]*blobpb.Copy{}
	addCopy := func(kept *blobpb.Blob, label *blobpb.Label) {
		mutex.Lock()
		defer mutex.Unlock()
		for _, record := range recordsByContent[content{kept.Size, kept.Checksum}] {
			if label.Version == nil && len(moved[record]) == 0 || blobpb.IsSameWrite(label.Version, record.Blob.Id) {
				moved[record] = append(moved[record], kept.Copies...)
			}
		}
	}
	listings, ctx := errgroup.WithContext(ctx)
	listings.SetLimit(maxConcurrentListings)
	for _, node := range nodes {
		listings.Go(func() error { return c.visitKeptCopies(ctx, node, c.shardID, c.shardID+1, addCopy) })
	}
	return moved, listings.Wait()
}

// visitKeptCopies visits at least those of the shards in [firstShard, endShard).
func (c *shardChecker) visitKeptCopies(ctx context.Context, node rpc.NodeID, firstShard, endShard uint32,
	visit func(*blobpb.Blob, *blobpb.Label),
) error {
	for after := (&blobpb.WriteID{Shard: firstShard}); after != nil && after.Shard < endShard; {
		ctx, cancel := context.WithTimeout(ctx, listingTimeout)
		page, err := maintenance.ListKeptMethod.Call(ctx, c.objects.Member.GetTransport(), node, after)
		if cancel(); err != nil {
			return err
		}
		for index := range min(len(page.Blobs), len(page.Labels)) {
			visit(page.Blobs[index], page.Labels[index])
		}
		after = page.Next
	}
	return nil
}

// relinkBlob makes one copy, if possible on a node of sources. Repair then makes the others from it.
func (c *shardChecker) relinkBlob(ctx context.Context, stored *blobpb.Blob, sources []*blobpb.Copy) error {
	clusterMap := c.objects.Member.GetMap()
	var targets []rpc.NodeID
	for _, source := range sources {
		targets = append(targets, rpc.NodeID(source.Node))
	}
	// Without other nodes, those of sources may still have space.
	others, _ := c.objects.Member.ChooseNodes(cluster.PlacementRequest{Size: stored.Size, CopiesPerSite: 1})
	for _, target := range append(targets, others...) {
		if !clusterMap.AcceptsCopies(target) {
			continue
		}
		replaced := findCopyInSite(clusterMap, stored, clusterMap.GetNode(target).GetSite())
		isOnTarget := func(named *blobpb.Copy) bool { return rpc.NodeID(named.Node) == target }
		if index := slices.IndexFunc(stored.Copies, isOnTarget); index >= 0 {
			replaced = stored.Copies[index]
		}
		added := maintenance.NewCopy{Node: target, Sources: sources, Replaced: replaced}
		if _, err := maintenance.CopyToNode(ctx, c.objects, stored, added); rpc.GetCode(err) != rpc.NoSpace {
			return err
		}
	}
	return rpc.Errorf(rpc.NoSpace, "no node takes a copy of %d bytes", stored.Size)
}
