package blob

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/rpc"
)

const testPartSize = 2 * chunkSize

func startPart(store *Store, number, size int) *upload {
	return store.newPartUpload(int64(size), Part{UploadID: "upload", Number: uint32(number)})
}

func (m *model) putPart(store *Store, sequence, number int, data []byte) error {
	return m.recordWrite(sequence, data, func() error {
		u := startPart(store, number, len(data))
		defer u.release()
		if err := u.writeFrom(bytes.NewReader(data), int64(len(data))); err != nil {
			return err
		}
		return u.commit(makeID(sequence), int64(len(data)), checksum.Compute(data), makeLabel(sequence))
	})
}

// putParts stores each part under the sequence that equals its number.
func (m *model) putParts(store *Store, numbers ...int) error {
	var group errgroup.Group
	for _, number := range numbers {
		group.Go(func() error { return m.putPart(store, number, number, makeData(number, testPartSize)) })
	}
	return group.Wait()
}

func isPlainCopy(t *testing.T, store *Store, sequence int) bool {
	c, err := store.openLargeCopy(makeKey(makeID(sequence)))
	require.NoError(t, err)
	defer c.release()
	return c.isPlain()
}

// requireCleanEnd checks all copies, also once they are consolidated, and that their deletion leaves no file.
func (m *model) requireCleanEnd(t *testing.T, store *Store, composed ...int) {
	require.NoError(t, m.checkStore(store))
	for _, sequence := range composed {
		if len(m.contents[sequence]) > MaxSmallSize {
			require.NoError(t, consolidateCopy(store, sequence))
		}
	}
	require.NoError(t, m.checkStore(store))
	for sequence := range m.contents {
		require.NoError(t, m.deleteCopies(store, sequence))
	}
	require.Empty(t, append(listFiles(store.fs, store.largeDirectory, ""), listFiles(store.fs, store.incomingDirectory, "")...))
	require.Empty(t, store.assemblies.open)
	require.Empty(t, store.assemblies.slots)
}

func TestCompletionOfAssembly(t *testing.T) {
	t.Parallel()
	abortPart := func(store *Store, number int) error {
		u := startPart(store, number, testPartSize)
		defer u.release()
		return u.writeChunk(makeData(0, chunkSize), chunkSize)
	}
	// Parts 1, 2 and 4 exist before prepare.
	for name, test := range map[string]struct {
		prepare func(*Store, *model) error
		sources []int
		isPlain bool
	}{
		"equal parts":        {func(s *Store, m *model) error { return m.putParts(s, 3) }, []int{1, 2, 3, 4}, true},
		"small last part":    {func(s *Store, m *model) error { return errors.Join(m.putParts(s, 3), m.putCopy(s, 5, 7)) }, []int{1, 2, 3, 4, 5}, true},
		"relocated part":     {func(s *Store, m *model) error { return m.putCopy(s, 3, testPartSize) }, []int{1, 2, 3, 4}, true},
		"interrupted part":   {func(s *Store, m *model) error { return errors.Join(abortPart(s, 3), m.putParts(s, 3)) }, []int{1, 2, 3, 4}, true},
		"uneven part":        {func(s *Store, m *model) error { return m.putPart(s, 3, 3, makeData(3, testPartSize+1)) }, []int{1, 2, 3, 4}, false},
		"omitted last part":  {func(*Store, *model) error { return nil }, []int{1, 2}, false},
		"omitted first part": {func(s *Store, m *model) error { return m.putParts(s, 3) }, []int{2, 3, 4}, false},
		"larger last part": {func(s *Store, m *model) error {
			return errors.Join(m.putParts(s, 3), m.putPart(s, 5, 5, makeData(5, 3*chunkSize)))
		}, []int{1, 2, 3, 4, 5}, true},
		"resent part": {func(s *Store, m *model) error {
			return errors.Join(m.putParts(s, 3), m.putPart(s, 9, 2, m.contents[2]), m.deleteCopies(s, 2))
		}, []int{1, 9, 3, 4}, true},
		"replaced part": {func(s *Store, m *model) error {
			return errors.Join(m.putParts(s, 3), m.putPart(s, 9, 2, makeData(9, testPartSize)))
		}, []int{1, 9, 3, 4}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store, m := openTestStore(t, Config{Directory: t.TempDir()}, manualTuning), newModel()
			require.NoError(t, errors.Join(m.putParts(store, 1, 2, 4), test.prepare(store, m), m.composeCopy(store, 100, test.sources...)))
			require.Equal(t, test.isPlain, isPlainCopy(t, store, 100))
			// Neither late parts nor another completion may change the first one's file.
			require.NoError(t, errors.Join(m.putPart(store, 50, 3, makeData(50, testPartSize)), m.putPart(store, 51, 5, makeData(51, testPartSize))))
			require.NoError(t, m.composeCopy(store, 101, append(test.sources, 51)...))
			m.requireCleanEnd(t, store, 100, 101)
		})
	}
}

func TestUnfinishedPartCannotChangeCompletedCopy(t *testing.T) {
	t.Parallel()
	store, m := openTestStore(t, Config{FS: vfs.NewMem()}, manualTuning), newModel()
	stalled := startPart(store, 2, testPartSize)
	require.NoError(t, errors.Join(m.putParts(store, 1, 2, 3), m.composeCopy(store, 4, 1, 2, 3)))
	require.NoError(t, stalled.writeChunk(makeData(0, chunkSize), 0))
	stalled.release()
	m.requireCleanEnd(t, store, 4)
}

