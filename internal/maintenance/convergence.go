package maintenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// A scan that finds nothing is repeated at growing intervals, for the writes that were in flight during it.
	minRescanInterval     = 2 * time.Second
	maxEvacuationInterval = 10 * time.Minute
	maxAuditInterval      = 7 * 24 * time.Hour
	// auditRowsPerSecond limits a scan of all records of one shard. routineAuditRowsPerSecond applies while the map
	// asks for no more copies than every write makes.
	auditRowsPerSecond        = 50_000
	routineAuditRowsPerSecond = 10_000
	// evacuationMovesPerSecond limits the moves off one node, unless the bandwidth is above its default. Its copies are
	// all read from its ten or so partners, however large the cluster is.
	evacuationMovesPerSecond = 5000
	// A scan that keeps failing backs off to retryIntervalFactor times its own duration.
	retryIntervalFactor = 4
	// maxConcurrentEvacuations bounds the nodes that one shard empties at a time. They share its bandwidth.
	maxConcurrentEvacuations = 8
)

// formatPolicy returns a string that changes with the number of copies that any blob needs in any site, and with the
// racks that a site's second copies can use.
// A bucket's number can fall and rise again between two calls, which only the placement epoch shows.
func formatPolicy(clusterMap *cluster.Map, t topology) string {
	var policy strings.Builder
	fmt.Fprint(&policy, clusterMap.GetDataSites(), clusterMap.IsRemovalTemporary())
	hasSecondCopies := clusterMap.HasLoneSite()
	for _, bucket := range clusterMap.ListBucketsWithSecondCopies() {
		hasSecondCopies = true
		fmt.Fprint(&policy, " ", bucket.Id, ":", clusterMap.GetPlacementEpoch())
	}
	if !hasSecondCopies {
		return policy.String()
	}
	for _, node := range clusterMap.ListNodes(clusterpb.Role_ROLE_STORAGE) {
		if node.Rack != "" {
			fmt.Fprint(&policy, " ", node.Id, ":", node.Rack, ":", len(t.targetRacks[node.Site]) > 1)
		}
	}
	return policy.String()
}

// observeCluster follows the map and the liveness, on followers too, and starts and stops the shard's scans.
func (w *shardWorker) observeCluster(context.Context) error {
	member := w.objects.Member
	clusterMap := member.GetMap()
	t := readTopology(member, clusterMap)
	w.detector.delay = w.getRepairDelay()
	w.detector.markLostNodes(t, time.Now())
	w.topology.Store(&t)
	if policy := formatPolicy(clusterMap, t); policy != w.policy {
		w.audit.stop()
		w.audit = &scan{}
		// Without a change, one audit finishes what an earlier leader may have left.
		if w.policy == "" {
			w.audit.schedule.interval = maxAuditInterval
		}
		w.policy = policy
	}
	term := w.getLeaderTerm(w.shardID)
	// A restored shard has records that no earlier scan has seen.
	if generation, _ := consensus.SplitTerm(term); term != 0 && generation != w.generation {
		w.generation = generation
		w.audit.restart()
		for _, evacuation := range w.evacuations {
			evacuation.restart()
		}
	}
	// Without both sites, no change of a record could be confirmed.
	isActive := term != 0 && w.canConfirmMoves()
	if isActive {
		w.audit.collectResult(maxAuditInterval)
		w.startIfDue(w.audit, w.selectAuditPass())
	} else if w.audit.stop(); w.audit.singleCopies != nil {
		w.audit = &scan{} // The next leadership counts again.
	}
	w.singleCopies.Store(w.audit.singleCopies)
	w.updateEvacuations(t, func(node nodeState) bool { return isActive && node.leaving })
	return nil
}

// updateEvacuations keeps a recurring scan of the copies of each selected node.
func (w *shardWorker) updateEvacuations(t topology, isSelected func(nodeState) bool) {
	runningCount := 0
	for node, evacuation := range w.evacuations {
		if evacuation.collectResult(maxEvacuationInterval); !isSelected(t.nodes[node]) {
			evacuation.stop()
			delete(w.evacuations, node)
		} else if evacuation.isRunning() {
			runningCount++
		}
	}
	for node, state := range t.nodes {
		if !isSelected(state) || runningCount >= maxConcurrentEvacuations {
			continue
		}
		if w.evacuations[node] == nil {
			w.evacuations[node] = &scan{}
		}
		if w.startIfDue(w.evacuations[node], func(ctx context.Context) scanResult { return w.evacuateNode(ctx, node) }) {
			runningCount++
		}
	}
}

