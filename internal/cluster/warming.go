package cluster

import (
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// warmingInterval is the period at which the connections to write targets are reopened.
	warmingInterval = 2 * time.Second
	// warmingBatchSize bounds the nodes of each site to which a node connects in one warmingInterval.
	warmingBatchSize = 64
	// Only a gateway's connections delay users' writes, so the others are spread over backgroundRoundCount intervals.
	// After a restart of all storage nodes, their handshakes would otherwise take the CPU from those of the gateways.
	backgroundRoundCount = 5
)

// listRingSection returns count consecutive elements of ring, which wraps around, from position start.
func listRingSection(ring []int32, start uint64, count int) []int32 {
	if len(ring) <= count {
		return ring
	}
	first := int(start % uint64(len(ring)))
	head := ring[first:min(first+count, len(ring))]
	return slices.Concat(head, ring[:count-len(head)])
}

// listWarmingBatch returns the part of ring that is due in round. A gateway takes as much of it as it may.
func listWarmingBatch(ring []int32, round uint64, isGateway bool) []int32 {
	count := len(ring)
	if !isGateway {
		count = (count + backgroundRoundCount - 1) / backgroundRoundCount
	}
	count = min(count, warmingBatchSize)
	return listRingSection(ring, round*uint64(count), count)
}

func (m *Member) connectTargets(p *placement, ring []int32, round uint64) {
	targets := p.getTargets()
	for _, index := range listWarmingBatch(ring, round, m.self.HasRole(clusterpb.Role_ROLE_GATEWAY)) {
		if target := targets[index]; target.live && target.id != m.id {
			m.transport.Connect(target.id, rpc.Data)
		}
	}
}

// runConnectionWarming keeps a storage node connected to its partners, and a gateway to the schedulers and to every
// storage node: its writes pass all of them within seconds, and the first packet to a new peer can take as long.
// A shard's leader sends deletions to every storage node, so the metadata nodes of the data sites connect likewise.
func (m *Member) runConnectionWarming() {
	if m.disableWarming {
		return
	}
	round := uint64(m.id) // Nodes start at different positions of a ring.
	for wait.Pause(m.ctx, m.computeAlignedDelay(warmingInterval)); m.ctx.Err() == nil; wait.Pause(m.ctx, m.computeAlignedDelay(warmingInterval)) {
		p := m.view.Load().placement
		if m.self.HasRole(clusterpb.Role_ROLE_GATEWAY) || m.self.HasRole(clusterpb.Role_ROLE_METADATA) && slices.Contains(p.clusterMap.GetDataSites(), m.self.Site) {
			for _, site := range p.getCopysets().sites {
				m.connectTargets(p, site.nodes, round)
			}
		}
		if m.self.HasRole(clusterpb.Role_ROLE_GATEWAY) {
			for _, scheduler := range p.clusterMap.ListNodes(clusterpb.Role_ROLE_SCHEDULER) {
				if id := rpc.NodeID(scheduler.Id); m.IsLive(id) {
					m.transport.Connect(id, rpc.Control)
				}
			}
		}
		if m.self.HasRole(clusterpb.Role_ROLE_STORAGE) {
			if index, isActive := p.getCopysets().index[m.id]; isActive {
				m.connectTargets(p, p.getCopysets().partners[index], round)
			}
		}
		round++
	}
}
