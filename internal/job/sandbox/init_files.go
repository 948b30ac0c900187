package sandbox

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/checksum"
)

// initChecksum covers the contents of the regular files that Init has left, in the order of their paths.
type initChecksum struct {
	sum uint64
	// maxSize, the disk limit, bounds the bytes read. Only sparse files and hard links can exceed it.
	maxSize int64
}

func (f *JobFiles) recordInitChecksum(ctx context.Context, maxSize int64) error {
	sum, err := f.computeInitChecksum(ctx, maxSize)
	if err != nil {
		return fmt.Errorf("read the init command's files: %w", err)
	}
	f.initChecksum.Store(&initChecksum{sum, maxSize})
	return nil
}

// VerifyInitFiles fails if the files that Init has left have changed since, or cannot be read.
func (f *JobFiles) VerifyInitFiles(ctx context.Context) error {
	expected := f.initChecksum.Load()
	if expected == nil {
		return nil
	}
	sum, err := f.computeInitChecksum(ctx, expected.maxSize)
	if err == nil && sum != expected.sum {
		return fmt.Errorf("the init command's files have checksum %x, expected %x", sum, expected.sum)
	}
	return err
}

// computeInitChecksum omits the files that exceed what remains of maxSize, and those whose mode or path length keeps the node from opening them.
func (f *JobFiles) computeInitChecksum(ctx context.Context, maxSize int64) (uint64, error) {
	writer := &checksumWriter{ctx: ctx, remainingSize: maxSize}
	err := filepath.WalkDir(filepath.Join(f.getDirectory(), initDirectory), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			err = writer.addFile(path)
		}
		if err == nil || errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.ENAMETOOLONG) {
			return ctx.Err()
		}
		return err
	})
	return writer.sum, err
}

// checksumWriter holds the checksum of the bytes written to it. It fails once ctx has ended.
type checksumWriter struct {
	ctx           context.Context
	sum           uint64
	remainingSize int64
}

func (w *checksumWriter) Write(data []byte) (int, error) {
	w.sum = checksum.Update(w.sum, data)
	return len(data), w.ctx.Err()
}

func (w *checksumWriter) addFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() > w.remainingSize {
		return err
	}
	w.remainingSize -= info.Size()
	return errors.Join(copyStream(w, file))
}
