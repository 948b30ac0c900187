package cluster

import (
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// A writer sends a blob's first copy to a node of its own site, and the second to one of that node's partners.
// Both take turns (rotation.go).
const (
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
	Size int64
	// CopiesPerSite comes from Map.CountCopiesPerSite or Map.CountCopiesOfBlob.
	CopiesPerSite int
	// IsExtraCopy selects only nodes that stay below ExtraCopyFillPercent.
	IsExtraCopy bool
	// IsTaskOutput selects only nodes that keep their client reserve.
	IsTaskOutput bool
	// Chosen nodes already have, or will have, a copy. Exclude nodes have failed this write.
	Chosen, Exclude []rpc.NodeID
	// Site, if set, limits the result to one node of that site, whatever other copies are missing.
	Site string
	// RequiresOwnRack selects no node in the rack of a Chosen one.
	RequiresOwnRack bool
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
	id                      rpc.NodeID
	live                    bool
	isInMaintenance, isSlow bool
	freeBytes               int64
	// These are the parts of freeBytes that extra copies and task outputs may take.
	extraCopyBytes, taskOutputBytes int64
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
		targets[index] = target{id: rpc.NodeID(node.Id), live: state.isStoreLive(), freeBytes: freeBytes, weight: float64(freeBytes) / (1 + load)}
		targets[index].isInMaintenance, targets[index].isSlow = node.IsInMaintenance(), state.isAvoided()
		targets[index].extraCopyBytes = ComputeExtraCopySpace(state.status)
		targets[index].taskOutputBytes = freeBytes - ComputeClientReserve(state.status)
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

// chooser holds the state of one placement decision.
type chooser struct {
	request    PlacementRequest
	clusterMap *Map
	sets       *copysets
	targets    []target
	rotation   *rotation
	isSuspect  func(rpc.NodeID) bool
	added      []rpc.NodeID
}

// chooseNodes does no I/O, and changes only the rotation.
func (p *placement) chooseNodes(request PlacementRequest, isSuspect func(rpc.NodeID) bool) ([]rpc.NodeID, error) {
	c := chooser{request: request, clusterMap: p.clusterMap, sets: p.getCopysets(), targets: p.getTargets(), isSuspect: isSuspect}
	sites, copiesPerSite := c.sets.sites, request.CopiesPerSite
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
	var cost float64
	c.rotation, cost = c.sets.selectRotation(request.Size)
	c.rotation.mutex.Lock()
	defer c.rotation.mutex.Unlock()
	for step, firstSite := 0, p.getFirstSite(); step < copiesPerSite*len(sites); step++ {
		site := (firstSite + step) % len(sites)
		if counts[site] > step/len(sites) || request.Site != "" && (sites[site].name != request.Site || len(c.added) > 0) {
			continue
		}
		var preferred []int32
		if anchor := anchors[(site+1)%len(sites)]; anchor >= 0 {
			preferred = c.sets.partners[anchor]
		} else if site == firstSite && c.rotation == c.sets.smallRotation && p.getOwnIndex() >= 0 {
			preferred = []int32{p.getOwnIndex()}
		}
		index := c.selectNode(preferred, sites[site].nodes, counts[site] > 0)
		if index < 0 {
			return nil, c.explainFailure(sites[site])
		}
		factor := 1.0
		if len(request.Chosen) > 0 {
			// Many nodes may each serve their own partners, so a node with more partners takes less from each.
			factor = float64(max(partnerCount, len(c.sets.partners[index]))) / partnerCount
		}
		c.rotation.addCost(index, &c.targets[index], cost*factor)
		counts[site]++
		anchors[site], c.added = index, append(c.added, c.targets[index].id)
	}
	return c.added, nil
}

// selectNode widens the choice from preferred to the site, to slow nodes, to the racks and the machines that already have a
// copy, and then to nodes that are suspect or in maintenance. It returns -1 if none is eligible.
func (c *chooser) selectNode(preferred, siteNodes []int32, siteHasCopy bool) int32 {
	separation, avoidsSlow := SameMachine, true
	if siteHasCopy {
		separation = Separate
	}
	accepts := func(index int32) bool {
		node := &c.targets[index]
		if node.isInMaintenance || node.isSlow && avoidsSlow {
			return false
		}
		isTrusted := c.isEligible(index) && !c.isSuspect(node.id)
		return isTrusted && (separation == SameMachine || c.findLeastSeparation(index) >= separation)
	}
	for ; separation >= SameMachine; separation-- {
		for _, avoidsSlow = range []bool{true, false} {
			if index := c.rotation.findNext(preferred, accepts); index >= 0 {
				return index
			}
			if index := c.rotation.findNext(siteNodes, accepts); index >= 0 {
				return index
			}
		}
	}
	return c.rotation.findNext(siteNodes, c.isEligible)
}

func (c *chooser) findLeastSeparation(index int32) Separation {
	node := c.sets.nodes[index]
	return min(c.clusterMap.FindLeastSeparation(node, c.request.Chosen), c.clusterMap.FindLeastSeparation(node, c.added))
}

func (c *chooser) isEligible(index int32) bool {
	node := &c.targets[index]
	// Only a write that would otherwise fail uses a node in maintenance. A repair waits.
	if !node.live || !c.hasSpace(node) || node.isInMaintenance && c.request.Site != "" {
		return false
	}
	sharesRack := func(id rpc.NodeID) bool { return c.sets.nodes[index].SharesRack(c.clusterMap.GetNode(id)) }
	if c.request.RequiresOwnRack && slices.ContainsFunc(c.request.Chosen, sharesRack) {
		return false
	}
	return !slices.Contains(c.request.Exclude, node.id) &&
		!slices.Contains(c.request.Chosen, node.id) && !slices.Contains(c.added, node.id)
}

func (c *chooser) hasSpace(node *target) bool {
	if c.request.IsExtraCopy {
		return node.extraCopyBytes >= max(c.request.Size, 1)
	}
	if c.request.IsTaskOutput {
		return node.taskOutputBytes >= max(c.request.Size, 1)
	}
	return node.freeBytes >= max(c.request.Size, 1)
}

// ErrTooFewStorageNodes is the cause of a SiteUnreachable error if the site answers, but cannot keep each copy on a node of its own.
var ErrTooFewStorageNodes = errors.New("too few storage nodes")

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
	if liveCount > 0 && liveCount < c.request.CopiesPerSite {
		return rpc.Errorf(rpc.SiteUnreachable, "%w: the write needs %d copies in site %q, where %d of %d are live",
			ErrTooFewStorageNodes, c.request.CopiesPerSite, site.name, liveCount, len(site.nodes))
	}
	return rpc.Errorf(rpc.SiteUnreachable, "site %q is unreachable: no storage node can take the copy (%d of %d are live)", site.name, liveCount, len(site.nodes))
}

// ChooseNodes returns the nodes that complete request.Chosen to a full set of copies.
// It fails with SiteUnreachable or NoSpace, and a message that names the site.
func (m *Member) ChooseNodes(request PlacementRequest) ([]rpc.NodeID, error) {
	return m.view.Load().placement.chooseNodes(request, m.transport.IsSuspect)
}

// RecordSmallBlobs accounts for blobCount further blobs that were sent to a result of ChooseNodes.
func (m *Member) RecordSmallBlobs(nodes []rpc.NodeID, blobCount int) {
	m.view.Load().placement.recordSmallBlobs(nodes, blobCount)
}

func (p *placement) recordSmallBlobs(nodes []rpc.NodeID, blobCount int) {
	sets, targets := p.getCopysets(), p.getTargets()
	sets.smallRotation.mutex.Lock()
	defer sets.smallRotation.mutex.Unlock()
	for _, id := range nodes {
		if index, isActive := sets.index[id]; isActive {
			sets.smallRotation.addCost(index, &targets[index], float64(blobCount))
		}
	}
}

// ArePartners reports whether placement pairs the two nodes.
func (m *Member) ArePartners(first, second rpc.NodeID) bool {
	sets := m.view.Load().placement.getCopysets()
	firstIndex, isFirstActive := sets.index[first]
	secondIndex, isSecondActive := sets.index[second]
	return isFirstActive && isSecondActive && slices.Contains(sets.partners[firstIndex], secondIndex)
}
