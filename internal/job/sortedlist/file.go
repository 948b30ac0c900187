package table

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
)

// keyFile is a temporary file without a name, which the first appendBlock creates. A crash leaves nothing of it.
type keyFile struct {
	directory         string
	file              *os.File
	size, checkedSize int64
}

// keyBlock locates compressed keys, each of which follows its length.
type keyBlock struct {
	firstKey     string
	offset, size int64
	checksum     uint64
}

// appendBlock writes keys, and appends their block to blocks.
func (f *keyFile) appendBlock(blocks []keyBlock, keys []string) ([]keyBlock, error) {
	var encoded []byte
	for _, key := range keys {
		encoded = append(binary.BigEndian.AppendUint16(encoded, uint16(len(key))), key...)
	}
	compressed := s2.Encode(nil, encoded)
	block := keyBlock{strings.Clone(keys[0]), f.size, int64(len(compressed)), checksum.Update(0, compressed)}
	if err := f.appendBytes(compressed); err != nil {
		return nil, fmt.Errorf("%w: cannot sort the keys of its inputs in a temporary file: %w", ErrUnusable, err)
	}
	return append(blocks, block), nil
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
	keys, text := make([]string, 0, blockKeyCount), string(encoded)
	for start := 0; start < len(text); {
		end := start + 2 + int(binary.BigEndian.Uint16(encoded[start:]))
		keys, start = append(keys, text[start+2:end]), end
	}
	return keys, err
}

func (f *keyFile) closeFile() {
	if f.file != nil {
		_ = f.file.Close() // Its content is not needed any more.
	}
}
