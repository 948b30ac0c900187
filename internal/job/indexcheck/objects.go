// Package indexcheck finds an index of htslib's formats whose offsets do not fit the data beside it, whoever has written either.
// With such an index, programs return too few records, or none. See journal/bugs/n349-index-of-another-version.md.
package indexcheck

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"path"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
)

const maxConcurrentCheckCount = 8

// CheckObjects checks each index among pinned whose data is among them too, unless the plan allows damaged inputs.
// A mismatch is a shuffle.ErrUnavailable. It reads verified bytes, so a damaged copy causes none.
func CheckObjects(ctx context.Context, objects *object.Service, plan *jobpb.Plan, pinned []*metadatapb.PinnedObject) error {
	if plan.AllowDamagedInputs {
		return nil
	}
	pairs := jobplan.PairIndexes(pinned)
	if len(pairs) == 0 {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentCheckCount)
	for _, pair := range pairs {
		group.Go(func() error {
			reader := &objectReader{ctx: ctx, objects: objects, plan: plan}
			return job.CatchPanic(func() error { return checkPair(reader, pair.Index, pair.Data) })
		})
	}
	return group.Wait()
}

func checkPair(reader *objectReader, index, data *metadatapb.PinnedObject) error {
	offset, isMismatch := findMismatch(path.Ext(index.Key), reader.openObject(index), reader.openObject(data))
	if reader.err != nil || !isMismatch {
		return reader.err
	}
	return fmt.Errorf("%w: the index %s was made for other bytes than those of %s, whose offset %d it describes wrongly; make it again",
		shuffle.ErrUnavailable, jobplan.GetFileName(index.Key), jobplan.FormatURL(reader.plan, data.BucketId, data.Key), offset)
}

// objectReader keeps the first error of its objects, which voids what was concluded from them.
type objectReader struct {
	ctx     context.Context
	objects *object.Service
	plan    *jobpb.Plan
	err     error
}

type readerAtFunc func(buffer []byte, offset int64) (int, error)

func (read readerAtFunc) ReadAt(buffer []byte, offset int64) (int, error) {
	return read(buffer, offset)
}

func (r *objectReader) openObject(pinned *metadatapb.PinnedObject) *io.SectionReader {
	readRange := func(buffer []byte, offset int64) (int, error) {
		extent, output := shuffle.NewPinnedExtent(r.plan, pinned), bytes.NewBuffer(buffer[:0:len(buffer)])
		if extent.Offset, extent.Length = offset, int64(len(buffer)); r.err == nil {
			r.err = shuffle.CopyExtentWithinSite(r.ctx, r.objects, extent, output)
		}
		return copy(buffer, output.Bytes()), r.err
	}
	return io.NewSectionReader(readerAtFunc(readRange), 0, pinned.Object.Blob.GetSize())
}
