package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
)

func TestHostIsAnOutlierOnlyWithFarMoreLateTicksThanItsPeers(t *testing.T) {
	for name, test := range map[string]struct {
		peerCounts   []uint32
		latePeriod   int
		isOutlier    bool
		peerDeadline time.Duration
	}{
		"late alone":        {[]uint32{0, 0, 1, 90}, 8, true, time.Hour},
		"rarely late":       {[]uint32{0, 0, 0, 0}, 16, false, time.Hour},
		"general overload":  {[]uint32{0, 30, 40, 50}, 2, false, time.Hour},
		"peers are silent":  {[]uint32{0, 0, 0, 0}, 1, false, 0},
		"there is no peer":  {nil, 1, false, time.Hour},
		"worse than others": {[]uint32{5, 6, 7, 8}, 2, true, time.Hour},
	} {
		health, isOutlier := hostHealth{peerHealth: map[rpc.NodeID]peerHealth{}}, false
		for index, count := range test.peerCounts {
			health.peerHealth[rpc.NodeID(index+1)] = peerHealth{lateTickCount: count, deadline: test.peerDeadline}
		}
		for tick := range 1000 {
			isOutlier = health.recordTick(tick%test.latePeriod == 0, 10, time.Second) || isOutlier
		}
		require.Equal(t, test.isOutlier, isOutlier, name)
		require.EqualValues(t, 128/test.latePeriod, health.countLateTicks(), name)
	}
}

func TestOutlierIsSlowOnlyIfThatLastsOrIsSevere(t *testing.T) {
	var health hostHealth
	for now := time.Duration(0); now < 3*outlierDuration; now += maxOutlierGap {
		require.False(t, health.recordOutlier(now), "separate bursts")
	}
	for elapsed := time.Duration(0); elapsed <= outlierDuration; elapsed += time.Second {
		require.Equal(t, elapsed == outlierDuration, health.recordOutlier(time.Hour+elapsed), "after %v", elapsed)
	}
	health.lateTicks[0] = 1<<severeLateTickCount - 1
	require.True(t, health.recordOutlier(2*time.Hour))
}

func TestHoldDownGrowsWhileItsFaultRecurs(t *testing.T) {
	var period holdDown
	require.True(t, period.extend(0, time.Second, time.Minute))
	require.False(t, period.extend(time.Second/2, time.Second, time.Minute))
	require.True(t, period.isActive(time.Second))
	require.True(t, period.extend(2*time.Second, time.Second, time.Minute))
	require.Equal(t, holdDownFactor*time.Second, period.duration)
	require.True(t, period.extend(time.Hour, time.Second, time.Minute))
	require.Equal(t, time.Second, period.duration)
}

func TestGroupUsesASlowHostOnlyAsAStandby(t *testing.T) {
	t.Parallel()
	for _, name := range excludeNames(fiveVoters, "witness-1") {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, fiveVoters, false)
			preferred, slow := c.waitForPreferredLeader(fiveVoters...), c.nodes[name]
			slow.inspect(func(r *replica) { r.loop.slowHoldDown.extend(r.loop.now, time.Hour, time.Hour) })
			c.waitUntil("the other site leads, and the slow host's neighbour holds the lease", func() (isAvoided bool) {
				slow.inspect(func(r *replica) {
					site := r.getSite(r.status.Leader)
					isAvoided = site != r.getSite(r.self) && slices.Contains(r.loop.dataSites, site) && len(r.holders) == 2 && !r.isHolder()
				})
				return isAvoided
			})
			c.write(name, "key", AllSites)
			var host *Host
			slow.inspect(func(r *replica) { host = r.loop.host })
			require.True(t, host.HasLateTicks())
			require.False(t, host.IsOutlier(), "only the hold-down is active")
			slow.inspect(func(r *replica) { r.loop.outlierDeadline = r.loop.now + time.Hour })
			c.waitUntil("the host is an outlier", host.IsOutlier)
			slow.inspect(func(r *replica) { r.loop.slowHoldDown = holdDown{} })
			c.waitUntil("the preferred replica leads again", func() bool { return slow.getStatus().Leader == preferred.id })
		})
	}
}
