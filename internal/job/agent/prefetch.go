package agent

import (
	"context"
	"os"

	"golang.org/x/sys/unix"
)

// Tasks that start together would each put a whole readahead window into the disk's queue, where no I/O priority
// applies any more, and the store's syncs would wait behind all of them. See journal/writes-beside-jobs.md.

const (
	// maxPrefetchedBytes bounds the files that are read before their task starts.
	maxPrefetchedBytes = 32 << 20
	// Two readers keep the disk busy while one of them opens its next file.
	maxPrefetchCount = 2
	// prefetchStepBytes is what a reader has in the disk's queue beside small writes.
	prefetchStepBytes = 128 << 10
)

var prefetchSlots = make(chan struct{}, maxPrefetchCount)

// prefetchFile reads a file into the page cache, unless it is there or is large. The task and its verification meet
// any error again.
func prefetchFile(ctx context.Context, path string, size int64, hasSmallWrites func() bool) {
	if size > maxPrefetchedBytes || isMostlyCached(path, size) {
		return
	}
	select {
	case prefetchSlots <- struct{}{}:
		defer func() { <-prefetchSlots }()
	case <-ctx.Done():
		return
	}
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	if hasSmallWrites() {
		readInSteps(ctx, file, size)
	} else if sink, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0); err == nil {
		defer sink.Close()
		_, _ = unix.Sendfile(int(sink.Fd()), int(file.Fd()), nil, int(size)) // It copies nothing.
	}
}

// readInSteps reads without readahead, whose window may be megabytes. Reading the last byte of a step waits for it.
func readInSteps(ctx context.Context, file *os.File, size int64) {
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM)
	var lastByte [1]byte
	var err error
	for offset := int64(0); offset < size && err == nil && ctx.Err() == nil; offset += prefetchStepBytes {
		_ = unix.Fadvise(int(file.Fd()), offset, prefetchStepBytes, unix.FADV_WILLNEED)
		_, err = file.ReadAt(lastByte[:], min(offset+prefetchStepBytes, size)-1)
	}
}
