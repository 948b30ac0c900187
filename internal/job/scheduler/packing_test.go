package scheduler

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
)

// listBurstJob lists count inputs of size for a job that has started in a burst. The six nodes hold them in turn.
func (s *simulation) listBurstJob(count int, size int64) {
	s.machine.mayPack = true
	for index := range uint32(count) {
		holders := []rpc.NodeID{rpc.NodeID(2*(index%3) + 1), rpc.NodeID(2*(index%3) + 2)}
		s.holders = append(s.holders, holders)
		spec := taskSpec{payload: binary.BigEndian.AppendUint32(nil, index), holders: holders, size: size}
		s.machine.addListedTask(newTask(spec))
	}
	s.machine.startHeldTasks()
}

func (s *simulation) countUsedNodes() int {
	isUnused := func(agent *simulatedAgent) bool { return agent.committedCount == 0 }
	return len(slices.DeleteFunc(slices.Clone(s.agents), isUnused))
}

func TestOnlyAFewSmallAndShortTasksStayOnOneNode(t *testing.T) {
	for name, test := range map[string]struct {
		count        int
		size         int64
		taskDuration time.Duration
		isPacked     bool
	}{
		"small job":    {maxPackedCount, 4096, 30 * time.Millisecond, true},
		"many inputs":  {maxPackedCount + 1, 4096, 30 * time.Millisecond, false},
		"large inputs": {10, 1 << 20, 30 * time.Millisecond, false},
		"longer tasks": {10, 4096, 300 * time.Millisecond, false},
		"long tasks":   {6, 4096, time.Minute, false},
	} {
		s := newSimulation(t, 1, 6, 1)
		s.taskDuration = test.taskDuration
		s.listBurstJob(test.count, test.size)
		s.runToEnd()
		if test.isPacked {
			require.Equal(t, 1, s.countUsedNodes(), name)
			require.Len(t, s.trace, test.count, name)
		} else {
			require.Equal(t, 6, s.countUsedNodes(), name)
			require.Less(t, s.machine.now, test.taskDuration+2*packedRunTimeout, name)
		}
	}
}

func TestPackedJobEndsUnderRandomFaults(t *testing.T) {
	for seed := range uint64(200) {
		s := newSimulation(t, seed, 6, 1+int(seed%3))
		s.lossProbability, s.discardProbability = 0.02*s.random.Float64(), 0.1*s.random.Float64()
		s.listBurstJob(20, 4096)
		for range 6 {
			s.schedule(time.Duration(s.random.IntN(500))*time.Millisecond, s.injectRandomFault)
		}
		s.runToEnd()
		require.Zero(t, s.machine.counts.failed, "seed %d", seed)
	}
}

func TestBurstNeedsMoreRecentJobsThanNodes(t *testing.T) {
	const nodeCount = 2 * minBurstJobCount
	var detector burstDetector
	now := time.Now()
	for range nodeCount {
		require.False(t, detector.recordClaim(now, nodeCount))
	}
	require.True(t, detector.recordClaim(now, nodeCount))
	require.False(t, detector.recordClaim(now.Add(2*burstWindow), 1))
}
