package credit

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/mobula-store/mobula/internal/testenv"
)

// The host's processor stands for a slow disk, and the gate's budget sees idle cores.
func TestKnownBugJobDoesNotYieldOnASlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		host, idleBudget := newTestHost(), NewBudget(minCPUPercent)
		idleBudget.RecordCPU(testCoreCount, 0)
		host.gate, host.costDuration = idleBudget.NewGate(), 20*host.costDuration
		var violation error
		if p99, _ := host.runLoad(t, 5*time.Second, 0.3, map[Class]int{Job: 64}); p99 > 2*testRoundTrip {
			violation = fmt.Errorf("the users' p99 is %v beside a job, expected at most %v", p99, 2*testRoundTrip)
		}
		testenv.ExpectBug(t, "K30", violation)
	})
}
