package scheduler

// An earlier job's results are reused only if its tasks saw the same programs and the same files of the init command.
// Images are part of the plans' map digests. The host's files and those of the init command are compared here.

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/service"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	hostWaitingReason = "the nodes check whether their programs have changed since the earlier job"
	// silentNodeTimeout lets a node restart before its files count as changed.
	silentNodeTimeout = 10 * time.Second
	// unknownChange is later than any job.
	unknownChange = math.MaxInt64
)

// prepareEnvironment runs the init command if there is one. It returns the job's record without the IDs of the earlier
// jobs whose results it must not reuse.
func (r *runner) prepareEnvironment(changes service.HostChanges) (*jobpb.Record, error) {
	reused, err := r.getComparableRecord(r.initial.Plan.ReusedJobId, changes)
	if err != nil {
		return nil, err
	}
	retried, err := r.getComparableRecord(r.initial.RetryOfId, changes)
	if err != nil {
		return nil, err
	}
	result, err := r.ensureInitResult(retried)
	if err != nil || r.initial.Plan.ReusedJobId+r.initial.RetryOfId == "" {
		return r.initial, err
	}
	hasSameFiles := func(earlier *jobpb.Record) bool {
		return earlier != nil && result.GetFailure() == nil && bytes.Equal(earlier.Init.GetContentDigest(), result.GetContentDigest())
	}
	record := proto.CloneOf(r.initial)
	if !hasSameFiles(reused) {
		record.Plan.ReusedJobId = ""
	}
	if !hasSameFiles(retried) {
		record.RetryOfId = ""
	}
	if hasSameFiles(retried) && retried.GetInit().GetArchive() != nil {
		r.postHostPrograms(retried.HostPrograms) // The job may have taken the files of its init command.
	}
	return record, nil
}

// getComparableRecord returns nil if there is no job with this ID, or if its programs may have changed since its submission.
// That compares two clocks, and covers the nodes that made none of its results. ListReusableOutputs covers the others exactly.
func (r *runner) getComparableRecord(id string, changes service.HostChanges) (record *jobpb.Record, err error) {
	if id == "" {
		return nil, nil
	}
	if record, err = job.GetRecord(r.ctx, r.objects.Metadata, id); errors.Is(err, metadata.ErrNoSuchJob) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for _, change := range changes {
		if change >= record.SubmittedUnixMs {
			return nil, nil
		}
	}
	return record, nil
}

// findHostChanges asks each node that can run the job's tasks, now or after its cordon. It returns nil if the job reuses
// nothing, or does not use the host.
func (r *runner) findHostChanges() service.HostChanges {
	plan := r.initial.Plan
	if plan.ReusedJobId+r.initial.RetryOfId == "" || !jobplan.UsesHost(plan) {
		return nil
	}
	nodes := slices.DeleteFunc(slices.Clone(r.objects.Member.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE)), func(node *clusterpb.Node) bool {
		return jobplan.CountUncordonedSlots(node, jobplan.GetReservation(plan, &jobpb.Task{})) == 0
	})
	if len(nodes) == 0 {
		return service.HostChanges{"": unknownChange}
	}
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	changes := service.HostChanges{}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, node := range nodes {
		group.Go(func() {
			change := r.queryHostChange(ctx, node)
			mutex.Lock()
			defer mutex.Unlock()
			changes[node.Name] = change
		})
	}
	go func() {
		group.Wait()
		cancel()
	}()
	for wait.Sleep(ctx, tickInterval) == nil {
		r.markPaused()
		if isCancelled, _ := queryLoop(r, func() bool {
			r.listing.waiting = hostWaitingReason
			return r.machine.cancellation != nil
		}); isCancelled {
			cancel()
		}
	}
	group.Wait()
	r.post(func() { r.listing.waiting = "" })
	return changes
}

// queryHostChange returns unknownChange without an answer, because the node may return with other programs during the job.
func (r *runner) queryHostChange(ctx context.Context, node *clusterpb.Node) int64 {
	member, id := r.objects.Member, rpc.NodeID(node.Id)
	for deadline := time.Now().Add(silentNodeTimeout); time.Now().Before(deadline); {
		if member.IsStoreLive(id) {
			response, err := job.FindHostChangeMethod.Call(ctx, member.GetTransport(), id, &rpc.Empty{})
			if err == nil {
				return response.UnixMs
			}
		}
		if wait.Sleep(ctx, tickInterval) != nil {
			return unknownChange
		}
	}
	r.logger.Warn("no result is reused, because a node has not said whether its programs have changed", "job", r.initial.Plan.Id, "node", node.Name)
	return unknownChange
}
