package agent

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/job/inputcheck"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/job/shuffle"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	verifyChunkSize = 8 << 20
	// verifyLag keeps the verification behind the kernel's readahead window. A read inside that
	// window starts the next one, and the verification would then run ahead of the command.
	verifyLag          = 64 << 20
	verifyPollInterval = 10 * time.Millisecond
	// verifyDelay is about the time that a command needs for verifyLag. One that ends sooner gets only the second check,
	// which then follows its reads as closely as the first would.
	verifyDelay = 250 * time.Millisecond
)

// inputBuffer holds a typical small input, which would otherwise be most of what a task allocates.
type inputBuffer [128 << 10]byte

var inputBuffers = sync.Pool{New: func() any { return new(inputBuffer) }}

// errUnreadable means that this node's copy failed, which says nothing of the other copies.
var errUnreadable = errors.New("the local copy is unreadable")

// findLocalCopy returns the ID of this node's copy of source, or nil.
func (a *Agent) findLocalCopy(source *blobpb.Blob) *blobpb.WriteID {
	index := slices.IndexFunc(source.GetCopies(), func(stored *blobpb.Copy) bool { return stored.Node == uint32(a.self.ID) })
	if index < 0 {
		return nil
	}
	return source.Copies[index].Id
}

// readSmallCopy returns the verified bytes of this node's copy of source. They lie in buffer if that is large enough.
func (a *Agent) readSmallCopy(source *blobpb.Blob, buffer []byte) ([]byte, error) {
	data, err := a.config.Store.ReadSmall(a.findLocalCopy(source), buffer)
	if err == nil && int64(len(data)) != source.Size {
		err = fmt.Errorf("it has %d bytes, expected %d", len(data), source.Size)
	}
	return data, err
}

// openPinned presents a pinned object as a task's file.
func (e *execution) openPinned(pinned *metadatapb.PinnedObject) (sandbox.File, error) {
	if e.needsSharedCopy(pinned) {
		shared, err := e.agent.fetchSharedCopy(e.ctx, e.plan, pinned, pinned.Object.Blob.Size > blob.MaxSmallSize)
		if err != nil {
			return sandbox.File{}, err
		}
		return e.presentSharedCopy(shared, pinned), nil
	}
	file, err := e.openPinnedContent(pinned)
	file.ModifiedUnixMs = pinned.Object.ModifiedUnixMs
	return file, err
}

// openPinnedContent opens this node's copy in place, if there is one.
func (e *execution) openPinnedContent(pinned *metadatapb.PinnedObject) (sandbox.File, error) {
	source, name, store := pinned.Object.Blob, jobplan.GetFileName(pinned.Key), e.agent.config.Store
	id := e.agent.findLocalCopy(source)
	switch {
	case source.GetSize() == 0:
		return sandbox.File{Name: name}, nil
	case id == nil || e.attempt.isRemote:
		file := e.newSpool()
		if err := shuffle.CopyExtentWithinSite(e.ctx, e.agent.config.Objects, shuffle.NewPinnedExtent(e.plan, pinned), file); err != nil {
			return sandbox.File{}, err
		}
		return file.getFile(name), file.finish(0o444)
	case source.Size <= blob.MaxSmallSize:
		buffer := inputBuffers.Get().(*inputBuffer)
		e.cleanups = append(e.cleanups, func() { inputBuffers.Put(buffer) })
		data, err := e.agent.readSmallCopy(source, buffer[:])
		if err != nil {
			return sandbox.File{}, fmt.Errorf("%w: %w", errUnreadable, err)
		}
		return sandbox.File{Name: name, Data: data}, nil
	}
	file, err := store.OpenFile(e.ctx, id)
	if err != nil {
		return sandbox.File{}, fmt.Errorf("%w: %w", errUnreadable, err)
	}
	e.cleanups = append(e.cleanups, func() { _ = file.Close() })
	prefetchFile(e.ctx, file.Path, source.Size, store.HasSmallWrites)
	e.addFileCheck(func(ctx context.Context, commandEnded <-chan struct{}) error {
		if err := e.verifyPinnedFile(ctx, pinned, file, file.Path, commandEnded); err != nil {
			return fmt.Errorf("%w: %w", errUnreadable, err)
		}
		return nil
	})
	return sandbox.File{Name: name, Path: file.Path}, nil
}

