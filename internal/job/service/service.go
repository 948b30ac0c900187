// Package service submits, inspects, retries and cleans up jobs, with the rights of a user.
package service

import (
	"context"
	"errors"
	"log/slog"

	"golang.org/x/sync/singleflight"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/imagestore"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wallclock"
)

// Service is the gateways' interface to jobs. It enforces the user's rights. Errors carry
// an rpc code: Invalid, Denied, Absent, Conflict, or a transient one within 10 s.
type Service struct {
	objects *object.Service
	images  *imagestore.Store
	logger  *slog.Logger
	// indexing lets concurrent listings share one pass over the jobs of earlier formats.
	indexing singleflight.Group
	// followListings has a token for each follower that lists its tasks.
	followListings chan struct{}
}

// NewService returns a Service. It keeps no state.
func NewService(objects *object.Service, logger *slog.Logger) *Service {
	return &Service{
		objects: objects, images: imagestore.New(objects, logger), logger: logger,
		followListings: make(chan struct{}, maxFollowListingCount),
	}
}

// isVisible also compares the owner's name, because an unnoticed rollback of the control group repeats user IDs.
func isVisible(record *jobpb.Record, user *clusterpb.User) bool {
	return record.State >= jobpb.State_STATE_RUNNING && !record.Removed && (user.Administrator || record.Plan.OwnerId == user.Id && record.OwnerName == user.Name)
}

// getVisibleRecord reports another user's job as absent.
func (s *Service) getVisibleRecord(ctx context.Context, user *clusterpb.User, id string) (*jobpb.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, job.RequestTimeout)
	defer cancel()
	record, err := job.GetRecord(ctx, s.objects.Metadata, id)
	if errors.Is(err, metadata.ErrNoSuchJob) || err == nil && !isVisible(record, user) {
		return nil, rpc.Errorf(rpc.Absent, "job %.100q does not exist", id)
	}
	return record, err
}

// CancelJob commits the request to cancel and waits briefly for the job to end. It leaves an ended job unchanged.
func (s *Service) CancelJob(ctx context.Context, user *clusterpb.User, id string) error {
	ctx, cancel := object.WithTotalTimeout(ctx, job.RequestTimeout)
	defer cancel()
	isRepeated := false
	record, err := s.updateVisibleRecord(ctx, user, id, func(record *jobpb.Record) error {
		isRepeated = record.CancelRequested && !job.HasEnded(record)
		record.CancelRequested = record.CancelRequested || !job.HasEnded(record)
		if isRepeated = isRepeated || !hasStarted(record); record.State == jobpb.State_STATE_QUEUED {
			markEndedInQueue(record, jobpb.State_STATE_CANCELLED, "the job was cancelled before it started")
		}
		return nil
	})
	if err == nil && isRepeated {
		err = s.objects.Metadata.ConfirmJob(ctx, id)
	}
	if err == nil && !hasStarted(record) {
		s.notifyQueues(ctx, record)
	}
	if err == nil && !job.HasEnded(record) {
		// The request is durable, so neither a lost notification nor a timeout of the wait is an error.
		_ = s.notifyScheduler(ctx, record)
		_, _ = s.GetStatus(ctx, user, id, int(job.RequestTimeout.Milliseconds()))
	}
	return err
}

// RemoveJob deletes an ended job's record, results and pins. Its final outputs are ordinary objects, and remain.
func (s *Service) RemoveJob(ctx context.Context, user *clusterpb.User, id string) error {
	ctx, cancel := object.WithTotalTimeout(ctx, job.RequestTimeout)
	defer cancel()
	record, err := s.updateVisibleRecord(ctx, user, id, func(record *jobpb.Record) error {
		if !job.HasEnded(record) {
			return rpc.Errorf(rpc.Conflict, "job %s is still %s; cancel it first", id, stateNames[record.State])
		}
		record.Removed, record.CleanedUp = true, false
		return nil
	})
	if err != nil {
		return err
	}
	if err := CleanUp(ctx, s.objects.Metadata, record, wallclock.Now()); err != nil {
		s.logger.Warn("cleanup of a removed job is deferred", "job", id, "error", err)
	}
	return nil
}

func (s *Service) updateVisibleRecord(ctx context.Context, user *clusterpb.User, id string, change func(*jobpb.Record) error) (*jobpb.Record, error) {
	record, err := s.getVisibleRecord(ctx, user, id)
	if err != nil {
		return nil, err
	}
	return job.UpdateRecord(ctx, s.objects.Metadata, record, change)
}
