package monitor

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/gateway/monitor/monitorpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	intervalLength = 2 * time.Second
	intervalCount  = 300
	// Latency bucket i ends at firstBucketMilliseconds * 2^(i/bucketsPerDoubling). The last one, at 88 s, has no end.
	firstBucketMilliseconds = 0.1
	bucketsPerDoubling      = 4
	bucketCount             = 80
	historyTimeout          = time.Second
)

var historyMethod = rpc.NewMethod[rpc.Empty, monitorpb.History]("monitor.History", rpc.Data)

type latencyCounts [bucketCount]atomic.Uint64

// Traffic is a gateway's recent request counts and latencies, which the console plots without a metrics server.
type Traffic struct {
	reads, writes latencyCounts
	errorCount    atomic.Uint64
	history       atomic.Pointer[monitorpb.History]
}

// Run serves the history to other gateways, and extends it until ctx ends.
func (t *Traffic) Run(ctx context.Context, transport *rpc.Transport) {
	t.history.Store(&monitorpb.History{})
	historyMethod.Handle(transport, func(context.Context, rpc.NodeID, *rpc.Empty) (*monitorpb.History, error) {
		return t.history.Load(), nil
	})
	for ticks, start := time.Tick(intervalLength), time.Now(); ; start = time.Now() {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			// After a pause of the process, empty intervals keep the earlier ones at their age.
			for range min(max(time.Since(start)/intervalLength, 1), intervalCount) {
				t.closeInterval()
			}
		}
	}
}

func (t *Traffic) addRequest(isRead, hasFailed bool, duration time.Duration) {
	counts := &t.writes
	if isRead {
		counts = &t.reads
	}
	index := math.Ceil(bucketsPerDoubling * math.Log2(duration.Seconds()*1000/firstBucketMilliseconds))
	counts[int(min(max(index, 0), bucketCount-1))].Add(1)
	if hasFailed {
		t.errorCount.Add(1)
	}
}

func (t *Traffic) closeInterval() {
	newest := &monitorpb.Interval{ReadCounts: t.reads.takeCounts(), WriteCounts: t.writes.takeCounts(), ErrorCount: t.errorCount.Swap(0)}
	older := t.history.Load().GetIntervals()
	t.history.Store(&monitorpb.History{Intervals: append([]*monitorpb.Interval{newest}, older[:min(len(older), intervalCount-1)]...)})
}

func (c *latencyCounts) takeCounts() []uint64 {
	var counts [bucketCount]uint64
	length := 0
	for index := range c {
		if counts[index] = c[index].Swap(0); counts[index] > 0 {
			length = index + 1
		}
	}
	return slices.Clone(counts[:length])
}

// FetchTraffic sums the histories of the live gateways that answer.
func FetchTraffic(ctx context.Context, member *cluster.Member) *api.Traffic {
	ctx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	gateways := slices.DeleteFunc(slices.Clone(member.GetMap().ListNodes(clusterpb.Role_ROLE_GATEWAY)), func(node *clusterpb.Node) bool {
		return node.State == clusterpb.NodeState_NODE_STATE_REMOVED
	})
	histories := make([]*monitorpb.History, len(gateways))
	var calls sync.WaitGroup
	for index, gateway := range gateways {
		if id := rpc.NodeID(gateway.Id); member.IsLive(id) {
			// GatewayCount reports a failure.
			calls.Go(func() { histories[index], _ = historyMethod.Call(ctx, member.GetTransport(), id, &rpc.Empty{}) })
		}
	}
	calls.Wait()
	return mergeHistories(histories)
}

// mergeHistories aligns intervals by age, so it does not depend on the gateways' clocks. The history of a gateway that did not answer is nil.
func mergeHistories(histories []*monitorpb.History) *api.Traffic {
	expectedCount := len(histories)
	histories = slices.DeleteFunc(histories, func(history *monitorpb.History) bool { return history == nil })
	traffic := &api.Traffic{IntervalSeconds: int(intervalLength.Seconds()), GatewayCount: len(histories), Intervals: []api.TrafficInterval{}}
	for age := range intervalCount {
		var reads, writes [bucketCount]uint64
		var errorCount uint64
		recordedCount := 0
		for _, history := range histories {
			if age < len(history.Intervals) {
				interval := history.Intervals[age]
				addCounts(&reads, interval.ReadCounts)
				addCounts(&writes, interval.WriteCounts)
				errorCount, recordedCount = errorCount+interval.ErrorCount, recordedCount+1
			}
		}
		if recordedCount > 0 {
			traffic.Intervals = append(traffic.Intervals, api.TrafficInterval{
				Reads: summarizeCounts(&reads), Writes: summarizeCounts(&writes), ErrorCount: errorCount, Incomplete: recordedCount < expectedCount,
			})
		}
	}
	slices.Reverse(traffic.Intervals)
	return traffic
}

func addCounts(sum *[bucketCount]uint64, counts []uint64) {
	for index, count := range counts[:min(len(counts), bucketCount)] {
		sum[index] += count
	}
}

func summarizeCounts(counts *[bucketCount]uint64) (summary api.RequestSummary) {
	for _, count := range counts {
		summary.Count += count
	}
	findPercentile := func(percent uint64) float64 {
		var seen uint64
		for index, count := range counts {
			if seen += count; count > 0 && seen*100 >= summary.Count*percent {
				return math.Round(100*firstBucketMilliseconds*math.Exp2(float64(index)/bucketsPerDoubling)) / 100
			}
		}
		return 0
	}
	summary.P50Milliseconds, summary.P99Milliseconds = findPercentile(50), findPercentile(99)
	return summary
}
