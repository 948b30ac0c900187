package service

// OccupyFollowListings stands for followers of large jobs whose listings do not end.
func (s *Service) OccupyFollowListings() {
	for range maxFollowListingCount {
		s.followListings <- struct{}{}
	}
}