func (w *shardWorker) evacuateNode(ctx context.Context, node rpc.NodeID) scanResult {
	var moves pacer
	getRate := func() float64 {
		factor := max(w.getRepairBandwidth()/w.computeDefaultBandwidth(), 1)
		return evacuationMovesPerSecond * factor / float64(w.budget.countBusyShards())
	}
	return w.convergeRecords(ctx, convergencePass{
		readRecords: func(ctx context.Context, visit pageVisitor) error {
			return scanCopies(ctx, w.objects, w.shardID, node, visit)
		},
		waitForMove: func(ctx context.Context) error { return moves.waitAtVariableRate(ctx, 1, getRate) },
	})
}

type pageVisitor = func(page []*metadatapb.BlobRecord) error

// scan is a recurring pass over some of a shard's records. Only observeCluster touches it.
type scan struct {
	schedule, retry backoff
	// cancel and result are set while a pass runs.
	cancel context.CancelFunc
	result chan scanResult
	// singleCopies is that of the last pass that has one.
	singleCopies *clusterpb.SingleCopies
	// hasCaughtUp is set once a pass of catchUpSite has added no copy.
	hasCaughtUp bool
}

type scanResult struct {
	// deferredCount counts the blobs whose extra copy has no space. misplacedCount leaves them out.
	misplacedCount, deferredCount int64
	// singleCopies is set if the pass has read all its records, with one data site.
	singleCopies *clusterpb.SingleCopies
	hasCaughtUp  bool
	duration     time.Duration
	err          error
}

func (c *scan) isRunning() bool { return c.cancel != nil }

func (c *scan) stop() {
	if c.isRunning() {
		c.cancel()
		c.cancel = nil
	}
}

// restart makes a new pass due, and keeps the interval.
func (c *scan) restart() {
	c.stop()
	c.schedule.dueTime = time.Time{}
}

// collectResult schedules the next pass if the running one has ended. One that moved blobs is repeated at once.
func (c *scan) collectResult(maxInterval time.Duration) {
	if !c.isRunning() || len(c.result) == 0 {
		return
	}
	c.stop()
	result := <-c.result
	c.singleCopies = cmp.Or(result.singleCopies, c.singleCopies)
	if result.hasCaughtUp {
		c.hasCaughtUp = true
		return
	}
	if result.deferredCount > 0 {
		maxInterval = min(maxInterval, maxEvacuationInterval)
	}
	if result.err != nil {
		c.retry.postpone(minRescanInterval, max(retryIntervalFactor*result.duration, minRescanInterval))
		return
	}
	if c.retry = (backoff{}); result.misplacedCount == 0 {
		c.schedule.postpone(minRescanInterval, maxInterval)
	}
}

// startIfDue reports whether it has started a pass.
func (w *shardWorker) startIfDue(c *scan, runPass func(context.Context) scanResult) bool {
	if c.isRunning() || !c.schedule.isDue() || !c.retry.isDue() {
		return false
	}
	ctx, cancel := context.WithCancel(w.ctx)
	result := make(chan scanResult, 1)
	c.cancel, c.result = cancel, result
	w.goroutines.Go(func() { result <- runPass(ctx) })
	return true
}

func (w *shardWorker) selectAuditPass() func(context.Context) scanResult {
	if siteScan := w.getSiteScan(); siteScan != nil && !siteScan.IsComplete && !w.audit.hasCaughtUp {
		return func(ctx context.Context) scanResult { return w.catchUpSite(ctx, siteScan.Cursor) }
	}
	readRecords := func(ctx context.Context, visit pageVisitor) error { return w.auditRecords(ctx, nil, visit) }
	return func(ctx context.Context) scanResult {
		return w.convergeRecords(ctx, convergencePass{readRecords: readRecords})
	}
}

