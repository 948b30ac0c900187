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

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const hostWaitingReason = "the nodes check whether their programs have changed since the earlier job"

// prepareEnvironment runs the init command if there is one. It returns the job's record without the IDs of the earlier
// jobs whose results it must not reuse.
func (r *runner) prepareEnvironment() (*jobpb.Record, error) {
	findHostChange := sync.OnceValue(r.findHostChange)
	reused, err := r.getComparableRecord(r.initial.Plan.ReusedJobId, findHostChange)
	if err != nil {
		return nil, err
	}
	retried, err := r.getComparableRecord(r.initial.RetryOfId, findHostChange)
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
	for _, earlier := range []*jobpb.Record{reused, retried} {
		if hasSameFiles(earlier) {
			r.post(func() { r.compareHostPrograms(earlier.HostPrograms) })
		}
	}
	return record, nil
}

// getComparableRecord returns nil if there is no job with this ID, or if its programs may have changed since its submission.
func (r *runner) getComparableRecord(id string, findHostChange func() int64) (record *jobpb.Record, err error) {
	if id == "" {
		return nil, nil
	}
	if record, err = job.GetRecord(r.ctx, r.objects.Metadata, id); errors.Is(err, metadata.ErrNoSuchJob) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	plan := r.initial.Plan
	phases := jobplan.ListPhases(plan, 0)
	if plan.Init != "" {
		phases = append(phases, jobplan.InitPhase)
	}
	usesHost := slices.ContainsFunc(phases, func(phase uint32) bool {
		image := jobplan.GetPhaseImage(plan, phase)
		return image.GetDigest() == "" || image.IsOnHost
	})
	if usesHost && findHostChange() >= record.SubmittedUnixMs {
		return nil, nil
	}
	return record, nil
}

// findHostChange returns the Unix time in milliseconds of the last change on any live node that can run the job's tasks.
// It returns the latest possible time if that is unknown, as after a cancel.
func (r *runner) findHostChange() int64 {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	nodes := r.objects.Member.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE)
	changes := make([]int64, len(nodes)+1)
	var group sync.WaitGroup
	for index, node := range nodes {
		if jobplan.CountSlots(node, jobplan.GetReservation(r.initial.Plan, &jobpb.Task{})) > 0 {
			group.Go(func() { changes[index] = r.queryHostChange(ctx, rpc.NodeID(node.Id)) })
		}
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
	return slices.Max(changes)
}

// queryHostChange returns 0 for a node that is down or has no agent, since no task sees its files.
func (r *runner) queryHostChange(ctx context.Context, node rpc.NodeID) int64 {
	member := r.objects.Member
	for member.IsStoreLive(node) {
		response, err := job.FindHostChangeMethod.Call(ctx, member.GetTransport(), node, &rpc.Empty{})
		if err == nil || rpc.GetCode(err) == rpc.NotReady {
			return response.GetUnixMs()
		}
		if !rpc.IsTransient(err) || wait.Sleep(ctx, tickInterval) != nil {
			return math.MaxInt64
		}
	}
	return 0
}
