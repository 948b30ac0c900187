package object

import (
	"context"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// StoreUnlinked makes the bytes durable in both sites, and describes them as the output of result. It writes no record: until Close,
// another client can link the blob in a batch of results. After an error it may be called again if CanRetryCommit; after success only Close may.
func (w *Writer) StoreUnlinked(result *metadatapb.NewResult) (err error) {
	if result.Blob, result.Md5, err = w.StoreCopies(); err != nil {
		return err
	}
	w.err = w.copies.service.Metadata.ExportTicket(w.copies.ticket, w.copies.bucket.Id, result)
	return w.err
}

// StoreCopies is StoreUnlinked for a caller that exports several tickets at once, with ExportWriters.
func (w *Writer) StoreCopies() (stored *blobpb.Blob, md5 []byte, _ error) {
	if err := w.commitRecord(func(context.Context, *metadatapb.BucketRef) error { return nil }); err != nil {
		return nil, nil, err
	}
	w.releaseBuffers()
	return w.stored, w.digest.MD5, nil
}

// ExportWriters returns what another client needs to link the blobs of writers.
func (s *Service) ExportWriters(writers []*Writer) ([]*metadatapb.WriterReport, error) {
	tickets := make([]*metadata.Ticket, len(writers))
	for index, w := range writers {
		tickets[index] = w.copies.ticket
	}
	return s.Metadata.ExportWriters(tickets)
}

// Discard is Close for an unlinked blob that no other client has been told of. It deletes the copies.
func (w *Writer) Discard() {
	w.copies.proposed = nil
	w.Close()
}
