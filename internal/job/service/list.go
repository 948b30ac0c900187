package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// indexingTimeout bounds one pass over the jobs of earlier formats. A later pass skips what it has done.
	indexingTimeout = 30 * time.Minute
	// indexPageSize is that of the service's own scans.
	indexPageSize = 256
)

// listedJobMemorySize is about the memory of a job's record, its status and the JSON of that.
const listedJobMemorySize = 8 << 10

// ListJobs returns a page of the user's jobs, or of all jobs for an administrator, in the order of their submission.
func (s *Service) ListJobs(ctx context.Context, user *clusterpb.User, query api.JobQuery) (*api.JobList, error) {
	ctx, cancel := object.WithTotalTimeout(ctx, job.RequestTimeout)
	defer cancel()
	request, err := parseJobQuery(query)
	if err != nil {
		return nil, err
	}
	if !user.Administrator {
		request.OwnerId = user.Id
	}
	limit := cmp.Or(query.Limit, api.MaxJobPageSize)
	records, err := s.readIndex(ctx, request, limit+1)
	if err == nil {
		err = job.ReserveMemory(ctx, int64(len(records))*listedJobMemorySize, false)
	}
	if err != nil {
		return nil, err
	}
	list := &api.JobList{}
	if len(records) > limit {
		// A client that gives no limit does not know of pages, and would take the first for all.
		if query.Limit == 0 {
			return nil, rpc.Errorf(rpc.Invalid, "more than %d jobs match; give limit, and follow next_cursor", limit)
		}
		records = records[:limit]
		list.NextCursor = fmt.Sprintf("%d-%s", records[limit-1].SubmittedUnixMs, records[limit-1].Plan.Id)
	}
	list.Jobs = s.listStatuses(ctx, user, slices.DeleteFunc(records, func(record *jobpb.Record) bool { return !isVisible(record, user) }))
	// A job may have ended since the index was read.
	list.Jobs = slices.DeleteFunc(list.Jobs, func(status *api.JobStatus) bool { return query.State != "" && status.State != query.State })
	return list, nil
}

func parseJobQuery(query api.JobQuery) (*metadatapb.ScanJobIndex, error) {
	request := &metadatapb.ScanJobIndex{Name: query.Name, NewestFirst: query.NewestFirst}
	for state, name := range stateNames {
		if name == query.State {
			request.State = uint32(state)
		}
	}
	if query.State != "" && request.State == 0 {
		return nil, rpc.Errorf(rpc.Invalid, "state %.80q is not queued, running, succeeded, failed or cancelled", query.State)
	}
	if query.Cursor != "" {
		if _, err := fmt.Fscanf(strings.NewReader(query.Cursor), "%d-%20s", &request.AfterUnixMs, &request.AfterId); err != nil {
			return nil, rpc.Errorf(rpc.Invalid, "cursor %.80q is not the next_cursor of a listing", query.Cursor)
		}
	}
	return request, validateName(query.Name)
}

// listStatuses asks the schedulers for the progress of the running jobs.
func (s *Service) listStatuses(ctx context.Context, user *clusterpb.User, records []*jobpb.Record) []*api.JobStatus {
	statuses := make([]*api.JobStatus, len(records))
	var group errgroup.Group
	group.SetLimit(maxConcurrentStatusCount)
	for index, record := range records {
		if statuses[index] = s.formatStatus(record); record.State != jobpb.State_STATE_RUNNING {
			continue
		}
		group.Go(func() error {
			if current, err := s.queryScheduler(ctx, record, 0); err == nil && !job.HasEnded(current) {
				statuses[index] = s.formatStatus(current)
			} else if counted, err := s.countProgress(ctx, user, record.Plan.Id); err == nil {
				statuses[index] = counted
			} else {
				statuses[index].Waiting = "the job's scheduler does not answer, and the counts are its last checkpoint"
			}
			return nil
		})
	}
	_ = group.Wait() // No call fails.
	return statuses
}

// readIndex returns the first count records that request selects. After an upgrade it first indexes the earlier jobs,
// which goes on if ctx ends.
func (s *Service) readIndex(ctx context.Context, request *metadatapb.ScanJobIndex, count int) ([]*jobpb.Record, error) {
	records := s.objects.Metadata
	stored, err := records.ScanJobIndex(ctx, request, count)
	if errors.Is(err, metadata.ErrJobsNotIndexed) {
		indexing := s.indexing.DoChan("", func() (any, error) {
			ctx, cancel := context.WithTimeout(context.Background(), indexingTimeout)
			defer cancel()
			return nil, job.IndexOldRecords(ctx, records)
		})
		select {
		case result := <-indexing:
			if err = result.Err; err == nil {
				stored, err = records.ScanJobIndex(ctx, request, count)
			}
		case <-ctx.Done():
			err = rpc.Errorf(rpc.NotReady, "the jobs from before the upgrade are being indexed")
		}
	}
	if err != nil {
		return nil, err
	}
	return job.DecodeRecords(stored)
}

// scanIndex visits the records that request selects, page by page, until visit returns false or an error.
func (s *Service) scanIndex(
	ctx context.Context, request *metadatapb.ScanJobIndex, visit func([]*jobpb.Record) (continues bool, err error),
) error {
	for {
		pageContext, cancel := context.WithTimeout(ctx, job.RequestTimeout)
		page, err := s.readIndex(pageContext, request, indexPageSize)
		if cancel(); err != nil || len(page) == 0 {
			return err
		}
		isLast, last := len(page) < indexPageSize, page[len(page)-1]
		request.AfterUnixMs, request.AfterId = last.SubmittedUnixMs, last.Plan.Id
		if continues, err := visit(page); err != nil || !continues || isLast {
			return err
		}
	}
}
