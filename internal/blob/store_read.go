package blob

import (
	"context"
	"errors"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/chunkpool"
	"github.com/mobula-store/mobula/internal/rpc"
)

// openCopy is a small copy's verified bytes or a reference to a large copy. It must be released.
type openCopy struct {
	key      key
	size     int64
	checksum uint64
	data     []byte
	// label is that of a small copy. See readLabel.
	label []byte
	large *largeCopy
}

func (s *Store) open(k key) (openCopy, error) { return s.openWithBuffer(k, nil) }

// openIntactBlocks is open for a reader of ranges, to which a truncated copy is still of use.
func (s *Store) openIntactBlocks(k key) (openCopy, error) {
	o, err := s.open(k)
	if rpc.GetCode(err) == rpc.Corrupt {
		if c, loadErr := s.loadLargeCopy(k); loadErr == nil {
			return c.asOpenCopy(), nil
		}
	}
	return o, err
}

// openWithBuffer reads a small copy into buffer, if that has room for its record.
func (s *Store) openWithBuffer(k key, buffer []byte) (openCopy, error) {
	s.mutex.RLock()
	e, err := s.findEntry(k)
	if err != nil {
		s.mutex.RUnlock()
		return openCopy{}, err
	}
	if e.isLarge() {
		s.mutex.RUnlock()
		c, err := s.openLargeCopy(k)
		if err != nil {
			return openCopy{}, err
		}
		return c.asOpenCopy(), nil
	}
	g := s.segments[e.number]
	g.references.Add(1)
	s.mutex.RUnlock()
	defer g.release()
	data, header, err := g.readRecord(e, buffer)
	if err != nil {
		s.mutex.RLock()
		isCurrent := s.findCurrent(e) != nil
		s.mutex.RUnlock()
		if !isCurrent {
			return s.open(k) // reclaimInPlace may have deallocated the record.
		}
	}
	return openCopy{key: k, size: e.getSize(), checksum: header.checksum, data: data, label: header.label}, s.recordCorruption(e, err)
}

func (o openCopy) release() {
	if o.large != nil {
		o.large.release()
	}
}

func checkRange(offset, length, size int64) error {
	if offset < 0 || length < 0 || offset > size || length > size-offset {
		return rpc.Errorf(rpc.Invalid, "range with offset %d and length %d is outside a blob of size %d", offset, length, size)
	}
	return nil
}

// readMode selects how a large copy is read.
type readMode int

const (
	throughCache readMode = iota
	pastCache
	withParity
)

// readRange returns at most chunkSize verified bytes.
func (o openCopy) readRange(offset, length int64, mode readMode) (read chunkpool.Slice, err error) {
	if err := checkRange(offset, length, o.size); err != nil {
		return read, err
	}
	if length > chunkSize {
		return read, rpc.Errorf(rpc.Invalid, "length %d exceeds the limit of one read, %d", length, chunkSize)
	}
	if o.large == nil {
		return chunkpool.Slice{Data: o.data[offset : offset+length]}, nil
	}
	switch read = chunkpool.AllocateSlice(int(length)); mode {
	case throughCache:
		err = o.large.readAt(o.large.store.fs, read.Data, offset)
	case pastCache:
		err = o.large.readAt(directFS{o.large.store.fs, dataSuffix}, read.Data, offset)
	case withParity:
		err = o.large.readCorrected(read.Data, offset)
	}
	if err != nil {
		read.Buffer.Release()
		return chunkpool.Slice{}, err
	}
	return read, nil
}

// readKnownRange reads only the range of a small copy, and checks it against the caller's checksum.
// It returns nil in every other case, and leaves the diagnosis to a read of the whole record.
func (s *Store) readKnownRange(r *blobpb.Range) []byte {
	if r.Checksum == 0 {
		return nil
	}
	s.mutex.RLock()
	e, err := s.findEntry(makeKey(r.Id))
	if err != nil || e.isLarge() || checkRange(r.Offset, r.Length, e.getSize()) != nil {
		s.mutex.RUnlock()
		return nil
	}
	g := s.segments[e.number]
	g.references.Add(1)
	s.mutex.RUnlock()
	defer g.release()
	data := make([]byte, r.Length)
	if readFull(g.file, data, e.getOffset()+e.getHeaderSize()+r.Offset) != nil || checksum.ComputeBlock(data) != r.Checksum {
		return nil
	}
	return data
}

