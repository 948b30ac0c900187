package shell

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/mobula-store/mobula/internal/testenv"
)

// The signal must arrive just before the job executes its program, so the case is repeated until it does.
func TestKnownBugKillInASubshellMissesANewJob(t *testing.T) {
	const concurrency, maxRunCount = 32, 100_000
	var runCount, missCount atomic.Int64
	var runners sync.WaitGroup
	for range concurrency {
		runners.Go(func() {
			for missCount.Load() == 0 && runCount.Add(1) <= maxRunCount {
				result, _ := runChecked(t, "(sleep 2 >/dev/null 2>&1 & kill $!; wait $! && echo survived)", testInput{name: "empty"})
				if result.stdout == "survived\n" {
					missCount.Add(1)
				}
			}
		})
	}
	runners.Wait()
	t.Logf("%d runs", runCount.Load())
	var violation error
	if missCount.Load() > 0 {
		violation = errors.New("a job ended with status 0 after its SIGTERM")
	}
	testenv.ExpectBug(t, "N1052", violation)
}
