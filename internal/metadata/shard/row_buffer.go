package shard

// Pebble inserts each row into two skip lists, the batch's and the memtable's, and in the order of the log each
// insertion misses the CPU's caches at most levels. So a Machine collects its rows in a hash table, and adds them to
// the batch in the order of their keys, before a commit or before an iterator could miss them.
// See journal/row-buffer.md.

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"slices"

	"github.com/cockroachdb/crlib/crbytes"
	"github.com/cockroachdb/pebble/v2"
)

const (
	// minRowSlotCount is a power of two.
	minRowSlotCount = 1 << 8
	// maxKeptBufferSize keeps one large command from holding its memory for good.
	maxKeptBufferSize = 4 << 20
	// rowIndexBits leaves 32 bits of an integer for bytes of a key, and 3 for a length.
	rowIndexBits = 29
	rowIndexMask = 1<<rowIndexBits - 1
)

// rowBuffer holds the changes that a Machine has not added to its batch yet. A nil one is always empty.
type rowBuffer struct {
	seed maphash.Seed
	// data holds the keys and values of rows, and those that they have replaced.
	data []byte
	// rows has one element for each key.
	rows []bufferedRow
	// slots is a hash table with linear probing, at most half full. An element is zero or an index in rows plus 1.
	slots []int32
	// hasTable is indexed by the first byte of a key.
	hasTable [256]bool
}

// bufferedRow locates a key and the value that follows it in rowBuffer.data.
type bufferedRow struct {
	offset, keySize, valueSize uint32
	hash                       uint32
	isDeleted                  bool
}

func newRowBuffer() *rowBuffer {
	return &rowBuffer{seed: maphash.MakeSeed(), slots: make([]int32, minRowSlotCount)}
}

func (b *rowBuffer) getKey(row bufferedRow) []byte { return b.data[row.offset:][:row.keySize] }

func (b *rowBuffer) getValue(row bufferedRow) []byte {
	return b.data[row.offset+row.keySize:][:row.valueSize:row.valueSize]
}

// findSlot returns the slot of key's row, or the free slot for it.
func (b *rowBuffer) findSlot(key []byte, hash uint32) *int32 {
	for index := hash; ; index++ {
		slot := &b.slots[index&uint32(len(b.slots)-1)]
		if *slot == 0 || b.rows[*slot-1].hash == hash && bytes.Equal(b.getKey(b.rows[*slot-1]), key) {
			return slot
		}
	}
}

// findRow reports whether key has been written or deleted since the last flush.
func (b *rowBuffer) findRow(key []byte) (row bufferedRow, found bool) {
	if b == nil || !b.hasTable[key[0]] {
		return row, false
	}
	if slot := *b.findSlot(key, uint32(maphash.Bytes(b.seed, key))); slot != 0 {
		return b.rows[slot-1], true
	}
	return row, false
}

// addRow replaces any earlier change of key. The caller fills the returned value before its next call.
func (b *rowBuffer) addRow(key []byte, valueSize int, isDeleted bool) (value []byte) {
	row := bufferedRow{
		offset: uint32(len(b.data)), keySize: uint32(len(key)), valueSize: uint32(valueSize),
		hash: uint32(maphash.Bytes(b.seed, key)), isDeleted: isDeleted,
	}
	b.data = append(slices.Grow(b.data, len(key)+valueSize), key...)[:len(b.data)+len(key)+valueSize]
	b.hasTable[key[0]] = true
	if slot := b.findSlot(key, row.hash); *slot != 0 {
		b.rows[*slot-1] = row
	} else {
		b.rows = append(b.rows, row)
		*slot = int32(len(b.rows))
	}
	if 2*len(b.rows) > len(b.slots) {
		b.resetSlots(2 * len(b.slots))
		for index, row := range b.rows {
			*b.findSlot(b.getKey(row), row.hash) = int32(index + 1)
		}
	}
	return b.getValue(row)
}

// addMessage is addRow for the encoding of value.
func (b *rowBuffer) addMessage(key []byte, value row) error {
	_, err := value.MarshalToSizedBufferVT(b.addRow(key, value.SizeVT(), false))
	return err
}

func (b *rowBuffer) resetSlots(count int) {
	b.slots = slices.Grow(b.slots[:0], count)[:count]
	clear(b.slots)
}

// mayHaveRows reports whether a change may lie between lower and upper.
func (b *rowBuffer) mayHaveRows(lower, upper []byte) bool {
	return b != nil && slices.Contains(b.hasTable[lower[0]:int(upper[0])+1], true)
}

// sortRows sorts by key the indexes in the low bits of order, whose keys share their first depth bytes. It sorts
// integers that start with the next four bytes, which takes a third of the time of comparing the keys.
func (b *rowBuffer) sortRows(order []uint64, depth int) {
	const digitSize = 4
	for position, element := range order {
		var digit [digitSize]byte
		rest := b.getKey(b.rows[element&rowIndexMask])[depth:]
		copy(digit[:], rest)
		// The length orders a key before those that extend it by zeros.
		length := uint64(min(len(rest), digitSize+1))
		order[position] = uint64(binary.BigEndian.Uint32(digit[:]))<<32 | length<<rowIndexBits | element&rowIndexMask
	}
	slices.Sort(order)
	for start, end := 0, 1; start < len(order); start, end = end, end+1 {
		for end < len(order) && order[end]>>rowIndexBits == order[start]>>rowIndexBits {
			end++
		}
		if end-start == len(order) && end > 1 {
			b.sortRows(order, b.measureCommonPrefix(order, depth+digitSize))
		} else if end-start > 1 {
			b.sortRows(order[start:end], depth+digitSize)
		}
	}
}

// measureCommonPrefix returns the number of bytes that the keys of order share, which is at least depth.
// The keys of a job's outputs differ only after some 80 bytes.
func (b *rowBuffer) measureCommonPrefix(order []uint64, depth int) int {
	common := b.getKey(b.rows[order[0]&rowIndexMask])[depth:]
	for _, element := range order[1:] {
		common = common[:crbytes.CommonPrefix(common, b.getKey(b.rows[element&rowIndexMask])[depth:])]
	}
	return depth + len(common)
}

// listSortedRows returns an element for each row in the order of their keys, with the row's index in its low bits.
func (b *rowBuffer) listSortedRows() []uint64 {
	order := make([]uint64, len(b.rows))
	for index := range order {
		order[index] = uint64(index)
	}
	b.sortRows(order, 0)
	return order
}

// copyRow adds to batch the change of an element of listSortedRows.
func (b *rowBuffer) copyRow(element uint64, batch *pebble.Batch) error {
	row := b.rows[element&rowIndexMask]
	if row.isDeleted {
		return batch.Delete(b.getKey(row), nil)
	}
	return batch.Set(b.getKey(row), b.getValue(row), nil)
}

// flushRows moves all changes to batch.
func (b *rowBuffer) flushRows(batch *pebble.Batch) error {
	for _, element := range b.listSortedRows() {
		if err := b.copyRow(element, batch); err != nil {
			return err
		}
	}
	b.clearRows()
	return nil
}

func (b *rowBuffer) clearRows() {
	// The table shrinks by steps, so that a flush of few rows clears few slots.
	slotCount := len(b.slots)
	if 8*len(b.rows) < slotCount {
		slotCount = max(slotCount/2, minRowSlotCount)
	}
	if b.data, b.rows, b.hasTable = b.data[:0], b.rows[:0], [256]bool{}; cap(b.data) > maxKeptBufferSize {
		b.data, b.rows, b.slots = nil, nil, nil
	}
	b.resetSlots(slotCount)
}
