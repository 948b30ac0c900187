package topology

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// sampledCopyCount is the size of the pages in which a status reads a lost node's copies in one shard.
const sampledCopyCount = 1000

// copyScan is the progress of a search for blobs without a live copy, which successive status requests continue.
// No such blob can arise behind a cursor while only nodes that were already lost at startTime are lost.
type copyScan struct {
	startTime     time.Time
	generationSum uint64
	lost          []rpc.NodeID
	// cursors maps a scanKey to a scanCursor.
	cursors sync.Map
}

type scanKey struct {
	shard uint32
	node  rpc.NodeID
	// isForBackups selects the blobs that only backups retain, instead of all others.
	isForBackups bool
}

type scanCursor struct {
	after      *blobpb.WriteID
	isComplete bool
}

// listLostHolders returns each data site's dead or removed storage nodes, the shortest list first.
// A blob that has no copy on a live node has one in every list. It need not have one in a joining site, which is left out.
func (a *Administrator) listLostHolders(v View) (lists [][]rpc.NodeID) {
	for _, site := range v.GetDataSites() {
		lost := listStorageNodes(v.Map, func(node *clusterpb.Node) bool {
			return node.Site == site && !a.member.IsStoreLive(rpc.NodeID(node.Id))
		})
		if site != v.GetJoiningSite() {
			lists = append(lists, lost)
		}
	}
	slices.SortFunc(lists, func(first, second []rpc.NodeID) int { return len(first) - len(second) })
	return lists
}

// resumeScan starts again after a recovery of a shard, or unless each of lost has been lost since before the writes that the scan has missed.
func (a *Administrator) resumeScan(v View, lost []rpc.NodeID) *copyScan {
	scan := a.copyScan.Load()
	if scan == nil || scan.generationSum != v.sumShardGenerations() || slices.ContainsFunc(lost, func(id rpc.NodeID) bool {
		return !slices.Contains(scan.lost, id) || !isRemoved(v.GetNode(id)) && a.member.GetStoreDownDuration(id) < time.Since(scan.startTime)+object.RequestTimeout
	}) {
		scan = &copyScan{startTime: time.Now(), generationSum: v.sumShardGenerations(), lost: lost}
		a.copyScan.Store(scan)
	}
	return scan
}

// HasLostRetainedBlob reports whether a blob that only backups retain is known to have no copy on a live node.
func (a *Administrator) HasLostRetainedBlob(ctx context.Context) bool {
	if lists := a.listLostHolders(View{Map: a.member.GetMap()}); len(lists) == 0 || len(lists[0]) == 0 {
		return false
	}
	v, err := a.RefreshView(ctx)
	if err != nil || ctx.Err() != nil {
		return false
	}
	count, _ := a.countBlobsWithoutLiveCopy(ctx, v, true)
	return count > 0
}

// countBlobsWithoutLiveCopy returns a lower bound, which isExact if the scan has ended. It costs nothing while a data site has all its nodes.
func (a *Administrator) countBlobsWithoutLiveCopy(ctx context.Context, v View, isForBackups bool) (count int64, isExact bool) {
	lists := a.listLostHolders(v)
	if len(lists) == 0 {
		return 0, false
	}
	ctx, cancel := context.WithTimeout(ctx, QuorumTimeout)
	defer cancel()
	scan, suspects := a.resumeScan(v, slices.Concat(lists...)), lists[0]
	var found atomic.Int64
	var isPartial atomic.Bool
	var shards sync.WaitGroup
	for shardID := range v.GetShardCount() {
		shards.Go(func() {
			for _, node := range suspects {
				count, isComplete := a.continueScan(ctx, scan, scanKey{shardID, node, isForBackups}, suspects)
				if found.Add(count); !isComplete {
					isPartial.Store(true)
				}
			}
		})
	}
	shards.Wait()
	return found.Load(), !isPartial.Load()
}

// continueScan stops at the first page that has a blob without a live copy, so that the next request reads it again.
func (a *Administrator) continueScan(ctx context.Context, scan *copyScan, key scanKey, suspects []rpc.NodeID) (count int64, isComplete bool) {
	saved, _ := scan.cursors.Load(key)
	for cursor, _ := saved.(scanCursor); !cursor.isComplete; scan.cursors.Store(key, cursor) {
		records, err := a.objects.Metadata.ListCopies(ctx, key.shard, key.node, cursor.after, sampledCopyCount)
		if err != nil {
			return 0, false
		}
		hasUnreadable := false
		for _, record := range records {
			cursor.after = record.Copy.Id
			isRetained := record.Kind == metadatapb.OwnerKind_OWNER_KIND_BACKUP
			if isRetained && !key.isForBackups || slices.ContainsFunc(record.Blob.Copies, func(stored *blobpb.Copy) bool { return a.member.IsStoreLive(rpc.NodeID(stored.Node)) }) {
				continue
			}
			// A blob with several suspect holders counts at the first of them.
			first := slices.IndexFunc(record.Blob.Copies, func(stored *blobpb.Copy) bool { return slices.Contains(suspects, rpc.NodeID(stored.Node)) })
			// A scan for backups also stops at an object, which a backup may retain later.
			if hasUnreadable = true; isRetained == key.isForBackups && first >= 0 && rpc.NodeID(record.Blob.Copies[first].Node) == key.node {
				count++
			}
		}
		if cursor.isComplete = len(records) == 0; hasUnreadable {
			return count, len(records) < sampledCopyCount
		}
	}
	return 0, true
}
