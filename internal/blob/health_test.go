package blob

import (
	"context"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestOnlyRepeatedDiskErrorsAreAFailure(t *testing.T) {
	t.Parallel()
	var injected atomic.Value
	injected.Store(syscall.Errno(0))
	store := openTestStore(t, Config{Directory: t.TempDir(), FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if errno := injected.Load().(syscall.Errno); errno != 0 && isWrite(operation) {
			return errno
		}
		return nil
	}))}, manualTuning)
	checkWith := func(errno syscall.Errno) error {
		injected.Store(errno)
		store.health.checkTime = time.Time{}
		store.monitorDisk()
		_, err := store.GetDiskFailure()
		return err
	}
	for _, errno := range []syscall.Errno{0, syscall.ENOSPC, syscall.ENOSPC, syscall.EMFILE, syscall.EMFILE, syscall.EIO, 0, syscall.EIO} {
		require.NoError(t, checkWith(errno))
	}
	require.ErrorIs(t, checkWith(syscall.EROFS), syscall.EROFS)
	require.NoError(t, checkWith(0))
}

func TestHungDiskIsAFailure(t *testing.T) {
	t.Parallel()
	disk, tuning := newBlockingFS(isSync), makeBackgroundTuning()
	defer disk.unblock()
	tuning.stallTimeout = 10 * time.Millisecond
	store := openTestStore(t, Config{FS: disk}, tuning)
	hasFailed := func() bool {
		_, err := store.GetDiskFailure()
		return err != nil
	}
	disk.isEnabled.Store(true)
	waitUntil(t, "the disk has failed", hasFailed)
	disk.unblock()
	waitUntil(t, "the disk works again", func() bool { return !hasFailed() })
}

// A frozen file system blocks every change, and returns from a sync at once.
func TestComposeFailsOnAFrozenFileSystem(t *testing.T) {
	t.Parallel()
	disk, tuning := newBlockingFS(func(operation errorfs.Op) bool { return isWrite(operation) && !isSync(operation) }), manualTuning
	defer disk.unblock()
	tuning.stallTimeout = 200 * time.Millisecond
	c, data := newTestCluster(t, disk, tuning), makeData(1, 2*chunkSize)
	require.NoError(t, storeData(c.east.store, 1, data))
	disk.isEnabled.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	requireCode(t, rpc.NotReady, c.client.Compose(ctx, c.east.id, makeID(2), makeIDs(1), checksum.Compute(data), nil))
}

func TestDamagedHealthFileIsNoDiskFailure(t *testing.T) {
	t.Parallel()
	store := openTestStore(t, Config{Directory: t.TempDir(), FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if filepath.Base(operation.Path) == healthFileName {
			return syscall.EUCLEAN
		}
		return nil
	}))}, manualTuning)
	for range 2 {
		store.monitorDisk()
	}
	_, err := store.GetDiskFailure()
	require.NoError(t, err)
}
