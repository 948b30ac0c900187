package inputcheck

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"os"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/compression"
	"github.com/mobula-store/mobula/internal/compression/gunzip"
)

const (
	// MaxSmallSize bounds the files that are checked without a child process, whose start costs more than their decoding.
	MaxSmallSize = 1 << 20
	// intactAttribute is the extended attribute with the size of a file that is intact. A change of what counts as damage
	// needs a new name. Damage is not kept, because a fault of this copy or of one read can have caused it.
	intactAttribute = "user.mobula.intact.2"
)

// File is one user's handle of a compressed file whose bytes never change.
type File struct {
	format compression.Format
	size   int64
	// The file is data, unless path is set.
	path string
	data []byte
	scan *scan
}

// scan is the sequential check of a file, which all its handles share. It stops when the last one is closed.
type scan struct {
	key inodeKey
	// userCount is guarded by the mutex of scans.
	userCount int

	mutex sync.Mutex
	// cancel is set while the check runs. changed is closed and replaced at each change of the fields below it.
	cancel     context.CancelFunc
	changed    chan struct{}
	intactSize int64
	damage     *Damage
	isComplete bool
	// err is that of the last check, until another starts.
	err error
}

type inodeKey struct{ device, inode uint64 }

// scans holds the files on disk that have a handle.
var scans = struct {
	sync.Mutex
	byInode map[inodeKey]*scan
}{byInode: map[inodeKey]*scan{}}

// NewFile returns nil unless data is compressed.
func NewFile(data []byte) *File {
	format := compression.DetectFormat(data)
	if format == "" {
		return nil
	}
	own := &scan{userCount: 1, changed: make(chan struct{})}
	return &File{format: format, size: int64(len(data)), data: data, scan: own}
}

// OpenFile returns nil if the file is not compressed. path must stay linked until Close.
func OpenFile(path string) (*File, error) {
	handle, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer handle.Close()
	info, err := handle.Stat()
	if err != nil {
		return nil, err
	}
	header, err := io.ReadAll(io.LimitReader(handle, compression.HeaderSize))
	file := &File{format: compression.DetectFormat(header), size: info.Size(), path: path}
	if file.format == "" || err != nil {
		return nil, err
	}
	stat := info.Sys().(*syscall.Stat_t)
	key := inodeKey{stat.Dev, stat.Ino}
	scans.Lock()
	defer scans.Unlock()
	if file.scan = scans.byInode[key]; file.scan == nil {
		file.scan = &scan{key: key, changed: make(chan struct{}), isComplete: isMarkedIntact(path, file.size)}
		scans.byInode[key] = file.scan
	}
	file.scan.userCount++
	return file, nil
}

func isMarkedIntact(path string, size int64) bool {
	value := make([]byte, len("9223372036854775807"))
	count, err := unix.Getxattr(path, intactAttribute, value)
	return err == nil && string(value[:count]) == strconv.FormatInt(size, 10)
}

// Close is called once, after all other calls have returned.
func (f *File) Close() {
	s := f.scan
	scans.Lock()
	defer scans.Unlock()
	if s.userCount--; s.userCount > 0 {
		return
	}
	delete(scans.byInode, s.key)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.cancel != nil {
		s.cancel()
	}
}

// GetSize returns the file's size in bytes.
func (f *File) GetSize() int64 { return f.size }

// IsKnownIntact does not wait.
func (f *File) IsKnownIntact() bool {
	f.scan.mutex.Lock()
	defer f.scan.mutex.Unlock()
	return f.scan.isComplete && f.scan.damage == nil
}

// RecordIntactPrefix takes a size below the Offset of any damage, or that of an intact file, from another decoder of the
// same rules.
func (f *File) RecordIntactPrefix(size int64) {
	if size == f.size && f.path != "" && !f.IsKnownIntact() {
		// After an error, a later task decodes the file again.
		_ = unix.Setxattr(f.path, intactAttribute, strconv.AppendInt(nil, f.size, 10), 0)
	}
	s := f.scan
	s.update(func() { s.intactSize, s.isComplete = max(s.intactSize, size), s.isComplete || size == f.size })
}

// CheckAll returns the file's first damage, or nil.
func (f *File) CheckAll(ctx context.Context) (*Damage, error) {
	return f.waitForScan(ctx, math.MaxInt64)
}

