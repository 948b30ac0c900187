package agent

import (
	"context"
	"os"

	"golang.org/x/sys/unix"
)

// Tasks that start together would each put a whole readahead window into the disk's queue, where no I/O priority
// applies any more, and the store's syncs would wait behind all of them. See journal/streams.md.

const (
	// maxPrefetchedBytes bounds the files that are read before their task starts.
	maxPrefetchedBytes = 32 << 20
	// Two readers keep the disk busy while one of them opens its next file.
	maxPrefetchCount = 2
)

var prefetchSlots = make(chan struct{}, maxPrefetchCount)

// prefetchFile reads a file into the page cache, unless it is there or is large. The task and its verification meet
// any error again.
func prefetchFile(ctx context.Context, path string, size int64) {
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
	sink, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	if err != nil {
		return
	}
	defer sink.Close()
	_, _ = unix.Sendfile(int(sink.Fd()), int(file.Fd()), nil, int(size)) // It copies nothing.
}
