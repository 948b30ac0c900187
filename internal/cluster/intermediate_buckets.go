package cluster

// Jobs keep their hidden objects in intermediate buckets, which are in every Map and which no user can name.
// Each user has one, so the shards' counters give that user's share.

import "github.com/mobula-store/mobula/internal/cluster/clusterpb"

const (
	// IntermediateBucketID is the intermediate bucket of no user, for claims on keys and for jobs of format version 1.
	// The IDs of users' buckets lie between this one and userIntermediateFlag.
	IntermediateBucketID = 1
	userIntermediateFlag = 1 << 63
)

// GetIntermediateBucketID returns the intermediate bucket of a user's jobs.
func GetIntermediateBucketID(userID uint64) uint64 { return userIntermediateFlag | userID }

// IsIntermediateBucket reports whether id is that of any intermediate bucket.
func IsIntermediateBucket(id uint64) bool {
	return id == IntermediateBucketID || id&userIntermediateFlag != 0
}

// GetIntermediateUser returns the user whose intermediate bucket id is, or 0.
func GetIntermediateUser(id uint64) (userID uint64) {
	if id&userIntermediateFlag == 0 {
		return 0
	}
	return id &^ userIntermediateFlag
}

// NewIntermediateBucket returns a bucket without an owner, so that only administrators have rights to it.
func NewIntermediateBucket(id uint64) *clusterpb.Bucket {
	return &clusterpb.Bucket{Id: id, Name: "_intermediate", Generation: 1, CopiesPerSite: 1}
}