// verifiableFile is a stored or a temporary copy.
type verifiableFile interface {
	Verify(ctx context.Context, offset, length int64) error
	VerifyUncached(ctx context.Context, offset, length int64) error
}

// verifyPinnedFile checks what the task may have read of file, which lies at path and is a copy of pinned.
func (e *execution) verifyPinnedFile(
	ctx context.Context, pinned *metadatapb.PinnedObject, file verifiableFile, path string, commandEnded <-chan struct{},
) error {
	isUnread := func(offset, length int64) bool {
		return pinned == e.attempt.task.Input && e.hasSkippedInput(offset, length)
	}
	var stat unix.Stat_t
	if err := unix.Stat(path, &stat); err != nil {
		return err
	}
	size := pinned.Object.Blob.Size
	checks, release := e.agent.checks.acquire(fileID{stat.Dev, stat.Ino}, size)
	defer release()
	return verifyFile(ctx, file, path, size, checks, commandEnded, e.attempt.job.shell.hasTerminal(), isUnread)
}

// hasSkippedInput reports whether the sandbox has observed that no byte of a range of the task's input was read.
func (e *execution) hasSkippedInput(offset, length int64) bool {
	return e.inputReads != nil && !slices.ContainsFunc(e.inputReads, func(read inputcheck.Range) bool {
		return read.Start < offset+length && offset < read.End
	})
}

// verifyFile checks every block of file. It follows the command's reads through the page cache, and checks all
// again when the command has ended, which may have read a block from the disk after its first check. With skipsUnread
// it leaves out the chunks of which the page cache has no trace, so that a terminal's user does not wait for them.
// The second check also leaves out those for which isUnread holds.
func verifyFile(
	ctx context.Context, file verifiableFile, path string, size int64, checks *chunkChecks,
	commandEnded <-chan struct{}, skipsUnread bool, isUnread func(offset, length int64) bool,
) error {
	handle, err := os.Open(path)
	if err != nil {
		return err
	}
	defer handle.Close()
	// since is the start of the task, and then the end of its command.
	since := time.Now()
	verifyChunk := func(offset int64) error {
		length := min(verifyChunkSize, size-offset)
		if mayHaveBeenRead(handle, offset, length) {
			return checks.ensureChecked(offset, since, func() error {
				return runInSlot(ctx, verificationSlots, func() error { return file.Verify(ctx, offset, length) })
			})
		} else if skipsUnread {
			return nil
		}
		return runInSlot(ctx, verificationSlots, func() error { return file.VerifyUncached(ctx, offset, length) })
	}
	select {
	case <-time.After(verifyDelay):
	case <-commandEnded:
	case <-ctx.Done():
	}
	for offset := int64(0); offset < size && err == nil; offset += verifyChunkSize {
		if err = waitUntilCached(ctx, handle, min(offset+verifyChunkSize+verifyLag, size)-1, commandEnded); err == nil && !wait.IsClosed(commandEnded) {
			err = verifyChunk(offset)
		}
	}
	if err == nil {
		err = waitForClose(ctx, commandEnded)
	}
	since = time.Now()
	// The end of the file comes first, because it is the likeliest part to be still cached.
	for offset := (size - 1) / verifyChunkSize * verifyChunkSize; offset >= 0 && err == nil; offset -= verifyChunkSize {
		if !isUnread(offset, verifyChunkSize) {
			err = verifyChunk(offset)
		}
	}
	return err
}

// waitUntilCached waits until the page at offset is in the page cache, or commandEnded is closed.
func waitUntilCached(ctx context.Context, file *os.File, offset int64, commandEnded <-chan struct{}) error {
	for {
		if mayHaveBeenRead(file, offset, 1) {
			return nil
		}
		select {
		case <-time.After(verifyPollInterval):
		case <-commandEnded:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// mayHaveBeenRead reports whether a page of the range is in the page cache or was evicted from it.
// Where the kernel lacks cachestat (before Linux 6.5) or refuses it, the answer is true.
func mayHaveBeenRead(file *os.File, offset, length int64) bool {
	var statistics unix.Cachestat_t
	err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}, &statistics, 0)
	return err != nil || statistics.Cache+statistics.Evicted > 0
}
