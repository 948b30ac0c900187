package tree

import (
	"encoding/binary"
	"errors"
	"io"
	"strings"

	"github.com/mobula-store/mobula/internal/imagefile"
)

// Python uses a .pyc file only if its header has the source's modification time (PEP 552). So a source keeps its
// time exactly where the default time would change that comparison: current bytecode stays current, and stale
// bytecode stays stale.

// bytecodeHeaderSize covers the time, which is at offset 8 after zero flags since Python 3.7, and at offset 4 before.
const bytecodeHeaderSize = 12

// findBytecodeSources adds the sources below directory that must keep their times to sources.
func findBytecodeSources(directory *node, sources map[*inode]bool) error {
	for name, child := range directory.children {
		var err error
		switch {
		case name == "__pycache__":
			for cachedName, bytecode := range child.children {
				err = errors.Join(err, checkBytecode(directory, cachedName, bytecode, sources))
			}
		case child.isDirectory():
			err = findBytecodeSources(child, sources)
		default:
			err = checkBytecode(directory, name, child, sources)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func checkBytecode(sourceDirectory *node, name string, bytecode *node, sources map[*inode]bool) error {
	if !strings.HasSuffix(name, ".pyc") || !bytecode.isRegularFile() || bytecode.size < bytecodeHeaderSize {
		return nil
	}
	module, _, _ := strings.Cut(name, ".")
	source := sourceDirectory.children[module+".py"]
	if !source.isRegularFile() {
		return nil
	}
	content, err := bytecode.open()
	if err != nil {
		return err
	}
	var header [bytecodeHeaderSize]byte
	_, err = io.ReadFull(content, header[:])
	recordedUnix := binary.LittleEndian.Uint32(header[4:])
	if recordedUnix == 0 {
		recordedUnix = binary.LittleEndian.Uint32(header[8:])
	}
	if recordedUnix == uint32(source.modifiedUnix) || recordedUnix == imagefile.DefaultModifiedUnix {
		sources[source.inode] = true
	}
	return errors.Join(err, content.Close())
}
