package object

import (
	"context"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// StoreUnlinked makes the bytes durable in both sites, and writes no record. Until Close, another client can link the blob
// with progress in a batch of results. After an error it may be called again if CanRetryCommit; after success only Close may.
func (w *Writer) StoreUnlinked() (stored *blobpb.Blob, progress *metadatapb.Progress, err error) {
	if err := w.commitRecord(func(context.Context, *metadatapb.BucketRef) error { return nil }); err != nil {
		return nil, nil, err
	}
	if progress = w.copies.ticket.ExportProgress(); progress == nil {
		w.err = metadata.ErrTicketExpired
		return nil, nil, w.err
	}
	w.releaseBuffers()
	return w.stored, progress, nil
}
