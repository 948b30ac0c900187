package service

import (
	"context"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job/jobpb"
)

// PrepareSubmission pins the inputs as SubmitJob does, and returns the step that starts the job.
func (s *Service) PrepareSubmission(ctx context.Context, user *clusterpb.User, request *api.SubmitRequest) (startJob func() error, err error) {
	id, err := computeJobID(user, request.Token)
	if err != nil {
		return nil, err
	}
	resolved, err := s.prepareJob(ctx, user, id, &request.Spec, nil)
	return func() error {
		_, err := s.startJob(ctx, newRecord(resolved.plan, nil, user.Name, ""))
		return err
	}, err
}

// RecordRetry does what RetryJob does until it has written the new job's record, and returns that.
func (s *Service) RecordRetry(ctx context.Context, user *clusterpb.User, previous *jobpb.Record, request *api.RetryRequest) (*jobpb.Record, error) {
	digest, err := computeRequestDigest(previous.Plan.Id, request.Limits, request.AllowPartial, request.AllowDamagedInputs)
	if err != nil {
		return nil, err
	}
	plan, err := s.planRetry(ctx, user, previous, request)
	if err != nil {
		return nil, err
	}
	record := newRecord(plan, digest, previous.OwnerName, "")
	record.RetryOfId, record.PinOwnerId = previous.Plan.Id, previous.Plan.Id
	return s.createRecord(ctx, record)
}

// RecordQueuedJob is a submission with predecessors that is interrupted after it has written its specification.
func (s *Service) RecordQueuedJob(ctx context.Context, user *clusterpb.User, request *api.SubmitRequest) (*jobpb.Record, error) {
	id, _ := computeJobID(user, request.Token)
	plan, err := s.planQueuedJob(ctx, user, id, &request.Spec)
	if err != nil {
		return nil, err
	}
	record := newRecord(plan, nil, user.Name, "")
	record.SpecKey = id + "/spec"
	if record, err = s.createRecord(ctx, record); err != nil {
		return nil, err
	}
	return record, s.writeSpec(ctx, record, &request.Spec)
}
