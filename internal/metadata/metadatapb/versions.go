package metadatapb

import (
	"cmp"
	"fmt"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
)

// NullVersionID is the S3 version ID of a version that was written while versioning was not enabled.
const NullVersionID = "null"

func formatWriteID(id *blobpb.WriteID) string {
	return fmt.Sprintf("%016x%04x%012x", id.GetWriter(), id.GetShard(), id.GetSequence())
}

// ParseVersion is the inverse of Object.FormatVersion. It returns nil if no write has that version.
func ParseVersion(version string) *blobpb.WriteID {
	id := &blobpb.WriteID{}
	if _, err := fmt.Sscanf(version, "%16x%4x%x", &id.Writer, &id.Shard, &id.Sequence); err != nil || id.Writer == 0 || formatWriteID(id) != version {
		return nil
	}
	return id
}

// DeriveVersionID returns the Object.VersionId of a write under this generation. The writer needs no reply to know it.
func (b *BucketRef) DeriveVersionID(id *blobpb.WriteID) string {
	if b.GetVersioning() != clusterpb.Versioning_VERSIONING_ENABLED {
		return ""
	}
	return formatWriteID(id)
}

// FormatVersionID returns the object's S3 version ID.
func (o *Object) FormatVersionID() string { return cmp.Or(o.GetVersionId(), NullVersionID) }

// IsCurrent reports whether the object is its key's latest version.
func (o *Object) IsCurrent() bool { return o.NoncurrentUnixMs == 0 }
