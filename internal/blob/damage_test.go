package blob

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
)

// findFile returns the only file of store that has suffix.
func findFile(t *testing.T, store *Store, suffix string) string {
	t.Helper()
	paths := listFiles(store.fs, store.fs.PathDir(store.largeDirectory), suffix)
	require.Len(t, paths, 1)
	return paths[0]
}

func resizeFile(t *testing.T, fileSystem vfs.FS, path string, size int) {
	content, err := readFile(fileSystem, path)
	require.NoError(t, err)
	require.NoError(t, replaceFile(fileSystem, "/temporary", path, append(content, make([]byte, max(0, size-len(content)))...)[:size]))
}

func TestStrayFilesAreIgnored(t *testing.T) {
	t.Parallel()
	for _, ending := range []string{".data.md5", ".crc.bak", ".bak.data", " copy.label", ".index.old", ".old.segment", ".segment.bak", ".md5"} {
		memory, m := vfs.NewMem(), newModel()
		store := openTestStore(t, Config{FS: memory}, manualTuning)
		require.NoError(t, errors.Join(m.putCopy(store, 1, chunkSize+1), m.putCopy(store, 2, 100), store.Close()))
		for _, suffix := range []string{dataSuffix, segmentSuffix} {
			path := findFile(t, store, suffix)
			require.NoError(t, vfs.Copy(memory, path, "/stray"+suffix))
		}
		dataPath, segmentPath := findFile(t, store, dataSuffix), findFile(t, store, segmentSuffix)
		require.NoError(t, memory.Rename("/stray"+dataSuffix, strings.TrimSuffix(dataPath, dataSuffix)+ending))
		require.NoError(t, memory.Rename("/stray"+segmentSuffix, strings.TrimSuffix(segmentPath, segmentSuffix)+ending))
		expected := listDataFiles(store)
		require.NoError(t, m.checkRecovery(memory), ending)
		require.Equal(t, expected, listDataFiles(store), ending)
	}
}

func TestCopyWithoutValidCRCsIsRestoredFromItsOwnData(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(vfs.FS, string){
		"missing":        func(memory vfs.FS, path string) { require.NoError(t, memory.Remove(path)) },
		"damaged header": func(memory vfs.FS, path string) { flipBit(t, memory, path, 0) },
		"damaged CRC":    func(memory vfs.FS, path string) { flipBit(t, memory, path, blockFileHeaderSize) },
	} {
		memory, data := vfs.NewMem(), makeData(1, 2*chunkSize)
		store := openTestStore(t, Config{FS: memory}, manualTuning)
		require.NoError(t, errors.Join(storeLabeledData(store, 1, data), store.Close()))
		damage(memory, findFile(t, store, crcSuffix))

		c := newTestCluster(t, memory, manualTuning)
		requireCode(t, rpc.Corrupt, c.east.store.CheckCopy(t.Context(), makeID(1), true))
		require.NoError(t, c.client.Replicate(t.Context(), c.east.id, makeID(1), describeBlob(1, data, c.east, c.west)), name)
		requireStored(t, c.east.store, 1, data)
		_, label, err := c.east.store.ReadHeader(makeID(1))
		require.NoError(t, err)
		require.Equal(t, makeLabel(1), label)
	}
}

func TestComposedCopyWithoutValidCRCsIsRestoredFromItsOwnData(t *testing.T) {
	t.Parallel()
	c, m := newTestCluster(t, vfs.NewMem(), manualTuning), newModel()
	store := c.east.store
	require.NoError(t, errors.Join(m.putCopy(store, 1, 2*chunkSize+1), m.putCopy(store, 2, 7), m.putCopy(store, 3, 9),
		m.composeCopy(store, 100, 2, 1, 3), m.deleteCopies(store, 1, 2, 3)))
	require.False(t, isPlainCopy(t, store, 100))
	for _, path := range listFiles(store.fs, store.largeDirectory, crcSuffix) {
		flipBit(t, store.fs, path, blockFileHeaderSize)
	}
	requireCode(t, rpc.Corrupt, store.CheckCopy(t.Context(), makeID(100), true))
	require.NoError(t, c.client.Replicate(t.Context(), c.east.id, makeID(100), describeBlob(100, m.contents[100], c.east)))
	requireStored(t, store, 100, m.contents[100])
}

func TestDamagedDataIsNotRestoredFromItself(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1000, 2 * chunkSize} {
		c, data := newTestCluster(t, vfs.NewMem(), manualTuning), makeData(1, size)
		require.NoError(t, storeData(c.east.store, 1, data))
		path := findFile(t, c.east.store, map[bool]string{false: segmentSuffix, true: dataSuffix}[size > MaxSmallSize])
		flipBit(t, c.east.store.fs, path, 500)
		requireCode(t, rpc.Corrupt, c.east.store.CheckCopy(t.Context(), makeID(1), true))
		removeParity(t, c.east.store)
		requireCode(t, rpc.Corrupt, c.client.Replicate(t.Context(), c.east.id, makeID(1), describeBlob(1, data, c.east)))
		require.Contains(t, listDataFiles(c.east.store), path)
	}
}

