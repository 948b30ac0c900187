package blob

// Verification reads what a restart would find: the files by name, and past the page cache.

import (
	"context"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
)

// verifyRecord reads the record of the small copy e, or of its relocation.
func (s *Store) verifyRecord(ctx context.Context, e entry) error {
	s.mutex.RLock()
	g := s.segments[e.number]
	s.mutex.RUnlock()
	var err error
	if g != nil {
		record := make([]byte, e.getRecordSize())
		if err = readPathAt(s.uncachedFS, g.path+segmentSuffix, record, e.getOffset()); err == nil {
			if _, _, err = g.decodeRecord(e, record); err == nil {
				s.recordVerification(g, e)
				return nil
			}
		}
	}
	s.mutex.RLock()
	isCurrent := s.findCurrent(e) != nil
	s.mutex.RUnlock()
	if !isCurrent {
		return s.CheckCopy(ctx, e.getKey().toWriteID(), true)
	}
	return s.recordCorruption(e, err)
}

// verifyOnDisk reads the header or manifest, the CRCs and the data of a loaded copy.
func (c *largeCopy) verifyOnDisk(ctx context.Context) error {
	return c.scanOnDisk(ctx, func([]byte, int64) error { return nil })
}

// scanOnDisk is verifyOnDisk that passes each verified chunk to consume.
func (c *largeCopy) scanOnDisk(ctx context.Context, consume func(chunk []byte, offset int64) error) (err error) {
	s, size := c.store, c.entry.getSize()
	c.layoutMutex.RLock()
	if c.isComposed {
		_, _, err = s.readManifest(s.uncachedFS, c.path+partsSuffix, size)
	} else if _, err = readBlockFileChecksum(s.uncachedFS, c.path, size); err == nil {
		err = checkDataSize(s.fs, c.path, size)
	}
	c.layoutMutex.RUnlock()
	if err != nil {
		return s.recordCorruption(c.entry, err)
	}
	return c.scanChunksIn(ctx, s.uncachedFS, 0, size, consume)
}

// restoreFromOwnData stores a damaged copy again if its bytes match sum, so that
// only its CRC file or a header was damaged. It reports whether it has.
func (s *Store) restoreFromOwnData(id *blobpb.WriteID, size int64, sum uint64) bool {
	s.mutex.RLock()
	e, err := s.findEntry(makeKey(id))
	g := s.segments[e.number]
	s.mutex.RUnlock()
	if err != nil || e.getSize() != size {
		return false
	}
	var label []byte
	var ranges []io.Reader
	addRange := func(path string, offset, length int64) {
		ranges = append(ranges, io.NewSectionReader(pathReader{s.fs, path}, offset, length))
	}
	switch path := s.getLargePath(e); {
	case !e.isLarge():
		addRange(g.path+segmentSuffix, e.getOffset()+e.getHeaderSize(), size)
	case e.isComposed():
		list, _, err := s.readManifest(s.fs, path+partsSuffix, size)
		if err != nil {
			return false
		}
		for _, x := range list {
			addRange(s.getPartPath(path+partsSuffix, x.part)+dataSuffix, x.offset, x.length)
		}
	default:
		addRange(path+dataSuffix, 0, size)
	}
	if e.isLarge() {
		label, _ = s.readLabelFile(s.getLargePath(e)) // The bytes matter more than their label.
	}
	return s.storeStream(id, io.MultiReader(ranges...), size, sum, label) == nil
}

// pathReader reads a file without holding a descriptor, of which a composed copy could need thousands.
type pathReader struct {
	fileSystem vfs.FS
	path       string
}

func (r pathReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := readPathAt(r.fileSystem, r.path, buffer, offset); err != nil {
		return 0, err
	}
	return len(buffer), nil
}
