package agent

import (
	"errors"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckCountsOnlyForTasksThatNeededItBefore(t *testing.T) {
	var registry checkRegistry
	first, releaseFirst := registry.acquire(fileID{1, 2}, verifyChunkSize+1)
	second, releaseSecond := registry.acquire(fileID{1, 2}, verifyChunkSize+1)
	count, errDamage, earlier := 0, errors.New("damage"), time.Now().Add(-time.Hour)
	pass := func() error { count++; return nil }

	require.NoError(t, first.ensureChecked(0, earlier, pass))
	require.NoError(t, second.ensureChecked(0, earlier, pass))
	require.Equal(t, 1, count)
	require.NoError(t, second.ensureChecked(verifyChunkSize, earlier, pass))
	require.Equal(t, 2, count, "another chunk")
	require.ErrorIs(t, second.ensureChecked(0, time.Now(), func() error { return errDamage }), errDamage)
	require.NoError(t, first.ensureChecked(0, earlier, pass))
	require.Equal(t, 3, count, "a failed check counts for no task")
	releaseFirst()
	releaseSecond()
	require.Empty(t, registry.byFile)
}

func TestSharedCopyIsFetchedOnceAndVerified(t *testing.T) {
	var cache copyCache
	key := copyKey{version: "1", isOnDisk: true}
	shared, isNew := cache.acquire(key)
	require.True(t, isNew)
	shared.cancel, shared.file = func() {}, &spool{directory: t.TempDir(), getFreeSize: func() uint64 { return 1 << 40 }}
	for range 3 {
		_, err := io.MultiWriter(shared, shared.file).Write(make([]byte, verifyChunkSize/2-1))
		require.NoError(t, err)
	}
	require.NoError(t, shared.file.finish(0o644))
	close(shared.fetched)
	cache.release(shared)

	again, isNew := cache.acquire(key)
	require.False(t, isNew)
	require.Same(t, shared, again)
	cache.evict(time.Now().Add(time.Hour))
	path, lastSize := shared.file.getFile("").Path, shared.size-verifyChunkSize
	require.NoError(t, shared.Verify(t.Context(), verifyChunkSize, lastSize))
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{1}, verifyChunkSize+5)
	require.NoError(t, errors.Join(err, file.Close()))
	require.NoError(t, shared.Verify(t.Context(), 0, verifyChunkSize))
	require.ErrorIs(t, shared.Verify(t.Context(), verifyChunkSize, lastSize), errCopyChecksum)

	cache.discard(shared)
	_, isNew = cache.acquire(key)
	require.True(t, isNew)
	cache.release(shared)
	require.NoFileExists(t, path)
}
