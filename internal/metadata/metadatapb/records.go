// Package metadatapb holds the stored records and the wire messages of the metadata shards.
package metadatapb

import (
	"encoding/hex"
	"strconv"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
)

// NewBucketRef returns the reference to bucket's current generation.
func NewBucketRef(bucket *clusterpb.Bucket) *BucketRef {
	return &BucketRef{
		Id: bucket.Id, Generation: bucket.Generation, Versioning: bucket.Versioning, ObjectLock: bucket.ObjectLock,
	}
}

// FormatETag returns the object's S3 ETag without quotes.
func (o *Object) FormatETag() string {
	if o.PartCount > 0 {
		return hex.EncodeToString(o.Md5) + "-" + strconv.Itoa(int(o.PartCount))
	}
	return hex.EncodeToString(o.Md5)
}

// FormatVersion returns a string that no other version of any key has.
func (o *Object) FormatVersion() string { return formatWriteID(o.Blob.GetId()) }

// DescribeInput returns the URL and the version of the input from which a task made the object, or empty strings.
func (o *Object) DescribeInput() (url, version string) {
	origin := o.GetAttributes().GetProvenance()
	start, end := int(origin.GetKeyPrefixSize()), len(o.Key)-int(origin.GetKeySuffixSize())
	if origin.GetInputId() == nil || start > end {
		return origin.GetInputUrl(), origin.GetInputVersion()
	}
	return "s3://" + o.Key[start:end], formatWriteID(origin.InputId)
}

// StripForTask clears the fields that tasks do not need, since a scheduler receives and holds a million of them.
func (p *PinnedObject) StripForTask() *PinnedObject {
	if object := p.Object; object != nil {
		*object = Object{
			Blob: object.Blob, Md5: object.Md5, PartCount: object.PartCount, ModifiedUnixMs: object.ModifiedUnixMs,
			Siblings: object.Siblings, FirstIndex: object.FirstIndex,
		}
	}
	return p
}
