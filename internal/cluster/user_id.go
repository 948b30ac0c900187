package cluster

// The shards record a user's ID in jobs, and in the IDs of the user's intermediate and image buckets. An unnoticed
// rollback of the control group repeats map versions, so since format version 5 a user's ID does not derive from one:
//
//	0 0 1 | creation time in Unix seconds, 33 bits | hash of the first access key's random ID, 28 bits

import (
	"github.com/cespare/xxhash/v2"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
)

const (
	// timedUserFlag exceeds the IDs of buckets, user groups and earlier users.
	timedUserFlag = 1 << 61
	userHashBits  = 28
)

// computeUserID returns an ID above those of the users of m, so that listings keep the order of creation.
func computeUserID(m *Map, firstKey *clusterpb.AccessKey) uint64 {
	base := timedUserFlag | (uint64(firstKey.GetCreatedUnixMs()/1000)<<userHashBits)%timedUserFlag
	for id := range m.users {
		base = max(base, id+1)
	}
	return base + xxhash.Sum64String(firstKey.GetId())>>(64-userHashBits)
}
