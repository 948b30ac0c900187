package recovery

import (
	"context"
	"errors"

	"github.com/mobula-store/mobula/api"
)

// PauseAfterPlan takes the steps of RestoreBackup up to its plan, and returns the remaining ones.
func (s *Service) PauseAfterPlan(ctx context.Context, request *api.RestoreRequest) (plan *api.ChangePlan, resume func() error) {
	r := s.planRestore(ctx, &request.Change, &request.Backup)
	r.uploads = request.Uploads
	return r.plan, func() error { return s.restoreGroups(ctx, r, &request.Backup) }
}

// PauseBeforeHalt fences the shards for a rollback that takes every replica for one of version 4, and returns its halt.
func (s *Service) PauseBeforeHalt(ctx context.Context, request *api.RestoreRequest) (halt func(context.Context) error, err error) {
	r := s.planRestore(ctx, &request.Change, &request.Backup)
	if r.fence, err = s.fenceLocks(ctx, r.View); err == nil && len(r.fence.fencedShards) < int(r.GetShardCount()) {
		err = errors.New("a shard has no leader")
	}
	r.Reports = nil
	return func(ctx context.Context) error { return s.haltShards(ctx, r) }, err
}
