package blob

import (
	"context"
	"io"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/testenv"
)

// badSectorFS fails each read that overlaps the range from start to end of a data or segment file.
type badSectorFS struct {
	vfs.FS
	start, end atomic.Int64
}

type badSectorFile struct {
	vfs.File
	disk *badSectorFS
}

func (d *badSectorFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(path, options...)
	if err == nil && (strings.HasSuffix(path, dataSuffix) || strings.HasSuffix(path, segmentSuffix)) {
		return badSectorFile{file, d}, nil
	}
	return file, err
}

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < f.disk.end.Load() && offset+int64(len(buffer)) > f.disk.start.Load() {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func overwriteRange(t *testing.T, fileSystem vfs.FS, path string, start, end int64) {
	info, err := fileSystem.Stat(path)
	require.NoError(t, err)
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt(makeData(99, int(min(end, info.Size())-start)), start)
	require.NoError(t, err)
}

func findDataFile(t *testing.T, store *Store, size int) string {
	if size > MaxSmallSize {
		return findFile(t, store, dataSuffix)
	}
	return findFile(t, store, segmentSuffix)
}

func TestLastCopyWithBadSectorsIsReplicatedWholeAndStaysFlagged(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 60 {
		size := []int{1, 5000, MaxSmallSize, MaxSmallSize + 1, 2*chunkSize + 70_000}[round%5]
		disk, data := &badSectorFS{FS: vfs.NewMem()}, makeData(round, size)
		store := openTestStore(t, Config{FS: disk}, manualTuning)
		require.NoError(t, storeData(store, 1, data))
		require.NoError(t, store.Close())
		c := newTestCluster(t, disk, manualTuning)
		lastSector := int64(size-1) / sectorSize
		sector := []int64{0, lastSector, min(lastSector, chunkSize/sectorSize-1), random.Int64N(lastSector + 1)}[round%4]
		start, end := sector*sectorSize, (sector+1+random.Int64N(stripeCount))*sectorSize
		if random.IntN(2) == 0 {
			overwriteRange(t, disk, findDataFile(t, c.east.store, size), start, end)
		} else {
			disk.start.Store(start)
			disk.end.Store(end)
		}
		require.NoError(t, c.client.Replicate(t.Context(), c.west.id, makeID(2), describeBlob(1, data, c.east)), round)
		requireStored(t, c.west.store, 2, data)
		requireCode(t, rpc.Corrupt, c.east.store.CheckCopy(t.Context(), makeID(1), false))
	}
}

func TestCorrectionNeverHidesDamageFromATaskThatReadTheFile(t *testing.T) {
	t.Parallel()
	c, data := newTestCluster(t, vfs.NewMem(), manualTuning), makeData(1, 2*chunkSize)
	require.NoError(t, storeData(c.east.store, 1, data))
	file, err := c.east.store.OpenFile(t.Context(), makeID(1))
	require.NoError(t, err)
	defer file.Close()
	flipBit(t, c.east.store.fs, file.Path, blockSize)
	require.NoError(t, readWholeBlob(t.Context(), c, data))
	requireCode(t, rpc.Corrupt, file.Verify(t.Context(), 0, int64(len(data))))
}

func readWholeBlob(ctx context.Context, c testCluster, data []byte) error {
	reader, _, err := c.client.openWithLabel(ctx, describeBlob(1, data, c.east))
	if err != nil {
		return err
	}
	defer reader.Close()
	actual, err := io.ReadAll(reader)
	if err == nil && string(actual) != string(data) {
		panic("a read has returned wrong bytes")
	}
	return err
}

func TestDamageBeyondTheParityIsAnError(t *testing.T) {
	t.Parallel()
	for _, size := range []int{100_000, 2 * chunkSize} {
		for _, damagesParity := range []bool{false, true} {
			c, data := newTestCluster(t, vfs.NewMem(), manualTuning), makeData(1, size)
			store := c.east.store
			require.NoError(t, storeData(store, 1, data))
			store.maintainSegments()
			flipBit(t, store.fs, findDataFile(t, store, size), sectorSize)
			if damagesParity {
				flipBit(t, store.fs, findFile(t, store, paritySuffix), sectorSize+1)
			} else {
				flipBit(t, store.fs, findDataFile(t, store, size), sectorSize+chunkParitySize+1)
			}
			requireCode(t, rpc.Corrupt, readWholeBlob(t.Context(), c, data))
		}
	}
}

func TestCopyWithoutParityGetsItInTheBackground(t *testing.T) {
	t.Parallel()
	for _, size := range []int{100_000, 2*chunkSize + 1} {
		disk, data := vfs.NewMem(), makeData(1, size)
		store := openTestStore(t, Config{FS: disk}, manualTuning)
		require.NoError(t, storeData(store, 1, data))
		require.NoError(t, store.Close())
		require.NoError(t, disk.Remove(findFile(t, store, paritySuffix)))
		c := newTestCluster(t, disk, manualTuning)
		c.east.store.maintainSegments()
		require.NoError(t, c.east.store.CheckCopy(t.Context(), makeID(1), true))
		flipBit(t, disk, findDataFile(t, store, size), int64(size-1))
		require.NoError(t, readWholeBlob(t.Context(), c, data))
	}
}

func TestParityOfTheActiveSegmentFollowsItsRecords(t *testing.T) {
	t.Parallel()
	c, data := newTestCluster(t, vfs.NewMem(), manualTuning), makeData(1, 1000)
	for sequence := 3; sequence > 0; sequence-- {
		require.NoError(t, storeData(c.east.store, sequence, makeData(sequence, len(data))))
		c.east.store.maintainSegments()
	}
	require.NoError(t, storeData(c.east.store, 4, data)) // This lies past the parity, in the same sector.
	flipBit(t, c.east.store.fs, findFile(t, c.east.store, segmentSuffix), 2500)
	require.NoError(t, readWholeBlob(t.Context(), c, data))
	requireCode(t, rpc.Corrupt, c.east.store.CheckCopy(t.Context(), makeID(1), false))
}

func TestParityIsUsedWhileTheOtherCopyDoesNotAnswer(t *testing.T) {
	t.Parallel()
	c, data := newTestCluster(t, vfs.NewMem(), manualTuning), makeData(1, 2*chunkSize)
	blob := c.storeBlob(t, 1, data)
	flipDataBit(t, c.east, 0)
	c.network.Partition([2]string{"east", "west"})
	actual, err := readBlob(t.Context(), c.client, blob, 0, blob.Size)
	require.NoError(t, err)
	requireSameBytes(t, data, actual)
}

func TestParityOfALargeCopySurvivesAPowerLoss(t *testing.T) {
	t.Parallel()
	memory, data := vfs.NewCrashableMem(), makeData(1, 2*chunkSize)
	store := openTestStore(t, Config{FS: memory}, manualTuning)
	require.NoError(t, storeData(store, 1, data))
	disk := memory.CrashClone(vfs.CrashCloneCfg{})
	flipBit(t, disk, findFile(t, store, dataSuffix), blockSize)
	require.NoError(t, readWholeBlob(t.Context(), newTestCluster(t, disk, manualTuning), data))
}

func TestKnownBugDamageBeyondTheParityLosesALastCopy(t *testing.T) {
	t.Parallel()
	c, data := newTestCluster(t, vfs.NewMem(), manualTuning), makeData(1, 2*chunkSize)
	require.NoError(t, storeData(c.east.store, 1, data))
	overwriteRange(t, c.east.store.fs, findFile(t, c.east.store, dataSuffix), 0, chunkParitySize+sectorSize)
	testenv.ExpectBug(t, "N378", readWholeBlob(t.Context(), c, data))
}
