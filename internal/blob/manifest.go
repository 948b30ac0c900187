package blob

import (
	"fmt"
	"slices"
	"sort"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mobula-store/mobula/internal/durable"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/rpc"
)

// A manifest is one frame (segment_index.go) with checksum[8], followed
// by part[8] partSize[8] offset[8] length[8] for each extent.
const (
	partsSuffix  = ".parts"
	manifestName = "manifest"

	manifestFrame     = 4
	encodedExtentSize = 32

	// outputPart is the block file that consolidation extends.
	outputPart = 0
)

// extent is a range of a block file in a composed copy's directory.
type extent struct {
	part int64
	// partSize is the end of the part's last verifiable block.
	partSize       int64
	offset, length int64
	// end is the offset in the copy that follows the extent. It is not stored.
	end int64
}

// extents lists a copy's bytes in order. A list is immutable once it is shared.
type extents []extent

func (x extents) getSize() int64 {
	if len(x) == 0 {
		return 0
	}
	return x[len(x)-1].end
}

func (x extents) appendExtent(e extent) extents {
	e.end = x.getSize() + e.length
	return append(x, e)
}

// findExtent returns the index of the extent that contains offset.
func (x extents) findExtent(offset int64) int {
	return sort.Search(len(x), func(i int) bool { return x[i].end > offset })
}

// getConsolidatedSize returns the size of the prefix that is in outputPart.
func (x extents) getConsolidatedSize() int64 {
	if x[0].part != outputPart {
		return 0
	}
	return x[0].length
}

// replacePrefix returns the list in which outputPart holds the first size bytes.
func (x extents) replacePrefix(size int64) extents {
	result := extents{}.appendExtent(extent{part: outputPart, partSize: size, length: size})
	for _, e := range x[x.findExtent(size):] {
		remaining := min(e.length, e.end-size)
		e.offset, e.length = e.offset+e.length-remaining, remaining
		result = result.appendExtent(e)
	}
	return result
}

func (s *Store) getPartPath(directory string, part int64) string {
	return s.fs.PathJoin(directory, strconv.FormatInt(part, 16))
}

// writeManifest makes the manifest and the other entries of directory durable.
func (s *Store) writeManifest(directory string, list extents, sum uint64) error {
	payload := littleEndian.AppendUint64(make([]byte, 0, 8+len(list)*encodedExtentSize), sum)
	for _, e := range list {
		for _, field := range [...]int64{e.part, e.partSize, e.offset, e.length} {
			payload = littleEndian.AppendUint64(payload, uint64(field))
		}
	}
	if err := replaceFile(s.fs, s.makeIncomingPath(), s.fs.PathJoin(directory, manifestName), encodeFrame(0, manifestFrame, payload)); err != nil {
		return err
	}
	return durable.SyncDirectory(s.fs, directory)
}

func (s *Store) readManifest(fileSystem vfs.FS, directory string, size int64) (extents, uint64, error) {
	path := s.fs.PathJoin(directory, manifestName)
	content, err := readFile(fileSystem, path)
	if err != nil {
		return nil, 0, err
	}
	kind, payload, valid := decodeFrame(content, 0)
	if valid && kind > manifestFrame {
		return nil, 0, fmt.Errorf("%w: %s has a frame of kind %d", format.ErrUnsupported, path, kind)
	}
	if !valid || kind != manifestFrame {
		return nil, 0, rpc.Errorf(rpc.Corrupt, "%s fails its CRC", path)
	}
	var list extents
	for row := range slices.Chunk(payload[8:], encodedExtentSize) {
		decodeField := func(i int) int64 { return int64(littleEndian.Uint64(row[8*i:])) }
		list = list.appendExtent(extent{part: decodeField(0), partSize: decodeField(1), offset: decodeField(2), length: decodeField(3)})
	}
	if list.getSize() != size {
		return nil, 0, rpc.Errorf(rpc.Corrupt, "%s lists %d bytes, expected %d", path, list.getSize(), size)
	}
	return list, littleEndian.Uint64(payload), nil
}
