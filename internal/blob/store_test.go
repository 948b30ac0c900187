package blob

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestIndexMatchesMap(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(4, 4))
	var actual index
	expected := map[key]entry{}
	for step := range 120_000 {
		k := key{shard: random.Uint32N(3), writer: random.Uint64N(3), sequence: random.Uint64N(1000)}
		expectedPrevious, expectedFound := expected[k]
		var previous entry
		var found bool
		// Phases of growth alternate with phases that empty most pages.
		if random.IntN(100) < []int{90, 1}[step/40_000%2] {
			expected[k] = makeSmallEntry(k, uint32(step), 0, 0, 0)
			previous, found = actual.insert(expected[k])
		} else {
			delete(expected, k)
			previous, found = actual.remove(k)
		}
		if found != expectedFound || previous != expectedPrevious || actual.count != len(expected) {
			t.Fatalf("step %d: previous entry is %v, expected %v", step, previous, expectedPrevious)
		}
	}
	entries := slices.Collect(actual.iterateFrom(key{}))
	require.Len(t, entries, len(expected))
	require.True(t, slices.IsSortedFunc(entries, func(a, b entry) int { return a.compareKey(b.getKey()) }))
}

func TestListCopiesPagesThroughOneShard(t *testing.T) {
	t.Parallel()
	store := openTestStore(t, Config{FS: vfs.NewMem()}, manualTuning)
	var expected []key
	for i := range 600 {
		id := &blobpb.WriteID{Shard: uint32(i % 3), Writer: uint64(i / 3 % 2), Sequence: uint64(i / 6)}
		require.NoError(t, store.Put(id, nil, 0, nil))
		if id.Shard == 1 {
			expected = append(expected, makeKey(id))
		}
	}
	slices.SortFunc(expected, func(a, b key) int {
		return cmp.Or(cmp.Compare(a.writer, b.writer), cmp.Compare(a.sequence, b.sequence))
	})
	var actual []key
	for page := store.ListCopies(1, nil, 7); len(page) > 0; page = store.ListCopies(1, page[len(page)-1].ID, 7) {
		require.LessOrEqual(t, len(page), 7)
		for _, info := range page {
			actual = append(actual, makeKey(info.ID))
		}
		if len(actual)%2 == 0 {
			require.NoError(t, store.DeleteCopies([]*blobpb.WriteID{page[len(page)-1].ID}))
		}
	}
	require.Equal(t, expected, actual)
}

func TestOpenRefusesUnknownVersionAndSecondProcess(t *testing.T) {
	t.Parallel()
	memory := vfs.NewMem()
	store := openTestStore(t, Config{FS: memory}, manualTuning)
	_, err := OpenStore(Config{FS: memory, Directory: memoryDirectory})
	require.ErrorContains(t, err, "another process")
	require.NoError(t, store.Close())
	requireCode(t, rpc.NotReady, store.Put(makeID(1), nil, 0, nil))
	requireCode(t, rpc.NotReady, store.CheckCopy(t.Context(), makeID(1), false))
	require.NoError(t, memory.Rename(fmt.Sprint(memoryDirectory, "/format-", format.Current), fmt.Sprint(memoryDirectory, "/format-", format.Current+1)))
	_, err = OpenStore(Config{FS: memory, Directory: memoryDirectory})
	require.ErrorContains(t, err, fmt.Sprint("format version ", format.Current+1))
}

// TestDamageToOneFile flips a bit in, truncates or removes each file of a store.
func TestDamageToOneFile(t *testing.T) {
	t.Parallel()
	memory, m, random := vfs.NewCrashableMem(), newModel(), rand.New(rand.NewPCG(5, 5))
	store := openTestStore(t, Config{FS: memory}, manualTuning)
	for sequence := range 40 {
		require.NoError(t, m.putCopy(store, sequence, random.IntN(3)*2000))
	}
	require.NoError(t, errors.Join(m.putCopy(store, 50, chunkSize+1), m.composeCopy(store, 51, 50, 1, 2, 3), store.Compact(t.Context())))
	require.NoError(t, errors.Join(m.putCopy(store, 60, 100), m.putCopy(store, 61, 100))) // These have no table.
	for _, path := range listDataFiles(store) {
		content, err := readFile(memory, path)
		require.NoError(t, err)
		isOptional := strings.HasSuffix(path, indexSuffix) || strings.HasSuffix(path, paritySuffix)
		for trial := range 12 {
			clone, offset := memory.CrashClone(vfs.CrashCloneCfg{}), random.IntN(len(content))
			if trial%2 == 0 {
				offset = random.IntN(min(len(content), recordHeaderSize))
			}
			maxLostCount := 1
			switch {
			case trial == 0:
				require.NoError(t, clone.RemoveAll(path))
				maxLostCount = 40
			case trial < 4:
				require.NoError(t, replaceFile(clone, "/temporary", path, content[:offset]))
				maxLostCount = 40
			case isOptional:
				require.NoError(t, replaceFile(clone, "/temporary", path, content)) // It was not synced.
				fallthrough
			default:
				flipBit(t, clone, path, int64(offset))
			}
			if isOptional {
				maxLostCount = 0
			} else if strings.Contains(path, "large") {
				maxLostCount = 1 // CrashClone separates hard links.
			}
			damaged := openTestStore(t, Config{FS: clone}, manualTuning)
			require.NoError(t, damaged.Compact(t.Context()))
			lostCount := 0
			for sequence, expected := range m.contents {
				if actual, err := loadData(damaged, sequence); err == nil {
					requireSameBytes(t, expected, actual, path, trial)
				} else {
					require.True(t, IsDamage(err), "%s, trial %d: %v", path, trial, err)
					lostCount++
				}
			}
			require.LessOrEqual(t, lostCount, maxLostCount, "%s, trial %d", path, trial)
			require.NoError(t, storeData(damaged, 70, []byte("new")))
			require.NoError(t, damaged.Close())
		}
	}
}

