package cluster

import (
	"math/rand/v2"
	"sync"
)

const (
	// maxSmallSize separates the two rotations. Small blobs cost a node alike, and larger ones in proportion to their size.
	maxSmallSize = 1 << 20
	// bytesPerCost is the size of a large blob whose cost is 1, and unknownSizeCost the cost of one without a size.
	bytesPerCost    = 4 << 20
	unknownSizeCost = 16
	// maxRotationLag bounds the cost that a node receives out of turn after it was ineligible.
	maxRotationLag = 128
	// minRotationWeight bounds the rounds that a nearly full node skips, so that it returns soon after it gains space.
	minRotationWeight = 1.0 / 64
)

// rotation decides which node takes a writer's next copy, by start-time fair queueing: a node's virtual time advances
// by the cost of its copies divided by its weight, and the earliest node is next. With random draws, the fullest of
// 300 nodes is 40 to 50% above the mean after 200,000 blobs, and a job over them waits for it. See journal/placement.md.
type rotation struct {
	mutex sync.Mutex
	// Both have the indexes of copysets.nodes. A turn lies a random part of the last step after the node's time. In a fixed
	// order, files that alternate in kind would each land on half of the nodes, and writers could move in step.
	nodeTimes, turnTimes []float64
	// siteTimes holds the latest virtual time at which a node of each site took a copy.
	siteTimes [2]float64
}

func newRotation(nodeCount int) *rotation {
	r := &rotation{nodeTimes: make([]float64, nodeCount), turnTimes: make([]float64, nodeCount)}
	for index := range r.turnTimes {
		r.turnTimes[index] = rand.Float64()
	}
	return r
}

// selectRotation returns the rotation for a blob of size, which is negative if it is unknown, and the blob's cost there.
func (c *copysets) selectRotation(size int64) (selected *rotation, cost float64) {
	switch {
	case size < 0:
		return c.largeRotation, unknownSizeCost
	case size > maxSmallSize:
		return c.largeRotation, float64(size) / bytesPerCost
	default:
		return c.smallRotation, 1
	}
}

// findNext returns the eligible candidate whose turn it is, or -1. The caller holds mutex.
func (r *rotation) findNext(candidates []int32, isEligible func(int32) bool) int32 {
	next := int32(-1)
	for _, index := range candidates {
		if (next < 0 || r.turnTimes[index] < r.turnTimes[next]) && isEligible(index) {
			next = index
		}
	}
	return next
}

// addCost postpones the next turn of the node at index. The caller holds mutex.
func (r *rotation) addCost(index int32, node *target, cost float64) {
	start := max(r.nodeTimes[index], r.siteTimes[node.site]-maxRotationLag)
	r.siteTimes[node.site] = max(r.siteTimes[node.site], start)
	step := cost / max(node.weight, minRotationWeight)
	r.nodeTimes[index], r.turnTimes[index] = start+step, start+step*(1+rand.Float64())
}
