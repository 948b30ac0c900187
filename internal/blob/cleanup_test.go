package blob

import (
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestScatteredDeletesMakeRoomForALargeCopy(t *testing.T) {
	t.Parallel()
	const capacityBytes, copyCount, copySize = 4 << 20, 1000, 4000
	store, m := openTestStore(t, Config{FS: vfs.NewMem(), CapacityBytes: capacityBytes}, manualTuning), newModel()
	for sequence := range copyCount * 7 / 10 {
		require.NoError(t, m.putCopy(store, sequence, copySize))
		if sequence%5 < 2 {
			require.NoError(t, m.deleteCopies(store, sequence))
		}
	}
	require.False(t, store.space.isLow())
	require.NoError(t, store.Close())
	store = openTestStore(t, Config{FS: store.fs, CapacityBytes: capacityBytes}, makeBackgroundTuning())
	waitUntil(t, "half of the capacity is free", func() bool { return store.GetUsage().FreeBytes >= capacityBytes/2 })
	require.NoError(t, m.checkStore(store))
}

func TestReaderOfADeletedBlobSurvivesTheLossOfItsFirstNode(t *testing.T) {
	t.Parallel()
	c, data := newTestCluster(t, vfs.NewMem(), manualTuning), makeData(1, 4*chunkSize)
	stored := c.storeBlob(t, 1, data)
	reader, err := c.client.OpenReader(t.Context(), stored, 0, stored.Size)
	require.NoError(t, err)
	for _, node := range []testNode{c.east, c.west} {
		waitUntil(t, "the node holds its copy", func() bool { return countOpenCopies(node.store) == 1 })
		require.NoError(t, node.store.DeleteCopies(makeIDs(1)))
	}
	c.east.client.transport.Close()
	actual, err := io.ReadAll(reader)
	require.NoError(t, errors.Join(err, reader.Close()))
	requireSameBytes(t, data, actual)
	waitUntil(t, "the files are removed", func() bool { return len(listDataFiles(c.west.store)) == 0 })
}

// The removal of a directory needs a descriptor.
func TestRemovalIsRetriedAfterALackOfDescriptors(t *testing.T) {
	t.Parallel()
	var lacksDescriptors atomic.Bool
	store, m := openTestStore(t, Config{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if lacksDescriptors.Load() && operation.Kind == errorfs.OpRemoveAll && strings.Contains(operation.Path, "/incoming/") {
			return syscall.EMFILE
		}
		return nil
	}))}, manualTuning), newModel()
	require.NoError(t, errors.Join(m.putCopy(store, 1, chunkSize+1), m.composeCopy(store, 2, 1, 1)))
	lacksDescriptors.Store(true)
	require.NoError(t, m.deleteCopies(store, 1, 2))
	store.maintainSegments()
	require.NotEmpty(t, listDataFiles(store))
	lacksDescriptors.Store(false)
	store.maintainSegments()
	require.Empty(t, listDataFiles(store))
}

// A power loss may keep the removal of the parts and lose every other change that is not synced.
func TestConsolidatedCopyIsDurableBeforeItsPartsAreRemoved(t *testing.T) {
	t.Parallel()
	memory, m, removalCount := vfs.NewCrashableMem(), newModel(), 0
	store := openTestStore(t, Config{FS: errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRemoveAll && strings.Contains(operation.Path, partsSuffix) {
			removalCount++
			clone := memory.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, errors.Join(clone.RemoveAll(operation.Path), m.checkRecovery(clone)), operation.Path)
		}
		return nil
	}))}, manualTuning)
	require.NoError(t, errors.Join(workloads["consolidation"](store, m)...))
	require.Positive(t, removalCount)
}
