package object

import (
	"context"
	"crypto/md5"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/wallclock"
)

// CreateUpload opens a multipart upload and chooses the nodes for its parts.
func (s *Service) CreateUpload(ctx context.Context, bucket *clusterpb.Bucket, key string, attributes *metadatapb.Attributes) (*metadatapb.Upload, error) {
	ctx, cancel := context.WithTimeout(ctx, getStepTimeout(ctx))
	defer cancel()
	placement := copySet{service: s, bucket: bucket, destination: Destination{Bucket: bucket}}
	nodes, err := placement.waitForNodes(ctx, -1, nil)
	if err != nil {
		return nil, err
	}
	// The time leads the ID because S3 lists a key's uploads by age.
	now := wallclock.Now().UnixMilli()
	upload := &metadatapb.Upload{Key: key, Id: fmt.Sprintf("%012x%s", now, rand.Text()), CreatedUnixMs: now, Attributes: attributes}
	for _, node := range nodes {
		upload.Nodes = append(upload.Nodes, uint32(node))
	}
	return callWithBucket(ctx, s, bucket, func(ctx context.Context, ref *metadatapb.BucketRef) (*metadatapb.Upload, error) {
		return upload, s.Metadata.CreateUpload(ctx, ref, upload)
	})
}

// GetUpload returns an open upload, or the outcome of a completed one.
func (s *Service) GetUpload(ctx context.Context, bucket *clusterpb.Bucket, key, uploadID string, withParts bool) (*metadata.UploadState, error) {
	return callWithBucket(ctx, s, bucket, func(ctx context.Context, ref *metadatapb.BucketRef) (*metadata.UploadState, error) {
		return s.Metadata.GetUpload(ctx, ref, key, uploadID, withParts)
	})
}

// AbortUpload deletes an open upload and its parts.
func (s *Service) AbortUpload(ctx context.Context, bucket *clusterpb.Bucket, key, uploadID string) error {
	return s.WithBucket(ctx, bucket, func(ctx context.Context, ref *metadatapb.BucketRef) error {
		return s.Metadata.AbortUpload(ctx, ref, key, uploadID)
	})
}

// ListUploads returns one page of the bucket's open uploads.
func (s *Service) ListUploads(ctx context.Context, bucket *clusterpb.Bucket, prefix, afterKey, afterID string, limit int) (uploads []*metadatapb.Upload, truncated bool, err error) {
	err = s.WithBucket(ctx, bucket, func(ctx context.Context, ref *metadatapb.BucketRef) (err error) {
		uploads, truncated, err = s.Metadata.ListUploads(ctx, ref, prefix, afterKey, afterID, limit)
		return err
	})
	return uploads, truncated, err
}

// CompleteRequest describes the completion of a multipart upload.
type CompleteRequest struct {
	Bucket        *clusterpb.Bucket
	Key, UploadID string
	// SelectParts validates the client's part list against the stored parts, and returns the parts of
	// the object and its attributes. It may run more than once. Its error is returned unchanged.
	SelectParts func(upload *metadatapb.Upload, stored []*metadatapb.Part) ([]*metadatapb.Part, *metadatapb.Attributes, error)
	Condition   *metadatapb.Condition
	// AnnounceVersion is as in CopyRequest.
	AnnounceVersion func(versionID string)
}

// CompleteUpload commits the object. If the upload is already complete it returns the object of that
// completion, which the caller compares with the client's part list. Re-homing parts can take minutes.
func (s *Service) CompleteUpload(ctx context.Context, request CompleteRequest) (*metadatapb.Object, error) {
	for attempt := 1; ; attempt++ {
		state, err := s.GetUpload(ctx, request.Bucket, request.Key, request.UploadID, true)
		if err != nil {
			return nil, err
		}
		if state.Completed != nil {
			return callWithBucket(ctx, s, request.Bucket, func(ctx context.Context, ref *metadatapb.BucketRef) (*metadatapb.Object, error) {
				return state.Completed, s.Metadata.ConfirmCompletion(ctx, ref.Id, request.Key)
			})
		}
		parts, attributes, err := request.SelectParts(state.Upload, state.Parts)
		if err != nil {
			return nil, err
		}
		object, err := s.completeParts(ctx, request, parts, attributes)
		if !isSourceGone(err) && !errors.Is(err, metadata.ErrPartChanged) {
			return object, err
		}
		if attempt == maxComposeAttempts {
			return nil, newUnreadableError(request.Key, err)
		}
	}
}

// completeParts composes a new blob, so a part that is re-sent or aborted meanwhile cannot free the object's bytes.
func (s *Service) completeParts(ctx context.Context, request CompleteRequest, parts []*metadatapb.Part, attributes *metadatapb.Attributes) (*metadatapb.Object, error) {
	object := &metadatapb.Object{Key: request.Key, PartCount: uint32(len(parts)), Attributes: attributes}
	sources := make([]*blobpb.Blob, len(parts))
	digest := md5.New()
	for index, part := range parts {
		sources[index] = part.Blob
		digest.Write(part.Md5)
		if last := len(object.PartRuns) - 1; last >= 0 && object.PartRuns[last].Size == part.Blob.Size {
			object.PartRuns[last].Count++
		} else {
			object.PartRuns = append(object.PartRuns, &metadatapb.PartRun{Size: part.Blob.Size, Count: 1})
		}
	}
	copies := s.openCopySet(request.Bucket, request.Key, Destination{})
	defer copies.close()
	copies.attributes = attributes
	copies.announceVersion(request.AnnounceVersion)
	stored, err := copies.composeBlob(ctx, sources)
	if err != nil {
		return nil, err
	}
	object.Blob, object.Md5, object.ModifiedUnixMs = stored, digest.Sum(nil), wallclock.Now().UnixMilli()
	return commitComposed(ctx, &copies, stored, func(ctx context.Context, ref *metadatapb.BucketRef) (*metadatapb.Object, error) {
		return s.Metadata.CompleteUpload(ctx, copies.ticket, ref, request.UploadID, parts, object, request.Condition)
	})
}
