package maintenance

import (
	"cmp"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/rpc"
)

// maxObservationGap is the longest time between two observations in which a site is assumed to have had no outage.
const maxObservationGap = 10 * time.Second

// SingleLossDetector finds the storage nodes that repair has given up, for a decision that cannot be undone. It never
// counts those of an outage, however long that lasts. One goroutine owns it.
type SingleLossDetector struct {
	// RepairDelay is Config.RepairDelay.
	RepairDelay     time.Duration
	detector        lossDetector
	observationTime time.Time
}

// FindLostNodes returns the nodes that are not active, or that have been down for the repair delay. The caller must have
// called it every few seconds for as long, and without seeing an outage of their site.
func (d *SingleLossDetector) FindLostNodes(member *cluster.Member) map[rpc.NodeID]bool {
	clusterMap := member.GetMap()
	delay := cmp.Or(d.RepairDelay, clusterMap.GetDurationSetting(api.RepairDelaySetting), DefaultRepairDelay)
	return d.findLostNodes(readTopology(member, clusterMap), delay, time.Now())
}

func (d *SingleLossDetector) findLostNodes(t topology, delay time.Duration, now time.Time) map[rpc.NodeID]bool {
	if now.Sub(d.observationTime) > maxObservationGap {
		d.detector.outageTimes, d.detector.totalOutageTimes = map[string]time.Time{}, map[string]time.Time{}
	}
	for _, node := range t.nodes {
		if d.detector.totalOutageTimes[node.site] = now; d.detector.outageTimes[node.site].IsZero() {
			d.detector.outageTimes[node.site] = now
		}
	}
	d.observationTime, d.detector.delay = now, delay
	d.detector.markLostNodes(t, now)
	isLost := map[rpc.NodeID]bool{}
	for id, node := range t.nodes {
		isLost[id] = node.leaving
	}
	return isLost
}
