package credit

import (
	"cmp"
	"math"
	"sync"
	"time"
)

const (
	// DefaultMinCPUPercent is the default share of a host's cores that deferrable work gets however busy they are.
	DefaultMinCPUPercent = 10
	// reconciliationShare is the part of the minimum share that reconciliations get in addition to it.
	reconciliationShare = 0.5
	// targetUtilization is the load up to which lasting deferrable work fills a host. Beyond it, users' requests queue for a core.
	targetUtilization = 0.5
	// Above busyUtilization, further work takes its CPU time from other work.
	busyUtilization = 0.85
	// A host above saturatedUtilization reports saturatedSpareRate, which ends all bursts.
	saturatedUtilization = 0.95
	saturatedSpareRate   = math.MinInt32
	// burstDuration is the time of all of a host's cores that jobs may save. It covers a million results. See journal/credit-bursts.md.
	burstDuration = time.Second
	// costsPerCoreSecond converts cores to a rate of cost.
	costsPerCoreSecond = 50_000
	// sampleWeight is that of the last sample in the average of the spare cores.
	sampleWeight = 0.5
	// reportLifetime exceeds the interval of heartbeats. After it, a silent peer limits nothing.
	reportLifetime = 500 * time.Millisecond
)

// Budget is the CPU that one host and its peers have for deferrable work. Until the
// first call of RecordCPU, the host itself limits nothing. It is safe for concurrent use.
type Budget struct {
	mutex        sync.Mutex
	minShare     float64
	replicaCount int
	// coreCount is 0 until the first sample. spareCores is negative above targetUtilization.
	coreCount, spareCores float64
	reports               map[uint32]peerReport
}

type peerReport struct {
	spareRate int32
	expiry    time.Time
}

// NewBudget returns a budget of at least minCPUPercent of the host's cores. Zero selects the default.
func NewBudget(minCPUPercent int) *Budget {
	return &Budget{minShare: float64(cmp.Or(minCPUPercent, DefaultMinCPUPercent)) / 100, replicaCount: 1, reports: map[uint32]peerReport{}}
}

// SetReplicaCount sets the number of the host's replicas, which have equal shares.
func (b *Budget) SetReplicaCount(count int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.replicaCount = max(count, 1)
}

// RecordCPU reports the busy fraction of coreCount cores since its last call.
func (b *Budget) RecordCPU(coreCount, utilization float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.coreCount = coreCount
	b.spareCores += sampleWeight * ((targetUtilization-utilization)*b.coreCount - b.spareCores)
}

// GetSpareRate returns by how much each replica of this host may raise its cost per second. Peers pass it to RecordPeerSpareRate.
func (b *Budget) GetSpareRate() int32 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.computeSpareRate()
}

func (b *Budget) computeSpareRate() int32 {
	if b.coreCount == 0 {
		return math.MaxInt32
	}
	if b.computeUtilization() > saturatedUtilization {
		return saturatedSpareRate
	}
	return int32(b.spareCores * costsPerCoreSecond / float64(b.replicaCount))
}

// LacksCPU reports whether the host's recent load exceeds busyUtilization.
func (b *Budget) LacksCPU() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.coreCount > 0 && b.computeUtilization() > busyUtilization
}

func (b *Budget) computeUtilization() float64 { return targetUtilization - b.spareCores/b.coreCount }

// RecordPeerSpareRate reports the spare rate of a host with replicas of the same groups, which repeats the work that this host admits.
func (b *Budget) RecordPeerSpareRate(peerID uint32, spareRate int32) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.reports[peerID] = peerReport{spareRate, time.Now().Add(reportLifetime)}
}

// computeRate returns the cost per second for a gate that has recently admitted usageRate. The factors
// bound it, as multiples of the minimum share. The ceiling applies from the first call of RecordCPU.
// burstCost is the unused credit that the gate may keep for jobs.
func (b *Budget) computeRate(now time.Time, usageRate, floorFactor, ceilingFactor float64) (rate, burstCost float64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	spareRate := b.computeSpareRate()
	for peerID, report := range b.reports {
		if now.After(report.expiry) {
			delete(b.reports, peerID)
		} else {
			spareRate = min(spareRate, report.spareRate)
		}
	}
	fullRate := cmp.Or(b.coreCount, 1) * costsPerCoreSecond / float64(b.replicaCount)
	minRate := b.minShare * fullRate
	rate = max(usageRate+float64(spareRate), floorFactor*minRate)
	if b.coreCount == 0 {
		return rate, 0
	}
	if spareRate != saturatedSpareRate {
		burstCost = fullRate * burstDuration.Seconds()
	}
	return min(rate, ceilingFactor*minRate), burstCost
}
