package service

import (
	"context"
	"errors"

	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// maxRunningJobCount bounds the memory of a scheduler that takes over all jobs. Each needs up to 1 MiB.
	maxRunningJobCount = 4000
	// maxUserJobCount keeps one user from excluding all others.
	maxUserJobCount = 3000
	// The cluster's last reservedJobCount jobs go only to users with fewer than reservedUserJobCount.
	reservedJobCount     = 500
	reservedUserJobCount = 5
)

var errTooManyJobs = errors.New("too many running jobs")

// checkJobCount fails with errTooManyJobs if the user with ownerID may not start another job. Concurrent submissions can exceed the limits.
func (s *Service) checkJobCount(ctx context.Context, ownerID uint64) error {
	records, err := job.ListRecords(ctx, s.objects.Metadata, 0, true)
	var totalCount, userCount int
	for _, record := range records {
		if record.State == jobpb.State_STATE_RUNNING || record.State == jobpb.State_STATE_QUEUED {
			if totalCount++; record.Plan.OwnerId == ownerID {
				userCount++
			}
		}
	}
	const message = "%w: the %s has %d and the limit is %d; wait for some to end, or submit one job over many inputs"
	switch {
	case userCount >= maxUserJobCount:
		return rpc.Errorf(rpc.Conflict, message, errTooManyJobs, "user", userCount, maxUserJobCount)
	case totalCount >= maxRunningJobCount:
		return rpc.Errorf(rpc.Conflict, message, errTooManyJobs, "cluster", totalCount, maxRunningJobCount)
	case totalCount >= maxRunningJobCount-reservedJobCount && userCount >= reservedUserJobCount:
		return rpc.Errorf(rpc.Conflict, "%w: the cluster is nearly full with %d of %d, and the rest are reserved for users with fewer than %d; "+
			"the user has %d; wait for some to end, or submit one job over many inputs", errTooManyJobs, totalCount, maxRunningJobCount, reservedUserJobCount, userCount)
	}
	return err
}
