package blob

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
)

// key is a comparable WriteID.
type key struct {
	writer, sequence uint64
	shard            uint32
}

func makeKey(id *blobpb.WriteID) key {
	return key{shard: id.GetShard(), writer: id.GetWriter(), sequence: id.GetSequence()}
}

func (k key) toWriteID() *blobpb.WriteID {
	return &blobpb.WriteID{Shard: k.shard, Writer: k.writer, Sequence: k.sequence}
}

func (k key) String() string { return fmt.Sprintf("%x-%016x-%x", k.shard, k.writer, k.sequence) }

// entry locates one copy in 32 bytes without pointers, so the garbage collector does not scan the index.
type entry struct {
	writer, sequence uint64
	shard            uint32
	// number is the segment of a small copy, or the number in the file name of a large one.
	number uint32
	// location holds flags, and labelSize[11] offset[26] size[24] (in bits) for a small copy or size for a large one.
	location uint64
}

const (
	largeFlag    = 1 << 63
	composedFlag = 1 << 62
	corruptFlag  = 1 << 61
	flagMask     = largeFlag | composedFlag | corruptFlag

	smallSizeBits = 24
	// offsetBits covers a segment and the group commit that exceeds its size.
	offsetBits = 26
	labelShift = smallSizeBits + offsetBits
)

func makeSmallEntry(k key, number uint32, offset int64, size, labelSize int) entry {
	return entry{k.writer, k.sequence, k.shard, number, uint64(labelSize)<<labelShift | uint64(offset)<<smallSizeBits | uint64(size)}
}

func makeLargeEntry(k key, number uint32, size int64) entry {
	return entry{k.writer, k.sequence, k.shard, number, largeFlag | uint64(size)}
}

func (e entry) getKey() key      { return key{e.writer, e.sequence, e.shard} }
func (e entry) isLarge() bool    { return e.location&largeFlag != 0 }
func (e entry) isComposed() bool { return e.location&composedFlag != 0 }
func (e entry) isCorrupt() bool  { return e.location&corruptFlag != 0 }
func (e entry) getOffset() int64 { return int64(e.location >> smallSizeBits & (1<<offsetBits - 1)) }

func (e entry) getSize() int64 {
	if e.isLarge() {
		return int64(e.location &^ flagMask)
	}
	return int64(e.location & (1<<smallSizeBits - 1))
}

// getHeaderSize includes the label.
func (e entry) getHeaderSize() int64 {
	return recordHeaderSize + int64(e.location&^flagMask>>labelShift)
}
func (e entry) getRecordSize() int64 { return e.getHeaderSize() + e.getSize() }

// hasSameLocation reports whether both entries name the same stored bytes.
func (e entry) hasSameLocation(other entry) bool {
	return e.number == other.number && (e.location^other.location)&^flagMask == 0
}

// compareKey orders by shard, writer and sequence.
func (e *entry) compareKey(k key) int {
	if e.shard != k.shard {
		return cmp.Compare(e.shard, k.shard)
	}
	if e.writer != k.writer {
		return cmp.Compare(e.writer, k.writer)
	}
	return cmp.Compare(e.sequence, k.sequence)
}

const (
	maxPageEntries    = 128
	pageGrowthEntries = 16
)

// index is a sorted sequence of entries, split into non-empty pages. Unlike the nodes of a
// B-tree, pages are allocated near their length (journal/segments-and-index.md).
type index struct {
	pages [][]entry
	count int
	// inserted is nil until Store.TakeNewCopies first runs.
	inserted *insertionLog
}

// search returns the position of k, or the position at which to insert it.
func (x *index) search(k key) (pageIndex, entryIndex int, found bool) {
	if len(x.pages) == 0 {
		return 0, 0, false
	}
	pageIndex = sort.Search(len(x.pages)-1, func(i int) bool { return x.pages[i+1][0].compareKey(k) > 0 })
	page := x.pages[pageIndex]
	entryIndex = sort.Search(len(page), func(i int) bool { return page[i].compareKey(k) >= 0 })
	return pageIndex, entryIndex, entryIndex < len(page) && page[entryIndex].compareKey(k) == 0
}

// find returns the entry of k, or nil. The pointer is valid until the next insert or remove.
func (x *index) find(k key) *entry {
	if pageIndex, entryIndex, found := x.search(k); found {
		return &x.pages[pageIndex][entryIndex]
	}
	return nil
}

// insert adds e and returns the entry that it replaces.
func (x *index) insert(e entry) (previous entry, replaced bool) {
	pageIndex, entryIndex, found := x.search(e.getKey())
	if found {
		previous, x.pages[pageIndex][entryIndex] = x.pages[pageIndex][entryIndex], e
		return previous, true
	}
	if len(x.pages) == 0 {
		x.pages = append(x.pages, nil)
	}
	page := x.pages[pageIndex]
	if len(page) == cap(page) {
		page = append(make([]entry, 0, len(page)+pageGrowthEntries), page...)
	}
	page = slices.Insert(page, entryIndex, e)
	if len(page) == maxPageEntries {
		x.pages = slices.Insert(x.pages, pageIndex+1, slices.Clone(page[maxPageEntries/2:]))
		page = slices.Clone(page[:maxPageEntries/2])
	}
	x.pages[pageIndex] = page
	x.count++
	x.inserted.addKey(e.getKey())
	return entry{}, false
}

func (x *index) remove(k key) (removed entry, found bool) {
	pageIndex, entryIndex, found := x.search(k)
	if !found {
		return entry{}, false
	}
	removed = x.pages[pageIndex][entryIndex]
	page := slices.Delete(x.pages[pageIndex], entryIndex, entryIndex+1)
	switch {
	case len(page) == 0:
		x.pages = slices.Delete(x.pages, pageIndex, pageIndex+1)
	case len(page)+2*pageGrowthEntries <= cap(page):
		x.pages[pageIndex] = slices.Clone(page)
	default:
		x.pages[pageIndex] = page
	}
	x.count--
	return removed, true
}

// iterateFrom yields, in order, the entries whose key is at least start.
func (x *index) iterateFrom(start key) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		pageIndex, entryIndex, _ := x.search(start)
		for _, page := range x.pages[pageIndex:] {
			for _, e := range page[entryIndex:] {
				if !yield(e) {
					return
				}
			}
			entryIndex = 0
		}
	}
}
