package blob

import (
	"cmp"
	"errors"
	"io"
	"sync"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/chunkpool"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// maxReorderBytes bounds the distance of a chunk from the contiguous prefix of its upload.
	maxReorderBytes = 2 * maxWindowChunks * chunkSize
	// uploadGrowthBytes is the step by which an upload's file is extended ahead of
	// its chunks. The kernel serializes direct writes that extend a file.
	uploadGrowthBytes = 32 << 20
)

var errUploadEnded = rpc.Errorf(rpc.NotReady, "upload was aborted, expired or lost in a restart")

// upload is an uncommitted copy whose chunks arrive in any order.
type upload struct {
	store    *Store
	path     string
	sizeHint int64
	// minFreeBytes is the space that the upload must leave.
	minFreeBytes int64
	// slot, unless nil, takes the chunks. The upload then has exactly sizeHint bytes, and path is the assembly's.
	slot *slot

	// fileMutex is held for reading by writeChunk, and for writing by commit and release.
	fileMutex sync.RWMutex

	mutex  sync.Mutex
	writer *blockWriter
	// err is permanent.
	err                          error
	allocatedSize, acceptedBytes int64
	// size and checksum describe the contiguous prefix of written chunks.
	size     int64
	checksum uint64
	// writtenChunks holds the chunks beyond the prefix, by offset.
	writtenChunks map[int64]chunkSummary
}

type chunkSummary struct {
	size     int64
	checksum uint64
}

// newUpload does no I/O. The upload must be released, also after a commit.
func (s *Store) newUpload(sizeHint int64) *upload {
	return &upload{store: s, path: s.makeIncomingPath(), sizeHint: sizeHint, writtenChunks: map[int64]chunkSummary{}}
}

// newPartUpload is newUpload for a blob that may be a part of a multipart upload, whose sizeHint is exact or -1.
func (s *Store) newPartUpload(sizeHint int64, part Part) *upload {
	u := s.newUpload(sizeHint)
	if u.slot = s.acquireSlot(part, sizeHint); u.slot != nil {
		u.path = u.slot.path
	}
	return u
}

// getFileOffset returns the offset in the block file of the upload's first byte.
func (u *upload) getFileOffset() int64 {
	if u.slot == nil {
		return 0
	}
	return u.slot.offset
}

func (u *upload) writeChunk(chunk []byte, offset int64) error {
	u.fileMutex.RLock()
	defer u.fileMutex.RUnlock()
	summary := chunkSummary{int64(len(chunk)), checksum.Compute(chunk)}
	u.mutex.Lock()
	err := u.prepareChunk(offset, summary.size)
	u.mutex.Unlock()
	if err == nil {
		err = u.writer.writeChunk(chunk, u.getFileOffset()+offset)
	}

	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.err = cmp.Or(u.err, classifyWriteError(err)); u.err != nil {
		return u.err
	}
	u.writtenChunks[offset] = summary
	for next, found := u.writtenChunks[u.size]; found; next, found = u.writtenChunks[u.size] {
		delete(u.writtenChunks, u.size)
		u.checksum = checksum.CRC64NVME.Combine(u.checksum, next.checksum, next.size)
		u.size += next.size
	}
	return nil
}

// prepareChunk validates a chunk and allocates its space. The caller holds mutex.
func (u *upload) prepareChunk(offset, size int64) error {
	s := u.store
	requiredBytes := max(size, u.sizeHint-u.acceptedBytes) + u.minFreeBytes
	if err := cmp.Or(u.err, s.appender.getRejection(), s.space.checkFreeBytes(requiredBytes)); err != nil {
		return err
	}
	_, isDuplicate := u.writtenChunks[offset]
	if isDuplicate || size == 0 || size > chunkSize || offset%chunkSize != 0 || offset < u.size || offset > u.size+maxReorderBytes {
		return rpc.Errorf(rpc.Invalid, "chunk with offset %d and size %d does not continue an upload of %d bytes", offset, size, u.size)
	}
	if u.slot != nil && (offset >= u.sizeHint || size != chunkSize) {
		return rpc.Errorf(rpc.Invalid, "chunk with offset %d and size %d does not fit a part of %d bytes", offset, size, u.sizeHint)
	}
	if u.writer == nil {
		writer, err := s.openBlockWriter(u.path)
		if err != nil {
			return err
		}
		u.writer = writer
	}
	if end := offset + chunkSize; end > u.allocatedSize && u.writer.isDirect {
		target := end + min(end, uploadGrowthBytes)
		if u.sizeHint >= offset+size {
			target = roundUp(min(u.sizeHint, end+uploadGrowthBytes), chunkSize)
		}
		_ = u.writer.data.Preallocate(u.getFileOffset()+u.allocatedSize, target-u.allocatedSize) // The write reports a full disk.
		if err := u.extendFile(target); err != nil {
			return err
		}
		u.allocatedSize = target
	}
	u.acceptedBytes += size
	s.space.addUsage(size)
	return nil
}

