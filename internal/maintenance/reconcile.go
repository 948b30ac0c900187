package maintenance

import (
	"cmp"
	"context"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/counter"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// minReconciliationInterval precedes the second reconciliation. That one finds the copies which the
	// previous run of the node acknowledged under tickets that their writers had not reported before the first.
	minReconciliationInterval = 15 * time.Second
	// clusterRowsPerSecond is the shards' load if all storage nodes reconcile at once.
	clusterRowsPerSecond = 600_000
	// routineRateDivisor slows a repeated reconciliation until it finds damage. After a
	// restart of the whole cluster all nodes repeat theirs at about the same times.
	routineRateDivisor = 20
	// A store of up to smallStoreBytes is scrubbed promptly after a start: for promptScrubShare
	// of the time, so that the scrub slows down with a busy disk or core, and at most at maxPromptScrubRate.
	smallStoreBytes    = 8 << 30
	promptScrubShare   = 0.05
	maxPromptScrubRate = 512 << 20
	minScrubRate       = 1 << 20
	// The scrub sleeps once for scrubBatchCost, because a wake-up costs more CPU than a small copy's verification.
	scrubBatchCost = 32 * minCopyCost
	// A pass of the scrub saves its position once in cursorSaveInterval, and at least minCursorSaveCount times.
	cursorSaveInterval = time.Minute
	minCursorSaveCount = 16
)

func (w *storageWorker) requestReconciliation() {
	w.reconciliationRequestCount.Add(1)
	w.needsReconciliation.Store(true)
	wait.Notify(w.wakeReconciliation)
}

func (w *storageWorker) reconcileIfDue(ctx context.Context) error {
	if !w.reconciliation.isDue() && !w.needsReconciliation.Load() {
		return nil
	}
	isRoutine := !w.needsReconciliation.Swap(false) && w.hasReconciled.Load()
	requestCount := w.reconciliationRequestCount.Load()
	shardCount, generationSum := w.objects.Metadata.GetShardCount(), w.marks.sumShardGenerations()
	pool, rows := w.newRestorationPool(), &pacer{}
	var err error
	missingCount := 0
	for offset, first := uint32(0), rand.Uint32N(shardCount); offset < shardCount; offset++ {
		count, shardErr := w.reconcileShard(ctx, (first+offset)%shardCount, pool, rows, isRoutine)
		missingCount, err = missingCount+count, cmp.Or(err, shardErr)
	}
	repairErr := pool.waitForTransfers()
	if missingCount > 0 {
		w.logger.Info("reconciliation found missing or corrupt copies", "copy_count", missingCount, "unrestored_count", w.repairs.countCopies(), "error", repairErr)
	}
	if err != nil {
		w.reconciliation.dueTime = time.Now().Add(minRescanInterval)
		return err
	}
	w.hasReconciled.Store(true)
	w.reconciledGenerationSum.Store(generationSum)
	w.reconciledRequestCount.Store(requestCount)
	w.reconciliation.postpone(minReconciliationInterval, w.getScrubInterval())
	if w.needsReconciliation.Load() && generationSum == w.marks.sumShardGenerations() {
		wait.Pause(ctx, minReconciliationInterval) // A queue has overflowed, and would again.
	}
	return nil
}

// reconcileShard restores the referenced copies that the store lacks, and passes the unreferenced ones to the orphan sweep.
func (w *storageWorker) reconcileShard(ctx context.Context, shardID uint32, pool *transferPool, rows *pacer, isRoutine bool) (missingCount int, err error) {
	// A ticket that is closed by now has its record before the scan.
	ticketErr := w.watchOpenTickets(ctx, shardID)
	// The listing precedes the scan, so that it leaves out the copies of later writes.
	unreferenced := map[copyKey]*blobpb.WriteID{}
	_ = visitCopies(w.store, shardID, func(stored blob.CopyInfo) error {
		unreferenced[makeCopyKey(stored.ID)] = stored.ID
		return nil
	})
	err = w.objects.Metadata.ScanOwnCopies(ctx, shardID, object.RequestTimeout, func(page []*metadatapb.BlobRecord) error {
		for _, record := range page {
			delete(unreferenced, makeCopyKey(record.Copy.Id))
			if !blob.IsDamage(w.store.CheckCopy(ctx, record.Copy.Id, false)) {
				continue
			}
			// After one lost copy, the rest are presumed lost too, so an empty disk needs no lookup for each.
			if missingCount == 0 && w.isUnreferenced(ctx, record.Copy) {
				continue
			}
			missingCount, isRoutine = missingCount+1, false
			if err := w.startRestoration(ctx, pool, record); err != nil {
				return err
			}
		}
		rate := clusterRowsPerSecond / float64(max(w.countStorageNodes(), 1))
		if isRoutine && !w.needsReconciliation.Load() {
			rate /= routineRateDivisor
		}
		return rows.waitForTurn(ctx, int64(len(page)), rate)
	})
	if err != nil {
		return missingCount, err
	}
	var candidates []*blobpb.WriteID
	for _, id := range unreferenced {
		candidates = append(candidates, id)
	}
	w.deferCopies(candidates)
	return missingCount, ticketErr
}

