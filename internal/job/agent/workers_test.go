package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/job/jobpb"
)

func TestOnlyUsefulWorkersStart(t *testing.T) {
	const unlimited = 100
	for name, c := range map[string]struct {
		age, startDuration, taskDuration time.Duration
		memoryBytes                      uint64
		expectedCount                    int
	}{
		"nothing is known":             {expectedCount: maxFirstWorkerCount},
		"slow start and short tasks":   {time.Second, time.Hour, time.Millisecond, 1 << 20, maxFirstWorkerCount},
		"the same job much later":      {2 * time.Hour, time.Hour, time.Millisecond, 1 << 20, 10},
		"slow start and longer tasks":  {time.Second, time.Hour, 10 * time.Hour, 1 << 20, unlimited},
		"workers that fill the memory": {time.Hour, time.Second, time.Hour, 10 << 30, 6},
	} {
		a := &allocator{capacity: Resources{8000, 64 << 30, 1 << 40}, launchLimit: 16}
		plan := &jobpb.Plan{Stages: []*jobpb.Stage{{Commands: []string{"w"}, WorkerIndexes: []uint32{0}}}}
		j := &jobState{plan: plan, workerStages: newWorkerStages(plan), meanDuration: c.taskDuration}
		for range unlimited {
			j.queue = append(j.queue, &attempt{job: j})
		}
		w := j.workerStages[0]
		if w.startDuration, w.memoryBytes = c.startDuration, c.memoryBytes; c.age > 0 {
			// The future end keeps a slow machine from making the tasks look long.
			w.readyAt, w.lastEnd = time.Now().Add(-c.age), time.Now().Add(time.Hour)
		}
		for w.usedCount < unlimited && !a.waitsForWorker(j) {
			w.usedCount++
		}
		require.Equal(t, c.expectedCount, w.usedCount, name)
	}
}
