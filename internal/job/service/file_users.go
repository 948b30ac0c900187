package service

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// recordLoader is Service.findRecord, or Service.voidSubmission for a check whose result must remain valid.
type recordLoader func(ctx context.Context, id string) (*jobpb.Record, error)

// findJobInState returns the last of the jobs with ids that is in one of states, or nil.
func findJobInState(ctx context.Context, ids []string, loadRecord recordLoader, states ...jobpb.State) (*jobpb.Record, error) {
	for _, id := range slices.Backward(ids) {
		if record, err := loadRecord(ctx, id); err != nil {
			return nil, err
		} else if slices.Contains(states, record.State) {
			return record, nil
		}
	}
	return nil, nil
}

// findReusingJob returns one of owner.ReusingJobIds that has started or is about to, or nil.
func findReusingJob(ctx context.Context, owner *jobpb.Record, loadRecord recordLoader) (*jobpb.Record, error) {
	return findJobInState(ctx, owner.ReusingJobIds, loadRecord, jobpb.State_STATE_QUEUED,
		jobpb.State_STATE_RUNNING, jobpb.State_STATE_SUCCEEDED, jobpb.State_STATE_FAILED, jobpb.State_STATE_CANCELLED)
}

func newRunningRetryError(retry *jobpb.Record) error {
	return rpc.Errorf(rpc.Conflict, "retry %s of job %s has not ended, and publishes the same files; wait for it or cancel it", retry.Plan.Id, retry.PinOwnerId)
}

// checkFileUsers fails with Conflict if a new retry over the snapshot of owner could change files that another job lists.
func checkFileUsers(ctx context.Context, owner *jobpb.Record, loadRecord recordLoader) error {
	if owner.Plan.PublishBucket == nil {
		return nil
	}
	other, err := findReusingJob(ctx, owner, loadRecord)
	if other == nil && err == nil {
		other, err = findJobInState(ctx, owner.PinUserIds, loadRecord, jobpb.State_STATE_RUNNING, jobpb.State_STATE_SUCCEEDED)
	}
	switch {
	case other == nil:
		return err
	case other.State == jobpb.State_STATE_RUNNING && other.PinOwnerId != "":
		return newRunningRetryError(other)
	}
	return rpc.Errorf(rpc.Conflict, "job %s (%s) has taken over the published files of job %s, and a retry could replace or duplicate them; "+
		"submit a new job with --reuse, and with --overwrite if it may replace files", other.Plan.Id, stateNames[other.State], owner.Plan.Id)
}

// precheckFileUsers refuses a retry of previous before the retry has a record, so that its token remains usable.
func (s *Service) precheckFileUsers(ctx context.Context, previous *jobpb.Record) error {
	if previous.Plan.PublishBucket == nil {
		return nil
	}
	owner, err := s.findRecord(ctx, cmp.Or(previous.PinOwnerId, previous.Plan.Id))
	if err != nil {
		return err
	}
	// The jobs of format version 2 did not register, and a restore can undo a registration.
	var records []*jobpb.Record
	err = s.scanIndex(ctx, &metadatapb.ScanJobIndex{OwnerId: previous.Plan.OwnerId}, func(page []*jobpb.Record) (bool, error) {
		isUnrelated := func(record *jobpb.Record) bool { return record.PinOwnerId+record.Plan.ReusedJobId == "" }
		records = append(records, slices.DeleteFunc(page, isUnrelated)...)
		return true, nil
	})
	if err != nil {
		return err
	}
	for _, record := range records {
		if record.PinOwnerId == owner.Plan.Id && !slices.Contains(owner.PinUserIds, record.Plan.Id) {
			owner.PinUserIds = append(owner.PinUserIds, record.Plan.Id)
		}
	}
	for _, record := range records {
		if id := record.Plan.ReusedJobId; (id == owner.Plan.Id || slices.Contains(owner.PinUserIds, id)) && canKeepFiles(record.Plan, previous.Plan) {
			owner.ReusingJobIds = append(owner.ReusingJobIds, record.Plan.Id)
		}
	}
	return checkFileUsers(ctx, owner, s.findRecord)
}

// canKeepFiles reports whether a job with plan can reuse the files of one with reusedPlan at their keys.
func canKeepFiles(plan, reusedPlan *jobpb.Plan) bool {
	return plan.PublishBucket.GetId() == reusedPlan.PublishBucket.GetId() && plan.PublishPrefix == reusedPlan.PublishPrefix && bytes.Equal(plan.MapDigest, reusedPlan.MapDigest)
}

// registerReusingJob precedes the start of the job with plan. It keeps retries from changing the files that the job reuses.
func (s *Service) registerReusingJob(ctx context.Context, plan *jobpb.Plan) error {
	if plan.ReusedJobId == "" || plan.PublishBucket == nil {
		return nil
	}
	owner, err := s.findRecord(ctx, plan.ReusedJobId)
	if err == nil && owner.PinOwnerId != "" {
		owner, err = s.findRecord(ctx, owner.PinOwnerId)
	}
	if err != nil || !canKeepFiles(plan, owner.Plan) {
		return err
	}
	_, err = job.UpdateRecord(ctx, s.objects.Metadata, owner, func(owner *jobpb.Record) error {
		if owner.PinsExpired || slices.Contains(owner.ReusingJobIds, plan.Id) {
			return nil
		}
		// One job that has started excludes all later retries.
		if other, err := findReusingJob(ctx, owner, s.findRecord); other != nil || err != nil {
			return err
		}
		retry, err := findJobInState(ctx, owner.PinUserIds, s.voidSubmission, jobpb.State_STATE_RUNNING)
		if retry != nil {
			return newRunningRetryError(retry)
		}
		owner.ReusingJobIds = append(owner.ReusingJobIds, plan.Id)
		return err
	})
	return err
}
