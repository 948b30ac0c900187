package object

import (
	"context"
	"maps"
	"slices"

	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/chunkpool"
	"github.com/mobula-store/mobula/internal/rpc"
)

// largeStore streams a blob to all its nodes at once. The source cannot be
// rewound, so a node that fails is dropped and replaced from a survivor at the end.
type largeStore struct {
	*copySet
	streams map[rpc.NodeID]*blob.Writer
}

func (c *copySet) startLargeStore(ctx context.Context, sizeHint int64, preferred []rpc.NodeID) (*largeStore, error) {
	ClearRequestDeadline(ctx)
	preferred = c.selectPreferred(preferred)
	nodes, err := c.waitForNodes(ctx, sizeHint, preferred)
	if err != nil {
		return nil, err
	}
	store := &largeStore{copySet: c, streams: map[rpc.NodeID]*blob.Writer{}}
	for _, node := range append(nodes, preferred...) {
		store.streams[node] = c.service.Blobs.NewWriter(ctx, node, c.ticket.ID, sizeHint, c.part)
		store.streams[node].MinFreeBytes = c.getMinFreeBytes(node)
	}
	return store, nil
}

// writeChunk fails only if no stream is left.
func (s *largeStore) writeChunk(chunk chunkpool.Slice) (err error) {
	for node, stream := range s.streams {
		if streamErr := stream.WriteChunk(chunk); streamErr != nil {
			stream.Abort()
			delete(s.streams, node)
			s.excluded, err = append(s.excluded, node), streamErr
		}
	}
	if len(s.streams) > 0 {
		return nil
	}
	return newStoreError(err)
}

// commitCopies makes the blob durable in every data site. After an error it may be called again if a copy is durable.
func (s *largeStore) commitCopies(ctx context.Context, size int64, checksum uint64) (*blobpb.Blob, error) {
	label := s.getLabel()
	err := s.createCopies(slices.Collect(maps.Keys(s.streams)), func(node rpc.NodeID) error {
		err := s.streams[node].Commit(checksum, label)
		if err != nil {
			s.streams[node].Abort()
		}
		return err
	})
	clear(s.streams)
	if len(s.durable) == 0 {
		return nil, newStoreError(err)
	}
	return s.replicateMissing(ctx, size, checksum)
}

func (s *largeStore) abortStreams() {
	for _, stream := range s.streams {
		stream.Abort()
	}
	clear(s.streams)
}

// newStoreError reports that no node holds the blob. A node's Absent or Corrupt
// describes its own disk, and must not reach the client as an error of the request.
func newStoreError(cause error) error {
	code := rpc.NotReady
	if rpc.IsTransient(cause) {
		code = rpc.GetCode(cause)
	}
	return rpc.Errorf(code, "no storage node stored the blob: %w", cause)
}
