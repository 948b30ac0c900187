package metadata

import (
	"cmp"
	"context"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// CreateUpload opens a multipart upload. Its ID must be new, and is replaced if another attempt of the invocation has opened one.
func (c *Client) CreateUpload(ctx context.Context, bucket *metadatapb.BucketRef, upload *metadatapb.Upload) error {
	mutation := &metadatapb.Mutation{Bucket: bucket, Operation: &metadatapb.Mutation_CreateUpload{CreateUpload: upload}}
	outcome, err := c.applyToShard(ctx, c.ComputeShard(bucket.GetId(), upload.Key), mutation, batched)
	if id := outcome.GetUploadId(); id != "" {
		upload.Id = id
	}
	return err
}

// UploadState is an upload with its parts in order, or the outcome of its completion.
type UploadState struct {
	Upload *metadatapb.Upload
	Parts  []*metadatapb.Part
	// Completed is set, alone, if the upload has been completed: the object as it was committed then.
	Completed *metadatapb.Object
}

// GetUpload fails with ErrNoSuchUpload after an abort, and from shard.CompletionLifetime after a completion.
func (c *Client) GetUpload(ctx context.Context, bucket *metadatapb.BucketRef, key, uploadID string, withParts bool) (*UploadState, error) {
	method := lookupMethod
	if withParts {
		method = scanMethod
	}
	answer, err := c.runQuery(ctx, method, &metadatapb.Query{Shard: c.ComputeShard(bucket.Id, key), Operation: &metadatapb.Query_GetUpload{
		GetUpload: &metadatapb.GetUpload{Bucket: bucket, Upload: &metadatapb.UploadName{Key: key, Id: uploadID}, WithParts: withParts},
	}})
	if err != nil {
		return nil, err
	}
	if len(answer.Objects) > 0 {
		return &UploadState{Completed: answer.Objects[0]}, nil
	}
	return &UploadState{Upload: answer.Uploads[0].Upload, Parts: answer.Parts}, nil
}

// ConfirmCompletion returns once both sites hold a completion that GetUpload has returned.
// A read needs only a majority, so it can see a completion that has not been confirmed.
func (c *Client) ConfirmCompletion(ctx context.Context, bucketID uint64, key string) error {
	return c.confirmBothSites(ctx, c.ComputeShard(bucketID, key))
}

// PutPart adds or replaces a part, and sets the upload's nodes to those of the part's copies.
func (c *Client) PutPart(ctx context.Context, ticket *Ticket, bucket *metadatapb.BucketRef, key, uploadID string, part *metadatapb.Part) error {
	_, err := c.applyToKey(ctx, ticket, bucket.Id, key, &metadatapb.Mutation{Bucket: bucket, Operation: &metadatapb.Mutation_PutPart{
		PutPart: &metadatapb.PutPart{Upload: &metadatapb.UploadName{Key: key, Id: uploadID}, Part: part},
	}})
	return err
}

// CompleteUpload commits object, whose blob is a new one composed from parts, and unlinks all parts. It fails with
// ErrPartChanged unless each of parts still has its blob ID. If the upload is already complete it changes nothing
// and returns the earlier object. Unless object is committed, the shard queues its blob's deletion.
func (c *Client) CompleteUpload(ctx context.Context, ticket *Ticket, bucket *metadatapb.BucketRef, uploadID string, parts []*metadatapb.Part, object *metadatapb.Object, condition *metadatapb.Condition) (*metadatapb.Object, error) {
	request := &metadatapb.CompleteUpload{UploadId: uploadID, Object: object, Condition: condition}
	for _, part := range parts {
		request.Parts = append(request.Parts, &metadatapb.PartVersion{Number: part.Number, BlobId: part.Blob.GetId()})
	}
	outcome, err := c.applyToKey(ctx, ticket, bucket.Id, object.Key,
		&metadatapb.Mutation{Bucket: bucket, Operation: &metadatapb.Mutation_CompleteUpload{CompleteUpload: request}})
	return outcome.GetObject(), err
}

// AbortUpload unlinks an open upload's parts. For a completed upload it fails with ErrNoSuchUpload.
func (c *Client) AbortUpload(ctx context.Context, bucket *metadatapb.BucketRef, key, uploadID string) error {
	return c.applyWithoutBlob(ctx, key, &metadatapb.Mutation{
		Bucket: bucket, Operation: &metadatapb.Mutation_AbortUpload{AbortUpload: &metadatapb.UploadName{Key: key, Id: uploadID}},
	})
}

// ListUploads returns open uploads in (key, ID) order. An empty afterID skips all of afterKey.
func (c *Client) ListUploads(ctx context.Context, bucket *metadatapb.BucketRef, prefix, afterKey, afterID string, limit int) (uploads []*metadatapb.Upload, truncated bool, err error) {
	query := &metadatapb.Query{Operation: &metadatapb.Query_ListUploads{ListUploads: &metadatapb.ListUploads{
		Bucket: bucket, Prefix: prefix, After: &metadatapb.UploadName{Key: afterKey, Id: afterID},
	}}}
	compareUploads := func(first, second *metadatapb.BucketUpload) int {
		return cmp.Or(cmp.Compare(first.Upload.Key, second.Upload.Key), cmp.Compare(first.Upload.Id, second.Upload.Id))
	}
	rows, truncated, err := readTruncatedPage(ctx, newMerger(c, query, (*metadatapb.Answer).GetUploads, compareUploads), limit)
	for _, row := range rows {
		uploads = append(uploads, row.Upload)
	}
	return uploads, truncated, err
}
