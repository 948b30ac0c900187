package image

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/imagefile"
)

const (
	verifierCount = 4
	// A verifier's own opens cause events. It drains them after drainInterval entries, since their loss means another full verification.
	drainInterval = 1024
	bufferBytes   = 256 << 10
)

// index describes an unpacked tree. A node that cannot decode a stored one unpacks the image again.
type index struct {
	Digest string
	Config imagefile.Config
	// Entries starts with the root, whose path is empty.
	Entries []indexEntry
}

type indexEntry struct {
	Path string
	// Mode is st_mode.
	Mode uint32
	// Size is that of a regular file, or the number of a directory's entries.
	Size int64
	// Checksum covers a regular file's content, or a symbolic link's target.
	Checksum uint64
}

func (e *indexEntry) hasType(fileType uint32) bool { return e.Mode&unix.S_IFMT == fileType }

func (x *index) write(path string) error {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(x); err != nil {
		return err
	}
	return os.WriteFile(path, binary.LittleEndian.AppendUint64(encoded.Bytes(), checksum.Compute(encoded.Bytes())), 0o600)
}

func readIndex(path, digest string) (*index, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, newDamageError(err)
	}
	x, end := &index{}, len(encoded)-8
	isIntact := end >= 0 && binary.LittleEndian.Uint64(encoded[end:]) == checksum.Compute(encoded[:end])
	if !isIntact || gob.NewDecoder(bytes.NewReader(encoded)).Decode(x) != nil || x.Digest != digest {
		return nil, fmt.Errorf("%w: %s is not the index of %s", ErrDamaged, path, digest)
	}
	return x, nil
}

// newDamageError returns an error that says nothing about the files unchanged.
func newDamageError(cause error) error {
	for _, unrelated := range []error{nil, unix.EMFILE, unix.ENFILE, unix.ENOMEM, context.Canceled, context.DeadlineExceeded} {
		if errors.Is(cause, unrelated) {
			return cause
		}
	}
	return fmt.Errorf("%w: %w", ErrDamaged, cause)
}

func (x *index) verifyAll(ctx context.Context, w *watcher, root string, readsContent bool) error {
	positions := make([]int32, len(x.Entries))
	for position := range positions {
		positions[position] = int32(position)
	}
	return x.verifyEntries(ctx, w, root, positions, readsContent)
}

// verifyEntries compares the entries at positions with the tree.
func (x *index) verifyEntries(ctx context.Context, w *watcher, root string, positions []int32, readsContent bool) error {
	if readsContent {
		// With the largest files first, the verifiers end together.
		slices.SortFunc(positions, func(first, second int32) int { return int(x.Entries[second].Size - x.Entries[first].Size) })
	}
	directory, err := unix.Open(root, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return newDamageError(fmt.Errorf("open %s: %w", root, err))
	}
	defer unix.Close(directory)
	var takenCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range min(verifierCount, len(positions)) {
		group.Go(func() error {
			v := verifier{root: directory, readsContent: readsContent, buffer: make([]byte, bufferBytes)}
			for next := takenCount.Add(1); next <= int64(len(positions)); next = takenCount.Add(1) {
				if next%drainInterval == 0 {
					w.drainEvents()
				}
				entry := &x.Entries[positions[next-1]]
				if err := v.verifyEntry(ctx, entry); err != nil {
					return newDamageError(fmt.Errorf("/%s: %w", entry.Path, err))
				}
			}
			return nil
		})
	}
	return group.Wait()
}

type verifier struct {
	root         int
	readsContent bool
	buffer       []byte
}

func (v *verifier) verifyEntry(ctx context.Context, expected *indexEntry) error {
	path := "./" + expected.Path
	var status unix.Stat_t
	if err := errors.Join(ctx.Err(), unix.Fstatat(v.root, path, &status, unix.AT_SYMLINK_NOFOLLOW)); err != nil {
		return err
	}
	// A directory inherits the setgid bit of the data directory.
	actual := indexEntry{Path: expected.Path, Mode: status.Mode &^ unix.S_ISGID}
	var err error
	switch {
	case actual.hasType(unix.S_IFLNK):
		var count int
		if count, err = unix.Readlinkat(v.root, path, v.buffer); err == nil {
			actual.Checksum = checksum.Compute(v.buffer[:count])
		}
	case actual.hasType(unix.S_IFDIR):
		actual.Size, err = v.countEntries(path)
	case actual.hasType(unix.S_IFREG) && v.readsContent:
		actual.Size = status.Size
		actual.Checksum, err = v.computeChecksum(ctx, path)
	case actual.hasType(unix.S_IFREG):
		actual.Size, actual.Checksum = status.Size, expected.Checksum
	}
	if err == nil && actual != *expected {
		return fmt.Errorf("its mode, size and checksum are %o, %d and %x, expected %o, %d and %x",
			actual.Mode, actual.Size, actual.Checksum, expected.Mode, expected.Size, expected.Checksum)
	}
	return err
}

func (v *verifier) countEntries(path string) (int64, error) {
	descriptor, err := unix.Openat(v.root, path, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	directory := os.NewFile(uintptr(descriptor), path)
	defer directory.Close()
	names, err := directory.Readdirnames(0)
	return int64(len(names)), err
}

func (v *verifier) computeChecksum(ctx context.Context, path string) (sum uint64, err error) {
	descriptor, err := unix.Openat(v.root, path, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	file := os.NewFile(uintptr(descriptor), path)
	defer file.Close()
	for ctx.Err() == nil {
		count, err := file.Read(v.buffer)
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return 0, err
		}
		sum = checksum.Update(sum, v.buffer[:count])
	}
	return sum, ctx.Err()
}
