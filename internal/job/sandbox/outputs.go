package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/mobula-store/mobula/internal/job/inputcheck"
)

// Report is what is known of a task beside its stdout and its failure.
type Report struct {
	// PeakMemoryBytes is the largest process's resident size, or the largest sampled sum of all processes' own memory.
	PeakMemoryBytes int64
	// CPUMicroseconds is the CPU time of the task's programs and of the runner.
	CPUMicroseconds int64
	// StderrSize counts all bytes of stderr. StderrHead and StderrTail are its first and last, and do not overlap.
	StderrSize             int64
	StderrHead, StderrTail []byte
	// Files are the regular files that a successful task left in $MOBULA_OUTPUT_DIR, named by their relative
	// paths. Each has Data, or a Path that lies in Task.FileDirectory and belongs to the caller.
	Files []File
	// FileSize is the sum of their sizes.
	FileSize int64
	// LeftWorkFiles is set if the task left files in its working directory.
	LeftWorkFiles bool
	// IsStartFailure is set if a new worker has failed before it had read the task.
	IsStartFailure bool
	// InputReads, unless nil, cover all that a successful task has read of Task.Input.
	InputReads []inputcheck.Range
}

// collectOutputs moves the output files of the task that just ended. None of its processes is left, so nothing changes the tree.
func (s *Sandbox) collectOutputs(task Task) error {
	root := filepath.Join(s.directory, scratchDirectory, outputPath)
	var err error
	if task.Report != nil && task.FileDirectory != "" {
		err = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			switch name := path[min(len(path), len(root)+1):]; {
			case err != nil:
				return err
			case entry.IsDir():
				return os.Chmod(path, directoryMode)
			case !entry.Type().IsRegular():
				return fmt.Errorf("the runner has left the special file %q", name)
			default:
				info, err := entry.Info()
				if err != nil {
					return err
				}
				task.Report.FileSize += info.Size()
				moved := filepath.Join(task.FileDirectory, s.manager.allocateName())
				task.Report.Files = append(task.Report.Files, File{Name: name, Path: moved})
				// A rename would do nothing for a second hard link of a file.
				return errors.Join(os.Chmod(path, 0o400), os.Link(path, moved))
			}
		})
	}
	return errors.Join(err, removeContents(root))
}
