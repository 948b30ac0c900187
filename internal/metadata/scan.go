package metadata

import (
	"context"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// maxMergePageRowCount bounds the rows that a merge buffers for one shard in one request.
const maxMergePageRowCount = 2048

// pager reads a scan of one shard page by page. Once a page has given an applied index,
// later ones need no quorum: they come from any replica that is as current as that.
type pager struct {
	// query gives the operation. It is shared and never changed.
	query        *metadatapb.Query
	shard        uint32
	minimumIndex uint64
	cursor       []byte
	exhausted    bool
}

func newPager(shardID uint32, query *metadatapb.Query) *pager {
	return &pager{query: query, shard: shardID, minimumIndex: query.MinimumIndex, cursor: query.Cursor}
}

// fetchPage reads at most limit rows, or a full page if limit is 0.
func (c *Client) fetchPage(ctx context.Context, p *pager, limit int) (*metadatapb.Answer, error) {
	answer, err := c.runPageQuery(ctx, &metadatapb.Query{
		Shard: p.shard, MinimumIndex: p.minimumIndex, Cursor: p.cursor, Limit: uint32(limit), Operation: p.query.Operation,
		IsReconciliation: p.query.IsReconciliation, ReservingJobId: p.query.ReservingJobId,
	})
	if err != nil {
		return nil, err
	}
	p.cursor, p.exhausted = answer.Cursor, len(answer.Cursor) == 0
	if p.minimumIndex == 0 {
		p.minimumIndex = answer.AppliedIndex
	}
	return answer, nil
}

// runPageQuery applies the timeout of ScanWithTimeout. It repeats a page that has had to yield to other scans of its kind,
// because its scan would otherwise start over and add to their load.
func (c *Client) runPageQuery(ctx context.Context, query *metadatapb.Query) (*metadatapb.Answer, error) {
	timeout, hasTimeout := ctx.Value(pageTimeoutKey{}).(time.Duration)
	if !hasTimeout {
		return c.runQuery(ctx, scanMethod, query)
	}
	for {
		pageCtx, cancel := context.WithTimeout(ctx, timeout)
		answer, err := c.runQuery(pageCtx, scanMethod, query)
		cancel()
		if rpc.GetCode(err) != rpc.Overloaded || ctx.Err() != nil || !query.IsReconciliation && query.GetScanResults() == nil {
			return answer, err
		}
	}
}

// visitPages visits the non-empty pages of fetch. It fetches each page while the previous one is visited.
func visitPages[Row any](ctx context.Context, visit func(page []Row) error, fetch func(context.Context) (page []Row, more bool, err error)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	next, more, err := fetch(ctx)
	for err == nil {
		page, isLast := next, !more
		var prefetch errgroup.Group
		if !isLast {
			prefetch.Go(func() (err error) {
				next, more, err = fetch(ctx)
				return err
			})
		}
		if len(page) > 0 {
			err = visit(page)
		}
		if err != nil || isLast {
			break
		}
		err = prefetch.Wait()
	}
	return err
}

// scanShard streams a scan of one shard.
func scanShard[Row any](ctx context.Context, c *Client, shardID uint32, query *metadatapb.Query,
	getRows func(*metadatapb.Answer) []Row, visit func(page []Row) error,
) error {
	p := newPager(shardID, query)
	return visitPages(ctx, visit, func(ctx context.Context) ([]Row, bool, error) {
		answer, err := c.fetchPage(ctx, p, int(query.Limit))
		return getRows(answer), !p.exhausted, err
	})
}

// collectShard returns all rows of a scan.
func collectShard[Row any](ctx context.Context, c *Client, shardID uint32, query *metadatapb.Query, getRows func(*metadatapb.Answer) []Row) ([]Row, error) {
	var rows []Row
	err := scanShard(ctx, c, shardID, query, getRows, func(page []Row) error {
		rows = append(rows, page...)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return rows, nil
}

// collectAllShards returns each shard's rows.
func collectAllShards[Row any](ctx context.Context, c *Client, query *metadatapb.Query, getRows func(*metadatapb.Answer) []Row) ([][]Row, error) {
	rows := make([][]Row, len(c.shards))
	err := c.forEachShard(ctx, func(ctx context.Context, shardID uint32) (err error) {
		rows[shardID], err = collectShard(ctx, c, shardID, query, getRows)
		return err
	})
	if err != nil {
		return nil, err
	}
	return rows, nil
}

// merger merges one sorted scan of every shard. Rows that compare equal are returned once.
type merger[Row any] struct {
	client  *Client
	getRows func(*metadatapb.Answer) []Row
	compare func(first, second Row) int
	sources []*mergeSource[Row]
	// mergedCount counts the rows returned so far.
	mergedCount int
}

type mergeSource[Row any] struct {
	*pager
	rows          []Row
	consumedCount int
}

func newMerger[Row any](c *Client, query *metadatapb.Query, getRows func(*metadatapb.Answer) []Row, compare func(first, second Row) int) *merger[Row] {
	m := &merger[Row]{client: c, getRows: getRows, compare: compare}
	for shardID := range c.GetShardCount() {
		m.sources = append(m.sources, &mergeSource[Row]{pager: newPager(shardID, query)})
	}
	return m
}

// readRows returns the next count rows, or fewer at the end of the scan.
func (m *merger[Row]) readRows(ctx context.Context, count int) ([]Row, error) {
	var rows []Row
	for len(rows) < count && len(m.sources) > 0 {
		if err := m.refillSources(ctx, count-len(rows)); err != nil {
			return nil, err
		}
		rows = m.mergeBuffered(rows, count)
	}
	return rows, nil
}

// refillSources fetches, in parallel, from each shard whose buffer is below its expected share of the next
// remainingCount rows. Keys are hashed, so the share is binomial with mean 1/n; common prefixes occur in many
// shards, so the observed share replaces that. Four standard deviations make a second round rare.
func (m *merger[Row]) refillSources(ctx context.Context, remainingCount int) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, source := range m.sources {
		share := 1 / float64(len(m.sources))
		if m.mergedCount > 0 {
			share = max(share, float64(source.consumedCount)/float64(m.mergedCount))
		}
		expectedCount := min(share*float64(remainingCount), maxMergePageRowCount)
		if source.exhausted || float64(len(source.rows)) >= expectedCount {
			continue
		}
		limit := min(int(expectedCount+4*math.Sqrt(expectedCount))+2, remainingCount, maxMergePageRowCount)
		group.Go(func() error {
			answer, err := m.client.fetchPage(ctx, source.pager, limit)
			source.rows = append(source.rows, m.getRows(answer)...)
			return err
		})
	}
	return group.Wait()
}

// mergeBuffered appends to rows until it has count, or until a shard with further rows has none buffered.
func (m *merger[Row]) mergeBuffered(rows []Row, count int) []Row {
	m.sources = slices.DeleteFunc(m.sources, func(source *mergeSource[Row]) bool { return source.exhausted && len(source.rows) == 0 })
	if slices.ContainsFunc(m.sources, func(source *mergeSource[Row]) bool { return len(source.rows) == 0 }) {
		return rows
	}
	compareHeads := func(first, second *mergeSource[Row]) int { return m.compare(first.rows[0], second.rows[0]) }
	slices.SortFunc(m.sources, compareHeads)
	var drained []*mergeSource[Row]
	for len(rows) < count && len(m.sources) > 0 && len(drained) == 0 {
		row := m.sources[0].rows[0]
		rows = append(rows, row)
		m.mergedCount++
		for len(m.sources) > 0 && m.compare(m.sources[0].rows[0], row) == 0 {
			source := m.sources[0]
			source.rows = source.rows[1:]
			source.consumedCount++
			m.sources = slices.Delete(m.sources, 0, 1)
			if len(source.rows) > 0 {
				position, _ := slices.BinarySearchFunc(m.sources, source, compareHeads)
				m.sources = slices.Insert(m.sources, position, source)
			} else if !source.exhausted {
				drained = append(drained, source)
			}
		}
	}
	m.sources = append(m.sources, drained...)
	return rows
}

type pageTimeoutKey struct{}

// ScanWithTimeout fails a scan that waits longer than timeout for one page of a shard, which may have no rows. The time
// in visit does not count. A scan of results or a reconciliation waits without a limit while the shard refuses it as Overloaded.
func ScanWithTimeout[Row any](ctx context.Context, timeout time.Duration, scan func(context.Context, func([]Row) error) error, visit func([]Row) error) error {
	return scan(context.WithValue(ctx, pageTimeoutKey{}, timeout), visit)
}
