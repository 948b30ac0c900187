package agent

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestPrefetchReadsOnlyWithASlot(t *testing.T) {
	t.Run("idle disk", func(t *testing.T) { checkPrefetch(t, func() bool { return false }) })
	t.Run("beside writes", func(t *testing.T) { checkPrefetch(t, func() bool { return true }) })
}

func checkPrefetch(t *testing.T, hasSmallWrites func() bool) {
	const size = 2<<20 + 1
	file, err := os.Create(filepath.Join(t.TempDir(), "input"))
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Write(make([]byte, size))
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	if !hasCachestat(file) || isMostlyCached(file.Name(), size) {
		t.Skip("the page cache cannot be emptied and observed")
	}
	for range maxPrefetchCount {
		prefetchSlots <- struct{}{}
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	prefetchFile(ctx, file.Name(), size, hasSmallWrites)
	isCachedWithoutSlot := isMostlyCached(file.Name(), size)
	for range maxPrefetchCount {
		<-prefetchSlots
	}
	require.False(t, isCachedWithoutSlot)
	prefetchFile(t.Context(), file.Name(), size, hasSmallWrites)
	require.True(t, isMostlyCached(file.Name(), size))
}

func hasCachestat(file *os.File) bool {
	return unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &unix.Cachestat_t{}, 0) == nil
}
