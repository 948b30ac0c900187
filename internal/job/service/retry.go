package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// maxRetryCount bounds the retries over one snapshot.
const maxRetryCount = 1000

// RetryJob starts a job over the pinned inputs of a failed or cancelled one, and reuses its intact outputs.
func (s *Service) RetryJob(ctx context.Context, user *clusterpb.User, id string, request *api.RetryRequest) (newID string, err error) {
	ctx, cancel := object.WithTotalTimeout(ctx, job.RequestTimeout)
	defer cancel()
	fields := []any{id, request.Limits, request.AllowPartial, request.AllowDamagedInputs}
	if request.MaxTasks != 0 || request.MaxMemoryBytes != 0 {
		fields = append(fields, request.MaxTasks, request.MaxMemoryBytes)
	}
	digest, err := computeRequestDigest(fields...)
	if err != nil {
		return "", err
	}
	var plan *jobpb.Plan
	previous, err := s.getVisibleRecord(ctx, user, id)
	if err == nil {
		plan, err = s.planRetry(ctx, user, previous, request)
	}
	if err == nil {
		err = s.precheckFileUsers(ctx, previous)
	}
	if err == nil {
		err = s.checkJobCount(ctx, plan.OwnerId)
	}
	if err != nil {
		return s.rejectUnlessResent(ctx, user, request.Token, digest, err)
	}
	// The record exists before the pin owner lists it, so that the owner's cleanup sees every retry that may start.
	record := newRecord(plan, digest, previous.OwnerName, getAccessKeyID(ctx))
	record.RetryOfId, record.PinOwnerId = id, cmp.Or(previous.PinOwnerId, id)
	if record, err = s.createRecord(ctx, record); err != nil {
		return "", err
	}
	if newID, err = getSubmissionResult(record, digest); err != nil || record.State != jobpb.State_STATE_SUBMITTING {
		return newID, err
	}
	if err = s.registerPinUser(ctx, record); err == nil {
		err = s.objects.Metadata.OpenJob(ctx, plan.Id)
	}
	if errors.Is(err, metadata.ErrJobClosed) {
		err = errSubmissionVoided
	} else if errors.Is(err, metadata.ErrJobRestored) {
		err = errTokenRestored
	}
	if err != nil {
		return s.rejectUnlessStarted(ctx, plan.Id, digest, err)
	}
	if record, err = s.startJob(ctx, record); err != nil {
		return "", err
	}
	return getSubmissionResult(record, digest)
}

func (s *Service) planRetry(ctx context.Context, user *clusterpb.User, previous *jobpb.Record, request *api.RetryRequest) (plan *jobpb.Plan, err error) {
	if previous.State != jobpb.State_STATE_FAILED && previous.State != jobpb.State_STATE_CANCELLED {
		return nil, rpc.Errorf(rpc.Conflict, "job %s is %s; only a failed or cancelled job can be retried", previous.Plan.Id, stateNames[previous.State])
	}
	if !hasStarted(previous) {
		return nil, fmt.Errorf("%w; submit it again", newNotStartedError(previous.Plan.Id))
	}
	plan = proto.CloneOf(previous.Plan)
	plan.AfterIds = nil
	plan.AllowPartial, plan.StagingBucket = plan.AllowPartial || request.AllowPartial, jobplan.SharedBucket
	plan.AllowDamagedInputs = plan.AllowDamagedInputs || request.AllowDamagedInputs
	if plan.Id, err = computeJobID(user, request.Token); err != nil {
		return nil, err
	}
	if err := setRetryLimits(plan, request); err != nil {
		return nil, err
	}
	if err := s.checkLimits(plan); err != nil {
		return nil, err
	}
	return plan, CheckOwnerRights(ctx, s.objects, plan)
}

func newPinsExpiredError(id string) error {
	return rpc.Errorf(rpc.Conflict, "the inputs of job %s are no longer pinned; submit a new job", id)
}

// registerPinUser keeps the pin owner of retry from releasing its snapshot.
func (s *Service) registerPinUser(ctx context.Context, retry *jobpb.Record) error {
	errExpired := newPinsExpiredError(retry.RetryOfId)
	owner, err := job.GetRecord(ctx, s.objects.Metadata, retry.PinOwnerId)
	if err == nil {
		_, err = job.UpdateRecord(ctx, s.objects.Metadata, owner, func(owner *jobpb.Record) error {
			switch {
			case owner.PinsExpired:
				return errExpired
			case slices.Contains(owner.PinUserIds, retry.Plan.Id):
			case len(owner.PinUserIds) >= maxRetryCount:
				return rpc.Errorf(rpc.Conflict, "job %s has reached the limit of %d retries", owner.Plan.Id, maxRetryCount)
			default:
				if err := checkFileUsers(ctx, owner, s.voidSubmission); err != nil {
					return err
				}
				owner.PinUserIds = append(owner.PinUserIds, retry.Plan.Id)
			}
			return nil
		})
	}
	if errors.Is(err, metadata.ErrNoSuchJob) {
		return errExpired
	}
	return err
}
