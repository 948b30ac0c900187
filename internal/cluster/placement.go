package cluster

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// A writer sends the first copy of a small blob to a window of its site's nodes, and the second to one of a
// few of that node's partners. The window advances with use, so a writer's copies batch well, while
// a long upload through one gateway still spreads over every node.
const (
	windowSize = 16
	// placementsPerWindowStep is the number of small blobs after which the window advances by one node.
	placementsPerWindowStep = 16
	// windowLookahead is the number of nodes beyond the window whose connections are opened in advance.
	windowLookahead = 32
	// windowPartnerCount is the number of a window node's partners that one writer uses.
	windowPartnerCount = 2
	// maxWindowedSize is the size above which a new connection costs little beside the transfer.
	maxWindowedSize = 1 << 20
	// saturatedTasksPerCore is the load at which a node's weight reaches its minimum, one half.
	saturatedTasksPerCore = 4
	// A storage node keeps its own writes while it is within ownCopyTolerance of its site's average. Below
	// minOwnCopyCount, one burst between two heartbeats could put a whole data set on one node.
	ownCopyTolerance = 1.1
	minOwnCopyCount  = 10_000
	// unknownFreeBytes stands for the free space of a node that reports no capacity.
	unknownFreeBytes = 1 << 50
)

// PlacementRequest describes the copies of one blob.
type PlacementRequest struct {
	// Size is negative if it is unknown.
	Size          int64
	CopiesPerSite int
	// Chosen nodes already have, or will have, a copy. Exclude nodes have failed this write.
	Chosen, Exclude []rpc.NodeID
	// IsBatch selects the nodes whose turn it is, for many small blobs. RecordBatch must follow.
	IsBatch bool
}

// placement is an immutable snapshot of one writer's inputs to placement decisions.
type placement struct {
	clusterMap *Map
	writer     *clusterpb.Node
	liveness   map[rpc.NodeID]liveness
	// The tables are built on first use, because most nodes rarely write.
	getCopysets func() *copysets
	getTargets  func() []target
	getOwnIndex func() int32
}

// target is the state of the node with the same index in copysets.nodes.
type target struct {
	id        rpc.NodeID
	live      bool
	freeBytes int64
	// weight is 1 for the average node of a site.
	weight float64
	// site is an index into copysets.sites.
	site int
}

// buildPlacement reuses the copysets of previous, which may be nil, if the storage nodes and sites are the same.
func buildPlacement(previous *placement, clusterMap *Map, nodes map[rpc.NodeID]liveness, writer *clusterpb.Node) *placement {
	p := &placement{clusterMap: clusterMap, writer: writer, liveness: nodes}
	sites, storageNodes := clusterMap.GetDataSites(), clusterMap.ListNodes(clusterpb.Role_ROLE_STORAGE)
	if previous != nil && slices.Equal(sites, previous.clusterMap.GetDataSites()) &&
		slices.Equal(storageNodes, previous.clusterMap.ListNodes(clusterpb.Role_ROLE_STORAGE)) {
		p.getCopysets = previous.getCopysets
	} else {
		p.getCopysets = sync.OnceValue(func() *copysets { return buildCopysets(sites, storageNodes) })
	}
	p.getTargets, p.getOwnIndex = sync.OnceValue(p.buildTargets), sync.OnceValue(p.findOwnIndex)
	return p
}

func (p *placement) buildTargets() []target {
	nodes := p.getCopysets().nodes
	targets := make([]target, len(nodes))
	for index, node := range nodes {
		state := p.liveness[rpc.NodeID(node.Id)]
		freeBytes := int64(min(state.status.GetFreeBytes(), math.MaxInt64))
		if state.status.GetCapacityBytes() == 0 {
			freeBytes = unknownFreeBytes
		}
		taskCount := float64(state.status.GetRunningTaskCount()) + float64(state.status.GetQueuedTaskCount())
		load := min(1, taskCount/(saturatedTasksPerCore*max(1, float64(node.TaskMillicores)/1000)))
		targets[index] = target{id: rpc.NodeID(node.Id), live: state.live, freeBytes: freeBytes, weight: float64(freeBytes) / (1 + load)}
	}
	for siteIndex, site := range p.getCopysets().sites {
		var meanWeight float64
		for _, index := range site.nodes {
			meanWeight += targets[index].weight / float64(len(site.nodes))
		}
		for _, index := range site.nodes {
			targets[index].site = siteIndex
			targets[index].weight /= max(meanWeight, 1)
		}
	}
	return targets
}

