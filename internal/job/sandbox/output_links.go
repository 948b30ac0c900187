package sandbox

// A symbolic link in the output directory is replaced by a copy of what the task could read through it. The runner makes the
// copy in the task's mount namespace, as its user and without capabilities, so no link can reach a file of the node.

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

const (
	// linkCopyPath holds the copies until all are complete, so that each link resolves in the tree that the task has left.
	linkCopyPath = scratchPath + "/links"
	// maxLinkedEntryCount bounds the files and directories that one task's links lead to.
	maxLinkedEntryCount = 100_000
	// linkCopyChunkSize is copied between two checks of the time limit and the node's free space.
	linkCopyChunkSize = 64 << 20
)

// taskFailureError ends the resolution with a failure of the task.
type taskFailureError struct{ failure *sandboxpb.Failure }

func (e taskFailureError) Error() string { return string(e.failure.Message) }

func newInvalidOutputError(name, format string, arguments ...any) error {
	cause := fmt.Sprintf(format, arguments...)
	return taskFailureError{newFailure(api.InvalidOutput, "%.1000q in $MOBULA_OUTPUT_DIR %s", name, cause)}
}

type inodeID struct{ device, number uint64 }

// linkResolver handles the output directory of one task. Names are relative to that directory.
type linkResolver struct {
	workspace *workspace
	setup     *sandboxpb.Setup
	deadline  time.Time

	linkNames []string
	// usedBytes is the task's scratch space, in which each link counts as a file of its own.
	usedBytes  int64
	entryCount int
	// ancestors are the directories that are being copied.
	ancestors []inodeID
}

// resolveOutputLinks leaves only regular files and directories in the output directory, or returns the task's failure.
// It follows the end of all processes of a successful task, and precedes the reset of its directories.
func (e *Execution) resolveOutputLinks() (*sandboxpb.Failure, error) {
	if e.request.IsInit || e.request.Shell != nil || e.workspace.output.isClean() {
		return nil, nil
	}
	setup := e.setup
	deadline := e.watchdog.start.Add(time.Duration(setup.TimeoutNanoseconds))
	r := &linkResolver{workspace: &e.workspace, setup: setup, deadline: deadline}
	err := runPrivileged(r.listLinks)
	if err == nil && len(r.linkNames) > 0 {
		err = r.replaceLinks()
	}
	if failed, isFailure := errors.AsType[taskFailureError](err); isFailure {
		return failed.failure, nil
	}
	if errors.Is(err, unix.ENOSPC) {
		return newScratchFault(unix.ENOSPC), nil
	}
	return nil, err
}

// listLinks needs capabilities, because the task's own files are stored whatever their modes.
func (r *linkResolver) listLinks() error {
	err := r.visitDirectory(r.workspace.output.descriptor, "", 0)
	if err != nil || r.usedBytes == 0 && len(r.linkNames) == 0 {
		return err
	}
	scratchBytes, _ := r.workspace.measureScratch()
	return r.chargeBytes(scratchBytes)
}

func (r *linkResolver) visitDirectory(directory int, directoryName string, depth int) error {
	if depth > maxDirectoryDepth {
		return newInvalidOutputError(directoryName, "lies below more than %d directories", maxDirectoryDepth)
	}
	entries, err := listDirectory(directory)
	for index := 0; index < len(entries) && err == nil; index++ {
		err = r.visitEntry(directory, entries[index], path.Join(directoryName, entries[index]), depth)
	}
	return err
}

func (r *linkResolver) visitEntry(parent int, entry, name string, depth int) error {
	var stat unix.Stat_t
	if err := unix.Fstatat(parent, entry, &stat, unix.AT_SYMLINK_NOFOLLOW); err != nil {
		return err
	}
	switch stat.Mode & unix.S_IFMT {
	case unix.S_IFLNK:
		r.linkNames = append(r.linkNames, name)
	case unix.S_IFREG:
		if stat.Nlink > 1 {
			// measureScratch divides the blocks among the hard links, but each becomes an object.
			r.usedBytes += max(0, stat.Size-stat.Blocks*statBlockBytes/int64(stat.Nlink))
		}
	case unix.S_IFDIR:
		directory, err := openDirectory(parent, entry)
		if err != nil {
			return err
		}
		defer unix.Close(directory)
		return r.visitDirectory(directory, name, depth+1)
	default:
		return newInvalidOutputError(name, "is neither a regular file, a directory nor a symbolic link")
	}
	return nil
}

// chargeBytes fails if the task would exceed a limit with size more bytes.
func (r *linkResolver) chargeBytes(size int64) error {
	if size > r.setup.DiskLimitBytes-r.usedBytes {
		return taskFailureError{newFailure(api.DiskLimitExceeded,
			"task exceeded its disk limit of %s, in which each link in $MOBULA_OUTPUT_DIR counts as a copy",
			formatBytes(r.setup.DiskLimitBytes))}
	}
	if r.usedBytes += size; time.Now().After(r.deadline) {
		return taskFailureError{newFailure(api.Timeout,
			"task exceeded its time limit of %v while its links were being copied", time.Duration(r.setup.TimeoutNanoseconds))}
	}
	return nil
}

