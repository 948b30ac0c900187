package cluster

// Images are objects in image buckets, which are in every Map and which no S3 request can name, so only a gateway
// that has verified an image writes to them. Each user has one, so grants and the storage quota apply as to any
// other bucket.

import "github.com/mobula-store/mobula/internal/cluster/clusterpb"

const (
	imageBucketFlag = 1 << 62
	// DefaultImageBucketID is the image bucket of no user. It holds the cluster's own copy of the default image.
	DefaultImageBucketID = imageBucketFlag
)

// GetImageBucketID returns the image bucket of a user.
func GetImageBucketID(userID uint64) uint64 { return imageBucketFlag | userID }

// IsImageBucket reports whether id is that of any image bucket.
func IsImageBucket(id uint64) bool {
	return id&(imageBucketFlag|userIntermediateFlag) == imageBucketFlag
}

// NewImageBucket returns the image bucket with this ID.
func NewImageBucket(id uint64) *clusterpb.Bucket {
	return &clusterpb.Bucket{Id: id, Name: "_images", OwnerId: id &^ imageBucketFlag, Generation: 1, CopiesPerSite: 1}
}
