package sandbox

// A task's few small named files travel in its reply, like a short stdout. So the task can be part of a batch, and the
// node touches no file. See journal/file-reservations.md.

import (
	"io"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

// maxSmallOutputBytes bounds the files in one reply. Each entry counts in whole units of minEntryBytes.
const maxSmallOutputBytes = 256 << 10

// ComputeFileCharge returns what a file of size bytes counts against the result of GetMemoryOutputLimit.
func ComputeFileCharge(size int64) int64 {
	return max(1, (size+minEntryBytes-1)/minEntryBytes) * minEntryBytes
}

// GetMemoryOutputLimit returns the bytes of files that are certain to fit in the task's limits and in its reply.
func (e *Execution) GetMemoryOutputLimit() int64 {
	return min(maxSmallOutputBytes, e.setup.DiskLimitBytes/2)
}

// GetNewOutputName returns the name of filePath in the output directory if an executor may keep that file in memory,
// and otherwise "". The task has then created no file on disk.
func (e *Execution) GetNewOutputName(filePath string) string {
	name, isOutput := strings.CutPrefix(filePath, outputPath+"/")
	hasUsedDisk := e.hasNewProcesses || e.hasWrittenFiles
	if !isOutput || hasUsedDisk || strings.Contains(name, "/") || !IsValidPath(name) {
		return ""
	}
	return name
}

// AddOutputFile adds a file that the executor has kept in memory to the end of the task.
func (e *Execution) AddOutputFile(name string, data []byte) {
	e.outputFiles = append(e.outputFiles, &sandboxpb.File{Name: []byte(name), Data: data})
}

// keepsOutputs reports whether the named files of a successful execution count.
func (e *Execution) keepsOutputs() bool {
	return !e.needsRerun && !e.request.IsInit && e.request.Shell == nil
}

// takeSmallOutputs moves the files of a successful task to e.outputFiles, and reports whether it has. It follows
// resolveOutputLinks. The node collects larger ones.
func (e *Execution) takeSmallOutputs() (isTaken bool, _ error) {
	remainingBytes := int64(maxSmallOutputBytes)
	var files []*sandboxpb.File
	readFile := func(entry outputEntry) error {
		descriptor, err := unix.Openat(entry.parent, entry.name, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(descriptor)
		size, err := unix.Seek(descriptor, 0, io.SeekEnd)
		if remainingBytes -= ComputeFileCharge(min(size, maxSmallOutputBytes+1)); remainingBytes < 0 || err != nil {
			return errNeedsDisk
		}
		data, err := workerOutput{descriptor, size}.readAll()
		files = append(files, &sandboxpb.File{Name: []byte(entry.path), Data: data})
		return err
	}
	output := e.workspace.output.descriptor
	err := runPrivileged(func() error {
		// The node meets any other error again.
		if isTaken = visitOutputEntries(outputEntry{parent: output, name: "."}, 0, readFile) == nil; !isTaken {
			return nil
		}
		e.outputFiles = files
		return removeExcept(output, nil)
	})
	return isTaken, err
}
