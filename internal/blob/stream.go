package blob

import (
	"cmp"
	"context"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/chunkpool"
)

// prefetchChunkCount is the number of chunks that a scan reads ahead.
const prefetchChunkCount = 3

// scanChunks is forEachChunk for bytes that are read once: it reads ahead while consume runs, and bypasses
// the page cache, which costs ten times as much CPU time to fill as the read itself (journal/compose.md).
func (c *largeCopy) scanChunks(ctx context.Context, start, end int64, consume func(chunk []byte, offset int64) error) error {
	return c.scanChunksIn(ctx, directFS{c.store.fs, dataSuffix}, start, end, consume)
}

func (c *largeCopy) scanChunksIn(ctx context.Context, fileSystem vfs.FS, start, end int64, consume func(chunk []byte, offset int64) error) error {
	type pendingRead struct {
		buffer *chunkpool.Buffer
		chunk  []byte
		result chan error
	}
	var queue []pendingRead
	defer func() {
		for _, read := range queue {
			_ = <-read.result //nolint:staticcheck // The scan has already failed.
			read.buffer.Release()
		}
	}()
	for offset, next := start, start; offset < end; offset += chunkSize {
		if c.store.ctx.Err() != nil {
			return errClosed
		}
		for ; next < end && len(queue) <= prefetchChunkCount; next += chunkSize {
			buffer := chunkpool.Allocate()
			read := pendingRead{buffer, buffer.Memory[:min(chunkSize, end-next)], make(chan error, 1)}
			go func(offset int64) { read.result <- c.readAt(fileSystem, read.chunk, offset) }(next)
			queue = append(queue, read)
		}
		read := queue[0]
		queue = queue[1:]
		err := cmp.Or(<-read.result, ctx.Err())
		if err == nil {
			err = consume(read.chunk, offset)
		}
		if read.buffer.Release(); err != nil {
			return err
		}
	}
	return nil
}

// directFS opens the files whose names end in suffix with O_DIRECT.
type directFS struct {
	vfs.FS
	suffix string
}

func (fs directFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(path, options...)
	if err == nil && strings.HasSuffix(path, fs.suffix) && enableDirectIO(file) {
		return directFile{file}, nil
	}
	return file, err
}

type directFile struct{ vfs.File }

func (f directFile) ReadAt(destination []byte, offset int64) (total int, err error) {
	if isAligned(destination) && offset%directIOAlignment == 0 {
		return f.readAligned(destination, offset, len(destination))
	}
	buffer := chunkpool.Allocate()
	defer buffer.Release()
	for total < len(destination) && err == nil {
		position := offset + int64(total)
		skipped := int(position % directIOAlignment)
		end := min(skipped+len(destination)-total, chunkpool.Capacity)
		var count int
		count, err = f.readAligned(buffer.Memory[:roundUp(int64(end), directIOAlignment)], position-int64(skipped), end)
		total += copy(destination[total:], buffer.Memory[skipped:max(count, skipped)])
	}
	return total, err
}

// readAligned succeeds if it has read minCount bytes. After the end of a file, ReadAt continues at an unaligned offset, which O_DIRECT may reject.
func (f directFile) readAligned(buffer []byte, offset int64, minCount int) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if count >= minCount {
		return count, nil
	}
	if count%directIOAlignment != 0 {
		err = io.EOF
	}
	return count, err
}

// Stream is a copy larger than MaxSmallSize, in whatever files it has. It outlives a deletion of the copy until Close.
type Stream struct{ large *largeCopy }

// OpenStream does not wait for a consolidation.
func (s *Store) OpenStream(id *blobpb.WriteID) (*Stream, error) {
	c, err := s.openLargeCopy(makeKey(id))
	if err != nil {
		return nil, err
	}
	return &Stream{c}, nil
}

// GetPlainPath returns the File.Path that OpenFile would return at once, or "" if it would have to wait.
func (s *Stream) GetPlainPath() string {
	if !s.large.isPlain() {
		return ""
	}
	return s.large.path + dataSuffix
}

// CopyTo writes the verified bytes.
func (s *Stream) CopyTo(ctx context.Context, output io.Writer) error {
	return s.large.scanChunks(ctx, 0, s.large.entry.getSize(), func(chunk []byte, _ int64) error {
		_, err := output.Write(chunk)
		return err
	})
}

// Close releases the copy. It is called once, after CopyTo has returned.
func (s *Stream) Close() { s.large.release() }

// VerifyUncached is Verify for a range that starts at a block boundary and that nobody is going to read.
func (f *File) VerifyUncached(ctx context.Context, offset, length int64) error {
	return f.large.scanChunks(ctx, offset, offset+length, func([]byte, int64) error { return nil })
}
