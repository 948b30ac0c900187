package shard

// A scan that filters can examine any number of rows for each that it returns. So it counts the CPU time of
// what it examines, ends its page by that, and is charged for it. See journal/bounded-queries.md.

import "time"

// The estimated CPU times of a query's steps.
const (
	// ScannedRowCost is for a row that an iterator returns.
	ScannedRowCost = 1250 * time.Nanosecond
	// resultByteCost is for a byte of a row of results.
	resultByteCost = 2 * time.Nanosecond
	// selectorCost is for one selector and one key.
	selectorCost = 200 * time.Nanosecond
	// literalLookupCost is for one lookup in a glob.LiteralIndex.
	literalLookupCost = 20 * time.Nanosecond
	// iteratorCost is for the start of a pinScan.
	iteratorCost = 20 * time.Microsecond
)

const (
	// maxPageCost ends a page of a scan that filters, and so does maxPageDuration if the disk or the host is slow.
	maxPageCost     = 10 * time.Millisecond
	maxPageDuration = 100 * time.Millisecond
	// maxFirstResultPageCost is smaller, because a first page does not wait for credit, and all reducers of a job start together.
	maxFirstResultPageCost = 2 * time.Millisecond
)

// addCost fails the query if its caller has gone.
func (q *queryRun) addCost(cost time.Duration) {
	q.cost += cost
	q.recordError(q.ctx.Err())
}

// startPageBudget returns a function that reports whether the query has used maxCost or maxPageDuration since this call.
func (q *queryRun) startPageBudget(maxCost time.Duration) (isExhausted func() bool) {
	costLimit, start := q.cost+maxCost, time.Now()
	return func() bool { return q.cost >= costLimit || time.Since(start) > maxPageDuration }
}
