package maintenance

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// maxQueuedRepairs bounds the queue. A reconciliation finds the damaged copies that did not fit.
	maxQueuedRepairs = 1 << 16
	// A failed repair is retried at growing intervals.
	minRepairRetryInterval = 250 * time.Millisecond
	maxRepairRetryInterval = 16 * time.Second
	// idleRepairInterval separates the passes over an empty queue.
	idleRepairInterval = time.Hour
	// maxConcurrentLookups bounds the queued copies whose records are read at once.
	maxConcurrentLookups = 64
	// maxRestorationRate bounds the bytes per second that one node fetches for itself.
	maxRestorationRate = 128 << 20
	// minSourceCheckBytes is the size from which a repair first asks for its sources. Its transfer takes much longer than that round trip.
	minSourceCheckBytes = 16 << 20
	sourceCheckTimeout  = time.Second
)

// repairQueue holds the local copies that may be damaged, until they are intact or unreferenced. A copy that
// is queued is not queued again, so two nodes whose copies are both damaged do not trigger each other in a loop.
type repairQueue struct {
	mutex   sync.Mutex
	repairs map[copyKey]*repair
	// wake is notified of each added copy.
	wake chan struct{}
	// These count the repairs with lacksSource: without and with isOnlyInBackup.
	sourcelessCount, lostBackupCount atomic.Int64
}

type repair struct {
	id        *blobpb.WriteID
	retry     backoff
	isClaimed bool
	// lacksSource is set if the last attempt found every other copy damaged, absent or on a dead node.
	lacksSource bool
	// isOnlyInBackup is that of the record at the last attempt.
	isOnlyInBackup bool
}

// findOrAdd returns nil if the queue is full. The caller holds mutex.
func (q *repairQueue) findOrAdd(id *blobpb.WriteID) *repair {
	key := makeCopyKey(id)
	if q.repairs[key] == nil && len(q.repairs) < maxQueuedRepairs {
		if q.repairs == nil {
			q.repairs = map[copyKey]*repair{}
		}
		q.repairs[key] = &repair{id: id}
		wait.Notify(q.wake)
	}
	return q.repairs[key]
}

// addCopy queues a copy. With claim, it also claims it unless another repair of it is running.
func (q *repairQueue) addCopy(id *blobpb.WriteID, claim bool) (queued, claimed bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	r := q.findOrAdd(id)
	if r == nil || !claim || r.isClaimed {
		return r != nil, false
	}
	r.isClaimed = true
	return true, true
}

func (q *repairQueue) claimDueCopies() (ids []*blobpb.WriteID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, r := range q.repairs {
		if !r.isClaimed && r.retry.isDue() {
			r.isClaimed, ids = true, append(ids, r.id)
		}
	}
	return ids
}

// finishRepair ends a claim, and returns err. A large blob whose sources are all damaged is retried rarely.
func (q *repairQueue) finishRepair(id *blobpb.WriteID, size int64, err error) error {
	maxInterval := maxRepairRetryInterval
	if blob.IsDamage(err) {
		maxInterval += time.Duration(size/minTransferRate) * time.Second
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if r := q.repairs[makeCopyKey(id)]; r != nil && err != nil {
		q.setLacksSource(r, blob.IsDamage(err) || errors.Is(err, errNoSource))
		r.isClaimed = false
		r.retry.postpone(minRepairRetryInterval, maxInterval)
	} else if r != nil {
		q.setLacksSource(r, false)
		delete(q.repairs, makeCopyKey(id))
	}
	return err
}

// setLacksSource runs under the mutex.
func (q *repairQueue) setLacksSource(r *repair, lacksSource bool) {
	q.countRepair(r, -1)
	r.lacksSource = lacksSource
	q.countRepair(r, 1)
}

func (q *repairQueue) countRepair(r *repair, delta int64) {
	if r.lacksSource && r.isOnlyInBackup {
		q.lostBackupCount.Add(delta)
	} else if r.lacksSource {
		q.sourcelessCount.Add(delta)
	}
}

// recordOwner precedes each attempt.
func (q *repairQueue) recordOwner(record *metadatapb.BlobRecord) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if r := q.repairs[makeCopyKey(record.Copy.Id)]; r != nil {
		q.countRepair(r, -1)
		r.isOnlyInBackup = record.Kind == metadatapb.OwnerKind_OWNER_KIND_BACKUP
		q.countRepair(r, 1)
	}
}

// hasFailed is also true for a copy that did not fit in the queue.
func (q *repairQueue) hasFailed(id *blobpb.WriteID) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	r := q.repairs[makeCopyKey(id)]
	return r == nil || r.retry.interval > 0
}

func (q *repairQueue) hasCopy(id *blobpb.WriteID) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.repairs[makeCopyKey(id)] != nil
}

func (q *repairQueue) countCopies() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.repairs)
}

func (q *repairQueue) getPollInterval() time.Duration {
	if q.countCopies() == 0 {
		return idleRepairInterval
	}
	return pollInterval
}

