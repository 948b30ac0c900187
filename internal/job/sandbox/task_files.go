package sandbox

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// taskDirectories hold or lead to the files of a job or a task.
var taskDirectories = []string{workPath, outputPath, inputPath, temporaryPath, "/var/tmp", "/dev", "/proc"}

// IsNodePath reports whether path names a file that the node has installed, and that no task can change.
func IsNodePath(path string) bool {
	return filepath.IsAbs(path) && filepath.Clean(path) == path &&
		!slices.ContainsFunc(taskDirectories, func(directory string) bool { return strings.HasPrefix(path+"/", directory+"/") })
}

// GetProgramName returns the name of the node's file that path leads to, or "".
func GetProgramName(path string) string {
	if resolved, err := filepath.EvalSymlinks(path); err == nil && IsNodePath(resolved) {
		return filepath.Base(resolved)
	}
	return ""
}

// ReadHeader returns the start of an executable file, or "".
func ReadHeader(path string, maxSize int64) string {
	if !isExecutable(path) {
		return ""
	}
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	header, _ := io.ReadAll(io.LimitReader(file, maxSize))
	return string(header)
}

// IsAssetPath reports whether path names an asset, or a file in one. No task can change those.
func (r *Runner) IsAssetPath(path string) bool {
	path = strings.TrimPrefix(strings.TrimPrefix(path, workPath+"/"), "./")
	name, _, _ := strings.Cut(path, "/")
	return filepath.Clean(path) == path && slices.Contains(r.workspace.assets, name)
}

// OpenTaskFile opens a file as the task would. It follows no symbolic link and stays in the
// task's own directories, since /proc and /dev/fd would show the runner and not the task.
func (e *Execution) OpenTaskFile(path string, flags int) (int, error) {
	if !filepath.IsAbs(path) && path != "" {
		path = workPath + "/" + path
	}
	for _, root := range []string{workPath, temporaryPath, outputPath, inputPath} {
		relativePath, isBelow := strings.CutPrefix(path, root+"/")
		if !isBelow || relativePath == "" {
			continue
		}
		if root == inputPath {
			if e.err = e.inputs.present(e.request); e.err != nil {
				return -1, e.err
			}
		}
		// A tool directory may lie in the task's /tmp.
		if tracker := &e.hostPrograms; tracker.root != nil && flags&unix.O_PATH == 0 && tracker.isToolPath(path) {
			tracker.recordOpenedFile(filepath.Clean(path))
		}
		directory, err := unix.Open(root, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		if err != nil {
			return -1, err
		}
		defer closeAll(directory)
		how := unix.OpenHow{Flags: uint64(flags | unix.O_CLOEXEC), Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS}
		if flags&unix.O_CREAT != 0 {
			how.Mode, e.hasWrittenFiles = 0o666, true
		}
		return unix.Openat2(directory, relativePath, &how)
	}
	return -1, unix.EXDEV
}

// OpenStreamedFile is OpenTaskFile for reading, where no process gets the descriptor. It opens an input on disk without
// mounting that, since each unmount waits for two RCU grace periods of the whole machine.
func (e *Execution) OpenStreamedFile(path string) (descriptor int, err error) {
	if path != e.Input.Path || e.Input.Pipe >= 0 || len(e.request.Files) > 0 || e.inputs.isPresented {
		return e.OpenTaskFile(path, unix.O_RDONLY|unix.O_NONBLOCK)
	}
	err = runPrivileged(func() (err error) {
		descriptor, err = openFirstFile(linkedInputPath, string(e.request.InputName))
		return err
	})
	return descriptor, err
}

// OpenInputFile returns a new descriptor of Input.Path. It follows PrepareProcesses.
func (e *Execution) OpenInputFile() (int, error) { return openForReading(e.Input.Path) }

func openForReading(path string) (int, error) {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, &os.PathError{Op: "open", Path: path, Err: err}
	}
	return descriptor, nil
}
