package cluster

import (
	"math/rand/v2"
	"sync"

	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// maxRotationLag bounds the blobs that a node receives out of turn after it was ineligible.
	maxRotationLag = 128
	// minRotationWeight bounds the rounds that a nearly full node skips, so that it returns soon after it gains space.
	minRotationWeight = 1.0 / 64
)

// rotation decides which nodes take a writer's next batch, by start-time fair queueing: a node's virtual time
// advances by its blobs divided by its weight, and the earliest node is next. A random draw for each batch would
// leave the fullest of 300 nodes a third above the mean after 200,000 blobs. See journal/copy-batching.md.
type rotation struct {
	mutex sync.Mutex
	// nodeTimes has the indexes of copysets.nodes.
	nodeTimes []float64
	// siteTimes holds the latest virtual time at which a node of each site took a batch.
	siteTimes [2]float64
}

// newRotation starts in a random order, so that writers do not move in step.
func newRotation(nodeCount int) *rotation {
	r := &rotation{nodeTimes: make([]float64, nodeCount)}
	for index := range r.nodeTimes {
		r.nodeTimes[index] = rand.Float64()
	}
	return r
}

// findNext returns the eligible candidate whose turn it is, or -1.
func (r *rotation) findNext(candidates []int32, isEligible func(int32) bool) int32 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	next := int32(-1)
	for _, index := range candidates {
		if (next < 0 || r.nodeTimes[index] < r.nodeTimes[next]) && isEligible(index) {
			next = index
		}
	}
	return next
}

func (p *placement) recordBatch(nodes []rpc.NodeID, blobCount int) {
	sets, targets := p.getCopysets(), p.getTargets()
	r := sets.rotation
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, id := range nodes {
		if index, isActive := sets.index[id]; isActive {
			siteTime := &r.siteTimes[targets[index].site]
			start := max(r.nodeTimes[index], *siteTime-maxRotationLag)
			*siteTime = max(*siteTime, start)
			r.nodeTimes[index] = start + float64(blobCount)/max(targets[index].weight, minRotationWeight)
		}
	}
}

// RecordBatch ends the turn of nodes, which ChooseNodes selected for a batch that came to hold blobCount blobs.
func (m *Member) RecordBatch(nodes []rpc.NodeID, blobCount int) {
	m.view.Load().placement.recordBatch(nodes, blobCount)
}
