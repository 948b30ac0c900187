package object

import (
	"context"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// StoreUnlinked makes the bytes durable in both sites, and describes them as the output of result. It writes no record: until Close,
// another client can link the blob in a batch of results. After an error it may be called again if CanRetryCommit; after success only Close may.
func (w *Writer) StoreUnlinked(result *metadatapb.NewResult) error {
	if err := w.commitRecord(func(context.Context, *metadatapb.BucketRef) error { return nil }); err != nil {
		return err
	}
	result.Blob, result.Md5 = w.stored, w.digest.MD5
	if w.err = w.copies.service.Metadata.ExportTicket(w.copies.ticket, w.copies.bucket.Id, result); w.err == nil {
		w.releaseBuffers()
	}
	return w.err
}
