package table

// A listing may have 100 million keys. Beyond maxRunSize they are sorted in a temporary file.
// See journal/bugs/n955-one-table-exceeded-the-memory.md.

import (
	"container/heap"
	"context"
	"fmt"
	"slices"
	"sort"
	"strings"
)

const (
	// keyOverheadSize is the memory of a key besides its bytes.
	keyOverheadSize = 32
	// maxRunSize bounds the memory of the keys that are not in the file, and maxListSize the same measure of all keys.
	maxRunSize  = 32 << 20
	maxListSize = 16 << 30
	// blockKeyCount keys are written and read together.
	blockKeyCount = 256
)

// keyList collects keys, and after sortKeys serves them in order to concurrent readers.
type keyList struct {
	// keys has those that are not in file. After sortKeys, either it or runs is empty, and there is at most one run.
	keys []string
	runs [][]keyBlock
	file keyFile
	// runSize is the memory of keys, and runLimit bounds it.
	runSize, runLimit int64
	totalSize         int64
	count             int
}

func newKeyList(directory string) *keyList {
	return &keyList{file: keyFile{directory: directory}, runLimit: maxRunSize}
}

func (l *keyList) addKey(key string) error {
	size := int64(len(key)) + keyOverheadSize
	l.keys, l.runSize, l.totalSize, l.count = append(l.keys, key), l.runSize+size, l.totalSize+size, l.count+1
	switch {
	case l.totalSize > maxListSize:
		return fmt.Errorf("%w: the keys of its inputs exceed the limit of %d GiB; split the job", ErrUnusable, maxListSize>>30)
	case l.runSize > l.runLimit:
		return l.writeRun()
	}
	return nil
}

func (l *keyList) writeRun() (err error) {
	slices.Sort(l.keys)
	var run []keyBlock
	for keys := range slices.Chunk(l.keys, blockKeyCount) {
		if run, err = l.file.appendBlock(run, keys); err != nil {
			return err
		}
	}
	if len(run) > 0 {
		l.runs = append(l.runs, run)
	}
	l.keys, l.runSize = nil, 0
	return nil
}

// sortKeys follows the last addKey.
func (l *keyList) sortKeys(ctx context.Context) (err error) {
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
	var merged []keyBlock
	for keys := make([]string, 0, blockKeyCount); len(cursors) > 0 && err == nil; keys = keys[:0] {
		for len(cursors) > 0 && len(keys) < blockKeyCount && err == nil {
			keys = append(keys, cursors[0].keys[0])
			err = cursors.removeSmallestKey(&source)
		}
		if err == nil {
			merged, err = l.file.appendBlock(merged, keys)
		}
		if err == nil {
			err = context.Cause(ctx)
		}
	}
	l.runs = [][]keyBlock{merged}
	return err
}

// scanKeys visits the keys from index start on, until visit returns false. A key shares its memory with its block.
func (l *keyList) scanKeys(start int, visit func(key string) bool) error {
	isLast := func(key string) bool { return !visit(key) }
	if len(l.runs) == 0 {
		_ = slices.ContainsFunc(l.keys[start:], isLast)
		return nil
	}
	for ; start < l.count; start += blockKeyCount - start%blockKeyCount {
		keys, err := l.file.readBlock(l.runs[0][start/blockKeyCount])
		if err != nil || slices.ContainsFunc(keys[start%blockKeyCount:], isLast) {
			return err
		}
	}
	return nil
}

// scanPrefix is scanKeys for the keys that start with prefix.
func (l *keyList) scanPrefix(prefix string, visit func(key string) bool) error {
	start, _ := slices.BinarySearch(l.keys, prefix)
	if len(l.runs) > 0 {
		blocks := l.runs[0]
		start = blockKeyCount * max(0, sort.Search(len(blocks), func(index int) bool { return blocks[index].firstKey >= prefix })-1)
	}
	return l.scanKeys(start, func(key string) bool { return key < prefix || strings.HasPrefix(key, prefix) && visit(key) })
}

// estimateSize returns the memory of a sorted list. One with a file counts as a full run too, so that a budget bounds the number of files.
func (l *keyList) estimateSize() int64 {
	if len(l.runs) == 0 {
		return l.runSize
	}
	size := l.runLimit
	for _, block := range l.runs[0] {
		size += int64(len(block.firstKey)) + 2*keyOverheadSize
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
