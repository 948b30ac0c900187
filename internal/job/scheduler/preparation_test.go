package scheduler

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
)

func countPreparingAgents(s *simulation) (count int) {
	for _, agent := range s.agents {
		if agent.preparedAt > 0 {
			count++
		}
	}
	return count
}

func newPreparingSimulation(t *testing.T, nodeCount int, duration time.Duration) *simulation {
	s := newSimulation(t, 1, nodeCount, 1)
	for _, agent := range s.agents {
		agent.preparationDuration = duration
	}
	return s
}

func TestShortJobDoesNotWaitForTheSlowestPreparation(t *testing.T) {
	s := newPreparingSimulation(t, 40, 5*time.Minute)
	for _, agent := range s.agents[:4] {
		agent.preparationDuration = 10 * time.Second
	}
	s.addRandomTasks(400)
	s.runToEnd()
	require.Less(t, s.machine.now, 15*time.Second)
	require.Zero(t, s.machine.retryCount)
}

func TestLargeInputWaitsForThePreparationOfItsHolder(t *testing.T) {
	s := newPreparingSimulation(t, 4, 30*time.Second)
	s.agents[2].preparationDuration = time.Second
	s.addTask(3, 4)
	for index := uint32(1); index < 50; index++ {
		s.holders = append(s.holders, []rpc.NodeID{1, 2})
		payload := binary.BigEndian.AppendUint32(nil, index)
		s.machine.addTask(taskSpec{payload: payload, holders: []rpc.NodeID{1, 2}, size: 4 << 30})
	}
	for s.machine.now < 20*time.Second {
		s.step()
	}
	require.Contains(t, s.machine.describeWaiting(), "fetch")
	s.runToEnd()
	require.Zero(t, s.remoteCount)
}

func TestOneTaskStartsAtMostTwoPreparations(t *testing.T) {
	for _, holders := range [][]rpc.NodeID{{1, 2}, nil} {
		s := newPreparingSimulation(t, 40, time.Minute)
		s.addTask(holders...)
		s.runToEnd()
		require.LessOrEqual(t, countPreparingAgents(s), 2, "holders %v", holders)
	}
}

func TestTaskWithoutHoldersPrefersAPreparedNode(t *testing.T) {
	s := newPreparingSimulation(t, 40, time.Minute)
	s.addTask(2)
	s.runToEnd()
	s.addTask()
	s.runToEnd()
	require.Equal(t, 1, countPreparingAgents(s))
}
