package job

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/mobula-store/mobula/api"
)

// SumCPUTimes returns the CPU time of the jobs that were submitted from sinceUnixMs on, by user name. It includes removed jobs.
// A running job counts with its last checkpoint.
func (s *Service) SumCPUTimes(ctx context.Context, sinceUnixMs int64) ([]api.CPUUsage, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	records, err := ListRecords(ctx, s.objects.Metadata, 0, false)
	byName := map[string]api.CPUUsage{}
	for _, record := range records {
		if record.Progress != nil && record.SubmittedUnixMs >= sinceUnixMs {
			sum := byName[record.OwnerName]
			byName[record.OwnerName] = api.CPUUsage{User: record.OwnerName, JobCount: sum.JobCount + 1, CPUSeconds: sum.CPUSeconds + convertCPUTime(record.Progress.CpuUs)}
		}
	}
	usages := []api.CPUUsage{}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		usages = append(usages, byName[name])
	}
	return usages, err
}

func convertCPUTime(microseconds int64) (seconds float64) {
	return (time.Duration(microseconds) * time.Microsecond).Seconds()
}
