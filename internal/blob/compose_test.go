package blob

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
)

func TestComposeRefusesADamagedSource(t *testing.T) {
	t.Parallel()
	store, m := openTestStore(t, Config{Directory: t.TempDir()}, manualTuning), newModel()
	require.NoError(t, errors.Join(m.putParts(store, 1, 2), m.putCopy(store, 3, testPartSize)))
	paths := listFiles(store.fs, store.largeDirectory, dataSuffix)
	damagedInodes := map[uint64]bool{}
	for _, path := range paths {
		if inode := statInode(store.fs, path).Ino; !damagedInodes[inode] {
			damagedInodes[inode] = true
			require.NoError(t, os.Chmod(path, 0o644))
			flipBit(t, store.fs, path, 100)
		}
	}
	requireCode(t, rpc.Corrupt, m.composeCopy(store, 100, 1, 2))
	requireCode(t, rpc.Corrupt, m.composeCopy(store, 101, 3))
}

func TestLinkedCopiesCountAgainstTheCapacity(t *testing.T) {
	t.Parallel()
	store, m := openTestStore(t, Config{Directory: t.TempDir(), CapacityBytes: 5 * testPartSize / 2}, manualTuning), newModel()
	require.NoError(t, errors.Join(m.putCopy(store, 1, testPartSize), m.composeCopy(store, 2, 1)))
	requireCode(t, rpc.NoSpace, m.composeCopy(store, 3, 1))
	require.NoError(t, m.composeCopy(store, 4, 1, 2), "a completion replaces its parts")
}

func TestRepeatedCompletionLinksTheAssembly(t *testing.T) {
	t.Parallel()
	store, m := openTestStore(t, Config{Directory: t.TempDir()}, manualTuning), newModel()
	require.NoError(t, errors.Join(m.putParts(store, 1, 2), m.putCopy(store, 3, 7), m.putCopy(store, 4, 7)))
	require.NoError(t, errors.Join(m.composeCopy(store, 100, 1, 2, 3), m.deleteCopies(store, 100), m.composeCopy(store, 101, 1, 2, 3), m.composeCopy(store, 102, 1, 2, 4)))
	require.True(t, isPlainCopy(t, store, 101))
	require.False(t, isPlainCopy(t, store, 102))
	m.requireCleanEnd(t, store, 101, 102)
}