// compareContent returns Corrupt unless the copy was stored with this size and checksum.
func (o openCopy) compareContent(size int64, sum uint64) error {
	if o.size != size {
		return rpc.Errorf(rpc.Corrupt, "copy %v has size %d, expected %d", o.key, o.size, size)
	}
	return compareChecksums(o.key, o.checksum, sum)
}

// ReadSmall returns the verified bytes of a copy of at most MaxSmallSize. They may lie in buffer, which may be nil.
func (s *Store) ReadSmall(id *blobpb.WriteID, buffer []byte) ([]byte, error) {
	o, err := s.openWithBuffer(makeKey(id), buffer)
	if err != nil {
		return nil, err
	}
	defer o.release()
	if o.large != nil {
		return nil, rpc.Errorf(rpc.Invalid, "copy %v has size %d and must be read with OpenFile", o.key, o.size)
	}
	return o.data, nil
}

// findIntactEntry returns the entry of k unless it is recorded as corrupt.
func (s *Store) findIntactEntry(k key) (entry, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	e, err := s.findEntry(k)
	if e.isCorrupt() {
		err = rpc.Errorf(rpc.Corrupt, "copy %v is recorded as corrupt", k)
	}
	return e, err
}

// CheckCopy returns nil, Absent or Corrupt, or another error if it cannot tell.
// With verify it reads every block from the disk, records a damaged copy as corrupt, and renews missing parity.
func (s *Store) CheckCopy(ctx context.Context, id *blobpb.WriteID, verify bool) error {
	k := makeKey(id)
	if e, err := s.findIntactEntry(k); err != nil || !verify && !e.isLarge() {
		return err
	} else if !e.isLarge() {
		return s.verifyRecord(ctx, e)
	}
	o, err := s.open(k)
	if err != nil {
		return err
	}
	defer o.release()
	if !verify || o.large == nil {
		return nil
	}
	isPlain := o.large.isPlain() // The parts of any other copy are temporary.
	return o.large.scanOnDisk(ctx, func(chunk []byte, offset int64) error {
		if isPlain {
			s.refreshParity(o.large.path, chunk, offset)
		}
		return nil
	})
}

// hasCopy reports whether a write of this content to id has already succeeded.
func (s *Store) hasCopy(ctx context.Context, id *blobpb.WriteID, sum uint64) bool {
	if s.CheckCopy(ctx, id, false) != nil {
		return false
	}
	o, err := s.open(makeKey(id))
	defer o.release()
	return err == nil && o.checksum == sum
}

// File is a copy larger than MaxSmallSize as one plain file. It outlives a deletion of the copy until Close.
type File struct {
	// Path holds exactly the blob's bytes. It may be hard-linked, and never written.
	Path  string
	large *largeCopy
}

var errFileClosed = errors.New("blob file is closed")

// OpenFile waits, if necessary, until a composed copy has been consolidated into one file.
func (s *Store) OpenFile(ctx context.Context, id *blobpb.WriteID) (*File, error) {
	c, err := s.openLargeCopy(makeKey(id))
	if err != nil {
		return nil, err
	}
	for done := false; !done; {
		if done, err = c.advanceConsolidation(ctx); err != nil {
			c.release()
			return nil, err
		}
	}
	if inode := statInode(s.fs, c.path+dataSuffix); inode != nil && inode.Mode&0o200 != 0 {
		if err := c.sealFile(c.path + dataSuffix); err != nil {
			c.release()
			return nil, classifyWriteError(err)
		}
	}
	return &File{Path: c.path + dataSuffix, large: c}, nil
}

// Verify checks the blocks that overlap the range against their CRCs, through the page cache.
func (f *File) Verify(ctx context.Context, offset, length int64) error {
	if f.large == nil {
		return errFileClosed
	}
	if err := checkRange(offset, length, f.large.entry.getSize()); err != nil {
		return err
	}
	return f.large.verifyRange(ctx, offset, length)
}

// Close releases the copy. It must not run concurrently with Verify.
func (f *File) Close() error {
	if f.large != nil {
		f.large.release()
		f.large = nil
	}
	return nil
}
