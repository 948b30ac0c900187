package job

import (
	"context"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
)

// PrepareSubmission pins the inputs as SubmitJob does, and returns the step that starts the job.
func (s *Service) PrepareSubmission(ctx context.Context, user *clusterpb.User, request *api.SubmitRequest) (startJob func() error, err error) {
	id, err := computeJobID(user, request.Token)
	if err != nil {
		return nil, err
	}
	resolved, err := s.prepareJob(ctx, user, id, &request.Spec)
	return func() error {
		_, err := s.startJob(ctx, newRecord(resolved.plan, nil, user.Name))
		return err
	}, err
}
