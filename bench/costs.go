package bench

import (
	"context"
	"fmt"
)

// minReportedCost omits the counters of rare events from a report.
const minReportedCost = 0.0005

// startCostWindow reads the cluster's counters if Config.ReportsCosts is set. The function that it returns
// reads them again, and adds each increase divided by unitCount to the figures, under prefix.
func (t *Target) startCostWindow(ctx context.Context, report *Report, prefix string) (endWindow func(unitCount int64) error) {
	if !t.config.ReportsCosts || t.isFollower() {
		return func(int64) error { return nil }
	}
	before, startErr := t.getClient(0).GetCounters(ctx)
	return func(unitCount int64) error {
		if startErr != nil {
			return startErr
		}
		after, err := t.getClient(0).GetCounters(ctx)
		if err != nil {
			return err
		}
		if after.NodeCount != before.NodeCount {
			return fmt.Errorf("%d nodes reported their costs before the run, and %d after it", before.NodeCount, after.NodeCount)
		}
		report.mutex.Lock()
		defer report.mutex.Unlock()
		for name, count := range after.Counts {
			if cost := float64(count-before.Counts[name]) / float64(max(unitCount, 1)); cost >= minReportedCost {
				report.Figures[prefix+name] = cost
			}
		}
		return nil
	}
}
