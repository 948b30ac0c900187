package blob

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/chunkpool"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// commitTimeout bounds the final fsync, which has at most a window of chunks to write.
	commitTimeout = 30 * time.Second
	// suspectTimeout replaces Client.progressTimeout for a node that does not answer pings either.
	suspectTimeout = 3 * time.Second
)

var errWriterClosed = rpc.Errorf(rpc.Invalid, "writer has been committed or aborted")

// Writer streams one large copy to one node, with a bounded window of chunks in flight.
// Abort may be called from any goroutine; the other methods must not be concurrent.
type Writer struct {
	// MinFreeBytes is the space that the copy must leave on its node. It is set before the first chunk.
	MinFreeBytes int64

	client   *Client
	ctx      context.Context
	cancel   context.CancelCauseFunc
	id       *blobpb.WriteID
	sizeHint int64
	part     Part
	lease    *heldLease

	size int64
	// acknowledgements has a channel for each chunk in the window, in order of offset.
	acknowledgements       []chan struct{}
	established, congested atomic.Bool
	// progressCount counts acknowledgements in any order.
	progressCount atomic.Int64
}

// NewWriter starts a copy. sizeHint is -1 if unknown, and otherwise exact if part is set. The end of ctx aborts the copy.
func (c *Client) NewWriter(ctx context.Context, node rpc.NodeID, id *blobpb.WriteID, sizeHint int64, part Part) *Writer {
	ctx, cancel := context.WithCancelCause(ctx)
	return &Writer{client: c, ctx: ctx, cancel: cancel, id: id, sizeHint: sizeHint, part: part, lease: c.holdLease(ctx, node, nil)}
}

// WriteChunk queues the next MaxSmallSize bytes (fewer for the last chunk), and blocks while
// the window is full. It fails if the node makes no progress. It takes its own reference to chunk.
func (w *Writer) WriteChunk(chunk chunkpool.Slice) error {
	size := int64(len(chunk.Data))
	if size > chunkSize || size > 0 && w.size%chunkSize != 0 {
		w.cancel(rpc.Errorf(rpc.Invalid, "chunk has size %d at offset %d; only the last chunk may be shorter than %d", size, w.size, chunkSize))
	}
	for w.ctx.Err() == nil && w.isWindowFull() {
		w.waitForOldestChunk()
	}
	if w.ctx.Err() != nil || size == 0 {
		return w.getError()
	}
	window := w.client.acquireNodeWindow(w.ctx, w.lease.node)
	acknowledged, sendTime := make(chan struct{}), time.Now()
	w.acknowledgements = append(w.acknowledgements, acknowledged)
	request := &blobpb.ChunkRequest{
		Lease: w.lease.request.Lease, Offset: w.size, SizeHint: w.sizeHint, Established: w.established.Load(),
		UploadId: w.part.UploadID, PartNumber: w.part.Number, MinFreeBytes: w.MinFreeBytes,
	}
	w.size += size
	w.client.writeWindowBytes.Add(size)
	recordResponse := func(response *blobpb.ChunkResponse, _ *chunkpool.Buffer, err error) {
		w.client.writeWindowBytes.Add(-size)
		var latency time.Duration
		if err == nil && size == chunkSize {
			latency = time.Since(sendTime)
		}
		window.releaseSlot(latency)
		if err != nil {
			w.cancel(err)
		} else {
			w.established.Store(true)
			w.congested.Store(response.Congested)
			w.progressCount.Add(1)
		}
		if w.ctx.Err() != nil {
			w.lease.sendRelease() // This chunk may have arrived after the first release.
		}
		close(acknowledged)
	}
	attachment := rpc.Attachment{Field: chunkDataField, Slice: chunk}
	chunkMethod.StartPooled(w.client.transport, w.lease.node, request, attachment, recordResponse)
	return nil
}

func (w *Writer) getError() error {
	if w.ctx.Err() == nil {
		return nil
	}
	return fmt.Errorf("write copy %v to node %v: %w", makeKey(w.id), w.client.getNodeName(w.lease.node), getContextError(w.ctx))
}

// getContextError returns the cause of ctx's end if that has a code.
func getContextError(ctx context.Context) error {
	cause := context.Cause(ctx)
	if rpc.GetCode(cause) == rpc.Internal {
		return fmt.Errorf("%w: %w", ctx.Err(), cause)
	}
	return cause
}

func (w *Writer) isWindowFull() bool {
	count := len(w.acknowledgements)
	return count >= maxWindowChunks ||
		count >= minWindowChunks && (w.congested.Load() || w.client.writeWindowBytes.Load() >= sharedWindowBytes)
}

// waitForOldestChunk returns when that chunk is acknowledged, a later one shows progress, or ctx has ended.
func (w *Writer) waitForOldestChunk() {
	progressCount, startTime := w.progressCount.Load(), time.Now()
	for w.progressCount.Load() == progressCount {
		select {
		case <-w.acknowledgements[0]:
			w.acknowledgements = w.acknowledgements[1:]
			return
		case <-w.ctx.Done():
			return
		case <-time.After(w.client.progressTimeout / 8):
		}
		timeout := w.client.progressTimeout
		if w.client.transport.IsSuspect(w.lease.node) {
			timeout = min(timeout, suspectTimeout)
		}
		if time.Since(startTime) >= timeout && w.progressCount.Load() == progressCount {
			w.cancel(rpc.Errorf(rpc.Unreachable, "no chunk was acknowledged in %v", timeout))
		}
	}
}

// Commit makes the copy durable and readable if the node's bytes match checksum.
func (w *Writer) Commit(checksum uint64, label []byte) error {
	for w.ctx.Err() == nil && len(w.acknowledgements) > 0 {
		w.waitForOldestChunk()
	}
	if err := w.getError(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(w.ctx, commitTimeout)
	defer cancel()
	request := &blobpb.CommitRequest{Lease: w.lease.request.Lease, Id: w.id, Size: w.size, Checksum: checksum, Label: label}
	if _, err := commitMethod.Call(ctx, w.client.transport, w.lease.node, request); err != nil {
		w.cancel(err)
		return w.getError()
	}
	w.lease.stopRenewal()
	w.cancel(errWriterClosed)
	return nil
}

// Abort discards an uncommitted copy, without waiting for the node.
func (w *Writer) Abort() { w.cancel(errWriterClosed) }
