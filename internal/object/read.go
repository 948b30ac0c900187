package object

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/retry"
	"github.com/mobula-store/mobula/internal/rpc"
)

// ErrNoIntactCopy marks a failed read that a retry will not cure.
var ErrNoIntactCopy = errors.New(api.NoIntactCopy)

// confirmationTimeout bounds the wait for a node to say that it holds a copy.
const confirmationTimeout = 2 * time.Second

// OpenVersion looks up the version with an S3 version ID, or the current one if versionID is empty, calls selectRange and opens that range.
// It repeats these steps if the version is collected in between. An error of selectRange is returned unchanged. The reader implements io.WriterTo.
func (s *Service) OpenVersion(ctx context.Context, bucket *clusterpb.Bucket, key, versionID string, selectRange func(*metadatapb.Object) (offset, length int64, err error)) (*metadatapb.Object, io.ReadCloser, error) {
	// The timeout covers the opening only: the body takes as long as the client needs.
	ctx, cancel := context.WithCancel(ctx)
	timeout := time.AfterFunc(getStepTimeout(ctx), cancel)
	defer timeout.Stop()
	var previous *metadatapb.Object
	var readErr error
	var backoff retry.Backoff
	for {
		var object *metadatapb.Object
		var offset, length int64
		err := s.retryStaleBucket(ctx, bucket, func(ctx context.Context, ref *metadatapb.BucketRef) (err error) {
			object, err = s.Metadata.GetVersion(ctx, ref, key, versionID)
			return err
		})
		if err == nil && previous != nil && hasSameCopies(previous.Blob, object.Blob) {
			if !rpc.IsTransient(readErr) || backoff.Wait(ctx) != nil {
				err = newUnreadableError(key, readErr)
			}
		}
		if err == nil {
			offset, length, err = selectRange(object)
		}
		if err != nil {
			cancel()
			return nil, nil, err
		}
		if length == 0 {
			return object, &objectReader{io.NopCloser(bytes.NewReader(nil)), cancel}, nil
		}
		reader, err := s.Blobs.OpenReader(ctx, object.Blob, offset, length)
		if err == nil {
			return object, &objectReader{reader, cancel}, nil
		}
		if previous, readErr = object, err; ctx.Err() != nil {
			return nil, nil, newUnreadableError(key, readErr)
		}
	}
}

// newUnreadableError is transient whatever the cause: the key exists, so the answer is never "absent".
func newUnreadableError(key string, cause error) error {
	if blob.IsDamage(cause) {
		return rpc.Errorf(rpc.NotReady, "%w: each node answers that its copy of %q is missing or damaged: %w", ErrNoIntactCopy, key, cause)
	}
	return rpc.Errorf(rpc.NotReady, "no copy of %q is readable: %w", key, cause)
}

func hasSameCopies(a, b *blobpb.Blob) bool {
	return slices.EqualFunc(a.Copies, b.Copies, func(a, b *blobpb.Copy) bool {
		return a.Node == b.Node && a.Id.Writer == b.Id.Writer && a.Id.Sequence == b.Id.Sequence
	})
}

// objectReader releases its context when it is closed.
type objectReader struct {
	io.ReadCloser
	cancel context.CancelFunc
}

func (r *objectReader) WriteTo(destination io.Writer) (int64, error) {
	return io.Copy(destination, r.ReadCloser)
}

func (r *objectReader) Close() error {
	defer r.cancel()
	return r.ReadCloser.Close()
}

// ListConfirmedCopies returns the nodes that confirm that they hold their copy of object.
func (s *Service) ListConfirmedCopies(ctx context.Context, bucket *clusterpb.Bucket, object *metadatapb.Object) []*clusterpb.Node {
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	if object.Blob.IsInline() {
		return s.listInlineHolders(ctx, bucket, object)
	}
	nodes := make([]*clusterpb.Node, len(object.Blob.Copies))
	var group sync.WaitGroup
	for index, stored := range object.Blob.Copies {
		group.Go(func() {
			results, err := s.Blobs.CheckCopies(ctx, rpc.NodeID(stored.Node), []*blobpb.WriteID{stored.Id}, false)
			if err == nil && results[0] == nil {
				nodes[index] = s.Member.GetMap().GetNode(rpc.NodeID(stored.Node))
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(nodes, func(node *clusterpb.Node) bool { return node == nil })
}