func (w *storageWorker) queueRepair(id *blobpb.WriteID) {
	if id.Shard >= w.objects.Metadata.GetShardCount() {
		return
	}
	if queued, _ := w.repairs.addCopy(id, false); !queued {
		w.requestReconciliation()
	}
}

func (w *storageWorker) newRestorationPool() *transferPool {
	return newTransferPool(&w.transfers, func() float64 { return min(w.getRepairBandwidth(), maxRestorationRate) })
}

// startRestoration restores a copy whose record is known, and leaves it in the queue if that fails.
func (w *storageWorker) startRestoration(ctx context.Context, pool *transferPool, record *metadatapb.BlobRecord) error {
	queued, claimed := w.repairs.addCopy(record.Copy.Id, true)
	if !queued {
		w.requestReconciliation()
	} else if !claimed {
		return nil
	}
	return w.startClaimedRestoration(ctx, pool, record)
}

func (w *storageWorker) startClaimedRestoration(ctx context.Context, pool *transferPool, record *metadatapb.BlobRecord) error {
	w.repairs.recordOwner(record)
	// Without another source, the damaged copy may still have all its bytes. One attempt tells.
	if !hasOtherLiveCopy(w.objects, record) && (!w.store.IsIndexed(record.Copy.Id) || w.repairs.hasFailed(record.Copy.Id)) {
		_ = w.repairs.finishRepair(record.Copy.Id, 0, errNoSource)
		return nil
	}
	// The pool charges the whole size in advance, which would delay the other repairs although no byte can move.
	if record.Blob.Size >= minSourceCheckBytes && w.objects.Blobs.AreAllCopiesAbsent(ctx, record.Blob, sourceCheckTimeout) {
		_ = w.repairs.finishRepair(record.Copy.Id, record.Blob.Size, errAllCopiesAbsent)
		return nil
	}
	return pool.startTransfer(ctx, record.Blob.Size, func(ctx context.Context) error {
		return w.repairs.finishRepair(record.Copy.Id, record.Blob.Size, w.restoreCopy(ctx, record))
	})
}

var (
	errNoSource        = rpc.Errorf(rpc.Unreachable, "no other copy is on a live node")
	errAllCopiesAbsent = rpc.Errorf(rpc.Absent, "every copy is absent")
)

// repairQueuedCopies looks up each reported copy, because a reader also reports one that was rightly deleted.
func (w *storageWorker) repairQueuedCopies(ctx context.Context) error {
	ids := w.repairs.claimDueCopies()
	records := make([]*metadatapb.BlobRecord, len(ids))
	var lookups errgroup.Group
	lookups.SetLimit(maxConcurrentLookups)
	lookupContext, cancel := context.WithTimeout(ctx, passTimeout)
	defer cancel()
	for index, id := range ids {
		lookups.Go(func() (err error) {
			if records[index], err = w.objects.Metadata.GetCopyRecord(lookupContext, w.makeLocalCopy(id)); records[index] == nil {
				return w.repairs.finishRepair(id, 0, err)
			}
			return nil
		})
	}
	err := lookups.Wait()
	pool := w.newRestorationPool()
	for _, record := range records {
		if record != nil && w.startClaimedRestoration(ctx, pool, record) != nil {
			break
		}
	}
	return cmp.Or(pool.waitForTransfers(), err)
}

// restoreCopy stores the copy again under its own ID, so the record does not change. No deletion can name
// that ID while it is referenced; if it has been collected meanwhile, the new bytes are an orphan.
// The damaged copy is one of the sources, so a blob is recovered if each chunk is intact somewhere.
func (w *storageWorker) restoreCopy(ctx context.Context, record *metadatapb.BlobRecord) error {
	transferContext, cancel := WithTransferTimeout(ctx, record.Blob.Size)
	defer cancel()
	err := w.objects.Blobs.Replicate(transferContext, w.self, record.Copy.Id, record.Blob)
	if err == nil {
		CopiedBytes.Add(record.Blob.Size)
	}
	if code := rpc.GetCode(err); code != rpc.NoSpace && (code != rpc.NotReady || !w.repairs.hasFailed(record.Copy.Id)) {
		return err
	}
	// The disk is full or keeps failing, so another node of the site takes the copy.
	clusterMap := w.objects.Member.GetMap()
	t := readTopology(w.objects.Member, clusterMap)
	next := step{addSite: t.nodes[w.self].site, remove: record.Copy}
	// It replaces only its own copy. Any other change of the record is for the shard's leader.
	for _, other := range record.Blob.Copies {
		if other.Node != record.Copy.Node && clusterMap.AcceptsCopies(rpc.NodeID(other.Node)) {
			next.kept = append(next.kept, other)
		}
	}
	_, err = w.addCopyInSite(ctx, t, len(record.Blob.Copies), record, next, nil)
	return ignoreChangedBlob(err)
}