func TestRecoveryKeepsTheIntactOneOfTwoLargeCopies(t *testing.T) {
	t.Parallel()
	for _, isDamaged := range [][2]bool{{false, false}, {true, false}, {false, true}, {true, true}} {
		memory, data := vfs.NewMem(), makeData(1, chunkSize+1)
		store := openTestStore(t, Config{FS: memory}, manualTuning)
		require.NoError(t, storeData(store, 1, data))
		reader, err := store.OpenStream(makeID(1)) // It keeps the files of the replaced copy.
		require.NoError(t, errors.Join(err, storeData(store, 1, data), store.Close()))
		reader.Close()
		paths := listFiles(memory, memoryDirectory, dataSuffix)
		require.Len(t, paths, 2)
		for index, path := range paths {
			if isDamaged[index] {
				flipBit(t, memory, path, 0)
			}
		}
		store = openTestStore(t, Config{FS: memory}, makeBackgroundTuning())
		if isDamaged[0] && isDamaged[1] {
			waitUntil(t, "the damage is found", func() bool { return store.CheckCopy(t.Context(), makeID(1), false) != nil })
			require.NoError(t, store.Close())
			require.Equal(t, paths, listFiles(memory, memoryDirectory, dataSuffix))
			continue
		}
		waitUntil(t, "one copy remains", func() bool { return store.GetStoredBytes() == uint64(len(data)) })
		require.Len(t, listFiles(memory, memoryDirectory, dataSuffix), 1)
		requireStored(t, store, 1, data)
	}
}

func TestTruncatedCopyIsASourceOfRepair(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3*chunkSize - 4096, 3*chunkSize + 1} {
		c, data := newTestCluster(t, vfs.NewMem(), manualTuning), makeData(1, 3*chunkSize)
		stored := c.storeBlob(t, 1, data)
		resizeFile(t, c.east.store.fs, findFile(t, c.east.store, dataSuffix), size)
		flipBit(t, c.west.store.fs, findFile(t, c.west.store, dataSuffix), 0)
		_, err := c.east.store.OpenFile(t.Context(), makeID(1))
		requireCode(t, rpc.Corrupt, err)
		requireCode(t, rpc.Corrupt, c.west.store.CheckCopy(t.Context(), makeID(1), true))
		for _, node := range []testNode{c.west, c.east} {
			require.NoError(t, c.client.Replicate(t.Context(), node.id, makeID(1), stored))
			requireStored(t, node.store, 1, data)
		}
	}
}

// A file system fails every call that names a file with a damaged inode.
func TestDamagedInodeAffectsOnlyItsOwnCopies(t *testing.T) {
	t.Parallel()
	for suffix, damagedSequence := range map[string]int{dataSuffix: 1, crcSuffix: 1, segmentSuffix: 2, indexSuffix: 2, "leftover": 0} {
		for _, errno := range []syscall.Errno{syscall.EBADMSG, syscall.ENOTDIR, syscall.EIO} {
			memory, m := vfs.NewMem(), newModel()
			store := openTestStore(t, Config{FS: memory}, manualTuning)
			require.NoError(t, errors.Join(m.putCopy(store, 1, chunkSize+1), m.putCopy(store, 2, 100), store.Close()))
			require.NoError(t, replaceFile(memory, "/temporary", store.incomingDirectory+"/leftover", nil))
			path := findFile(t, store, suffix)
			store = openTestStore(t, Config{FS: errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Path == path || operation.Kind == errorfs.OpRemoveAll && strings.HasPrefix(path, operation.Path) {
					return errno
				}
				return nil
			}))}, manualTuning)
			for sequence := range m.contents {
				err := store.CheckCopy(t.Context(), makeID(sequence), true)
				require.Equal(t, sequence == damagedSequence, IsDamage(err), "%s, %v: %v", suffix, errno, err)
				require.Equal(t, sequence == damagedSequence, err != nil)
			}
			require.NoError(t, errors.Join(m.putCopy(store, damagedSequence, len(m.contents[damagedSequence])), m.checkStore(store)))
		}
	}
}

func TestLackOfDescriptorsIsNoDamage(t *testing.T) {
	t.Parallel()
	injector := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(errorfs.Op) error { return syscall.EMFILE })}
	store, m := openTestStore(t, Config{FS: errorfs.Wrap(vfs.NewMem(), injector)}, manualTuning), newModel()
	require.NoError(t, errors.Join(m.putCopy(store, 1, chunkSize+1), m.putCopy(store, 2, 100)))
	injector.On()
	for sequence := range m.contents {
		requireCode(t, rpc.NotReady, store.CheckCopy(t.Context(), makeID(sequence), true))
	}
	injector.Off()
	for sequence := range m.contents {
		require.NoError(t, store.CheckCopy(t.Context(), makeID(sequence), true))
	}
}

