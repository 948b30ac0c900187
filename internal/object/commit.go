package object

import (
	"context"
	"errors"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/wallclock"
)

// commitRecord makes the bytes durable in every data site and then runs propose, unless the write is confirmed as staged.
func (w *Writer) commitRecord(propose func(context.Context, *metadatapb.BucketRef) error) (err error) {
	digest := w.Finish()
	if w.err != nil {
		return w.err
	}
	if w.stored == nil && w.large != nil {
		if err := invocation.GetAttempt(w.ctx).Prolong(); err != nil {
			return err
		}
		// Syncing or replacing a large copy takes time in proportion to its size, so it has no timeout.
		if w.stored, err = w.large.commitCopies(w.ctx, digest.Size, digest.Checksum); err != nil {
			if len(w.copies.durable) == 0 {
				w.err = err
			}
			return err
		}
	}
	ctx := newLazyStepTimeout(w.ctx)
	defer ctx.cancel()
	if w.stored == nil {
		if w.copies.smallStoreTime.IsZero() {
			w.copies.smallStoreTime = time.Now()
		} else {
			_ = w.copies.recheckCopies(ctx) // storeSmall replaces the copies of earlier attempts that fail it.
		}
		if w.stored, err = w.copies.storeSmall(ctx, w.current.data, digest.Checksum, w.preferred, w.staged); err != nil {
			return err
		}
		if confirmed, err := w.staged.confirm(ctx); confirmed || err != nil {
			return err
		}
	}
	w.recordProposal(w.stored)
	err = w.copies.service.retryStaleBucket(ctx, w.copies.bucket, propose)
	if err = w.copies.retryStalePlacement(w.ctx, err, w.stored, propose); errors.Is(err, metadata.ErrTicketExpired) {
		w.err = err
	}
	return err
}

// CanRetryCommit reports whether a commit that failed with a transient error can succeed
// when it is repeated. Otherwise the bytes must be written again, to a new Writer.
func (w *Writer) CanRetryCommit() bool { return w.err == nil }

// recordProposal precedes each proposal of a record that names the copies of proposed.
func (w *Writer) recordProposal(proposed *blobpb.Blob) {
	if w.copies.proposed == nil {
		w.modifiedUnixMs = wallclock.Now().UnixMilli()
	}
	w.copies.proposed = append(w.copies.proposed, proposed.Copies...)
}

func (w *Writer) newObject(stored *blobpb.Blob, attributes *metadatapb.Attributes) *metadatapb.Object {
	return &metadatapb.Object{Key: w.copies.key, Blob: stored, Md5: w.digest.MD5, ModifiedUnixMs: w.modifiedUnixMs, Attributes: attributes, CopySourceVersionId: w.CopySourceVersionID}
}

// CommitObject makes the bytes durable in both sites and makes them the key's current version.
// For the first attempt of a small unconditional write the two steps run in parallel.
func (w *Writer) CommitObject(attributes *metadatapb.Attributes, condition *metadatapb.Condition) (object *metadatapb.Object, err error) {
	w.copies.attributes = attributes
	isFirstAttempt := w.copies.proposed == nil && !invocation.GetAttempt(w.ctx).IsRetry()
	// A pending record could not be renamed.
	if condition == nil && isFirstAttempt && w.copies.destination.Bucket.Id == w.copies.bucket.Id {
		w.staged = &stagedWrite{writer: w, attributes: attributes}
		defer w.staged.abort()
	}
	committedRef := &metadatapb.BucketRef{Versioning: w.copies.bucket.Versioning}
	err = w.commitRecord(func(ctx context.Context, ref *metadatapb.BucketRef) error {
		committedRef = ref
		return w.copies.service.Metadata.PutObject(ctx, w.copies.ticket, ref, w.newObject(w.stored, attributes), condition)
	})
	if w.staged = nil; err != nil {
		return nil, err
	}
	object = w.newObject(w.stored, attributes)
	object.VersionId = committedRef.DeriveVersionID(w.stored.Id)
	return object, nil
}

// CommitPart is CommitObject for a Writer from NewPartWriter.
func (w *Writer) CommitPart(checksum *metadatapb.ClientChecksum) (part *metadatapb.Part, err error) {
	err = w.commitRecord(func(ctx context.Context, ref *metadatapb.BucketRef) error {
		part = &metadatapb.Part{Number: w.copies.part.Number, Blob: w.stored, Md5: w.digest.MD5, ModifiedUnixMs: w.modifiedUnixMs, Checksum: checksum, CopySourceVersionId: w.CopySourceVersionID}
		return w.copies.service.Metadata.PutPart(ctx, w.copies.ticket, ref, w.copies.key, w.copies.part.UploadID, part)
	})
	if err != nil {
		return nil, err
	}
	return part, nil
}