func TestScanIgnoresRecordsInsideData(t *testing.T) {
	t.Parallel()
	inner := appendRecord(nil, 1, key{sequence: 99}, []byte("x"), checksum.Compute([]byte("x")), nil)
	content := appendRecord(nil, 2, key{sequence: 1}, inner, checksum.Compute(inner), nil)
	content = appendRecord(content, 2, key{sequence: 2}, nil, 0, nil)
	content[10] ^= 1
	require.Equal(t, []entry{makeSmallEntry(key{sequence: 2}, 7, int64(recordHeaderSize+len(inner)), 0, 0)}, scanRecords(content, 7, 2, func(int) []byte { return nil }))
}

func TestCorruptRecordSurvivesCompactionAsCorrupt(t *testing.T) {
	t.Parallel()
	memory := vfs.NewMem()
	store := openTestStore(t, Config{FS: memory}, manualTuning)
	for sequence := range 3 {
		require.NoError(t, storeData(store, sequence, makeData(sequence, 100)))
	}
	flipBit(t, memory, listFiles(memory, memoryDirectory, segmentSuffix)[0], recordHeaderSize)
	require.NoError(t, errors.Join(store.DeleteCopies(makeIDs(1)), store.Compact(t.Context()), store.Close()))
	store = openTestStore(t, Config{FS: memory}, manualTuning)
	requireCode(t, rpc.Corrupt, store.CheckCopy(t.Context(), makeID(0), false))
	requireStored(t, store, 2, makeData(2, 100))
	require.NoError(t, storeData(store, 0, makeData(0, 100)))
	requireStored(t, store, 0, makeData(0, 100))
}

func TestFullStoreServesReadsAndDeletes(t *testing.T) {
	t.Parallel()
	store, m := openTestStore(t, Config{FS: vfs.NewMem(), CapacityBytes: 3 << 20}, makeBackgroundTuning()), newModel()
	require.NoError(t, m.putCopy(store, 1000, 2*chunkSize))
	requireCode(t, rpc.NoSpace, m.putCopy(store, 1001, 2*chunkSize))
	count := 0
	for ; m.putCopy(store, count, 4000-len(makeLabel(count))) == nil; count++ {
	}
	require.Equal(t, chunkSize/4040, count)
	requireCode(t, rpc.NoSpace, m.putCopy(store, count, 4000))
	require.NoError(t, m.checkStore(store))
	for sequence := 0; sequence < count; sequence += 5 {
		require.NoError(t, m.deleteCopies(store, sequence))
	}
	waitUntil(t, "compaction frees a fifth of the segments", func() bool { return store.GetUsage().FreeBytes > chunkSize/6 })
	require.NoError(t, m.putCopy(store, count, 4000))
	require.NoError(t, m.checkStore(store))
}

func TestReserveIsExcludedFromFreeBytes(t *testing.T) {
	t.Parallel()
	memory := vfs.NewMem()
	memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 20 << 20, AvailBytes: 1<<20 + 5000})
	store := openTestStore(t, Config{FS: memory}, manualTuning)
	require.Equal(t, Usage{CapacityBytes: 20 << 20, FreeBytes: 5000}, store.GetUsage())
	require.NoError(t, storeData(store, 1, makeData(1, 4000)))
	requireCode(t, rpc.NoSpace, storeData(store, 2, makeData(2, 4000)))
}

// blockingFS blocks matching operations until unblock.
type blockingFS struct {
	vfs.FS
	isEnabled    atomic.Bool
	blockedCount atomic.Int32
	unblock      func()
}

func newBlockingFS(matches func(errorfs.Op) bool) *blockingFS {
	unblocked := make(chan struct{})
	b := &blockingFS{unblock: sync.OnceFunc(func() { close(unblocked) })}
	b.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if b.isEnabled.Load() && matches(operation) {
			b.blockedCount.Add(1)
			<-unblocked
		}
		return nil
	}))
	return b
}

