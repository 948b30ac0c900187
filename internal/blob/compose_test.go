package blob

import (
	"errors"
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
			flipBit(t, store.fs, path, 100)
		}
	}
	requireCode(t, rpc.Corrupt, m.composeCopy(store, 100, 1, 2))
	requireCode(t, rpc.Corrupt, m.composeCopy(store, 101, 3))
}