// isUnreferenced tells a copy that was deleted after its page was read, which is common under load, from a lost one.
func (w *storageWorker) isUnreferenced(ctx context.Context, missing *blobpb.Copy) bool {
	ctx, cancel := context.WithTimeout(ctx, object.RequestTimeout)
	defer cancel()
	record, err := w.objects.Metadata.GetCopyRecord(ctx, missing)
	return record == nil && err == nil
}

var scrubPassCount = counter.Get("scrub_passes")

// scrubSpeed measures the reads of one pass.
type scrubSpeed struct {
	// timeShare is the fraction of the time for which a prompt pass reads, and 0 for another.
	timeShare    float64
	readBytes    int64
	readDuration time.Duration
}

func (s *scrubSpeed) recordRead(size int64, duration time.Duration) {
	s.readBytes, s.readDuration = s.readBytes+size, s.readDuration+duration
}

// computePromptScrubShare divides promptScrubShare among the nodes that share a core.
func computePromptScrubShare(coreCount, nodeCount int) float64 {
	return promptScrubShare * float64(coreCount) / float64(max(nodeCount, coreCount))
}

// computeMinRate returns the bytes per second of a pass whose deadline needs fewer.
func (s *scrubSpeed) computeMinRate() float64 {
	switch {
	case s.timeShare == 0:
		return minScrubRate
	case s.readDuration == 0:
		return maxPromptScrubRate
	}
	return min(max(s.timeShare*float64(s.readBytes)/s.readDuration.Seconds(), minScrubRate), maxPromptScrubRate)
}

// scrubIfDue verifies every stored byte. The store's corruption handler queues the repairs. A pass starts twice in
// ScrubInterval and lasts until the next, so a copy is verified within the interval wherever it lies in either pass.
func (w *storageWorker) scrubIfDue(ctx context.Context, shardCount uint32) error {
	getPassDuration := func() time.Duration { return w.getScrubInterval() / 2 }
	if time.Since(w.scrubStartTime) < getPassDuration() {
		return nil
	}
	countBytes := func() uint64 { return w.store.GetStoredBytes() + w.store.GetUsage().CopyCount*minCopyCost }
	speed, passBytes := scrubSpeed{}, uint64(0)
	if w.scrubStartTime.IsZero() && countBytes() <= smallStoreBytes {
		speed.timeShare = computePromptScrubShare(runtime.NumCPU(), w.config.NodesPerMachine)
	}
	getRate := func() float64 { return max(speed.computeMinRate(), float64(passBytes)/getPassDuration().Seconds()) }
	w.scrubStartTime = time.Now()
	defer scrubPassCount.Add(1)
	var reads pacer
	var unchargedCost int64
	var readErr error
	start, saveTime := w.loadScrubCursor(shardCount), time.Now()
	// Copies that arrive during the pass would keep it from ending, and were verified on arrival.
	var copies []blob.CopyInfo
	// The cursor divides its shard into the beginning and the end of the pass.
	for offset := range shardCount + 1 {
		copies = copies[:0]
		_ = visitCopies(w.store, (start.Shard+offset)%shardCount, func(stored blob.CopyInfo) error {
			if stored.ID.Shard != start.Shard || followsCursor(stored.ID, start) == (offset == 0) {
				copies = append(copies, stored)
			}
			return nil
		})
		passBytes = max(passBytes, countBytes())
		for _, stored := range copies {
			cost := max(stored.Size, minCopyCost)
			if unchargedCost += cost; unchargedCost >= scrubBatchCost {
				if err := reads.waitAtVariableRate(ctx, unchargedCost, getRate); err != nil {
					return err
				}
				unchargedCost = 0
			}
			readStart := time.Now()
			if err := w.store.CheckCopy(ctx, stored.ID, true); !blob.IsDamage(err) {
				readErr = cmp.Or(readErr, err)
			}
			speed.recordRead(cost, time.Since(readStart))
			if ctx.Err() == nil && time.Since(saveTime) > min(cursorSaveInterval, getPassDuration()/minCursorSaveCount) {
				w.saveScrubCursor(stored.ID)
				saveTime = time.Now()
			}
		}
	}
	w.saveScrubCursor(start)
	return readErr
}