func (u *upload) extendFile(size int64) error {
	if u.slot != nil {
		return u.slot.extendFile(u.writer, u.slot.offset+size)
	}
	return truncateFile(u.writer.data, size)
}

// writeFrom writes size bytes of source to an empty upload.
func (u *upload) writeFrom(source io.Reader, size int64) error {
	buffer := chunkpool.Allocate()
	defer buffer.Release()
	for offset := int64(0); offset < size; offset += chunkSize {
		chunk := buffer.Memory[:min(chunkSize, size-offset)]
		if _, err := io.ReadFull(source, chunk); err != nil {
			return err
		}
		if err := u.writeChunk(chunk, offset); err != nil {
			return err
		}
	}
	return nil
}

// commit stores the upload as copy id. It ends the upload whatever the result, so a failed fsync is not retried.
func (u *upload) commit(id *blobpb.WriteID, size int64, sum uint64, label []byte) error {
	u.fileMutex.Lock()
	defer u.fileMutex.Unlock()
	if u.err != nil {
		return u.err
	}
	u.err = errUploadEnded
	s, k := u.store, makeKey(id)
	if u.size != size || u.acceptedBytes != size {
		return rpc.Errorf(rpc.Invalid, "upload of copy %v has %d contiguous bytes of %d received, expected %d", k, u.size, u.acceptedBytes, size)
	}
	if err := compareChecksums(k, u.checksum, sum); err != nil {
		return err
	}
	if u.slot != nil {
		if size != u.sizeHint {
			return rpc.Errorf(rpc.Invalid, "part %v has %d bytes, expected %d", k, size, u.sizeHint)
		}
		return classifyWriteError(s.publishSlot(k, *u.slot, u.writer, sum, label))
	}
	if size <= MaxSmallSize {
		data := make([]byte, size)
		if size > 0 {
			if err := readBlocks(s.fs, u.path, size, data, 0); err != nil {
				return err
			}
		}
		return s.Put(id, data, sum, label)
	}
	if err := errors.Join(u.writer.finish(size, sum), makeReadOnly(u.writer.data), u.writer.syncFiles()); err != nil {
		return classifyWriteError(err)
	}
	return classifyWriteError(s.publishLargeCopy(k, size, false, label, func(path string) error {
		return transferBlockFile(s.fs.Rename, u.path, path)
	}))
}

// release removes the upload's files unless they have been committed. It is called once.
func (u *upload) release() {
	u.fileMutex.Lock()
	defer u.fileMutex.Unlock()
	if u.slot != nil {
		u.store.releaseSlot(*u.slot, u.writer)
	} else {
		u.store.removeBlockFile(u.path)
	}
	if u.writer != nil {
		u.writer.close()
	}
	u.store.space.addUsage(-u.acceptedBytes)
	u.writer, u.acceptedBytes, u.err = nil, 0, errUploadEnded
}

// storeStream stores size bytes of source as copy id, if they match sum.
func (s *Store) storeStream(id *blobpb.WriteID, source io.Reader, size int64, sum uint64, label []byte) error {
	if size <= MaxSmallSize {
		data := make([]byte, size)
		if _, err := io.ReadFull(source, data); err != nil {
			return err
		}
		return s.Put(id, data, sum, label)
	}
	u := s.newUpload(size)
	defer u.release()
	if err := u.writeFrom(source, size); err != nil {
		return err
	}
	return u.commit(id, size, sum, label)
}
