package recovery

import (
	"context"

	"github.com/mobula-store/mobula/api"
)

// PauseAfterPlan takes the steps of RestoreBackup up to its plan, and returns the remaining ones.
func (s *Service) PauseAfterPlan(ctx context.Context, request *api.RestoreRequest) (plan *api.ChangePlan, resume func() error) {
	r := s.planRestore(ctx, &request.Change, &request.Backup)
	r.uploads = request.Uploads
	return r.plan, func() error { return s.restoreGroups(ctx, r, &request.Backup) }
}
