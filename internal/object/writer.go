package object

import (
	"context"
	"crypto/md5"
	"errors"
	"io"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/checksum/md5lanes"
	"github.com/mobula-store/mobula/internal/chunkpool"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

var errWriterFinished = errors.New("write after Finish")

// WriteOptions configure a Writer.
type WriteOptions struct {
	// SizeHint is the expected size, or -1.
	SizeHint int64
	// LocalCopy places one copy on this node.
	LocalCopy bool
	// IsTaskOutput makes the write fail with NoSpace before it takes the space that is reserved for clients.
	IsTaskOutput bool
	// Destination is set if the record will be renamed.
	Destination Destination
	// OmitsMD5 is for a hidden object, whose ETag nobody sees. Its digest has an empty MD5.
	OmitsMD5 bool
}

// Digest summarizes a Writer's bytes.
type Digest struct {
	Size int64
	MD5  []byte
	// Checksum is the CRC-64/NVME.
	Checksum uint64
}

// Writer stores one new blob for a key, in constant memory. Nothing is visible before a Commit method.
// It buffers up to blob.MaxSmallSize bytes and streams anything larger. It is not safe for concurrent use.
type Writer struct {
	// CopySourceVersionID is stored in the object or part.
	CopySourceVersionID string

	ctx       context.Context
	copies    copySet
	sizeHint  int64
	omitsMD5  bool
	preferred []rpc.NodeID

	// current receives the input.
	current *buffer
	md5     *md5lanes.Stream
	large   *largeStore
	digest  Digest
	// err is the failure of the stream or of the ticket. It makes every later call fail.
	err error

	// stored is set once the bytes are durable in every data site.
	stored         *blobpb.Blob
	modifiedUnixMs int64
	// staged is set during a commit that may stage its record.
	staged *stagedWrite
}

// NewWriter returns a Writer for a new version of key. The caller must close it.
func (s *Service) NewWriter(ctx context.Context, bucket *clusterpb.Bucket, key string, options WriteOptions) *Writer {
	w := &Writer{ctx: ctx, copies: s.openCopySet(bucket, key, options.Destination), sizeHint: options.SizeHint, current: allocateBuffer(options.SizeHint)}
	if w.omitsMD5 = options.OmitsMD5; options.LocalCopy {
		w.preferred = []rpc.NodeID{s.Member.GetTransport().Self().ID}
	}
	if w.copies.isTaskOutput = options.IsTaskOutput; options.IsTaskOutput {
		w.err = s.Member.CheckTaskSpace()
	}
	return w
}

// NewPartWriter returns a Writer that places its blob beside the upload's other parts, if it fits there. size is exact, or -1.
func (s *Service) NewPartWriter(ctx context.Context, bucket *clusterpb.Bucket, upload *metadatapb.Upload, number uint32, size int64) *Writer {
	w := s.NewWriter(ctx, bucket, upload.Key, WriteOptions{SizeHint: size})
	w.copies.part = blob.Part{UploadID: upload.Id, Number: number}
	for _, node := range upload.Nodes {
		if status := s.Member.GetNodeStatus(rpc.NodeID(node)); status.GetCapacityBytes() == 0 || status.FreeBytes >= uint64(max(size, blob.MaxSmallSize)) {
			w.preferred = append(w.preferred, rpc.NodeID(node))
		}
	}
	return w
}

// PredictVersionID returns the version ID that CommitObject is expected to give the object.
func (w *Writer) PredictVersionID() string { return w.copies.predictVersionID() }

// Write appends data to the blob.
func (w *Writer) Write(data []byte) (written int, err error) {
	for written < len(data) {
		free, err := w.getFreeSpace()
		if err != nil {
			return written, err
		}
		count := copy(free, data[written:])
		w.extendBuffer(count)
		written += count
	}
	return written, w.err
}

// ReadFrom appends reader's bytes to the blob. It returns the reader's errors unchanged.
func (w *Writer) ReadFrom(reader io.Reader) (total int64, err error) {
	for {
		free, err := w.getFreeSpace()
		if err != nil {
			return total, err
		}
		count, err := reader.Read(free)
		w.extendBuffer(count)
		total += int64(count)
		if err == io.EOF { //nolint:errorlint // A wrapped EOF is a truncated source, not its end.
			return total, w.err
		}
		if err != nil {
			return total, err
		}
	}
}

func (w *Writer) getFreeSpace() ([]byte, error) {
	if w.digest.MD5 != nil {
		return nil, errWriterFinished
	}
	if w.err != nil {
		return nil, w.err
	}
	if full := w.current; len(full.data) == cap(full.data) {
		w.current = allocateBuffer(int64(len(full.data)))
		w.current.data = append(w.current.data, full.data...)
		full.release()
	}
	return w.current.data[len(w.current.data):cap(w.current.data)], nil
}

// extendBuffer accepts count bytes of the free space, and streams a chunk once there is more than one.
func (w *Writer) extendBuffer(count int) {
	data := w.current.data[:len(w.current.data)+count]
	w.current.data = data
	if len(data) <= blob.MaxSmallSize {
		return
	}
	if w.large == nil {
		// The last bytes may wait in the socket for as long as the streams are slow.
		// A close is reported by the body, if that is truncated, or else by the commit.
		if err := invocation.GetAttempt(w.ctx).Prolong(); err != nil && !errors.Is(err, invocation.ErrClientClosed) {
			w.err = err
			return
		}
		if w.large, w.err = w.copies.startLargeStore(w.ctx, w.sizeHint, w.preferred); w.err != nil {
			return
		}
		w.md5 = w.copies.service.hasher.NewStream()
	}
	w.streamChunk(data[:blob.MaxSmallSize])
	next := allocateBuffer(blob.MaxSmallSize)
	next.data = append(next.data, data[blob.MaxSmallSize:]...)
	w.current.release()
	w.current = next
}

// streamChunk hashes data, which lies in current, and sends it unless the streams have failed.
func (w *Writer) streamChunk(data []byte) {
	chunk := chunkpool.Slice{Data: data, Buffer: w.current.shared}
	w.digest.Size += int64(len(data))
	w.digest.Checksum = checksum.Update(w.digest.Checksum, data)
	if w.err == nil {
		w.err = w.large.writeChunk(chunk)
	}
	if !w.omitsMD5 {
		w.md5.Add(chunk)
	}
}

// Finish ends the input and returns its digest, for the caller to verify before it commits.
func (w *Writer) Finish() Digest {
	switch data := w.current.data; {
	case w.digest.MD5 != nil:
	case w.large == nil && w.omitsMD5:
		w.digest = Digest{Size: int64(len(data)), MD5: []byte{}, Checksum: checksum.Compute(data)}
	case w.large == nil:
		sum := md5.Sum(data)
		w.digest = Digest{Size: int64(len(data)), MD5: sum[:], Checksum: checksum.Compute(data)}
	default:
		w.streamChunk(data)
		if w.digest.MD5 = []byte{}; !w.omitsMD5 {
			w.digest.MD5 = w.md5.Sum()
		}
	}
	return w.digest
}

// Close releases the Writer, and discards its bytes unless a commit was attempted.
func (w *Writer) Close() {
	if w.large != nil {
		w.large.abortStreams()
	}
	w.releaseBuffers()
	w.copies.close()
}

func (w *Writer) releaseBuffers() {
	w.md5.Close()
	w.current.release()
	w.current = nil
}
