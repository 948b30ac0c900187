package shard

// Most writes are of new keys, and looking such a key up visits the batch, each memtable and each level, where it
// reads a block of the last one. So does each attempt's search for its fences, at a cost that would rise with the length
// of a load. A Bloom filter over tableObject and tableFence answers instead. It changes no outcome, so each
// replica has its own. Apply adds every key that it stores, and FillKeyFilter adds the older ones in the background.

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	// A full filter has keysPerWord keys in each 64-bit word, and 0.8% of false positives. A write and its deletion look
	// for six absent fences, and a false positive costs a lookup in each period.
	keysPerWord = 5
	// A filter's capacity is 1.5 times the shard's objects and 3 times the fences that its predecessor began with,
	// and at least minFilterCapacity. Deleted keys count until it is replaced.
	minFilterCapacity = 1 << 19
	// minFilterLookupCount spares a shard that is hardly written the scan.
	minFilterLookupCount = 1 << 10
	// filterStepRowCount bounds one call of FillKeyFilter.
	filterStepRowCount = 1 << 13
)

var (
	filteredTables = [...]byte{tableFence, tableObject}
	// scannedTables is in key order. A row of tablePeriodFence is in the filter under its key of tableFence.
	scannedTables = [...]byte{tablePeriodFence, tableFence, tableObject}
)

// KeyFilter is a Bloom filter that keeps the five bits of a key in one word. It is safe for concurrent use.
type KeyFilter struct {
	seed     maphash.Seed
	words    []atomic.Uint64
	keyCount atomic.Int64
	// initialFenceCount is the number of fences that FillKeyFilter has found.
	initialFenceCount atomic.Int64
	// isComplete is set once the filter has every key that preceded it.
	isComplete atomic.Bool
}

func newKeyFilter(capacity int64) *KeyFilter {
	return &KeyFilter{seed: maphash.MakeSeed(), words: make([]atomic.Uint64, capacity/keysPerWord)}
}

func (f *KeyFilter) locateKey(key []byte) (word *atomic.Uint64, mask uint64) {
	hash := maphash.Bytes(f.seed, key)
	index, _ := bits.Mul64(hash, uint64(len(f.words)))
	return &f.words[index], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63) | 1<<(hash>>24&63)
}

func (f *KeyFilter) addKey(key []byte) {
	if f == nil {
		return
	}
	if word, mask := f.locateKey(key); word.Or(mask)&mask != mask {
		f.keyCount.Add(1)
	}
}

// keyFilters is a Machine's complete filter and its successor. Either may be nil.
type keyFilters struct {
	current, next *KeyFilter
	lookupCount   int
}

// isAbsent reports whether key is in filteredTables and certainly has no row. It is false for a nil receiver.
func (f *keyFilters) isAbsent(key []byte) bool {
	if f == nil || !slices.Contains(filteredTables[:], key[0]) {
		return false
	}
	if f.lookupCount++; f.current == nil {
		return false
	}
	word, mask := f.current.locateKey(key)
	return word.Load()&mask != mask
}

// addKey precedes the storing of each row.
func (f *keyFilters) addKey(key []byte) {
	if slices.Contains(filteredTables[:], key[0]) {
		f.current.addKey(key)
		f.next.addKey(key)
	}
}

// rotateFilters ends a batch. It starts to use a successor that is complete, and begins one if the filter is absent or full.
func (m *Machine) rotateFilters() {
	f := m.filters
	if f.next != nil && f.next.isComplete.Load() {
		m.setFilters(f.next, nil)
	}
	if f.next != nil || f.lookupCount < minFilterLookupCount || f.current != nil && f.current.keyCount.Load() < int64(len(f.current.words))*keysPerWord {
		return
	}
	var objectCount, fenceCount int64
	if f.current != nil {
		fenceCount = f.current.initialFenceCount.Load()
	}
	m.scanPrefix([]byte{tableBucket}, func(key, value []byte) {
		objectCount += decodeRow[metadatapb.BucketState](&m.rowReader, key, value).ObjectCount
	})
	m.setFilters(f.current, newKeyFilter(max(objectCount+objectCount/2+3*fenceCount, minFilterCapacity)))
}

// setFilters excludes UnpackedRun.CommitChunk, so each of its rows either precedes next or is added to it.
func (m *Machine) setFilters(current, next *KeyFilter) {
	m.packed.mutex.Lock()
	defer m.packed.mutex.Unlock()
	m.filters.current, m.filters.next = current, next
}

// FillKeyFilter adds some keys from cursor on to filter, and returns the next cursor, or nil once filter is
// complete. database must include the state in which filter was published.
func FillKeyFilter(database pebble.Reader, filter *KeyFilter, cursor []byte) (next []byte, err error) {
	reader, rowCount := rowReader{reader: database}, 0
	for _, table := range scannedTables {
		next = reader.scanRange(selectLaterKey([]byte{table}, cursor), []byte{table + 1}, func(key, _ []byte) bool {
			if table == tablePeriodFence {
				key = parsePeriodKey(key)
			}
			if filter.addKey(key); table != tableObject {
				filter.initialFenceCount.Add(1)
			}
			rowCount++
			return rowCount < filterStepRowCount
		})
		if next != nil {
			break
		}
	}
	if reader.err == nil && next == nil {
		filter.isComplete.Store(true)
	}
	return next, reader.err
}
