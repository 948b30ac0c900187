package sortedlist

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/checksum"
)

const (
	// A keyFile leaves minFreeSize bytes to the node's other roles, and checks that after each spaceCheckInterval bytes.
	minFreeSize        = 256 << 20
	spaceCheckInterval = 16 << 20
	// A block is read as a whole. It ends at minBlockSize bytes and blockSizeRatio times its separator, which bounds the memory of the blocks.
	minBlockSize   = 8 << 10
	blockSizeRatio = 128
)

// keyFile is a temporary file without a name, which the first appendBytes creates. A crash leaves nothing of it.
type keyFile struct {
	directory         string
	file              *os.File
	size, checkedSize int64
}

// keyBlock locates compressed keys, each of which follows its length.
type keyBlock struct {
	// separator is the shortest start of the block's first key that no earlier key exceeds. That key has firstIndex in its run.
	separator    string
	firstIndex   int
	offset, size int64
	checksum     uint64
}

// runWriter appends sorted keys to a file. It does nothing after an error.
type runWriter struct {
	file    *keyFile
	blocks  []keyBlock
	count   int
	lastKey string
	// block and encoded have the keys that have not been written.
	block   keyBlock
	encoded []byte
	err     error
}

func (w *runWriter) addKey(key string) {
	if len(w.encoded) == 0 {
		size := 0
		for size < len(key) && key[:size] < w.lastKey {
			size++
		}
		w.block = keyBlock{separator: strings.Clone(key[:size]), firstIndex: w.count}
	}
	w.encoded, w.count, w.lastKey = append(binary.BigEndian.AppendUint32(w.encoded, uint32(len(key))), key...), w.count+1, key
	if len(w.encoded) >= max(minBlockSize, blockSizeRatio*len(w.block.separator)) {
		w.writeBlock()
	}
}

func (w *runWriter) writeBlock() {
	if len(w.encoded) > 0 && w.err == nil {
		compressed := s2.Encode(nil, w.encoded)
		w.block.offset, w.block.size, w.block.checksum = w.file.size, int64(len(compressed)), checksum.Update(0, compressed)
		if err := w.file.appendBytes(compressed); err != nil {
			w.err = fmt.Errorf("%w for the disk on which its inputs are sorted: %w", ErrNoRoom, err)
		}
		w.blocks = append(w.blocks, w.block)
	}
	w.encoded = w.encoded[:0]
}

func (f *keyFile) appendBytes(data []byte) (err error) {
	if f.file == nil {
		if f.file, err = os.CreateTemp(f.directory, "listing-"); err != nil {
			return err
		}
		if err := os.Remove(f.file.Name()); err != nil {
			return err
		}
	}
	if f.size += int64(len(data)); f.size > f.checkedSize {
		var fileSystem unix.Statfs_t
		if err := unix.Fstatfs(int(f.file.Fd()), &fileSystem); err != nil {
			return err
		}
		if fileSystem.Bavail*uint64(fileSystem.Bsize) < minFreeSize {
			return fmt.Errorf("the node's data directory has less than %d MiB free", minFreeSize>>20)
		}
		f.checkedSize = f.size + spaceCheckInterval
	}
	_, err = f.file.Write(data)
	return err
}

func (f *keyFile) readBlock(block keyBlock) ([]string, error) {
	compressed := make([]byte, block.size)
	if _, err := f.file.ReadAt(compressed, block.offset); err != nil {
		return nil, err
	}
	if checksum.Update(0, compressed) != block.checksum {
		return nil, errors.New("the temporary file with the keys of the job's inputs fails its checksum")
	}
	encoded, err := s2.Decode(nil, compressed)
	keys, text := make([]string, 0, blockSizeRatio), string(encoded)
	for start := 0; start < len(text); {
		end := start + 4 + int(binary.BigEndian.Uint32(encoded[start:]))
		keys, start = append(keys, text[start+4:end]), end
	}
	return keys, err
}

func (f *keyFile) closeFile() {
	if f.file != nil {
		_ = f.file.Close() // Its content is not needed any more.
	}
}
