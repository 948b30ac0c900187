// Package sortedlist sorts more keys than fit in memory, in a temporary file. See journal/bugs/n955-one-table-exceeded-the-memory.md.
package sortedlist

import (
	"cmp"
	"container/heap"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
)

const (
	// keyOverheadSize is the memory of a key besides its bytes.
	keyOverheadSize = 32
	// maxListSize bounds the sum of that and of the keys' bytes.
	maxListSize = 16 << 30
	// A merge looks for an error after each checkInterval keys.
	checkInterval = 1024
)

// ErrNoRoom means that the list exceeds its limit, or that the disk does not take it.
var ErrNoRoom = errors.New("the job is too large")

// List collects keys, and after SortKeys serves them in order to concurrent readers.
type List struct {
	// keys has those that are not in file. After SortKeys, either it or runs is empty, and there is at most one run.
	keys []string
	runs [][]keyBlock
	file keyFile
	// runSize is the memory of keys, and runLimit bounds it.
	runSize, runLimit int64
	totalSize         int64
	count             int
}

// New returns a list that moves to a file in directory once its keys take more than runLimit bytes of memory.
func New(directory string, runLimit int64) *List {
	return &List{file: keyFile{directory: directory}, runLimit: runLimit}
}

// CountKeys returns the number of added keys.
func (l *List) CountKeys() int { return l.count }

// GetTotalSize returns the memory that all keys would take.
func (l *List) GetTotalSize() int64 { return l.totalSize }

// Close follows the last other call.
func (l *List) Close() { l.file.closeFile() }

// AddKey may fail with ErrNoRoom, as may SortKeys.
func (l *List) AddKey(key string) error {
	size := int64(len(key)) + keyOverheadSize
	l.keys, l.runSize, l.totalSize, l.count = append(l.keys, key), l.runSize+size, l.totalSize+size, l.count+1
	switch {
	case l.totalSize > maxListSize:
		return fmt.Errorf("%w: its inputs' keys, or the results that it reuses, exceed the limit of %d GiB; split the job", ErrNoRoom, maxListSize>>30)
	case l.runSize > l.runLimit:
		return l.writeRun()
	}
	return nil
}

func (l *List) writeRun() error {
	slices.Sort(l.keys)
	writer := runWriter{file: &l.file}
	for _, key := range l.keys {
		writer.addKey(key)
	}
	if writer.writeBlock(); len(writer.blocks) > 0 {
		l.runs = append(l.runs, writer.blocks)
	}
	l.keys, l.runSize = nil, 0
	return writer.err
}

// SortKeys follows the last AddKey.
func (l *List) SortKeys(ctx context.Context) (err error) {
	if len(l.runs) == 0 {
		slices.Sort(l.keys)
		return nil
	}
	if err := l.writeRun(); err != nil {
		return err
	}
	source := l.file
	defer source.closeFile()
	l.file = keyFile{directory: source.directory}
	cursors := make(runHeap, len(l.runs))
	for index, run := range l.runs {
		cursors[index] = &runCursor{blocks: run}
		if err := cursors[index].readNextBlock(&source); err != nil {
			return err
		}
	}
	heap.Init(&cursors)
	writer := runWriter{file: &l.file}
	for count := 0; len(cursors) > 0 && err == nil; count++ {
		writer.addKey(cursors[0].keys[0])
		if err = cursors.removeSmallestKey(&source); err == nil && count%checkInterval == 0 {
			err = cmp.Or(writer.err, context.Cause(ctx))
		}
	}
	writer.writeBlock()
	l.runs = [][]keyBlock{writer.blocks}
	return cmp.Or(err, writer.err)
}

// ScanKeys visits the keys from index start on, until visit returns false. A key shares its memory with its block.
func (l *List) ScanKeys(start int, visit func(key string) bool) error {
	isLast := func(key string) bool { return !visit(key) }
	if len(l.runs) == 0 {
		_ = slices.ContainsFunc(l.keys[start:], isLast)
		return nil
	}
	for _, block := range l.runs[0][l.findBlock(func(block keyBlock) bool { return block.firstIndex > start }):] {
		keys, err := l.file.readBlock(block)
		if err != nil || slices.ContainsFunc(keys[max(0, start-block.firstIndex):], isLast) {
			return err
		}
	}
	return nil
}

// findBlock returns the index of the last block for which isLater is false, or 0.
func (l *List) findBlock(isLater func(keyBlock) bool) int {
	return max(0, sort.Search(len(l.runs[0]), func(index int) bool { return isLater(l.runs[0][index]) })-1)
}

// ScanPrefix is ScanKeys for the keys that start with prefix.
func (l *List) ScanPrefix(prefix string, visit func(key string) bool) error {
	start, _ := slices.BinarySearch(l.keys, prefix)
	if len(l.runs) > 0 {
		start = l.runs[0][l.findBlock(func(block keyBlock) bool { return block.separator >= prefix })].firstIndex
	}
	return l.ScanKeys(start, func(key string) bool { return key < prefix || strings.HasPrefix(key, prefix) && visit(key) })
}

// EstimateSize returns the memory of a sorted list. One with a file counts as a full run too, so that a budget bounds the number of files.
func (l *List) EstimateSize() int64 {
	if len(l.runs) == 0 {
		return l.runSize
	}
	size := l.runLimit
	for _, block := range l.runs[0] {
		size += int64(len(block.separator)) + 2*keyOverheadSize
	}
	return size
}

// runCursor has the keys of a run that have not been merged.
type runCursor struct {
	keys   []string
	blocks []keyBlock
}

func (c *runCursor) readNextBlock(file *keyFile) (err error) {
	c.keys, err = file.readBlock(c.blocks[0])
	c.blocks = c.blocks[1:]
	return err
}

// runHeap implements heap.Interface. Each cursor has a key.
type runHeap []*runCursor

func (h runHeap) Len() int                    { return len(h) }
func (h runHeap) Less(first, second int) bool { return h[first].keys[0] < h[second].keys[0] }
func (h runHeap) Swap(first, second int)      { h[first], h[second] = h[second], h[first] }
func (h *runHeap) Push(cursor any)            { *h = append(*h, cursor.(*runCursor)) }

func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func (h *runHeap) removeSmallestKey(file *keyFile) error {
	cursor := (*h)[0]
	if cursor.keys = cursor.keys[1:]; len(cursor.keys) == 0 {
		if len(cursor.blocks) == 0 {
			heap.Pop(h)
			return nil
		}
		if err := cursor.readNextBlock(file); err != nil {
			return err
		}
	}
	heap.Fix(h, 0)
	return nil
}
