package service

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// SumCPUTimes returns the CPU time of the jobs that were submitted from sinceUnixMs on, by user name. It includes removed jobs.
// A running job counts with its last checkpoint.
func (s *Service) SumCPUTimes(ctx context.Context, sinceUnixMs int64) ([]api.CPUUsage, error) {
	byName, isListed := map[string]api.CPUUsage{}, map[string]bool{}
	addJobs := func(page []*metadatapb.Job) error {
		for _, stored := range page {
			record, err := job.DecodeRecord(stored)
			if err != nil {
				return err
			}
			if record.Progress != nil && record.SubmittedUnixMs >= sinceUnixMs && !isListed[stored.Id] {
				sum := byName[record.OwnerName]
				byName[record.OwnerName] = api.CPUUsage{User: record.OwnerName, JobCount: sum.JobCount + 1, CPUSeconds: sum.CPUSeconds + convertCPUTime(record.Progress.CpuUs)}
			}
			// A job that is removed between the two scans is in both.
			if !stored.Removed {
				isListed[strings.Clone(stored.Id)] = true
			}
		}
		return nil
	}
	for _, removedOnly := range []bool{false, true} {
		err := metadata.ScanWithTimeout(ctx, job.RequestTimeout, func(ctx context.Context, visit func([]*metadatapb.Job) error) error {
			return s.objects.Metadata.ScanJobs(ctx, removedOnly, visit)
		}, addJobs)
		if err != nil {
			return nil, err
		}
	}
	usages := []api.CPUUsage{}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		usages = append(usages, byName[name])
	}
	return usages, nil
}

func convertCPUTime(microseconds int64) (seconds float64) {
	return (time.Duration(microseconds) * time.Microsecond).Seconds()
}
