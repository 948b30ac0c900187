package metadata

import (
	"cmp"
	"context"
	"time"

	"github.com/mobula-store/mobula/internal/credit"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
)

// lookupRowDuration is the CPU time of a row that needs a point lookup, such as a copy's owner. Only one replica reads it.
const lookupRowDuration = 16 * time.Microsecond

// blobRowDuration is that of a row of TABLE_BLOBS, which is rarely cached, and is decoded and encoded again.
const blobRowDuration = 5 * time.Microsecond

const (
	scannedRowsPerCredit = int(credit.CostDuration / shard.ScannedRowCost)
	// maxEstimatedCost bounds the cost with which a page is admitted. It lets six pages run at once.
	maxEstimatedCost = shard.MaxPageRowCount / scannedRowsPerCredit
)

// classifyQuery returns the work with which query is admitted. Maintenance waits for credit from its first page.
// A scan that a user or a job waits for does so from its second, because the first is usually the only one.
// A pass of the lifecycle rules pays for its pages with SetLifecycleCursor.
func classifyQuery(query *metadatapb.Query) credit.Work {
	work := estimateWork(query)
	isAwaited := work.Class != credit.Maintenance || query.GetScanTable() == metadatapb.Table_TABLE_BUCKETS
	if !work.MayWait() || isAwaited && len(query.Cursor) == 0 {
		return credit.Work{}
	}
	return work
}

// estimateWork returns the class to which every page of query is charged, and the likely cost of this one.
func estimateWork(query *metadatapb.Query) credit.Work {
	isFirstPage := len(query.Cursor) == 0
	work := credit.Work{Cost: uint32(min(computeQueryCost(query, getMaxRowCount(query)), maxEstimatedCost))}
	switch operation := query.Operation.(type) {
	case *metadatapb.Query_ScanPin, *metadatapb.Query_MatchSelectors, *metadatapb.Query_SumPublications:
		work.Class = credit.Input
	case *metadatapb.Query_ScanResults:
		work.Class = credit.Job
	case *metadatapb.Query_ListJobs:
		// A submission waits for the active jobs.
		if !operation.ListJobs.GetActiveOnly() {
			work.Class = credit.Job
		}
	case *metadatapb.Query_ScanCopies, *metadatapb.Query_ClassifyCopies:
		return credit.Work{Class: credit.Maintenance, Cost: work.Cost, IsRefusable: query.IsReconciliation}
	case *metadatapb.Query_ScanGarbage:
		return classifyPolledScan(work.Cost, isFirstPage)
	case *metadatapb.Query_ScanTable:
		// Quotas and the deletion of a bucket read TABLE_BUCKETS.
		if operation.ScanTable != metadatapb.Table_TABLE_BUCKETS {
			return classifyPolledScan(work.Cost, isFirstPage)
		}
		work.Class = credit.Maintenance
	}
	return work
}

// classifyPolledScan estimates a first page as empty, which it usually is, so that a status request does not queue behind a job.
func classifyPolledScan(pageCost uint32, isFirstPage bool) credit.Work {
	if isFirstPage {
		pageCost = 0
	}
	return credit.Work{Class: credit.Maintenance, Cost: pageCost}
}

func getMaxRowCount(query *metadatapb.Query) int {
	if list := query.GetClassifyCopies(); list != nil {
		return len(list.Copies)
	}
	return int(min(cmp.Or(query.Limit, shard.MaxPageRowCount), shard.MaxPageRowCount))
}

func computeQueryCost(query *metadatapb.Query, rowCount int) int {
	rowDuration := shard.ScannedRowCost
	switch query.Operation.(type) {
	case *metadatapb.Query_ScanCopies, *metadatapb.Query_ClassifyCopies:
		rowDuration = lookupRowDuration
	case *metadatapb.Query_ScanTable:
		if query.GetScanTable() == metadatapb.Table_TABLE_BLOBS {
			rowDuration = blobRowDuration
		}
	}
	return int(time.Duration(rowCount) * rowDuration / credit.CostDuration)
}

// countReadRows returns the rows that a maintenance query has read. A page with a cursor may have skipped most of them.
func countReadRows(query *metadatapb.Query, answer *metadatapb.Answer) int {
	if len(answer.GetCursor()) > 0 {
		return getMaxRowCount(query)
	}
	return len(answer.GetBlobs()) + len(answer.GetCopies()) + len(answer.GetCopyStatuses()) +
		len(answer.GetUploads()) + len(answer.GetWriters()) + len(answer.GetPins())
}

// queryCredit is what one query holds of a gate.
type queryCredit struct {
	gate *credit.Gate
	// work is zero once it is released.
	work credit.Work
	// chargedClass pays for each run of the query, unless it is credit.User.
	chargedClass credit.Class
}

// acquireCredit returns once query may run, and releaseWork must then follow.
func (r *replica) acquireCredit(ctx context.Context, query *metadatapb.Query) (queryCredit, error) {
	held := queryCredit{gate: r.gate, work: classifyQuery(query)}
	if held.chargedClass = held.work.Class; query.GetScanTable() != metadatapb.Table_TABLE_BUCKETS {
		held.chargedClass = estimateWork(query).Class
	}
	if query.IsReconciliation {
		held.gate = r.reconciliationGate
	}
	return held, held.gate.Acquire(ctx, held.work)
}

// recordRun replaces the estimate by examinedCost, or for maintenance by the rows of answer. A query that then waits
// for pending writes holds no credit, and pays for each further run.
func (c *queryCredit) recordRun(query *metadatapb.Query, answer *metadatapb.Answer, examinedCost time.Duration) {
	if c.chargedClass == credit.Maintenance {
		c.releaseWork(computeQueryCost(query, countReadRows(query, answer)))
	} else {
		c.releaseWork(int(examinedCost / credit.CostDuration))
	}
}

// releaseWork charges rowCost instead of the estimate. A query that has not run passes 0.
func (c *queryCredit) releaseWork(rowCost int) {
	if correction := rowCost - int(c.work.Cost); c.chargedClass != credit.User && correction != 0 {
		c.gate.AddCost(c.chargedClass, correction)
	}
	c.gate.Release(c.work)
	c.work = credit.Work{}
}
