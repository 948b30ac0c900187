package table

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/object"
)

// Source has the tasks of stage 0, in one stream for each of the plan's SnapshotIndexes. Every scan of a stream yields
// the same tasks in the same order. A task that cannot run has its failure set.
type Source interface {
	NewScan(stream int) Scan
	// EstimateSize returns the bytes that the source holds for the keys of its inputs.
	EstimateSize() int64
	// Close follows the last call of ScanPages.
	Close()
}

// Scan holds no page between calls of ScanPages.
type Scan interface {
	// ScanPages visits the next pages, until visit returns false or the stream has no more.
	// The tasks are valid only during the call.
	ScanPages(ctx context.Context, visit func([]*jobpb.Task) (bool, error)) (hasMore bool, err error)
	// CountTasks returns the scan's share of the number of all tasks, visited or not. It may run beside ScanPages.
	CountTasks(ctx context.Context) (int64, error)
	// GetHiddenCount returns the scan's share of the objects that globs leave out because of a leading dot.
	GetHiddenCount() int64
}

// OpenSource returns the plan's table, or else the listing of its snapshot.
// It fails with ErrListingTooLarge if the source would hold more than maxSize bytes, unless that is 0.
func OpenSource(ctx context.Context, objects *object.Service, plan *jobpb.Plan, maxSize int64) (Source, error) {
	if plan.Table == nil {
		return listingSource{objects.Metadata, plan}, nil
	}
	return openTable(ctx, objects, plan, maxSize)
}

type listingSource struct {
	records *metadata.Client
	plan    *jobpb.Plan
}

func (s listingSource) NewScan(stream int) Scan {
	return listingScan{jobplan.NewInputScan(s.records, s.plan, stream)}
}

func (listingSource) EstimateSize() int64 { return 0 }

func (listingSource) Close() {}

type listingScan struct{ *jobplan.InputScan }

func (s listingScan) GetHiddenCount() int64 { return s.HiddenCount }

// ScanTasks lists the tasks of stage 0, in no particular order. It scans all streams at once, and calls visit
// concurrently. The tasks are valid only during the call.
func ScanTasks(
	ctx context.Context, objects *object.Service, plan *jobpb.Plan, visit func([]*jobpb.Task) error,
) (hiddenCount int64, err error) {
	source, err := OpenSource(ctx, objects, plan, 0)
	if err != nil {
		return 0, err
	}
	return scanSource(ctx, source, plan, visit)
}

// ScanTasks is the function ScanTasks for a table that has not been stored. If b is nil, it is that function.
func (b *Builder) ScanTasks(
	ctx context.Context, objects *object.Service, plan *jobpb.Plan, visit func([]*jobpb.Task) error,
) (hiddenCount int64, err error) {
	if b == nil {
		return ScanTasks(ctx, objects, plan, visit)
	}
	header, pages, err := b.encode()
	if err != nil {
		return 0, err
	}
	plan.Table.HeaderSize = int64(len(header))
	source := &tableSource{objects: objects, plan: plan, content: slices.Concat(header, pages)}
	if err := source.load(ctx); err != nil {
		return 0, err
	}
	return scanSource(ctx, source, plan, visit)
}

// scanSource closes source.
func scanSource(
	ctx context.Context, source Source, plan *jobpb.Plan, visit func([]*jobpb.Task) error,
) (hiddenCount int64, err error) {
	defer source.Close()
	var total atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for stream := range plan.SnapshotIndexes {
		group.Go(func() error {
			scan := source.NewScan(stream)
			_, err := scan.ScanPages(ctx, func(tasks []*jobpb.Task) (bool, error) { return true, visit(tasks) })
			total.Add(scan.GetHiddenCount())
			return err
		})
	}
	err = group.Wait()
	return total.Load(), err
}
