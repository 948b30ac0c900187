package fastpath

// Creating, reading and deleting a named file costs more than a short task's own work. So a file that a
// command redirects to stays in memory, until a process or another file operation could observe the directory.

import (
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/fastpath/interpreter"
	"github.com/mobula-store/mobula/internal/job/sandbox"
)

// noDescriptor is that of the channel of a memoryFile. The channel's Data is the file's content.
const noDescriptor = -1

type memoryFile struct {
	path, name string
	channel    *interpreter.Channel
	flags      int
	isOpen     bool
}

// openMemoryFile returns nil if the file must be opened on disk.
func (e *execution) openMemoryFile(path string, flags int) *interpreter.Channel {
	name := e.GetNewOutputName(path)
	if name == "" || flags&os.O_CREATE == 0 || !e.hasMemoryForFile(1) {
		return nil
	}
	opened := memoryFile{path, name, &interpreter.Channel{Kind: interpreter.OpenFile, Descriptor: noDescriptor}, flags, true}
	index := slices.IndexFunc(e.memoryFiles, func(file memoryFile) bool { return file.name == name })
	switch {
	case index < 0:
		e.memoryFiles = append(e.memoryFiles, opened)
	case e.memoryFiles[index].isOpen:
		return nil
	default:
		if flags&os.O_APPEND != 0 {
			opened.channel.Data = e.memoryFiles[index].channel.Data
		}
		e.memoryFiles[index] = opened
	}
	return opened.channel
}

func (e *execution) hasMemoryForFile(addedSize int) bool {
	total := sandbox.ComputeFileCharge(int64(addedSize))
	for _, file := range e.memoryFiles {
		total += sandbox.ComputeFileCharge(int64(len(file.channel.Data)))
	}
	return total <= e.GetMemoryOutputLimit()
}

// writeFile writes to an OpenFile. If it cannot, the execution is void.
func (e *execution) writeFile(channel *interpreter.Channel, data []byte) {
	if channel.Descriptor == noDescriptor {
		if e.hasMemoryForFile(len(data)) {
			channel.Data = append(channel.Data, data...)
			return
		}
		e.moveFilesToDisk()
	}
	count, _ := unix.Write(channel.Descriptor, data)
	e.requireRerunIf(count != len(data))
}

// closeMemoryFile takes a channel without a descriptor.
func (e *execution) closeMemoryFile(channel *interpreter.Channel) {
	for index := range e.memoryFiles {
		file := &e.memoryFiles[index]
		file.isOpen = file.isOpen && file.channel != channel
	}
}

// moveFilesToDisk voids the execution if it fails.
func (e *execution) moveFilesToDisk() { e.requireRerunIf(!e.tryMoveFilesToDisk()) }

// tryMoveFilesToDisk gives each open one a descriptor at its end, and reports whether it could create them all.
func (e *execution) tryMoveFilesToDisk() bool {
	files := e.memoryFiles
	e.memoryFiles = nil
	for _, file := range files {
		descriptor, err := e.OpenTaskFile(file.path, file.flags)
		if err != nil {
			return false
		}
		file.channel.Descriptor = descriptor
		if e.writeFile(file.channel, file.channel.Data); file.isOpen {
			e.openFiles = append(e.openFiles, descriptor)
		} else {
			unix.Close(descriptor)
		}
		file.channel.Data = nil
	}
	return true
}

// closeFiles follows the command.
func (e *execution) closeFiles() {
	for _, descriptor := range e.openFiles {
		unix.Close(descriptor)
	}
	for _, file := range e.memoryFiles {
		e.requireRerunIf(e.GetNewOutputName(file.path) == "") // Something has used the disk without them.
		e.AddOutputFile(file.name, file.channel.Data)
	}
}
