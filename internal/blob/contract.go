// Package blob stores immutable byte strings on a node's disk and moves them between nodes.
package blob

import (
	"context"
	"io"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// MaxSmallSize is the size of the largest blob that is sent in one message and stored in a segment.
const MaxSmallSize = 1 << 20

// Config configures a Store.
type Config struct {
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
}

// Store is the set of copies on one disk. Its errors are Absent, Corrupt, NoSpace, Overloaded or NotReady.
type Store struct{}

// OpenStore opens a store, whatever the state of its directory.
func OpenStore(config Config) (*Store, error) { panic("unimplemented") }
func (s *Store) Close() error                 { panic("unimplemented") }

// Usage is a store's space accounting.
type Usage struct {
	// FreeBytes excludes the reserve.
	CapacityBytes, FreeBytes, CopyCount uint64
}

func (s *Store) GetUsage() Usage { panic("unimplemented") }

// ReadSmall returns the verified bytes of a copy of at most MaxSmallSize.
func (s *Store) ReadSmall(id *blobpb.WriteID) ([]byte, error) { panic("unimplemented") }

// File is a copy larger than MaxSmallSize as one plain file. It outlives a deletion of the copy until Close.
type File struct {
	// Path holds exactly the blob's bytes. It may be hard-linked, and never written.
	Path string
}

// OpenFile waits, if necessary, until a composed copy has been consolidated into one file.
func (s *Store) OpenFile(ctx context.Context, id *blobpb.WriteID) (*File, error) {
	panic("unimplemented")
}

// Verify checks the blocks that overlap the range against their CRCs, through the page cache.
func (f *File) Verify(ctx context.Context, offset, length int64) error { panic("unimplemented") }
func (f *File) Close() error                                           { panic("unimplemented") }

// Serve registers the store's methods on transport.
func Serve(transport *rpc.Transport, store *Store, client *Client) { panic("unimplemented") }

// Client reaches the stores of all nodes. Every write is idempotent, and durable when it returns.
type Client struct{}

func NewClient(transport *rpc.Transport) *Client { panic("unimplemented") }

// StartPut stores a small copy without blocking. data may be reused on return.
// done runs exactly once and must not block.
func (c *Client) StartPut(node rpc.NodeID, id *blobpb.WriteID, data []byte, checksum uint64, done func(error)) {
	panic("unimplemented")
}

// Writer streams one large copy to one node, with a bounded window of chunks in flight.
type Writer struct{}

// NewWriter starts a copy. sizeHint is -1 if unknown.
func (c *Client) NewWriter(ctx context.Context, node rpc.NodeID, id *blobpb.WriteID, sizeHint int64) *Writer {
	panic("unimplemented")
}

// WriteChunk queues the next MaxSmallSize bytes (fewer for the last chunk), and blocks while
// the window is full. It fails if the node makes no progress. chunk may be reused on return.
func (w *Writer) WriteChunk(chunk []byte) error { panic("unimplemented") }

// Commit makes the copy durable and readable if the node's bytes match checksum.
func (w *Writer) Commit(checksum uint64) error { panic("unimplemented") }

// Abort discards an uncommitted copy, without waiting for the node.
func (w *Writer) Abort() { panic("unimplemented") }

// OpenReader reads a verified range of blob from the nearest copy, hedges a slow first chunk, and switches
// copies mid-stream on an error. It returns once the first chunk has arrived. The reader survives a deletion of
// the copy, and implements io.WriterTo. The error is Absent or Corrupt only if every copy's node said so.
func (c *Client) OpenReader(ctx context.Context, blob *blobpb.Blob, offset, length int64) (io.ReadCloser, error) {
	panic("unimplemented")
}

// Range is a range of one copy. Length is at most MaxSmallSize.
type Range struct {
	ID             *blobpb.WriteID
	Offset, Length int64
}

// RangeResult is the verified data of a Range, or its error.
type RangeResult struct {
	Data []byte
	Err  error
}

// ReadRanges reads many ranges, of at most 16 MiB in all, from one node in one call.
func (c *Client) ReadRanges(ctx context.Context, node rpc.NodeID, ranges []Range) ([]RangeResult, error) {
	panic("unimplemented")
}

// Compose creates copy id as the concatenation of copies on the same node, in time proportional to their
// count and not their size. The sources stay independent. checksum must match the combined checksum.
func (c *Client) Compose(ctx context.Context, node rpc.NodeID, id *blobpb.WriteID, sources []*blobpb.WriteID, checksum uint64) error {
	panic("unimplemented")
}

// Replicate makes node fetch source from its copies, verify it and store it as copy id.
func (c *Client) Replicate(ctx context.Context, node rpc.NodeID, id *blobpb.WriteID, source *blobpb.Blob) error {
	panic("unimplemented")
}

// CheckCopies returns nil, Absent or Corrupt for each ID. With verify, the node reads every block.
func (c *Client) CheckCopies(ctx context.Context, node rpc.NodeID, ids []*blobpb.WriteID, verify bool) ([]error, error) {
	panic("unimplemented")
}

// DeleteCopies deletes copies. An absent copy is not an error.
func (c *Client) DeleteCopies(ctx context.Context, node rpc.NodeID, ids []*blobpb.WriteID) error {
	panic("unimplemented")
}