func TestPartMustHaveItsAnnouncedSize(t *testing.T) {
	t.Parallel()
	store, m, chunk := openTestStore(t, Config{FS: vfs.NewMem()}, manualTuning), newModel(), makeData(0, chunkSize)
	require.NoError(t, m.putParts(store, 2))
	long := startPart(store, 1, testPartSize)
	requireCode(t, rpc.Invalid, long.writeChunk(chunk, testPartSize))
	long.release()
	short := startPart(store, 1, testPartSize)
	require.NoError(t, short.writeChunk(chunk, 0))
	requireCode(t, rpc.Invalid, short.commit(makeID(1), chunkSize, checksum.Compute(chunk), nil))
	short.release()
	m.requireCleanEnd(t, store)
}

func TestPartsAreNotConsolidated(t *testing.T) {
	t.Parallel()
	memory, m := vfs.NewMem(), newModel()
	store := openTestStore(t, Config{FS: memory}, manualTuning)
	require.NoError(t, errors.Join(m.putParts(store, 1), store.Close()))
	store = openTestStore(t, Config{FS: memory}, manualTuning)
	waitUntil(t, "the part is due", store.consolidateNextCopy)
	require.False(t, isPlainCopy(t, store, 1))
	require.NoError(t, errors.Join(m.putParts(store, 2), m.composeCopy(store, 3, 1, 2)))
	require.True(t, isPlainCopy(t, store, 3))
	m.requireCleanEnd(t, store)
}

func TestRandomPartsAndCompletions(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			store, m, random := openTestStore(t, Config{FS: vfs.NewMem()}, manualTuning), newModel(), rand.New(rand.NewPCG(seed, 4))
			sizes := []int{testPartSize, testPartSize, testPartSize, testPartSize, 3 * chunkSize, chunkSize + 9, 100}
			var latest [3]int
			var composed []int
			for sequence := 1; sequence <= 16; sequence++ {
				var sources []int
				for _, part := range latest {
					if part != 0 {
						sources = append(sources, part)
					}
				}
				if len(sources) > 0 && random.IntN(4) == 0 {
					require.NoError(t, m.composeCopy(store, sequence, sources...))
					composed = append(composed, sequence)
					continue
				}
				index := random.IntN(len(latest))
				require.NoError(t, m.putPart(store, sequence, index+1, makeData(2*index+random.IntN(2), sizes[random.IntN(len(sizes))])))
				if random.IntN(2) == 0 {
					require.NoError(t, m.deleteCopies(store, latest[index]))
				}
				latest[index] = sequence
			}
			m.requireCleanEnd(t, store, composed...)
		})
	}
}

// A decoded upload ID aliases the message of a whole chunk, and an abandoned upload keeps its assembly for days.
func TestAssemblyDoesNotRetainTheMessageOfItsFirstChunk(t *testing.T) {
	t.Parallel()
	store := openTestStore(t, Config{FS: vfs.NewMem()}, manualTuning)
	message, err := (&blobpb.ChunkRequest{UploadId: "upload"}).MarshalVT()
	request := &blobpb.ChunkRequest{}
	require.NoError(t, errors.Join(err, request.UnmarshalVTUnsafe(message)))
	u := store.newPartUpload(testPartSize, Part{request.UploadId, 1})
	defer u.release()
	clear(message)
	require.Equal(t, "upload", u.slot.key.uploadID)
}

func TestConsolidationFreesTheAssemblyAsItAdvances(t *testing.T) {
	t.Parallel()
	probe, err := vfs.Default.Create(filepath.Join(t.TempDir(), "probe"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer probe.Close()
	if err := punchHole(probe, 0, blockSize); err != nil {
		t.Skipf("the file system cannot punch holes: %v", err)
	}
	const failedName, openedName = "a completion has failed", "a task has opened a completion"
	for name, keptSequence := range map[string]int{"only user": 0, "a part remains": 1, "another completion remains": 101, failedName: 0, openedName: 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store, m := openTestStore(t, Config{Directory: t.TempDir()}, manualTuning), newModel()
			require.NoError(t, errors.Join(m.putParts(store, 1, 2, 3, 4, 5), m.composeCopy(store, 100, 1, 2, 3, 4), m.composeCopy(store, 101, 1, 3)))
			assembly, err := os.Open(store.assemblies.open[assemblyKey{"upload", testPartSize}].path + dataSuffix)
			require.NoError(t, err)
			defer assembly.Close()
			if name == failedName || name == openedName {
				require.NoError(t, m.composeCopy(store, 102, 1, 2, 3, 4, 5))
				require.True(t, isPlainCopy(t, store, 102))
				if name == openedName {
					file, err := store.OpenFile(t.Context(), makeID(102))
					require.NoError(t, err)
					require.NoError(t, file.Close())
				}
				require.NoError(t, m.deleteCopies(store, 102))
			}
			require.NoError(t, m.deleteCopies(store, slices.DeleteFunc([]int{1, 2, 3, 4, 5, 101}, func(sequence int) bool { return sequence == keptSequence })...))
			c, err := store.openLargeCopy(makeKey(makeID(100)))
			require.NoError(t, err)
			for range 5 {
				_, err := c.advanceConsolidation(t.Context())
				require.NoError(t, errors.Join(err, m.checkStore(store)))
			}
			c.release()
			expected := bytes.Clone(m.contents[100])
			if keptSequence == 0 && name != openedName {
				clear(expected[:5*chunkSize])
			}
			actual, err := io.ReadAll(io.LimitReader(assembly, int64(len(expected))))
			require.NoError(t, err)
			requireSameBytes(t, expected, actual)
			m.requireCleanEnd(t, store, 100)
		})
	}
}
