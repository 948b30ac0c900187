package blob

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/rpc"
)

// model is what a store's clients know.
type model struct {
	mutex sync.Mutex
	// contents has every copy whose write has started.
	contents map[int][]byte
	// acknowledged has the copies that were stored, and whose deletion has not started.
	acknowledged map[int]bool
}

func newModel() *model { return &model{contents: map[int][]byte{}, acknowledged: map[int]bool{}} }

func (m *model) recordWrite(sequence int, data []byte, write func() error) error {
	m.mutex.Lock()
	m.contents[sequence] = data
	m.mutex.Unlock()
	err := write()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err == nil {
		m.acknowledged[sequence] = true
	}
	return err
}

func (m *model) putCopy(store *Store, sequence, size int) error {
	data := makeData(sequence, size)
	return m.recordWrite(sequence, data, func() error { return storeLabeledData(store, sequence, data) })
}

func (m *model) composeCopy(store *Store, sequence int, sources ...int) error {
	var data []byte
	for _, source := range sources {
		data = append(data, m.contents[source]...)
	}
	return m.recordWrite(sequence, data, func() error {
		return store.compose(context.Background(), &blobpb.ComposeRequest{
			Id: makeID(sequence), Sources: makeIDs(sources...), Checksum: checksum.Compute(data), Label: makeLabel(sequence),
		})
	})
}

func (m *model) deleteCopies(store *Store, sequences ...int) error {
	m.mutex.Lock()
	for _, sequence := range sequences {
		delete(m.acknowledged, sequence)
	}
	m.mutex.Unlock()
	return store.DeleteCopies(makeIDs(sequences...))
}

// checkStore fails if an acknowledged copy is unreadable or any copy has wrong bytes.
func (m *model) checkStore(store *Store) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for sequence, expected := range m.contents {
		actual, err := loadData(store, sequence)
		if err != nil && (m.acknowledged[sequence] || !IsDamage(err)) {
			return fmt.Errorf("copy %d: %w", sequence, err)
		}
		if err == nil && !bytes.Equal(expected, actual) {
			return fmt.Errorf("copy %d has wrong bytes", sequence)
		}
		if _, label, err := store.ReadHeader(makeID(sequence)); m.acknowledged[sequence] && !bytes.Equal(label, makeLabel(sequence)) {
			return errors.Join(fmt.Errorf("copy %d has a wrong label of %d bytes", sequence, len(label)), err)
		}
	}
	return nil
}

// checkRecovery opens fileSystem, resumes consolidation and compaction, and checks the store against the model.
func (m *model) checkRecovery(fileSystem vfs.FS) error {
	store, err := openTunedStore(Config{FS: fileSystem, Directory: memoryDirectory, Logger: slog.New(slog.DiscardHandler)}, manualTuning)
	if err != nil {
		return err
	}
	defer store.Close()
	for k := range maps.Clone(store.consolidationTimes) {
		if err := consolidateCopy(store, int(k.sequence)); err != nil && !IsDamage(err) {
			return err
		}
	}
	if err := store.Compact(context.Background()); err != nil {
		return err
	}
	return m.checkStore(store)
}

func consolidateCopy(store *Store, sequence int) error {
	file, err := store.OpenFile(context.Background(), makeID(sequence))
	if err != nil {
		return err
	}
	return file.Close()
}

// A workload returns the result of each of its operations.
var workloads = map[string]func(*Store, *model) []error{
	"segments": func(store *Store, m *model) (results []error) {
		for sequence := range 12 {
			results = append(results, m.putCopy(store, sequence, sequence*1500))
		}
		return append(results,
			m.putCopy(store, 3, 3*1500),
			m.deleteCopies(store, 1, 2, 6, 11),
			store.Compact(context.Background()),
			m.putCopy(store, 2, 2*1500),
			m.deleteCopies(store, 0, 4),
			store.Compact(context.Background()),
			m.deleteCopies(store, 5),
		)
	},
	"large copies": func(store *Store, m *model) []error {
		return []error{
			m.putCopy(store, 1, chunkSize+100),
			m.putCopy(store, 1, chunkSize+100),
			m.composeCopy(store, 2, 1),
			m.deleteCopies(store, 1),
		}
	},
	"assembly": func(store *Store, m *model) []error {
		return []error{
			m.putPart(store, 2, 2, makeData(2, testPartSize)),
			m.putPart(store, 1, 1, makeData(1, testPartSize)),
			m.putCopy(store, 3, 5000),
			m.composeCopy(store, 4, 1, 2, 3),
			m.deleteCopies(store, 1, 2, 3),
		}
	},
	"consolidation": func(store *Store, m *model) []error {
		return []error{
			m.putCopy(store, 1, chunkSize+100),
			m.putCopy(store, 2, 5000),
			m.composeCopy(store, 3, 2, 1, 2),
			m.deleteCopies(store, 1, 2),
			consolidateCopy(store, 3),
			consolidateCopy(store, 3),
		}
	},
}

func isSync(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
}

func isWrite(operation errorfs.Op) bool {
	return operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose
}

