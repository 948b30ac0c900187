package cluster

// The number of copies that a blob needs. A bucket asks for one or two in each data site. A lone site keeps two
// whatever the bucket asks for. The second is then an extra copy, which an existing blob gets only if it has space.

import (
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// ExtraCopyFillPercent is the fill of a storage node at which it takes no further extra copy. The rest is for new
// writes.
const ExtraCopyFillPercent = 85

// HasLoneSite reports whether one data site has been removed.
func (m *Map) HasLoneSite() bool { return len(m.GetDataSites()) == 1 }

// IsRemovalTemporary reports whether the removed site is expected to return with its copies.
func (m *Map) IsRemovalTemporary() bool { return m.settings.GetIsRemovalTemporary() }

func (m *Map) countBucketCopies(bucketID uint64) int {
	return max(int(m.GetBucketByID(bucketID).GetCopiesPerSite()), 1)
}

// CountCopiesPerSite returns the copies that a new blob of the bucket needs in each data site.
func (m *Map) CountCopiesPerSite(bucketID uint64) int {
	if m.HasLoneSite() {
		return MaxCopiesPerSite
	}
	return m.countBucketCopies(bucketID)
}

// CountCopiesOfBlob is CountCopiesPerSite for an existing blob on holders. During a temporary removal,
// a copy on an active node of the removed site stands for an extra copy that the blob does not have.
func (m *Map) CountCopiesOfBlob(bucketID uint64, holders []rpc.NodeID) int {
	if !m.IsRemovalTemporary() {
		return m.CountCopiesPerSite(bucketID)
	}
	localCount, hasRetainedCopy := 0, false
	for _, id := range holders {
		if m.AcceptsCopies(id) {
			localCount++
		}
		hasRetainedCopy = hasRetainedCopy || m.RetainsCopies(id)
	}
	if hasRetainedCopy && localCount < MaxCopiesPerSite {
		return m.countBucketCopies(bucketID)
	}
	return MaxCopiesPerSite
}

// IsExtraCopy reports whether the next copy of a blob, which has keptCount in the data sites, exceeds what its
// bucket asks for.
func (m *Map) IsExtraCopy(bucketID uint64, keptCount int) bool {
	return m.HasLoneSite() && keptCount >= m.countBucketCopies(bucketID)
}

// RetainsCopies reports whether a node is active and in a removed site. Its copies stay linked, for the site's return.
func (m *Map) RetainsCopies(id rpc.NodeID) bool {
	node := m.nodes[id]
	return node != nil && node.State == clusterpb.NodeState_NODE_STATE_ACTIVE && !m.AcceptsCopies(id)
}

// HasCopiesInEachSite reports whether nodes, which are distinct, include every data site's share of a new blob of
// the bucket.
func (m *Map) HasCopiesInEachSite(bucketID uint64, nodes []rpc.NodeID) bool {
	for _, site := range m.GetDataSites() {
		missingCount := m.CountCopiesPerSite(bucketID)
		for _, id := range nodes {
			if m.nodes[id].GetSite() == site {
				missingCount--
			}
		}
		if missingCount > 0 {
			return false
		}
	}
	return true
}

// ComputeWriteReserve returns the free bytes of a node that extra copies must leave.
// The fill is that of the space which the store can use, because its disk may hold other files.
func ComputeWriteReserve(status *clusterpb.NodeStatus) int64 {
	return int64(status.GetStoredBytes()+status.GetFreeBytes()) / 100 * (100 - ExtraCopyFillPercent)
}

// ComputeExtraCopySpace returns the bytes of extra copies that a node can still take.
func ComputeExtraCopySpace(status *clusterpb.NodeStatus) int64 {
	return max(int64(status.GetFreeBytes())-ComputeWriteReserve(status), 0)
}
