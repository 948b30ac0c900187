package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

// A worker is still running when its outputs are collected. So the runner takes them out of its reach, and asks the
// kernel whether any descriptor or mapping can still write to them.

const (
	// workerMemoryPath is a tmpfs, where creating a file takes no lock that other sandboxes share.
	workerMemoryPath = "/mobula/task"
	workerDiskName   = "disk"
	// workerScratchPath is the source of the mount at workerDiskName.
	workerScratchPath = scratchPath + "/worker"
	// maxBatchedFileCount bounds the named files and their directories of one task of a batch.
	maxBatchedFileCount = 256
)

// errNeedsDisk voids a task in memory whose named files cannot travel in its reply.
var errNeedsDisk = errors.New("the task's named files need a disk")

type workerDirectory struct {
	writableDirectory
	path string
}

// workerDirectories hold the outputs of a worker's tasks, and count as its memory and its scratch space.
type workerDirectories struct{ memory, disk workerDirectory }

func (d *workerDirectories) open(w *workspace, setup *sandboxpb.Setup) error {
	d.memory.path, d.memory.kept = workerMemoryPath, []string{workerDiskName}
	d.disk.path = workerMemoryPath + "/" + workerDiskName
	w.workerMemory, w.workerDisk = &d.memory.writableDirectory, &d.disk.writableDirectory
	return runPrivileged(func() error {
		options := fmt.Sprint("mode=755,size=", getBackstop(setup.MemoryLimitBytes))
		return errors.Join(
			unix.Mount("tmpfs", d.memory.path, "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, options),
			os.Mkdir(d.disk.path, directoryMode), os.Mkdir(workerScratchPath, directoryMode),
			bindMount(workerScratchPath, d.disk.path, writableAttributes),
			// The node collects named files from the directory that this covers, which no worker must change meanwhile.
			bindMount(emptyPath, outputPath, readOnlyAttributes),
			// A rename cannot leave a mount, so the runner uses that of the scratch directory.
			d.memory.open(d.memory.path), d.disk.open(workerScratchPath))
	})
}

// clean follows the end of a worker.
func (d *workerDirectories) clean() error {
	return runPrivileged(func() error { return errors.Join(d.memory.clean(), d.disk.clean()) })
}

func newWorkerOutputError(name, format string, arguments ...any) error {
	return taskFailureError{newFailure(api.InvalidOutput, "%.1000s %s", name, fmt.Sprintf(format, arguments...))}
}

// workerOutput is an open regular file, or an empty one if descriptor is -1.
type workerOutput struct {
	descriptor int
	size       int64
}

var noWorkerOutput = workerOutput{descriptor: -1}

func (o workerOutput) close() { closeAll(o.descriptor) }

func (o workerOutput) readAll() ([]byte, error) {
	data := make([]byte, o.size)
	for offset := 0; offset < len(data); {
		count, err := unix.Pread(o.descriptor, data[offset:], int64(offset))
		if count <= 0 {
			return nil, cmp.Or(err, io.ErrUnexpectedEOF)
		}
		offset += count
	}
	return data, nil
}

// openClosedFile opens a regular file that no process has open for writing. description names it in a failure.
func openClosedFile(directory int, name, description string) (_ workerOutput, err error) {
	descriptor, err := unix.Openat(directory, name, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if errors.Is(err, unix.ELOOP) || errors.Is(err, unix.ENXIO) || errors.Is(err, unix.EACCES) {
		return noWorkerOutput, newWorkerOutputError(description, "is no readable regular file")
	} else if err != nil {
		return noWorkerOutput, err
	}
	// The kernel refuses a read lease while any descriptor or mapping can write to the file.
	leaseErr := setLease(descriptor, unix.F_RDLCK)
	var stat unix.Stat_t
	switch err = unix.Fstat(descriptor, &stat); {
	case err != nil:
	case stat.Mode&unix.S_IFMT != unix.S_IFREG:
		err = newWorkerOutputError(description, "is no readable regular file")
	case leaseErr == unix.EAGAIN:
		err = newWorkerOutputError(description, "is still open for writing; a worker must close it before it answers")
	case leaseErr != 0:
		err = fmt.Errorf("a worker needs file leases (sysctl fs.leases-enable): %w", leaseErr)
	default:
		_ = setLease(descriptor, unix.F_UNLCK)
		return workerOutput{descriptor, stat.Size}, nil
	}
	closeAll(descriptor)
	return noWorkerOutput, err
}

// setLease passes the key without which the seccomp filter refuses leases.
func setLease(descriptor, kind int) unix.Errno {
	_, _, errno := unix.RawSyscall6(unix.SYS_FCNTL,
		uintptr(descriptor), unix.F_SETLEASE, uintptr(kind), 0, uintptr(ptraceKey), 0)
	return errno
}

// openOutput returns an empty output if the worker has not created the file.
func (t *workerTask) openOutput() (workerOutput, error) {
	output, err := openClosedFile(t.directory.descriptor, t.getOutputFileName(), "output_file")
	if !errors.Is(err, unix.ENOENT) {
		return output, err
	}
	// Some libraries add an extension to a path, as numpy.save does.
	names, err := listDirectory(t.directory.descriptor)
	for _, name := range names {
		if suffix, isVariant := strings.CutPrefix(name, t.getOutputFileName()); isVariant {
			return output, newWorkerOutputError("output_file", "is missing, and the worker has written its path with %q added",
				suffix)
		}
	}
	return output, err
}

// removeEmptyOutputDirectory reports whether the task has no output directory any more.
func (t *workerTask) removeEmptyOutputDirectory() bool {
	if !t.lacksOutputDirectory {
		err := unix.Unlinkat(t.directory.descriptor, t.getOutputDirectoryName(), unix.AT_REMOVEDIR)
		t.lacksOutputDirectory = err == nil || errors.Is(err, unix.ENOENT)
	}
	return t.lacksOutputDirectory
}

func (t *workerTask) removeOutputDirectory() error {
	if t.removeEmptyOutputDirectory() {
		return nil
	}
	return runPrivileged(func() error {
		// A worker that still writes there may defeat this. The rest then counts against its limits.
		walk := treeWalk{removes: true, root: t.directory.descriptor}
		_ = walk.visit(t.directory.descriptor, []string{t.getOutputDirectoryName()}, 0)
		return nil
	})
}

// outputEntry is a file, a link or any other entry of an output directory that is no directory.
type outputEntry struct {
	parent int
	// path is relative to the output directory.
	name, path string
}

func (e outputEntry) describe() string { return fmt.Sprintf("%q in output_directory", e.path) }

// visitOutputEntries needs capabilities, because the task's own files are stored whatever their modes.
func visitOutputEntries(entry outputEntry, depth int, visit func(outputEntry) error) error {
	directory, err := openDirectory(entry.parent, entry.name)
	switch isFile := errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP); {
	case isFile && depth == 0:
		return newWorkerOutputError("output_directory", "is no directory any more")
	case isFile:
		return visit(entry)
	case err != nil:
		return err
	}
	defer unix.Close(directory)
	if depth > maxDirectoryDepth {
		return newWorkerOutputError(entry.describe(), "lies below more than %d directories", maxDirectoryDepth)
	}
	names, err := listDirectory(directory)
	for index := 0; index < len(names) && err == nil; index++ {
		err = visitOutputEntries(outputEntry{directory, names[index], path.Join(entry.path, names[index])}, depth+1, visit)
	}
	return err
}

func (t *workerTask) visitNamedFiles(visit func(outputEntry) error) error {
	err := runPrivileged(func() error {
		return visitOutputEntries(outputEntry{parent: t.directory.descriptor, name: t.getOutputDirectoryName()}, 0, visit)
	})
	if errors.Is(err, unix.ENOENT) {
		return newWorkerOutputError("output_directory", "has changed after the worker's answer")
	}
	return err
}

// readNamedFiles returns those of a task in memory.
func (t *workerTask) readNamedFiles() (files []*sandboxpb.File, err error) {
	var totalSize int64
	err = t.visitNamedFiles(func(entry outputEntry) error {
		if _, err := unix.Readlinkat(entry.parent, entry.name, make([]byte, 1)); err == nil {
			return errNeedsDisk
		}
		file, err := openClosedFile(entry.parent, entry.name, entry.describe())
		if err != nil {
			return err
		}
		defer file.close()
		if totalSize += file.size; totalSize > MaxProvisionalOutputBytes || len(files) == maxBatchedFileCount {
			return errNeedsDisk
		}
		data, err := file.readAll()
		files = append(files, &sandboxpb.File{Name: []byte(entry.path), Data: data})
		return err
	})
	return files, err
}

// moveNamedFiles moves those of a task on disk to new directories below the output directory of other commands. The
// worker may have a descriptor of its own directories.
func (t *workerTask) moveNamedFiles() error {
	root := t.directory.path + "/" + t.getOutputDirectoryName()
	return t.visitNamedFiles(func(entry outputEntry) error {
		moved := scratchPath + outputPath + "/" + entry.path
		err := cmp.Or(os.MkdirAll(path.Dir(moved), directoryMode),
			unix.Renameat(entry.parent, entry.name, unix.AT_FDCWD, moved))
		if errors.Is(err, unix.ENAMETOOLONG) {
			return newWorkerOutputError(entry.describe(), "has too long a path")
		} else if err != nil {
			return err
		}
		target, err := os.Readlink(moved)
		if err != nil {
			file, err := openClosedFile(unix.AT_FDCWD, moved, entry.describe())
			file.close()
			return err
		}
		if !isInDirectory(target, root) {
			return nil
		}
		target, err = filepath.Rel(path.Dir(root+"/"+entry.path), target)
		return cmp.Or(err, os.Remove(moved), os.Symlink(target, moved))
	})
}
