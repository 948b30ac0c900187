package blob

import (
	"errors"
	"io/fs"
	"slices"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/chunkpool"
	"github.com/mobula-store/mobula/internal/rpc"
)

// A block file is a pair of files. PATH.data holds exactly the bytes. PATH.crc holds a frame
// (segment_index.go) with size[8] checksum[8], followed by the CRC-32C of each block. It may also have PATH.parity (parity.go).
const (
	dataSuffix = ".data"
	crcSuffix  = ".crc"

	blockFileFrame      = 3
	blockFileHeaderSize = frameHeaderSize + 16

	blockSize = 64 << 10
	// chunkSize is the unit of transfers and disk writes.
	chunkSize         = MaxSmallSize
	directIOAlignment = 4096
)

// isAligned reports whether data can take part in direct I/O.
func isAligned(data []byte) bool {
	return (uintptr(len(data))|uintptr(unsafe.Pointer(unsafe.SliceData(data))))%directIOAlignment == 0
}

func roundUp(value, unit int64) int64 { return (value + unit - 1) / unit * unit }

func getCRCOffset(dataOffset int64) int64 { return blockFileHeaderSize + dataOffset/blockSize*4 }

// blockWriter writes a block file. With O_DIRECT it leaves no dirty pages that could
// delay its own fsync or a group commit; without, it paces the kernel's writeback.
type blockWriter struct {
	data, crcs, parity vfs.File
	isDirect           bool
	queue              *diskQueue
}

// openBlockWriter creates the files of path, or opens them and keeps their content.
func (s *Store) openBlockWriter(path string) (*blockWriter, error) {
	data, err := s.fs.OpenReadWrite(path+dataSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	crcs, err := s.fs.OpenReadWrite(path+crcSuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, errors.Join(err, data.Close())
	}
	parity, err := s.fs.OpenReadWrite(path+paritySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, errors.Join(err, data.Close(), crcs.Close())
	}
	return &blockWriter{data, crcs, parity, enableDirectIO(data), s.diskQueue}, nil
}

// writeChunk writes at most chunkSize bytes at a multiple of chunkSize. Calls may be concurrent.
func (w *blockWriter) writeChunk(chunk []byte, offset int64) error {
	crcs := make([]byte, 0, 4*chunkSize/blockSize)
	for block := range slices.Chunk(chunk, blockSize) {
		crcs = littleEndian.AppendUint32(crcs, checksum.ComputeBlock(block))
	}
	if _, err := w.crcs.WriteAt(crcs, getCRCOffset(offset)); err != nil {
		return err
	}
	if err := writeParity(w.parity, chunk, offset); err != nil {
		return err
	}
	if !w.isDirect {
		if _, err := w.data.WriteAt(chunk, offset); err != nil {
			return err
		}
		_, err := w.data.SyncTo(offset + int64(len(chunk)))
		return err
	}
	if !isAligned(chunk) {
		buffer := chunkpool.Allocate()
		defer buffer.Release()
		padded := buffer.Memory[:roundUp(int64(len(chunk)), directIOAlignment)]
		clear(padded[copy(padded, chunk):])
		chunk = padded
	}
	defer w.queue.slots.Release(w.queue.acquireSlots())
	_, err := w.data.WriteAt(chunk, offset)
	return err
}

// finish removes padding and preallocated space, and writes the header.
func (w *blockWriter) finish(size int64, sum uint64) error {
	if err := truncateFile(w.data, size); err != nil {
		return err
	}
	payload := littleEndian.AppendUint64(littleEndian.AppendUint64(nil, uint64(size)), sum)
	_, err := w.crcs.WriteAt(encodeFrame(0, blockFileFrame, payload), 0)
	return err
}

func (w *blockWriter) syncFiles() error {
	var group errgroup.Group
	group.Go(w.crcs.Sync)
	group.Go(w.parity.Sync)
	return errors.Join(w.data.Sync(), group.Wait())
}

// close ignores errors, because only syncFiles establishes durability.
func (w *blockWriter) close() { _, _, _ = w.data.Close(), w.crcs.Close(), w.parity.Close() }

// readBlockFileChecksum validates the header of a finished block file, and returns its checksum.
func readBlockFileChecksum(fileSystem vfs.FS, path string, size int64) (uint64, error) {
	header := make([]byte, blockFileHeaderSize)
	if err := readPathAt(fileSystem, path+crcSuffix, header, 0); err != nil {
		return 0, err
	}
	kind, payload, valid := decodeFrame(header, 0)
	if !valid || kind != blockFileFrame || int64(littleEndian.Uint64(payload)) != size {
		return 0, rpc.Errorf(rpc.Corrupt, "%s has an invalid header", path+crcSuffix)
	}
	return littleEndian.Uint64(payload[8:]), nil
}

func checkDataSize(fileSystem vfs.FS, path string, size int64) error {
	info, err := fileSystem.Stat(path + dataSuffix)
	if err != nil {
		return classifyReadError(path+dataSuffix, err)
	}
	if info.Size() != size {
		return rpc.Errorf(rpc.Corrupt, "%s has size %d, expected %d", path+dataSuffix, info.Size(), size)
	}
	return nil
}

// readBlocks fills destination, of at most chunkSize, with verified bytes of a block file whose blocks end at fileSize.
func readBlocks(fileSystem vfs.FS, path string, fileSize int64, destination []byte, offset int64) error {
	start := offset / blockSize * blockSize
	end := min(roundUp(offset+int64(len(destination)), blockSize), fileSize)
	blocks, hasWholeBlocks := destination, end-start == int64(len(destination))
	if !hasWholeBlocks {
		buffer := chunkpool.Allocate()
		defer buffer.Release()
		blocks = buffer.Memory[:end-start]
	}
	crcs := make([]byte, roundUp(end-start, blockSize)/blockSize*4)
	if err := readPathAt(fileSystem, path+crcSuffix, crcs, getCRCOffset(start)); err != nil {
		return err
	}
	if err := readPathAt(fileSystem, path+dataSuffix, blocks, start); err != nil {
		return err
	}
	for i := 0; i*blockSize < len(blocks); i++ {
		if checksum.ComputeBlock(blocks[i*blockSize:min((i+1)*blockSize, len(blocks))]) != littleEndian.Uint32(crcs[4*i:]) {
			return rpc.Errorf(rpc.Corrupt, "block at offset %d of %s fails its CRC", start+int64(i)*blockSize, path+dataSuffix)
		}
	}
	if !hasWholeBlocks {
		copy(destination, blocks[offset-start:])
	}
	return nil
}

// transferBlockFile applies operation, a link or a rename, to each file.
func transferBlockFile(operation func(source, destination string) error, source, destination string) error {
	if err := operation(source+paritySuffix, destination+paritySuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := operation(source+crcSuffix, destination+crcSuffix); err != nil {
		return err
	}
	return operation(source+dataSuffix, destination+dataSuffix)
}

func (s *Store) removeBlockFile(path string) {
	s.removePaths(path+dataSuffix, path+crcSuffix, path+paritySuffix)
}
