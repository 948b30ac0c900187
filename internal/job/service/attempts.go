package service

import (
	"bytes"
	"context"
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/rpc"
)

type attemptKey struct{}

// WithAttempt returns the context of a submission's attempt. The writes that the submission makes do not inherit it.
func WithAttempt(ctx context.Context, attempt *invocation.Attempt) context.Context {
	return context.WithValue(ctx, attemptKey{}, attempt)
}

type accessKeyIDKey struct{}

// WithAccessKey returns the context of a submission that the key id has signed.
func WithAccessKey(ctx context.Context, id string) context.Context {
	return context.WithValue(ctx, accessKeyIDKey{}, id)
}

func getAccessKeyID(ctx context.Context) string {
	id, _ := ctx.Value(accessKeyIDKey{}).(string)
	return id
}

func getAttempt(ctx context.Context) *invocation.Attempt {
	if attempt, ok := ctx.Value(attemptKey{}).(*invocation.Attempt); ok {
		return attempt
	}
	return new(invocation.Attempt)
}

// voidEarlierAttempts keeps the earlier attempts of ctx's submission, and a proxy's duplicates of this one, from starting job id, unless one has. It returns the job's record.
func (s *Service) voidEarlierAttempts(ctx context.Context, id string, requestDigest []byte) (*jobpb.Record, error) {
	record, err := s.findRecord(ctx, id)
	attempt := getAttempt(ctx)
	if err != nil || attempt.ID == 0 {
		return record, err
	}
	return job.UpdateRecord(ctx, s.objects.Metadata, record, func(record *jobpb.Record) error {
		switch {
		case record.Revision == 0:
			record.State, record.RejectedAttempts = jobpb.State_STATE_REJECTED, map[uint64]uint32{attempt.ID: attempt.Number}
		case len(record.RejectedAttempts) > 0:
			record.RejectedAttempts[attempt.ID] = max(record.RejectedAttempts[attempt.ID], attempt.Number)
		case record.State == jobpb.State_STATE_SUBMITTING && bytes.Equal(record.RequestDigest, requestDigest):
			record.State = jobpb.State_STATE_REJECTED
		}
		return nil
	})
}

// findRecord returns job id's record, or a submitting one of revision 0 if there is none.
func (s *Service) findRecord(ctx context.Context, id string) (*jobpb.Record, error) {
	record, err := job.GetRecord(ctx, s.objects.Metadata, id)
	if errors.Is(err, metadata.ErrNoSuchJob) {
		return &jobpb.Record{Plan: &jobpb.Plan{Id: id}, CleanedUp: true}, nil
	}
	return record, err
}

// voidSubmission keeps every request from starting job id, unless one has. It returns the job's record.
func (s *Service) voidSubmission(ctx context.Context, id string) (*jobpb.Record, error) {
	record, err := s.findRecord(ctx, id)
	if err != nil {
		return nil, err
	}
	return job.UpdateRecord(ctx, s.objects.Metadata, record, func(record *jobpb.Record) error {
		if record.State < jobpb.State_STATE_RUNNING {
			record.State, record.RejectedAttempts = jobpb.State_STATE_REJECTED, nil
		}
		return nil
	})
}

// computeSnapshotFenceID returns the key in Record.RejectedAttempts that keeps a job from starting over this snapshot.
func computeSnapshotFenceID(snapshotID string) uint64 { return xxhash.Sum64String(snapshotID) }

// createRecord stores record if its job has none, or one that only voids other attempts than ctx's. It returns the job's record.
func (s *Service) createRecord(ctx context.Context, record *jobpb.Record) (*jobpb.Record, error) {
	attempt := getAttempt(ctx)
	for {
		if err := job.PutRecord(ctx, s.objects.Metadata, record); !errors.Is(err, metadata.ErrJobRevision) {
			return record, err
		}
		existing, err := job.GetRecord(ctx, s.objects.Metadata, record.Plan.Id)
		if _, isReleased := existing.GetRejectedAttempts()[computeSnapshotFenceID(record.Plan.SnapshotId)]; isReleased {
			return nil, rpc.Errorf(rpc.NotReady, "snapshot %s was released before its job started; repeat the submission", record.Plan.SnapshotId)
		}
		number, isRejected := existing.GetRejectedAttempts()[attempt.ID]
		if len(existing.GetRejectedAttempts()) == 0 || isRejected && attempt.Number <= number {
			return existing, err
		}
		record.Revision = existing.Revision
	}
}