// FindDamage returns the file's damage if a program that has read ranges has met it, and a range that shows that.
// For an intact file it decodes about as much as those ranges cover.
//
// A stream of gzip, bzip2, xz or zstd can be decoded only from its start, so any other read is no attempt to decode it.
func (f *File) FindDamage(ctx context.Context, ranges []Range) (_ *Damage, evidence Range, _ error) {
	prefixSize, others := splitRanges(ranges)
	damage, err := f.waitForScan(ctx, prefixSize)
	switch {
	case err != nil:
		return nil, evidence, err
	case damage != nil && damage.Offset <= prefixSize:
		return damage, Range{damage.Offset - 1, prefixSize}, nil
	case len(others) == 0, !f.format.IsSeekable(), f.IsKnownIntact():
		return nil, evidence, nil
	}
	suspect, err := f.findSuspectRange(ctx, others)
	if suspect == nil || err != nil {
		return nil, evidence, err
	}
	damage, err = f.CheckAll(ctx)
	if damage == nil || damage.Offset > suspect.End+gunzip.MaxBlockBytes {
		return nil, evidence, err
	}
	return damage, *suspect, nil
}

func (f *File) findSuspectRange(ctx context.Context, ranges []Range) (suspect *Range, _ error) {
	handle, err := f.openHandle()
	if err != nil {
		return nil, err
	}
	err = runProcess(ctx, request{Ranges: ranges}, handle, func(next event) {
		if next.SuspectRange != nil {
			suspect = next.SuspectRange
		}
	})
	return suspect, err
}

// waitForScan returns once any damage with an Offset of up to size has been found. It may return later damage too.
func (f *File) waitForScan(ctx context.Context, size int64) (*Damage, error) {
	s := f.scan
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for hasWaited := false; !s.isComplete && s.intactSize < size; hasWaited = true {
		if s.cancel == nil && hasWaited {
			return nil, s.err
		}
		if s.cancel == nil {
			if err := f.startScan(); err != nil {
				return nil, err
			}
		}
		changed := s.changed
		s.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		if s.mutex.Lock(); ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	return s.damage, nil
}

// startScan is called with the scan's mutex. The scan may outlive f, so it uses only descriptors.
func (f *File) startScan() error {
	handle, err := f.openHandle()
	if err != nil {
		return err
	}
	s := f.scan
	var ctx context.Context
	ctx, s.cancel = context.WithCancel(context.Background())
	go func() {
		defer handle.Close()
		damage, err := s.run(ctx, handle, f.size)
		if damage == nil && err == nil {
			// After an error, a later task decodes the file again.
			_ = unix.Fsetxattr(int(handle.Fd()), intactAttribute, strconv.AppendInt(nil, f.size, 10), 0)
		}
		s.update(func() {
			s.cancel()
			s.cancel, s.damage, s.isComplete, s.err = nil, damage, s.isComplete || err == nil, err
		})
	}()
	return nil
}

func (s *scan) run(ctx context.Context, handle *os.File, size int64) (damage *Damage, err error) {
	if size <= MaxSmallSize {
		data := make([]byte, size)
		if _, err := handle.ReadAt(data, 0); err != nil {
			return nil, err
		}
		if damage, err = CheckSmall(data); !errors.Is(err, ErrTooCostly) {
			return damage, err
		}
	}
	duplicate, err := unix.FcntlInt(handle.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	err = runProcess(ctx, request{}, os.NewFile(uintptr(duplicate), handle.Name()), func(next event) {
		if next.Damage != nil {
			damage = next.Damage
		}
		s.update(func() { s.intactSize = max(s.intactSize, next.IntactSize) })
	})
	if err != nil {
		return nil, err
	}
	return damage, nil
}

func (s *scan) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	close(s.changed)
	s.changed = make(chan struct{})
}

// openHandle returns a descriptor that a child process can read.
func (f *File) openHandle() (*os.File, error) {
	if f.path != "" {
		return os.Open(f.path)
	}
	descriptor, err := unix.MemfdCreate("input", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	handle := os.NewFile(uintptr(descriptor), "input")
	if _, err := io.Copy(handle, bytes.NewReader(f.data)); err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	return handle, nil
}
