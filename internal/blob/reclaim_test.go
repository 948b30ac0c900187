package blob

import (
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/rpc"
)

func measureAllocatedBytes(directory string) (size int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			size += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return size
}

func TestDeletesFreeSpaceOnDiskThatOtherFilesFilled(t *testing.T) {
	for name, test := range map[string]struct {
		copySize   int
		hasBallast bool
	}{"records below a block": {1500, true}, "no ballast": {50_000, false}} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			var limit atomic.Int64
			limit.Store(math.MaxInt64)
			disk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				// The injector does not see an operation's size, so it assumes the largest.
				size := map[errorfs.OpKind]int64{errorfs.OpFileWrite: 1 << 20, errorfs.OpFileWriteAt: 1 << 20, errorfs.OpFilePreallocate: 1 << 40}[operation.Kind]
				if size > 0 && limit.Load() < math.MaxInt64 && measureAllocatedBytes(directory)+size > limit.Load() {
					return syscall.ENOSPC
				}
				return nil
			}))
			tuning := manualTuning
			tuning.segmentSize = 32 << 20
			store := openTestStore(t, Config{FS: disk, Directory: directory}, tuning)
			copyCount := 16 << 20 / test.copySize
			results := make(chan error, copyCount)
			for sequence := range copyCount {
				data := makeData(sequence, test.copySize)
				store.StartPut(makeID(sequence), data, checksum.Compute(data), nil, func(err error) { results <- err })
			}
			for range copyCount {
				require.NoError(t, <-results)
			}
			store.appender.sealActiveSegment()
			if store.maintainSegments(); !test.hasBallast {
				require.NoError(t, os.Remove(store.ballastPath))
			}
			limit.Store(measureAllocatedBytes(directory))
			requireCode(t, rpc.NoSpace, storeData(store, copyCount, []byte("new")))

			for sequence := 0; sequence < copyCount; sequence += 2 {
				require.NoError(t, store.DeleteCopies(makeIDs(sequence)))
			}
			require.NoError(t, store.Compact(t.Context()))
			require.NoError(t, storeData(store, copyCount, []byte("new")))
			require.NoError(t, store.Close())
			require.Less(t, measureAllocatedBytes(directory), int64(9<<20))
			store = openTestStore(t, Config{Directory: directory}, tuning)
			for sequence := 1; sequence < copyCount; sequence += 2 {
				requireStored(t, store, sequence, makeData(sequence, test.copySize))
			}
		})
	}
}
