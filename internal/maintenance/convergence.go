package maintenance

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// A scan that finds nothing is repeated at growing intervals, for the writes that were in flight during it.
	minRescanInterval     = 2 * time.Second
	maxEvacuationInterval = 10 * time.Minute
	maxAuditInterval      = 7 * 24 * time.Hour
	// auditRowsPerSecond limits a scan of all records of one shard.
	auditRowsPerSecond = 50_000
	// A failed scan is retried after retryIntervalFactor times its own duration, at most maxRetryInterval.
	retryIntervalFactor = 4
	maxRetryInterval    = time.Minute
)

// formatPolicy returns a string that changes with the number of copies that any blob needs in any site.
func formatPolicy(clusterMap *cluster.Map) string {
	var policy strings.Builder
	fmt.Fprint(&policy, clusterMap.GetDataSites())
	for _, bucket := range clusterMap.ListBuckets() {
		if bucket.CopiesPerSite > 1 {
			fmt.Fprint(&policy, " ", bucket.Id)
		}
	}
	return policy.String()
}

// observeCluster follows the map and the liveness, on followers too. It cancels the scans that a change makes obsolete.
func (w *shardWorker) observeCluster(context.Context) error {
	member := w.objects.Member
	clusterMap := member.GetMap()
	t := readTopology(member, clusterMap)
	w.detector.markLostNodes(t, time.Now())
	policy, isLeader := formatPolicy(clusterMap), w.isLeader()
	for _, site := range t.dataSites {
		isLeader = isLeader && member.IsSiteReachable(site) // No change of a record could be confirmed.
	}
	if policy != w.policy {
		w.audit.stop()
		w.audit = &scan{}
		// Without a change, one audit finishes what an earlier leader may have left.
		if w.policy == "" {
			w.audit.schedule.interval = maxAuditInterval
		}
		w.policy = policy
		for _, evacuation := range w.evacuations {
			evacuation.stop()
		}
		clear(w.evacuations)
	}
	w.topology.Store(&t)
	w.audit.advance(w, isLeader, maxAuditInterval, w.auditRecords)

	runningCount := 0
	for node, evacuation := range w.evacuations {
		if !t.nodes[node].leaving {
			evacuation.stop()
			delete(w.evacuations, node)
		} else if evacuation.advance(w, isLeader && evacuation.isRunning(), maxEvacuationInterval, nil); evacuation.isRunning() {
			runningCount++
		}
	}
	for node, state := range t.nodes {
		// The audit covers a removed site, whose nodes share every blob of the shard.
		if !state.leaving || !t.isDataSite(state.site) || runningCount >= maxConcurrentEvacuations {
			continue
		}
		if w.evacuations[node] == nil {
			w.evacuations[node] = &scan{}
		}
		if evacuation := w.evacuations[node]; !evacuation.isRunning() {
			evacuation.advance(w, isLeader, maxEvacuationInterval, func(ctx context.Context, visit pageVisitor) error {
				return w.objects.Metadata.ScanCopies(ctx, w.shardID, node, nil, visit)
			})
			if evacuation.isRunning() {
				runningCount++
			}
		}
	}
	return nil
}

// maxConcurrentEvacuations bounds the nodes that one shard empties at a time. They share its bandwidth.
const maxConcurrentEvacuations = 8

type pageVisitor = func(page []*metadatapb.BlobRecord) error

// scan is a recurring pass over some of a shard's records. Only observeCluster touches it.
type scan struct {
	schedule backoff
	// cancel and result are set while a pass runs.
	cancel context.CancelFunc
	result chan scanResult
}

type scanResult struct {
	misplacedCount int
	duration       time.Duration
	err            error
}

func (c *scan) isRunning() bool { return c.cancel != nil }

func (c *scan) stop() {
	if c.isRunning() {
		c.cancel()
		c.cancel = nil
	}
}

// advance collects the result of a pass that has ended, or starts one that is due.
func (c *scan) advance(w *shardWorker, enabled bool, maxInterval time.Duration, readRecords func(context.Context, pageVisitor) error) {
	switch {
	case !enabled:
		c.stop()
	case c.isRunning():
		select {
		case result := <-c.result:
			c.stop()
			if result.err == nil && result.misplacedCount == 0 {
				c.schedule.postpone(minRescanInterval, maxInterval)
			} else if result.err != nil {
				c.schedule.dueTime = time.Now().Add(min(max(retryIntervalFactor*result.duration, minRescanInterval), maxRetryInterval))
			}
		default:
		}
	case c.schedule.isDue():
		ctx, cancel := context.WithCancel(w.ctx)
		result := make(chan scanResult, 1)
		c.cancel, c.result = cancel, result
		w.goroutines.Go(func() { result <- w.convergeRecords(ctx, readRecords) })
	}
}

func (w *shardWorker) auditRecords(ctx context.Context, visit pageVisitor) error {
	var rows pacer
	return w.objects.Metadata.ScanRecords(ctx, w.shardID, func(page []*metadatapb.BlobRecord) error {
		if err := rows.waitForTurn(ctx, int64(len(page)), auditRowsPerSecond); err != nil {
			return err
		}
		return visit(page)
	})
}

// convergeRecords moves the misplaced blobs among the records. One that fails does not stop the others.
func (w *shardWorker) convergeRecords(ctx context.Context, readRecords func(context.Context, pageVisitor) error) (result scanResult) {
	startTime := time.Now()
	pool := newTransferPool(&w.transfers, w.getRepairBandwidth()/float64(w.objects.Metadata.GetShardCount()))
	err := readRecords(ctx, func(page []*metadatapb.BlobRecord) error {
		for _, record := range page {
			t, copiesPerSite := *w.topology.Load(), getCopiesPerSite(w.objects.Member.GetMap(), record)
			if planStep(t, copiesPerSite, record.Blob.GetCopies()).isEmpty() {
				continue
			}
			result.misplacedCount++
			err := pool.startTransfer(ctx, record.Blob.Size, func(ctx context.Context) error { return w.convergeBlob(ctx, t, copiesPerSite, record) })
			if err != nil {
				return err
			}
		}
		return nil
	})
	result.err = cmp.Or(err, pool.waitForTransfers())
	result.duration = time.Since(startTime)
	if ctx.Err() == nil && (result.misplacedCount > 0 || result.err != nil && rpc.GetCode(result.err) == rpc.Internal) {
		w.logger.Info("placement scan ended", "shard", w.shardID, "misplaced_count", result.misplacedCount, "duration", result.duration, "error", result.err)
	}
	return result
}
