package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/compression"
	"github.com/mobula-store/mobula/internal/job/inputcheck"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/job/shell"
	"github.com/mobula-store/mobula/internal/job/shuffle"
)

// A pipe costs a task most of a core-second for each gigabyte, so a command that only reads stdin gets one in two cases: it would wait
// for the consolidation of a multipart object's parts, or it may stop early, and all of a file would have to be verified. $MOBULA_INPUT_FILE
// is then a sparse placeholder of the right size, and a write lease blocks any open of it. That makes the attempt void, and the job's
// later ones get the real file. See journal/large-inputs.md.

const (
	leasePollInterval = 50 * time.Millisecond
	// minStreamedBytes is the size from which a plain file may be streamed.
	minStreamedBytes = 16 << 20
)

// streamInput sets the task's input, unless the task needs a file or is better served by one.
func (e *execution) streamInput(task *sandbox.Task) (isStreamed bool) {
	j, pinned, command := e.attempt.job, e.attempt.task.Input, e.plan.Stages[0].Commands[0]
	source := pinned.Object.Blob
	id := e.agent.findLocalCopy(source)
	if source.GetSize() <= blob.MaxSmallSize || id == nil || e.attempt.isRemote || j.shell != nil || j.opensInputFile.Load() ||
		e.attempt.findWorker(0) != nil || !shell.ReadsStdinOnce(command) {
		return false
	}
	stream, err := e.agent.config.Store.OpenStream(id)
	if err != nil {
		return false // openPinned meets and reports it.
	}
	e.cleanups = append(e.cleanups, stream.Close)
	if path := stream.GetPlainPath(); path != "" && (source.Size < minStreamedBytes || !shell.MayStopEarly(command) || isMostlyCached(path, source.Size)) {
		return false
	}
	needsCheck, err := e.mayBeDamaged(stream.GetPlainPath())
	if err != nil {
		return false // openPinned meets and reports it.
	}
	placeholder, err := e.createPlaceholder(source.Size)
	if err != nil {
		return false // The kernel or the file system grants no leases.
	}
	reader, writer, err := sandbox.NewStdinPipe()
	if err != nil {
		return false
	}
	e.startInput(func(ctx context.Context, commandEnded <-chan struct{}) error {
		if waitForOpen(ctx, placeholder, commandEnded) {
			j.opensInputFile.Store(true)
			return replacementError{proto.CloneOf(&e.attempt.task)}
		}
		return nil
	})
	task.Input = &sandbox.File{Name: jobplan.GetFileName(pinned.Key), Path: placeholder.Name(), ModifiedUnixMs: pinned.Object.ModifiedUnixMs}
	task.Stdin = reader
	destination := io.Writer(writer)
	if needsCheck {
		// The sandbox counts what the task has read only of a pipe of its own.
		task.Stdin, task.StdinCheck = struct{ io.Reader }{reader}, e.newStdinCheck()
		task.StdinCheck.StartPart(task.InputURL, source.Size)
		destination = io.MultiWriter(task.StdinCheck, writer)
	}
	e.startPipedInput(reader, writer, func(ctx context.Context) error {
		if err := stream.CopyTo(ctx, destination); err != nil {
			return fmt.Errorf("%w: %w", errUnreadable, err)
		}
		return nil
	})
	return true
}

// mayBeDamaged reports whether the task's input needs the check of compressed files. plainPath is empty before its consolidation.
func (e *execution) mayBeDamaged(plainPath string) (bool, error) {
	if e.plan.AllowDamagedInputs {
		return false, nil
	}
	if plainPath != "" {
		file, err := inputcheck.OpenFile(plainPath)
		if file == nil {
			return false, err
		}
		defer file.Close()
		return !file.IsKnownIntact(), nil
	}
	var header bytes.Buffer
	extent := shuffle.NewPinnedExtent(e.plan, e.attempt.task.Input)
	extent.Length = min(extent.Length, compression.HeaderSize)
	err := shuffle.CopyExtent(e.ctx, e.agent.config.Objects, extent, &header)
	return compression.DetectFormat(header.Bytes()) != "", err
}

// isMostlyCached is false where the kernel lacks cachestat.
func isMostlyCached(path string, size int64) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	var statistics unix.Cachestat_t
	err = unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &statistics, 0)
	return err == nil && int64(statistics.Cache)*int64(os.Getpagesize()) > size/2
}

func (e *execution) createPlaceholder(size int64) (*os.File, error) {
	file, err := os.CreateTemp(e.agent.config.Directory, "placeholder-")
	if err != nil {
		return nil, err
	}
	e.cleanups = append(e.cleanups, func() { _, _ = file.Close(), os.Remove(file.Name()) })
	if err := errors.Join(file.Truncate(size), file.Chmod(0o444)); err != nil {
		return nil, err
	}
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		return nil, err
	}
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETOWN, 0) // An open then sends no SIGIO.
	return file, err
}

// waitForOpen reports whether any process has tried to open the placeholder before commandEnded was closed.
func waitForOpen(ctx context.Context, placeholder *os.File, commandEnded <-chan struct{}) bool {
	for hasEnded := false; !hasEnded; {
		select {
		case <-time.After(leasePollInterval):
		case <-commandEnded:
			hasEnded = true
		case <-ctx.Done():
			return false
		}
		if lease, err := unix.FcntlInt(placeholder.Fd(), unix.F_GETLEASE, 0); err != nil || lease != unix.F_WRLCK {
			return true
		}
	}
	return false
}
