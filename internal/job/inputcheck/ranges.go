package inputcheck

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"math"
	"slices"

	"github.com/mobula-store/mobula/internal/compression"
	"github.com/mobula-store/mobula/internal/compression/gunzip"
)

// Range is the bytes of a file from Start to before End.
type Range struct{ Start, End int64 }

// maxSkippedHeaderSize is how much of a file's start a program may skip, and still count as reading it from the start.
const maxSkippedHeaderSize = 4 << 10

// MergeRanges returns the union of ranges, in order. It overwrites its argument.
func MergeRanges(ranges []Range) []Range {
	slices.SortFunc(ranges, func(first, second Range) int { return cmp.Compare(first.Start, second.Start) })
	merged := ranges[:0]
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && next.Start <= merged[last].End {
			merged[last].End = max(merged[last].End, next.End)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// splitRanges returns how far a file has been read from its start, and the ranges after that.
func splitRanges(ranges []Range) (prefixSize int64, others []Range) {
	others = MergeRanges(slices.Clone(ranges))
	for len(others) > 0 && others[0].Start <= maxSkippedHeaderSize {
		prefixSize, others = others[0].End, others[1:]
	}
	return prefixSize, others
}

// findSuspectRange decodes the blocks of a BGZF or CRAM file that overlap ranges, and returns the first range with an
// invalid one. That proves no damage, because the start of a block has to be guessed.
func findSuspectRange(ctx context.Context, file io.ReaderAt, ranges []Range) (*Range, error) {
	header := make([]byte, cramDefinitionSize)
	_, _ = file.ReadAt(header, 0) // After an error every range is suspect.
	d := new(decoder)
	for _, read := range ranges {
		var err error
		if compression.DetectFormat(header) == compression.CRAM {
			err = d.decodeContainers(ctx, file, read, hasCRAMChecksums(header))
		} else {
			err = d.decodeBlocks(ctx, file, read)
		}
		if err != nil {
			return &read, cmp.Or(ctx.Err(), d.input.err)
		}
	}
	return nil, nil
}

func (d *decoder) seek(ctx context.Context, file io.ReaderAt, offset int64) {
	d.reset(ctx, io.NewSectionReader(file, offset, math.MaxInt64-offset), fullLimits)
	d.input.offset = offset
}

// decodeBlocks starts at the last BGZF header that does not follow the start of read.
func (d *decoder) decodeBlocks(ctx context.Context, file io.ReaderAt, read Range) error {
	const magic = gunzip.Magic + "\x04"
	start := max(0, read.Start-gunzip.MaxBlockBytes)
	window := make([]byte, read.Start-start+gunzip.BlockHeaderBytes)
	count, _ := file.ReadAt(window, start)
	index := bytes.LastIndex(window[:min(count, int(read.Start-start)+len(magic))], []byte(magic))
	for index >= 0 && compression.DetectFormat(window[index:count]) != compression.BGZF {
		index = bytes.LastIndex(window[:index], []byte(magic))
	}
	if index < 0 {
		return compression.ErrTrailingData
	}
	d.seek(ctx, file, start+int64(index))
	return d.decodeGzip(func(offset int64) bool {
		if offset < read.End {
			return false
		}
		// Only the end of the file shows that its EOF marker is missing.
		count, _ := file.ReadAt(window[:1], offset)
		return count > 0
	})
}

// decodeContainers expects a container at the start of read, which is where an index leads.
func (d *decoder) decodeContainers(ctx context.Context, file io.ReaderAt, read Range, hasCRCs bool) error {
	p := cramParser{decoder: d, hasCRCs: hasCRCs}
	for d.seek(ctx, file, read.Start); d.getOffset() < read.End && p.err == nil; {
		if isEOF := p.parseContainer(false); !isEOF && d.isAtEnd() {
			return errNoEOFContainer
		}
	}
	return p.err
}
