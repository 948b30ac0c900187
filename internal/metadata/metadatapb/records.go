// Package metadatapb holds the stored records and the wire messages of the metadata shards.
package metadatapb

import (
	"encoding/hex"
	"strconv"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
)

// NewBucketRef returns the reference to bucket's current generation.
func NewBucketRef(bucket *clusterpb.Bucket) *BucketRef {
	return &BucketRef{Id: bucket.Id, Generation: bucket.Generation, Versioning: bucket.Versioning}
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