// findOwnIndex returns the writer's index if it is a storage node that should keep the first copy of a small blob,
// which saves a hop, and otherwise -1. Once it is fuller than its site's average, it spreads its writes again.
func (p *placement) findOwnIndex() int32 {
	sets := p.getCopysets()
	own, isActive := sets.index[rpc.NodeID(p.writer.Id)]
	status := p.liveness[rpc.NodeID(p.writer.Id)].status
	if !isActive || status.GetCapacityBytes() == 0 {
		return -1
	}
	var meanFreeBytes, meanCopyCount float64
	nodes := sets.sites[p.getFirstSite()].nodes
	for _, index := range nodes {
		other := p.liveness[rpc.NodeID(sets.nodes[index].Id)].status
		meanFreeBytes += float64(other.GetFreeBytes()) / float64(len(nodes))
		meanCopyCount += float64(other.GetCopyCount()) / float64(len(nodes))
	}
	if float64(status.FreeBytes)*ownCopyTolerance < meanFreeBytes || float64(status.CopyCount) > meanCopyCount*ownCopyTolerance || meanCopyCount < minOwnCopyCount {
		return -1
	}
	return own
}

// getFirstSite returns the index of the writer's site, which receives the first copy.
func (p *placement) getFirstSite() int {
	return max(0, slices.Index(p.clusterMap.GetDataSites(), p.writer.Site))
}

// appendWindow appends count consecutive elements of ring, which wraps around, from position start.
func appendWindow(window, ring []int32, start uint64, count int) []int32 {
	if len(ring) <= count {
		return append(window, ring...)
	}
	first := int(start % uint64(len(ring)))
	head := ring[first:min(first+count, len(ring))]
	return append(append(window, head...), ring[:count-len(head)]...)
}

// appendWindowPartners appends the partners of node that this writer uses for small blobs.
// They change each time the window has passed node, so that all partners are used in turn.
func (p *placement) appendWindowPartners(window []int32, sets *copysets, node int32, windowStart uint64) []int32 {
	ring := sets.sites[p.getFirstSite()].nodes
	if len(ring) <= windowSize {
		return append(window, sets.partners[node]...)
	}
	ringSize, position := uint64(len(ring)), uint64(node-ring[0])
	passCount := (windowStart + ringSize - 1 - position%ringSize) / ringSize
	start := computePairScore(p.writer.Id, sets.nodes[node].Id)>>1 + passCount*windowPartnerCount
	return appendWindow(window, sets.partners[node], start, windowPartnerCount)
}

// chooser holds the state of one placement decision.
type chooser struct {
	request PlacementRequest
	sets    *copysets
	targets []target
	random  uint64
	added   []rpc.NodeID
	// hasAnchor is set while the candidates are a node's partners.
	hasAnchor bool
}

// chooseNodes changes no state. windowStart positions the window, and seed drives the weighted choices.
func (p *placement) chooseNodes(request PlacementRequest, windowStart, seed uint64, isSuspect func(rpc.NodeID) bool) ([]rpc.NodeID, error) {
	c := chooser{request: request, sets: p.getCopysets(), targets: p.getTargets(), random: seed}
	sites := c.sets.sites
	copiesPerSite := max(request.CopiesPerSite, 1)
	if len(sites) == 1 {
		copiesPerSite = max(copiesPerSite, 2)
	}
	// anchors holds, for each site, a node with a copy whose partners are preferred for the next site.
	counts, anchors := [2]int{}, [2]int32{-1, -1}
	for _, id := range request.Chosen {
		if site := slices.Index(p.clusterMap.GetDataSites(), p.clusterMap.GetNode(id).GetSite()); site >= 0 {
			counts[site]++
			if index, isActive := c.sets.index[id]; isActive {
				anchors[site] = index
			}
		}
	}
	c.added = make([]rpc.NodeID, 0, copiesPerSite*len(sites))
	isWindowed := isWindowedRequest(request)
	var buffer [windowSize]int32
	for step, firstSite := 0, p.getFirstSite(); step < copiesPerSite*len(sites); step++ {
		site := (firstSite + step) % len(sites)
		if counts[site] > step/len(sites) {
			continue
		}
		var preferred []int32
		anchor := anchors[(site+1)%len(sites)]
		c.hasAnchor = anchor >= 0
		switch {
		case anchor >= 0 && isWindowed:
			preferred = p.appendWindowPartners(buffer[:0], c.sets, anchor, windowStart)
		case anchor >= 0:
			preferred = c.sets.partners[anchor]
		case (isWindowed && len(request.Exclude) == 0 || request.IsBatch) && site == firstSite && p.getOwnIndex() >= 0:
			preferred = append(buffer[:0], p.getOwnIndex())
		case request.IsBatch:
			preferred = sites[site].nodes
		case isWindowed:
			preferred = appendWindow(buffer[:0], sites[site].nodes, windowStart, windowSize)
		default:
			preferred = appendWindow(buffer[:0], sites[site].nodes, c.generateRandom(), windowSize)
		}
		index := c.drawNode(preferred, nil)
		if index < 0 || isSuspect(c.targets[index].id) {
			index = c.drawFallback(preferred, anchor, sites[site].nodes, isSuspect)
		}
		if index < 0 {
			return nil, c.explainFailure(sites[site])
		}
		counts[site]++
		anchors[site], c.added = index, append(c.added, c.targets[index].id)
	}
	return c.added, nil
}

