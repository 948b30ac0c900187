package maintenance

// A node's flag takes precedence over the cluster's setting, and that over the default. Work in progress reads them
// again.

import (
	"cmp"
	"time"

	"github.com/mobula-store/mobula/api"
)

func (s *Service) getDuration(flag time.Duration, setting string, defaultValue time.Duration) time.Duration {
	if flag != 0 {
		return flag
	}
	return cmp.Or(s.objects.Member.GetMap().GetDurationSetting(setting), defaultValue)
}

func (s *Service) getRepairDelay() time.Duration {
	return s.getDuration(s.config.RepairDelay, api.RepairDelaySetting, DefaultRepairDelay)
}

func (s *Service) getScrubInterval() time.Duration {
	return s.getDuration(s.config.ScrubInterval, api.ScrubIntervalSetting, DefaultScrubInterval)
}

func (s *Service) computeDefaultBandwidth() float64 {
	return float64(min(max(s.countStorageNodes()*repairBandwidthPerNode, minRepairBandwidth), maxRepairBandwidth))
}

func (s *Service) getRepairBandwidth() float64 {
	setting := s.objects.Member.GetMap().GetSizeSetting(api.RepairBandwidthSetting)
	return float64(cmp.Or(s.config.RepairBandwidth, setting, uint64(s.computeDefaultBandwidth())))
}