func TestStalledDiskFailsWritesAndServesReads(t *testing.T) {
	t.Parallel()
	disk, tuning := newBlockingFS(isSync), manualTuning
	defer disk.unblock()
	tuning.stallTimeout = time.Second
	store := openTestStore(t, Config{FS: disk}, tuning)
	require.NoError(t, storeData(store, 1, []byte("old")))
	disk.isEnabled.Store(true)
	requireCode(t, rpc.NotReady, storeData(store, 2, []byte("blocked")))
	requireCode(t, rpc.NotReady, storeData(store, 3, []byte("rejected")))
	requireCode(t, rpc.NotReady, storeData(store, 4, makeData(4, 2*chunkSize)))
	requireStored(t, store, 1, []byte("old"))
	disk.unblock()
	waitUntil(t, "writes succeed again", func() bool { return storeData(store, 5, []byte("new")) == nil })
}

func TestQueueIsBoundedAndBatched(t *testing.T) {
	t.Parallel()
	disk := newBlockingFS(func(operation errorfs.Op) bool { return operation.Kind == errorfs.OpFileSyncData })
	defer disk.unblock()
	store := openTestStore(t, Config{FS: disk}, manualTuning)
	disk.isEnabled.Store(true)
	const queuedCount = 100
	results := make(chan error, queuedCount+1)
	for sequence := range queuedCount + 1 {
		store.StartPut(makeID(sequence), nil, 0, nil, func(err error) { results <- err })
		waitUntil(t, "the first sync has started", func() bool { return disk.blockedCount.Load() == 1 })
	}
	require.Empty(t, results, "no write is acknowledged before its sync")
	store.appender.enqueue(appendRequest{data: make([]byte, maxQueuedBytes-queuedCount*recordHeaderSize), done: func(err error) { results <- err }})
	requireCode(t, rpc.Overloaded, <-results)
	disk.unblock()
	for range queuedCount + 1 {
		require.NoError(t, <-results)
	}
	require.EqualValues(t, 2, disk.blockedCount.Load())
}

func TestFileOutlivesDeletion(t *testing.T) {
	t.Parallel()
	memory, data := vfs.NewMem(), makeData(1, 2*chunkSize)
	store := openTestStore(t, Config{FS: memory}, manualTuning)
	require.NoError(t, storeData(store, 1, data))
	file, err := store.OpenFile(t.Context(), makeID(1))
	require.NoError(t, err)
	require.NoError(t, store.DeleteCopies(makeIDs(1)))
	require.NoError(t, storeData(store, 1, data))
	flipBit(t, memory, file.Path, blockSize)
	require.NoError(t, file.Verify(t.Context(), 0, blockSize))
	requireCode(t, rpc.Corrupt, file.Verify(t.Context(), 2*blockSize-1, 1))
	require.NoError(t, file.Close())
	require.Len(t, listDataFiles(store), 4)
	require.NoError(t, store.CheckCopy(t.Context(), makeID(1), true), "the second write is independent of the first")
}

func TestComposeCopiesAtTheLinkLimit(t *testing.T) {
	t.Parallel()
	store, m := openTestStore(t, Config{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpLink {
			return syscall.EMLINK
		}
		return nil
	}))}, manualTuning), newModel()
	require.NoError(t, errors.Join(m.putCopy(store, 1, chunkSize+1), m.putCopy(store, 2, 10), m.composeCopy(store, 3, 1), m.composeCopy(store, 4, 2, 1, 1)))
	require.NoError(t, m.checkStore(store))
}

func TestReadsRaceCompactionAndConsolidation(t *testing.T) {
	t.Parallel()
	store, m := openTestStore(t, Config{Directory: t.TempDir()}, makeBackgroundTuning()), newModel()
	for sequence := range 200 {
		require.NoError(t, m.putCopy(store, sequence, 3000))
	}
	require.NoError(t, errors.Join(m.putCopy(store, 300, 2*chunkSize+3), m.composeCopy(store, 301, 300, 0, 300, 300)))
	var readers sync.WaitGroup
	var isStopped atomic.Bool
	defer readers.Wait()
	defer isStopped.Store(true)
	for _, sequences := range [][]int{{301}, {0, 40, 80, 120, 160}} {
		readers.Go(func() {
			for i := 0; !isStopped.Load(); i++ {
				actual, err := loadData(store, sequences[i%len(sequences)])
				if !assert.NoError(t, err) || !assert.True(t, bytes.Equal(m.contents[sequences[i%len(sequences)]], actual)) {
					return
				}
			}
		})
	}
	for sequence := range 200 {
		if sequence%40 != 0 {
			require.NoError(t, m.deleteCopies(store, sequence))
		}
	}
	waitUntil(t, "background work is complete", func() bool {
		return len(listFiles(store.fs, store.largeDirectory, "")) == 2*4 && len(listFiles(store.fs, store.segmentDirectory, segmentSuffix)) == 1
	})
}