func TestRecordsOfAnUnlinkedSegmentAreStoredAgain(t *testing.T) {
	t.Parallel()
	for _, isReplaced := range []bool{false, true} {
		directory, m := t.TempDir(), newModel()
		store := openTestStore(t, Config{Directory: directory}, manualTuning)
		require.NoError(t, errors.Join(m.putCopy(store, 1, 100), m.putCopy(store, 2, 100)))
		path := findFile(t, store, segmentSuffix)
		require.NoError(t, os.Remove(path))
		if isReplaced {
			require.NoError(t, os.WriteFile(path, nil, 0o600))
		}
		requireCode(t, rpc.Corrupt, store.CheckCopy(t.Context(), makeID(1), true))
		require.NoError(t, m.putCopy(store, 3, 100))
		require.NoError(t, store.CheckCopy(t.Context(), makeID(3), true))
		store.maintainSegments()
		require.NoError(t, store.Close())
		require.NoError(t, m.checkStore(openTestStore(t, Config{Directory: directory}, manualTuning)))
	}
}

// The page cache may hold intact bytes of a damaged disk, so verification reads no file through it.
func TestVerificationBypassesThePageCache(t *testing.T) {
	t.Parallel()
	var cachedReadCount atomic.Int32
	store, m := openTestStore(t, Config{FS: cachedReadCounter{vfs.Default, &cachedReadCount}, Directory: t.TempDir()}, manualTuning), newModel()
	require.NoError(t, errors.Join(m.putCopy(store, 1, 77), m.putCopy(store, 2, MaxSmallSize), m.putCopy(store, 3, 2*chunkSize+5), m.composeCopy(store, 4, 1, 3, 2)))
	for _, sequence := range []int{3, 4} {
		loaded, err := store.OpenStream(makeID(sequence))
		require.NoError(t, err)
		defer loaded.Close()
	}
	cachedReadCount.Store(0)
	for sequence := range m.contents {
		require.NoError(t, store.CheckCopy(t.Context(), makeID(sequence), true))
	}
	require.Zero(t, cachedReadCount.Load())
}

// cachedReadCounter counts the reads of files on which nobody has tried to set O_DIRECT.
type cachedReadCounter struct {
	vfs.FS
	count *atomic.Int32
}

func (c cachedReadCounter) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(path, options...)
	return &countedFile{File: file, count: c.count}, err
}

type countedFile struct {
	vfs.File
	count    *atomic.Int32
	isDirect bool
}

func (f *countedFile) Fd() uintptr {
	f.isDirect = true
	return f.File.Fd()
}

func (f *countedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if !f.isDirect {
		f.count.Add(1)
	}
	return f.File.ReadAt(buffer, offset)
}

func TestComposeVerifiesSourcesPastThePageCache(t *testing.T) {
	t.Parallel()
	var cachedReadCount atomic.Int32
	store, m := openTestStore(t, Config{FS: cachedReadCounter{vfs.Default, &cachedReadCount}, Directory: t.TempDir()}, manualTuning), newModel()
	require.NoError(t, m.putCopy(store, 1, 2*chunkSize+5))
	loaded, err := store.OpenStream(makeID(1))
	require.NoError(t, err)
	defer loaded.Close()
	cachedReadCount.Store(0)
	require.NoError(t, m.composeCopy(store, 2, 1))
	require.LessOrEqual(t, cachedReadCount.Load(), int32(1), "only the label may be read from the cache")
}

func TestRestartKeepsTheCorruptionOfALargeCopyUntilItVerifies(t *testing.T) {
	t.Parallel()
	config := Config{FS: vfs.NewMem()}
	store := openTestStore(t, config, manualTuning)
	require.NoError(t, storeData(store, 1, makeData(1, 2*chunkSize)))
	path := findFile(t, store, dataSuffix)
	damageCopy := func() {
		flipBit(t, config.FS, path, chunkSize)
		requireCode(t, rpc.Corrupt, store.CheckCopy(t.Context(), makeID(1), true))
	}
	damageCopy()
	require.NoError(t, store.Close())
	store = openTestStore(t, config, manualTuning)
	requireCode(t, rpc.Corrupt, store.CheckCopy(t.Context(), makeID(1), false))

	require.NoError(t, store.Close())
	flipBit(t, config.FS, path, chunkSize)
	store = openTestStore(t, config, manualTuning)
	waitUntil(t, "the copy counts as intact", func() bool { return store.CheckCopy(t.Context(), makeID(1), false) == nil })
	require.Empty(t, listFiles(config.FS, store.largeDirectory, ".corrupt"))

	damageCopy()
	require.NoError(t, store.DeleteCopies(makeIDs(1)))
	waitUntil(t, "the copy's files are removed", func() bool { return len(listFiles(config.FS, store.largeDirectory, "")) == 0 })
}
