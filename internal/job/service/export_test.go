package service

import (
	"context"

	"github.com/mobula-store/mobula/internal/job/jobpb"
)

// OccupyFollowListings stands for followers of large jobs whose listings do not end.
func (s *Service) OccupyFollowListings() {
	for range maxFollowListingCount {
		s.followListings <- struct{}{}
	}
}

// FindReusedFile stands for the check of a job after a restore of shardIDs.
func (s *Service) FindReusedFile(ctx context.Context, plan *jobpb.Plan, shardIDs []uint32) (string, error) {
	return findReusedFile(ctx, s.objects.Metadata, plan, shardIDs)
}
