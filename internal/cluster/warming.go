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
	// warmingBatchSize is the number of each site's nodes to which a gateway or metadata node connects in one warmingInterval.
	warmingBatchSize = 64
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

func (m *Member) connectTargets(p *placement, indexes []int32) {
	targets := p.getTargets()
	for _, index := range indexes {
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
	var warmedCount int
	for wait.Pause(m.ctx, m.computeAlignedDelay(warmingInterval)); m.ctx.Err() == nil; wait.Pause(m.ctx, m.computeAlignedDelay(warmingInterval)) {
		p := m.view.Load().placement
		if m.self.HasRole(clusterpb.Role_ROLE_GATEWAY) || m.self.HasRole(clusterpb.Role_ROLE_METADATA) && slices.Contains(p.clusterMap.GetDataSites(), m.self.Site) {
			for _, site := range p.getCopysets().sites {
				m.connectTargets(p, listRingSection(site.nodes, uint64(m.id)+uint64(warmedCount), warmingBatchSize))
			}
			warmedCount += warmingBatchSize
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
				m.connectTargets(p, p.getCopysets().partners[index])
			}
		}
	}
}
