package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runStalledJob returns the duration and the assignments of a job in which one of 100 nodes stalls after stallTime, or never if that is 0.
func runStalledJob(t *testing.T, stallTime time.Duration, addTasks func(*simulation)) (duration time.Duration, assignmentCount int) {
	s := newSimulation(t, 1, 100, 8)
	s.windowPerSlot, s.taskDuration, s.tickInterval = 26, simulationStep, endingTickInterval
	addTasks(s)
	if stallTime > 0 {
		s.schedule(stallTime, func() { s.agents[0].isPaused = true })
	}
	s.runToEnd()
	return s.machine.now, len(s.trace)
}

func TestStalledNodeDoesNotDelayShortJob(t *testing.T) {
	const taskCount = 20_000
	for name, addTasks := range map[string]func(*simulation){
		"stored inputs": func(s *simulation) { s.addRandomTasks(taskCount) },
		"inline inputs": func(s *simulation) {
			for range taskCount {
				s.addTask()
			}
		},
	} {
		healthyDuration, healthyCount := runStalledJob(t, 0, addTasks)
		for stallTime := simulationStep; stallTime < healthyDuration; stallTime += 3 * simulationStep {
			duration, assignmentCount := runStalledJob(t, stallTime, addTasks)
			require.LessOrEqual(t, duration, healthyDuration+100*time.Millisecond, "%s, stalled after %v", name, stallTime)
			require.LessOrEqual(t, assignmentCount, healthyCount+taskCount/100, "only the stalled node's share may be assigned again")
		}
	}
}
