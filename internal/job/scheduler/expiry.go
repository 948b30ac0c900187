package scheduler

import (
	"errors"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	expiryInterval      = 2 * time.Second
	assetExpiryInterval = time.Hour
)

// runExpiry applies the setting job-retention, while this is the scheduler that is chosen for it.
func (s *Scheduler) runExpiry() {
	var lastAssetExpiry time.Time
	for wait.Sleep(s.ctx, expiryInterval) == nil {
		clusterMap, start := s.objects.Member.GetMap(), time.Now()
		retention := clusterMap.GetDurationSetting(api.JobRetentionSetting)
		if retention == 0 || !s.isChosenFor("expiry") {
			continue
		}
		now, err := maintenance.ReadReachedTime(s.ctx, s.objects.Member, 0)
		if err == nil {
			err = s.jobs.ExpireJobs(s.ctx, now.Add(-retention))
		}
		if err == nil && start.Sub(lastAssetExpiry) > assetExpiryInterval {
			lastAssetExpiry = start
			for _, user := range clusterMap.ListUsers() {
				err = errors.Join(err, s.jobs.ExpireAssets(s.ctx, user, now.Add(-max(retention, api.MinAssetRetention))))
			}
		}
		if err != nil && s.ctx.Err() == nil {
			s.logger.Debug("expiry of ended jobs failed", "error", err)
		}
	}
}