func (r *linkResolver) replaceLinks() (err error) {
	copies := writableDirectory{descriptor: -1}
	if err := runPrivileged(func() error {
		return cmp.Or(os.MkdirAll(linkCopyPath, directoryMode), copies.open(linkCopyPath))
	}); err != nil {
		return err
	}
	defer func() {
		if cleanErr := removeExcept(copies.descriptor, nil); cleanErr != nil {
			err = cleanErr
		}
		closeAll(copies.descriptor)
	}()
	for index, name := range r.linkNames {
		if err := r.copyEntry(r.workspace.output.descriptor, name, name, copies.descriptor, strconv.Itoa(index)); err != nil {
			return err
		}
	}
	return runPrivileged(func() error {
		// A rename cannot leave a mount, and outputPath is a bind mount of this directory.
		output, err := openDirectory(unix.AT_FDCWD, scratchPath+outputPath)
		defer closeAll(output)
		for index := 0; index < len(r.linkNames) && err == nil; index++ {
			name := r.linkNames[index]
			err = cmp.Or(unix.Unlinkat(output, name, 0), unix.Renameat(copies.descriptor, strconv.Itoa(index), output, name))
		}
		return err
	})
}

// openLinked follows links as the task would. The magic links and other files of /proc would describe the runner instead.
func openLinked(parent int, entry, name string) (descriptor int, stat unix.Stat_t, err error) {
	how := unix.OpenHow{
		Flags: unix.O_RDONLY | unix.O_NONBLOCK | unix.O_NOCTTY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_MAGICLINKS,
	}
	descriptor, err = unix.Openat2(parent, entry, &how)
	pathErrors := []error{unix.ENOENT, unix.ENOTDIR, unix.EACCES, unix.EPERM, unix.ELOOP, unix.ENAMETOOLONG, unix.ENXIO}
	if slices.Contains(pathErrors, err) {
		return -1, stat, newInvalidOutputError(name, "is a link that the task cannot read through: %v", err)
	} else if err != nil {
		return -1, stat, fmt.Errorf("open output link %q: %w", name, err)
	}
	var fileSystem unix.Statfs_t
	err = cmp.Or(unix.Fstat(descriptor, &stat), unix.Fstatfs(descriptor, &fileSystem))
	isStorable := stat.Mode&unix.S_IFMT == unix.S_IFREG || stat.Mode&unix.S_IFMT == unix.S_IFDIR
	if err == nil && (!isStorable || fileSystem.Type == unix.PROC_SUPER_MAGIC) {
		err = newInvalidOutputError(name, "leads to a special file")
	}
	if err != nil {
		closeAll(descriptor)
	}
	return descriptor, stat, err
}

// copyEntry creates copyName in copyParent with what entry of parent leads to. name is the output file that it stands for.
func (r *linkResolver) copyEntry(parent int, entry, name string, copyParent int, copyName string) error {
	if r.entryCount++; r.entryCount > maxLinkedEntryCount {
		return newInvalidOutputError(name, "exceeds the limit of %d files and directories that links lead to",
			maxLinkedEntryCount)
	}
	source, stat, err := openLinked(parent, entry, name)
	if err != nil {
		return err
	}
	defer unix.Close(source)
	if stat.Mode&unix.S_IFMT == unix.S_IFREG {
		return r.copyFile(source, stat.Size, copyParent, copyName)
	}
	id := inodeID{stat.Dev, stat.Ino}
	if slices.Contains(r.ancestors, id) || len(r.ancestors) == maxDirectoryDepth {
		return newInvalidOutputError(name, "leads to a directory that contains it, or through more than %d directories",
			maxDirectoryDepth)
	}
	r.ancestors = append(r.ancestors, id)
	defer func() { r.ancestors = r.ancestors[:len(r.ancestors)-1] }()
	return r.copyDirectory(source, name, copyParent, copyName)
}

func (r *linkResolver) copyDirectory(source int, name string, copyParent int, copyName string) error {
	if err := cmp.Or(r.chargeBytes(minEntryBytes), unix.Mkdirat(copyParent, copyName, directoryMode)); err != nil {
		return err
	}
	destination, err := openDirectory(copyParent, copyName)
	if err != nil {
		return err
	}
	defer unix.Close(destination)
	entries, err := listDirectory(source)
	for index := 0; index < len(entries) && err == nil; index++ {
		err = r.copyEntry(source, entries[index], path.Join(name, entries[index]), destination, entries[index])
	}
	return err
}

func (r *linkResolver) copyFile(source int, size int64, copyParent int, copyName string) error {
	if err := r.chargeBytes(max(size, minEntryBytes)); err != nil {
		return err
	}
	destination, err := unix.Openat(copyParent, copyName, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o444)
	if err != nil {
		return err
	}
	defer unix.Close(destination)
	for offset := int64(0); offset < size; {
		chunkSize := min(size-offset, linkCopyChunkSize)
		if r.usedBytes > minorScratchBytes && r.workspace.getFreeBytes()-chunkSize < r.setup.ReserveBytes {
			return unix.ENOSPC
		}
		count, err := unix.Sendfile(destination, source, &offset, int(chunkSize))
		if err == nil && count == 0 {
			err = fmt.Errorf("a linked file ended after %d of its %d bytes", offset, size)
		}
		if err = cmp.Or(err, r.chargeBytes(0)); err != nil {
			return err
		}
	}
	return nil
}