func selectAuditRate(clusterMap *cluster.Map) float64 {
	if clusterMap.HasLoneSite() || clusterMap.GetJoiningSite() != "" || len(clusterMap.ListBucketsWithSecondCopies()) > 0 {
		return auditRowsPerSecond
	}
	return routineAuditRowsPerSecond
}

func (w *shardWorker) auditRecords(ctx context.Context, cursor []byte, visit pageVisitor) error {
	var rows pacer
	return w.objects.Metadata.ScanRecordsFrom(ctx, w.shardID, cursor, func(page []*metadatapb.BlobRecord) error {
		if err := rows.waitForTurn(ctx, int64(len(page)), selectAuditRate(w.objects.Member.GetMap())); err != nil {
			return err
		}
		return visit(page)
	})
}

// convergencePass describes a call of convergeRecords.
type convergencePass struct {
	readRecords func(context.Context, pageVisitor) error
	// keepsSurplus leaves out the steps that add no copy.
	keepsSurplus bool
	// window, unless zero, replaces defaultWindow.
	window int64
	// waitForMove precedes the move of each blob, and recordMove follows its success. Both may be nil.
	waitForMove func(context.Context) error
	recordMove  func(first step)
}

// convergeRecords moves the misplaced blobs among the records. One that fails does not stop the others.
func (w *shardWorker) convergeRecords(ctx context.Context, pass convergencePass) (result scanResult) {
	startTime := time.Now()
	pool := newTransferPool(&w.transfers, func() float64 { return w.getRepairBandwidth() / float64(w.budget.countBusyShards()) })
	pool.window = cmp.Or(pass.window, pool.window)
	var refusedCount, singleCount, singleBytes atomic.Int64
	isLoneSite := w.objects.Member.GetMap().HasLoneSite()
	countIfSingle := func(t topology, record *metadatapb.BlobRecord) {
		if isLoneSite && hasSingleCopy(t, record.Blob.GetCopies()) {
			singleCount.Add(1)
			singleBytes.Add(record.Blob.Size)
		}
	}
	err := pass.readRecords(ctx, func(page []*metadatapb.BlobRecord) error {
		// The loop waits for each transfer's turn, and small copies make the most objects safe for their bytes.
		slices.SortStableFunc(page, func(a, b *metadatapb.BlobRecord) int {
			return cmp.Compare(getCostClass(a.Blob.GetSize()), getCostClass(b.Blob.GetSize()))
		})
		for _, record := range page {
			t, clusterMap := *w.topology.Load(), w.objects.Member.GetMap()
			copiesPerSite := countRequiredCopies(clusterMap, record)
			next := planStep(t, copiesPerSite, record.Blob.GetCopies())
			if next.addSite != "" && clusterMap.IsExtraCopy(record.BucketId, len(next.kept)) &&
				record.Blob.Size >= t.maxExtraCopyBytes {
				result.deferredCount++
				next = step{}
			}
			if next.isEmpty() || pass.keepsSurplus && next.addSite == "" {
				countIfSingle(t, record)
				continue
			}
			result.misplacedCount++
			if pass.waitForMove != nil {
				if err := pass.waitForMove(ctx); err != nil {
					return err
				}
			}
			err := pool.startTransfer(ctx, record.Blob.Size, func(ctx context.Context) error {
				defer countIfSingle(t, record)
				err := w.convergeBlob(ctx, t, copiesPerSite, record, pass.keepsSurplus)
				if errors.Is(err, errNoSpaceForExtraCopy) {
					refusedCount.Add(1)
				} else if err == nil && pass.recordMove != nil {
					pass.recordMove(next)
				}
				return err
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
	result.err = cmp.Or(err, pool.waitForTransfers())
	result.misplacedCount -= refusedCount.Load()
	result.deferredCount += refusedCount.Load()
	if err == nil && isLoneSite {
		result.singleCopies = &clusterpb.SingleCopies{
			ScannedShardCount: 1, BlobCount: singleCount.Load(), ByteCount: singleBytes.Load(),
		}
	}
	result.duration = time.Since(startTime)
	if ctx.Err() == nil && (result.misplacedCount > 0 || result.err != nil && rpc.GetCode(result.err) == rpc.Internal) {
		w.logger.Info("placement scan ended", "shard", w.shardID, "misplaced_count", result.misplacedCount, "duration", result.duration, "error", result.err)
	}
	return result
}
