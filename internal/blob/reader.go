package blob

import (
	"context"
	"io"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/chunkpool"
	"github.com/mobula-store/mobula/internal/rpc"
)

// firstChunkSize is all that a long range costs if its reader is closed without being read.
const firstChunkSize = 128 << 10

var errReaderClosed = rpc.Errorf(rpc.Invalid, "reader is closed")

// reader streams a range of a blob. Its read-ahead never exceeds the bytes already consumed,
// grows while the consumer waits for chunks, and shrinks while chunks wait for the consumer.
type reader struct {
	client  *Client
	ctx     context.Context
	blob    *blobpb.Blob
	sources []source
	// needsLease is false if the range is one chunk.
	needsLease bool
	// label, unless nil, receives the label of the copy that the first chunk comes from.
	label *[]byte

	// The range is from start to end. Chunks have been requested up to requestedEnd.
	start, requestedEnd, end int64
	fetches                  []*fetch
	// fetchBytes is the total length of fetches, and windowBytes its limit.
	fetchBytes, windowBytes int64
	// unread is the rest of the current chunk. Only the next chunk releases its buffer, since Close may interrupt a write.
	unread []byte
	buffer *chunkpool.Buffer
	err    error
}

// OpenReader reads a verified range of blob from the nearest copy, hedges a slow first chunk, and switches
// copies mid-stream on an error. It returns once the first chunk has arrived. The reader survives a deletion of
// the copies, and implements io.WriterTo. The error is Absent or Corrupt only if every copy's node said so.
func (c *Client) OpenReader(ctx context.Context, blob *blobpb.Blob, offset, length int64) (io.ReadCloser, error) {
	return c.openReader(ctx, blob, offset, length, nil)
}

func (c *Client) openReader(ctx context.Context, blob *blobpb.Blob, offset, length int64, label *[]byte) (io.ReadCloser, error) {
	if err := checkRange(offset, length, blob.GetSize()); err != nil {
		return nil, err
	}
	r := &reader{client: c, ctx: ctx, blob: blob, label: label, needsLease: length > chunkSize, start: offset, requestedEnd: offset, end: offset + length}
	if length == 0 {
		return r, nil
	}
	if blob.IsInline() {
		data, err := ReadInline(blob)
		if err != nil {
			return nil, err
		}
		r.unread, r.requestedEnd = data[offset:r.end], r.end
		return r, nil
	}
	if len(blob.Copies) == 0 || len(blob.Copies) > maxCopyCount {
		return nil, rpc.Errorf(rpc.Invalid, "blob %v has %d copies, expected 1 to %d", makeKey(blob.Id), len(blob.Copies), maxCopyCount)
	}
	r.sources = c.makeSources(blob)
	if r.receiveChunk(); r.err != nil {
		return nil, r.err
	}
	r.leaseOtherCopies()
	return r, nil
}

// leaseOtherCopies lets a long read continue from another copy if the blob is deleted and the first node then stops.
func (r *reader) leaseOtherCopies() {
	for i := range r.sources {
		if s := &r.sources[i]; r.needsLease && s.lease == nil {
			s.lease = r.client.holdLease(r.ctx, rpc.NodeID(s.copy.Node), s.copy.Id)
			s.lease.acquireCopy()
		}
	}
}

// requestChunks fills the window.
func (r *reader) requestChunks() {
	for r.requestedEnd < r.end {
		length := r.end - r.requestedEnd
		if r.needsLease {
			// Chunks double in size, and end at block boundaries.
			size := min(max(roundUp(r.requestedEnd-r.start, blockSize), firstChunkSize), chunkSize)
			length = min(length, size-r.requestedEnd%blockSize)
		}
		if len(r.fetches) > 0 && r.fetchBytes+length > r.windowBytes ||
			len(r.fetches) >= minWindowChunks && r.client.readWindowBytes.Load() >= sharedWindowBytes {
			return
		}
		r.fetches = append(r.fetches, r.startFetch(r.requestedEnd, length))
		r.requestedEnd += length
		r.addFetchBytes(length)
	}
}

func (r *reader) addFetchBytes(length int64) {
	r.fetchBytes += length
	r.client.readWindowBytes.Add(length)
}

// receiveChunk sets unread or err.
func (r *reader) receiveChunk() {
	r.buffer.Release()
	r.buffer = nil
	r.requestChunks()
	if len(r.fetches) == 0 {
		r.finish(io.EOF)
		return
	}
	f := r.fetches[0]
	if len(f.replies) == 0 {
		r.windowBytes = min(r.windowBytes+f.length, maxWindowChunks*chunkSize)
	} else {
		r.windowBytes = max(r.windowBytes-f.length/8, min(r.windowBytes+f.length, minWindowChunks*chunkSize))
	}
	data, err := r.waitForFetch(f)
	if err != nil {
		r.finish(err)
		return
	}
	r.fetches[0] = nil
	r.fetches, r.unread, r.buffer = r.fetches[1:], data.Data, data.Buffer
	r.addFetchBytes(-f.length)
}

func (r *reader) finish(err error) {
	r.addFetchBytes(-r.fetchBytes)
	r.fetches, r.unread, r.err = nil, nil, err
	for i := range r.sources {
		if lease := r.sources[i].lease; lease != nil {
			lease.release()
		}
	}
}

func (r *reader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 && r.err == nil {
		r.receiveChunk()
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, r.err
}

// WriteTo passes each chunk to destination without copying it.
func (r *reader) WriteTo(destination io.Writer) (total int64, err error) {
	for r.err == nil {
		if len(r.unread) == 0 {
			r.receiveChunk()
			continue
		}
		count, err := destination.Write(r.unread)
		r.unread, total = r.unread[count:], total+int64(count)
		if err != nil {
			return total, err
		}
	}
	if r.err == io.EOF { //nolint:errorlint // An error that wraps io.EOF is a failure.
		return total, nil
	}
	return total, r.err
}

func (r *reader) Close() error {
	r.finish(errReaderClosed)
	return nil
}
