package rpc

import "slices"

// Distance orders nodes by the cost of a call to them; lower is nearer.
type Distance uint8

const (
	SameNode Distance = iota
	SameSite
	OtherSite
	// Unavailable is the distance of a node without a known address. Callers also assign it to nodes that do not answer.
	Unavailable
)

// GetDistance returns the distance from this node to id, whether or not id is suspect.
func (t *Transport) GetDistance(id NodeID) Distance {
	self := t.Self()
	if id == self.ID {
		return SameNode
	}
	switch peer, isKnown := t.GetPeer(id); {
	case !isKnown:
		return Unavailable
	case peer.Site == self.Site:
		return SameSite
	default:
		return OtherSite
	}
}

// SetSlowNodes replaces the nodes for which IsSlow holds.
func (t *Transport) SetSlowNodes(ids []NodeID) {
	slices.Sort(ids)
	t.slowNodes.Store(&ids)
}

// IsSlow reports whether the cluster has found id, which may be this node, far slower than its peers.
func (t *Transport) IsSlow(id NodeID) (isSlow bool) {
	if ids := t.slowNodes.Load(); ids != nil {
		_, isSlow = slices.BinarySearch(*ids, id)
	}
	return isSlow
}
