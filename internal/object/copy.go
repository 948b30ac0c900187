package object

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/wallclock"
)

// maxComposeAttempts bounds the restarts of a copy or a completion whose sources keep changing.
const maxComposeAttempts = 5

// CopyRequest describes a server-side copy.
type CopyRequest struct {
	SourceBucket, Bucket *clusterpb.Bucket
	SourceKey, Key       string
	// SourceVersionID is empty for the current version.
	SourceVersionID string
	// Prepare checks the source version and returns the attributes of the new object.
	Prepare   func(source *metadatapb.Object) (*metadatapb.Attributes, error)
	Condition *metadatapb.Condition
	// Destination is set if the new record will be renamed.
	Destination Destination
	// AnnounceVersion, unless nil, receives the version ID that the new object is expected to get, before its bytes are copied.
	AnnounceVersion func(versionID string)
}

// DeriveCondition returns the condition of the commit. A copy onto its own key fails with metadata.ErrPartChanged if source has been replaced or tagged.
// Of the versions that an ID names, a write can replace only the null version.
func (r CopyRequest) DeriveCondition(source *metadatapb.Object) *metadatapb.Condition {
	if r.SourceBucket.Id != r.Bucket.Id || r.SourceKey != r.Key || r.SourceVersionID != "" && r.SourceVersionID != metadatapb.NullVersionID {
		return r.Condition
	}
	isNullVersion := r.SourceVersionID != "" && format.GetActive() >= format.Version5
	if !isNullVersion && !source.IsCurrent() {
		return r.Condition
	}
	condition := &metadatapb.Condition{SourceBlobId: source.Blob.GetId(), SourceAttributes: &metadatapb.Attributes{Tags: source.Attributes.GetTags()}}
	condition.SourceIsNullVersion = isNullVersion
	proto.Merge(condition, r.Condition)
	return condition
}

// CopyObject makes a new blob on the source's nodes. The new object keeps the source's ETag.
func (s *Service) CopyObject(ctx context.Context, request CopyRequest) (*metadatapb.Object, error) {
	for attempt := 1; ; attempt++ {
		source, err := s.GetVersion(ctx, request.SourceBucket, request.SourceKey, request.SourceVersionID)
		if err != nil {
			return nil, err
		}
		attributes, err := request.Prepare(source)
		if err != nil {
			return nil, err
		}
		object, err := s.copyVersion(ctx, request, source, attributes)
		if !isSourceGone(err) {
			return object, err
		}
		if attempt == maxComposeAttempts {
			return nil, newUnreadableError(request.SourceKey, err)
		}
	}
}

func (s *Service) copyVersion(ctx context.Context, request CopyRequest, source *metadatapb.Object, attributes *metadatapb.Attributes) (*metadatapb.Object, error) {
	copies := s.openCopySet(request.Bucket, request.Key, request.Destination)
	defer copies.close()
	copies.attributes = attributes
	copies.announceVersion(request.AnnounceVersion)
	stored, err := copies.duplicateBlob(ctx, source.Blob)
	if err != nil {
		return nil, err
	}
	object := &metadatapb.Object{
		Key: request.Key, Blob: stored, Md5: source.Md5, PartCount: source.PartCount, PartRuns: source.PartRuns,
		ModifiedUnixMs: wallclock.Now().UnixMilli(), Attributes: attributes, CopySourceVersionId: FormatReportedVersionID(request.SourceBucket, source),
	}
	return commitComposed(ctx, &copies, stored, func(ctx context.Context, ref *metadatapb.BucketRef) (*metadatapb.Object, error) {
		object.VersionId = ref.DeriveVersionID(stored.Id)
		return object, s.Metadata.PutObject(ctx, copies.ticket, ref, object, request.DeriveCondition(source))
	})
}

// FormatReportedVersionID returns the version ID that a reply names, or "" if bucket has never had versioning.
func FormatReportedVersionID(bucket *clusterpb.Bucket, version *metadatapb.Object) string {
	if version.GetOrdinal() == 0 && version.GetVersionId() == "" && bucket.Versioning == clusterpb.Versioning_VERSIONING_NEVER_ENABLED {
		return ""
	}
	return version.FormatVersionID()
}
