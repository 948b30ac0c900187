package consensus

// A slow host's leaderships and leases move to the other hosts of its site, which may become slow during its hold-down. If most
// hosts of a site are slow, the load is the cause, and they end their hold-downs: the one with the fewest late ticks first, so
// that the slowest host can remain in its hold-down. See journal/lagging-replicas.md.

import (
	"time"

	"github.com/mobula-store/mobula/internal/rpc"
)

// A host ends its hold-down once most of its site has been slow for minReturnDelay, and returnDelayPerLateTick for each of its late ticks.
// It then does not declare itself slow for minSlowHoldDown, so that the hosts do not pass the load back and forth.
const (
	minReturnDelay         = time.Second
	returnDelayPerLateTick = 100 * time.Millisecond
)

// siteHealth is a slow host's view of its site.
type siteHealth struct {
	// slowMajorityDuration is the time for which this host and most of its site have been slow.
	slowMajorityDuration time.Duration
	// The host does not declare itself slow before suspensionEnd.
	suspensionEnd time.Duration
}

// recordSiteTick reports whether it has ended the hold-down.
func (h *hostHealth) recordSiteTick(isMajoritySlow bool, now time.Duration) (hasEnded bool) {
	if h.slowMajorityDuration += tickInterval; !isMajoritySlow {
		h.slowMajorityDuration = 0
	}
	if h.slowMajorityDuration < minReturnDelay+time.Duration(h.countLateTicks())*returnDelayPerLateTick {
		return false
	}
	h.slowHoldDown, h.siteHealth = holdDown{}, siteHealth{suspensionEnd: now + minSlowHoldDown}
	return true
}

// isSiteMajoritySlow counts the hosts of this site that share a group with this one. One slow host is never a majority.
func (l *eventLoop) isSiteMajoritySlow() bool {
	slowHosts := map[rpc.NodeID]bool{}
	for _, r := range l.replicas {
		for _, id := range r.status.Voters {
			if _, isCounted := slowHosts[id]; !isCounted && r.getSite(id) == l.host.self.Site {
				slowHosts[id] = l.isHostSlow(id)
			}
		}
	}
	slowCount := 0
	for _, isSlow := range slowHosts {
		if isSlow {
			slowCount++
		}
	}
	return slowCount > max(1, len(slowHosts)/2)
}

func (l *eventLoop) tickSiteHealth() {
	if l.recordSiteTick(l.slowHoldDown.isActive(l.now) && l.isSiteMajoritySlow(), l.now) {
		l.host.config.Logger.Info("most nodes of the site are slow, so this one takes its leaderships and leases back", "late_tick_count", l.countLateTicks())
	}
}