func isWindowedRequest(request PlacementRequest) bool {
	return !request.IsBatch && len(request.Chosen) == 0 && request.Size >= 0 && request.Size <= maxWindowedSize
}

// drawFallback widens the choice to all of the anchor's partners, then to the site, then to suspect nodes.
func (c *chooser) drawFallback(preferred []int32, anchor int32, siteNodes []int32, isSuspect func(rpc.NodeID) bool) int32 {
	index := c.drawNode(preferred, isSuspect)
	if index < 0 && anchor >= 0 {
		index = c.drawNode(c.sets.partners[anchor], isSuspect)
	}
	if index < 0 {
		index = c.drawNode(siteNodes, isSuspect)
	}
	if index < 0 {
		index = c.drawNode(siteNodes, nil)
	}
	return index
}

func (c *chooser) generateRandom() uint64 {
	c.random += 0x9e3779b97f4a7c15
	return mixBits(c.random)
}

func (c *chooser) isAvailable(node *target) bool {
	return node.live && !slices.Contains(c.request.Exclude, node.id) &&
		!slices.Contains(c.request.Chosen, node.id) && !slices.Contains(c.added, node.id)
}

func (c *chooser) hasSpace(node *target) bool { return node.freeBytes >= max(c.request.Size, 1) }

// isEligible reports whether node can take the copy. isSkipped may be nil.
func (c *chooser) isEligible(node *target, isSkipped func(rpc.NodeID) bool) bool {
	return c.hasSpace(node) && c.isAvailable(node) && (isSkipped == nil || !isSkipped(node.id))
}

// drawNode returns an eligible candidate, or -1. Each one's share of the draws is proportional to its weight.
func (c *chooser) drawNode(candidates []int32, isSkipped func(rpc.NodeID) bool) int32 {
	if c.request.IsBatch {
		return c.sets.rotation.findNext(candidates, func(index int32) bool { return c.isEligible(&c.targets[index], isSkipped) })
	}
	drawn, totalWeight := int32(-1), 0.0
	for _, index := range candidates {
		node := &c.targets[index]
		if !c.isEligible(node, isSkipped) {
			continue
		}
		weight := node.weight
		if c.hasAnchor {
			// A node with more partners is a candidate more often.
			weight /= float64(max(1, len(c.sets.partners[index])))
		}
		totalWeight += weight
		if uniform := float64(c.generateRandom()>>11) / (1 << 53); uniform*totalWeight < weight {
			drawn = index
		}
	}
	return drawn
}

func (c *chooser) explainFailure(site copysetSite) error {
	liveCount := 0
	for _, index := range site.nodes {
		node := &c.targets[index]
		if node.live && !c.hasSpace(node) {
			return rpc.Errorf(rpc.NoSpace, "site %q is out of space: no available storage node has %d free bytes", site.name, max(c.request.Size, 1))
		}
		if node.live {
			liveCount++
		}
	}
	return rpc.Errorf(rpc.SiteUnreachable, "site %q is unreachable: no storage node can take the copy (%d of %d are live)", site.name, liveCount, len(site.nodes))
}

// ChooseNodes returns the nodes that complete request.Chosen to a full set of copies.
// It fails with SiteUnreachable or NoSpace, and a message that names the site.
func (m *Member) ChooseNodes(request PlacementRequest) ([]rpc.NodeID, error) {
	p := m.view.Load().placement
	var windowStart uint64
	if isWindowedRequest(request) {
		count := m.placementCount.Add(1)
		windowStart = count / placementsPerWindowStep
		if count%placementsPerWindowStep == 0 && len(p.getCopysets().nodes) > windowSize+windowLookahead {
			m.connectTargets(p, p.listWindowTargets(windowStart+windowSize+windowLookahead-1, 1))
		}
	}
	return p.chooseNodes(request, windowStart, rand.Uint64(), m.transport.IsSuspect)
}

// ArePartners reports whether placement pairs the two nodes.
func (m *Member) ArePartners(first, second rpc.NodeID) bool {
	sets := m.view.Load().placement.getCopysets()
	firstIndex, isFirstActive := sets.index[first]
	secondIndex, isSecondActive := sets.index[second]
	return isFirstActive && isSecondActive && slices.Contains(sets.partners[firstIndex], secondIndex)
}
