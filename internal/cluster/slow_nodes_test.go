package cluster

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// slowNodeFixture is a tracker that hears the storage nodes of one site, whose IDs count from 1.
type slowNodeFixture struct {
	*tracker
	nodes []*clusterpb.Node
}

func newSlowNodeFixture(nodeCount uint32) *slowNodeFixture {
	f := &slowNodeFixture{tracker: newTracker("east")}
	for id := range nodeCount {
		f.nodes = append(f.nodes, &clusterpb.Node{Id: id + 1, Site: "east", Roles: []clusterpb.Role{clusterpb.Role_ROLE_STORAGE}})
	}
	return f
}

// runFor lets fill describe each heartbeat, or suppress it. It returns the slow nodes.
func (f *slowNodeFixture) runFor(seconds uint64, fill func(*clusterpb.NodeStatus) (isSent bool)) (slow string) {
	for range seconds * ticksPerSecond {
		for _, node := range f.nodes {
			if status := (&clusterpb.NodeStatus{Node: node.Id}); fill(status) {
				f.recordHeartbeat(rpc.NodeID(node.Id), &clusterpb.Heartbeat{Status: status}, time.Time{})
			}
		}
		f.advanceTick(f.nodes, time.Time{})
	}
	for _, node := range f.nodes {
		if entry := f.merged.entries[rpc.NodeID(node.Id)]; entry.isSlow() {
			slow += fmt.Sprint(node.Id, ":", entry.slowness)
		}
	}
	return slow
}

func withDelays(milliseconds ...uint32) func(*clusterpb.NodeStatus) bool {
	return func(status *clusterpb.NodeStatus) bool {
		status.HeartbeatDelayMilliseconds = milliseconds[status.Node-1]
		return true
	}
}

func TestOnlyALastingOutlierIsSlowAndItsHoldDownGrows(t *testing.T) {
	f := newSlowNodeFixture(3)
	require.Empty(t, f.runFor(60, withDelays(64, 32, 128)), "a busy site")
	require.Empty(t, f.runFor(60, withDelays(8, 0, 0)), "a small delay")
	require.Empty(t, f.runFor(1, withDelays(64, 0, 0)), "a short delay")
	for _, holdDownSeconds := range []uint64{15, 30, 60} {
		require.Equal(t, "1:SLOWNESS_DELAYED", f.runFor(3, withDelays(64, 0, 0)))
		require.Equal(t, "1:SLOWNESS_RECENT", f.runFor(holdDownSeconds-1, withDelays(0, 0, 0)))
		require.Empty(t, f.runFor(2, withDelays(0, 0, 0)))
	}
}

func TestSlownessThatFollowsTheLoadLeavesNoNodeSlow(t *testing.T) {
	f := newSlowNodeFixture(2)
	require.Equal(t, "1:SLOWNESS_DELAYED", f.runFor(3, withDelays(64, 0)))
	require.Empty(t, f.runFor(3, withDelays(0, 64)))
	require.Empty(t, f.runFor(10, withDelays(0, 64)))
}

func TestNodeThatPausesRepeatedlyIsHeldDownUnlessItsSiteDoes(t *testing.T) {
	for pausedCount, expected := range map[uint32]string{1: "1:SLOWNESS_FLAPPING", 3: ""} {
		f := newSlowNodeFixture(3)
		pause := func() string {
			f.runFor(3, func(status *clusterpb.NodeStatus) bool { return status.Node > pausedCount })
			return f.runFor(5, withDelays(0, 0, 0))
		}
		f.runFor(5, withDelays(0, 0, 0))
		require.Empty(t, pause())
		require.Equal(t, expected, pause())
		require.Empty(t, f.runFor(30, withDelays(0, 0, 0)))
	}
}

func TestLatencyWindowNeedsSeveralRecentSamples(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var window LatencyWindow
		for _, step := range [][2]uint32{{100, 0}, {3000, 0}, {90, 64}, {1, 64}, {1, 64}, {1, 0}, {200, 64}} {
			window.RecordSince(time.Now().Add(-time.Duration(step[0]) * time.Millisecond))
			require.Equal(t, step[1], window.GetMilliseconds(), step)
		}
		time.Sleep(maxLatencyAge)
		require.Zero(t, window.GetMilliseconds())
	})
}

func TestShortPausesCountOnceEachAndMakeANodeFlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, counter := newSlowNodeFixture(3), new(pauseCounter)
		report := func(status *clusterpb.NodeStatus) bool {
			if status.Node == 1 {
				status.ShortPauseCount = counter.getCount()
			}
			return true
		}
		for _, milliseconds := range []time.Duration{300, 700, 3000, 700, 700, 700} {
			require.Empty(t, f.runFor(2, report))
			start := time.Now()
			time.Sleep(milliseconds * time.Millisecond)
			for dueTime := start; dueTime.Before(time.Now()); dueTime = dueTime.Add(heartbeatInterval) {
				counter.recordResponse(dueTime)
			}
		}
		require.Equal(t, "1:SLOWNESS_FLAPPING", f.runFor(1, report))
		require.Empty(t, f.runFor(31, report))
	})
}