// Power loss before every write and sync, with none, some or all of the unsynced data.
func TestPowerLossAtEachOperation(t *testing.T) {
	t.Parallel()
	for name, workload := range workloads {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			memory, m, random := vfs.NewCrashableMem(), newModel(), rand.New(rand.NewPCG(2, 2))
			var mutex sync.Mutex
			crashCount := 0
			checkCrash := func(operation errorfs.Op) error {
				if !isWrite(operation) {
					return nil
				}
				mutex.Lock()
				defer mutex.Unlock()
				crashCount++
				for _, percent := range []int{0, 50, 100} {
					clone := memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random})
					assert.NoError(t, m.checkRecovery(clone), "crash before %+v with %d%% of unsynced data", operation, percent)
				}
				return nil
			}
			store := openTestStore(t, Config{FS: errorfs.Wrap(memory, errorfs.InjectorFunc(checkCrash))}, manualTuning)
			for _, err := range workload(store, m) {
				require.NoError(t, err)
			}
			require.NoError(t, checkCrash(errorfs.Op{Kind: errorfs.OpFileSync}))
			require.NoError(t, store.Close())
			require.Greater(t, crashCount, 30)
		})
	}
}

// Each write and sync fails once.
func TestErrorAtEachOperation(t *testing.T) {
	t.Parallel()
	for name, workload := range workloads {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for failingIndex, wasInjected := 0, true; wasInjected; failingIndex++ {
				wasInjected = runWithError(t, workload, failingIndex)
				require.True(t, wasInjected || failingIndex > 20)
			}
		})
	}
}

func runWithError(t *testing.T, workload func(*Store, *model) []error, failingIndex int) (wasInjected bool) {
	memory, m := vfs.NewCrashableMem(), newModel()
	var operationCount atomic.Int64
	var failedSyncPath atomic.Value
	injector := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		// Directories are synced again for other entries, and consolidation writes its output again.
		isFinal := strings.HasSuffix(operation.Path, segmentSuffix) || strings.Contains(operation.Path, "incoming")
		assert.False(t, isSync(operation) && isFinal && failedSyncPath.Load() == operation.Path, "sync of %s was retried", operation.Path)
		if !isWrite(operation) || operationCount.Add(1) != int64(failingIndex+1) {
			return nil
		}
		if isSync(operation) {
			failedSyncPath.Store(operation.Path)
			return syscall.EIO
		}
		return syscall.ENOSPC
	})}
	store := openTestStore(t, Config{FS: errorfs.Wrap(memory, injector)}, manualTuning)
	injector.On()
	results := workload(store, m)
	for _, err := range results {
		require.Contains(t, []rpc.Code{rpc.OK, rpc.NotReady, rpc.NoSpace, rpc.Absent}, rpc.GetCode(err), "operation %d: %v", failingIndex, err)
	}
	injector.Off()
	if failedSyncPath.Load() != nil {
		require.True(t, slices.ContainsFunc(results, func(err error) bool { return err != nil }), "failed sync %d was not reported", failingIndex)
	}
	require.NoError(t, m.putCopy(store, 100, 10))
	require.NoError(t, m.checkStore(store), "operation %d", failingIndex)
	require.NoError(t, m.checkRecovery(memory.CrashClone(vfs.CrashCloneCfg{})), "operation %d", failingIndex)
	require.NoError(t, store.Close())
	return operationCount.Load() > int64(failingIndex)
}

// TestRandomOperations runs with background compaction and consolidation, restarts and power loss.
func TestRandomOperations(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, memory, m := rand.New(rand.NewPCG(seed, 3)), vfs.NewCrashableMem(), newModel()
			// Power loss fails every later write, at an arbitrary point of the background work.
			var isPoweredOff atomic.Bool
			openStore := func() *Store {
				isPoweredOff.Store(false)
				return openTestStore(t, Config{FS: errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if isPoweredOff.Load() && isWrite(operation) {
						return errorfs.ErrInjected
					}
					return nil
				}))}, makeBackgroundTuning())
			}
			store := openStore()
			for sequence := range 700 {
				live := slices.Sorted(maps.Keys(m.acknowledged))
				chooseLive := func() int { return live[random.IntN(len(live))] }
				switch choice := random.IntN(200); {
				case choice < 100 || len(live) == 0:
					require.NoError(t, m.putCopy(store, sequence, random.IntN(12000)))
				case choice < 103:
					require.NoError(t, m.putCopy(store, sequence, chunkSize+random.IntN(blockSize)))
				case choice < 113:
					require.NoError(t, m.composeCopy(store, sequence, chooseLive(), live[len(live)-1]))
				case choice < 175:
					deleted := chooseLive()
					require.NoError(t, m.deleteCopies(store, deleted, chooseLive()))
					requireCode(t, rpc.Absent, store.CheckCopy(t.Context(), makeID(deleted), false))
				case choice < 190:
					chosen := chooseLive()
					requireStored(t, store, chosen, m.contents[chosen])
				case choice < 194:
					require.NoError(t, store.Compact(t.Context()))
				case choice < 197:
					copies := store.ListCopies(1, nil, 1000)
					require.NoError(t, store.Close())
					store = openStore()
					require.NoError(t, m.checkStore(store))
					isSmall := func(info CopyInfo) bool { return info.Size <= MaxSmallSize }
					require.Equal(t, countMatches(copies, isSmall), countMatches(store.ListCopies(1, nil, 1000), isSmall), "Close records deletions")
				default:
					isPoweredOff.Store(true)
					_ = store.Close()
					memory = memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 30, RNG: rand.New(rand.NewPCG(seed, uint64(sequence)))})
					store = openStore()
					require.NoError(t, m.checkStore(store))
				}
			}
			require.NoError(t, m.checkStore(store))
			require.NoError(t, m.deleteCopies(store, slices.Collect(maps.Keys(m.contents))...))
			waitUntil(t, "all space is returned", func() bool { return len(listDataFiles(store)) == 0 && store.space.usedBytes.Load() == 0 })
		})
	}
}

func countMatches[Item any](items []Item, matches func(Item) bool) (count int) {
	for _, item := range items {
		if matches(item) {
			count++
		}
	}
	return count
}
