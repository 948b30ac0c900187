// Package metadatapb holds the stored records and the wire messages of the metadata shards.
package metadatapb

import (
	"bytes"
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

// AppendOutputKey appends the key of the output of task. name is empty unless the output has a name of its own.
func (n *OutputNaming) AppendOutputKey(key, task []byte, name string) []byte {
	key = append(key, n.GetKeyPrefix()...)
	if name != "" {
		return append(key, name...)
	}
	bucket, inputKey, hasBucket := bytes.Cut(task, []byte{0})
	if key = append(key, bucket...); hasBucket {
		key = append(append(key, '/'), inputKey...)
	}
	return append(key, n.GetKeySuffix()...)
}

// DescribeInput returns the URL and the version of the input from which a task made the object, or empty strings.
func (o *Object) DescribeInput() (url, version string) {
	origin := o.GetAttributes().GetProvenance()
	start, end := int(origin.GetKeyPrefixSize()), len(o.Key)-int(origin.GetKeySuffixSize())
	if origin.GetInputId() == nil || start > end {
		return origin.GetInputUrl(), origin.GetInputVersion()
	}
	return "s3://" + o.Key[start:end], formatWriteID(origin.InputId)
}

// NeedsRecord reports whether the output of result, which belongs to the batch, becomes an object.
func (b *ResultBatch) NeedsRecord(result *NewResult) bool {
	return result.Blob != nil && (b.Provenance != nil || !result.Blob.IsInline())
}
