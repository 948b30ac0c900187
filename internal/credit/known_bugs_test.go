package credit

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"github.com/mobula-store/mobula/internal/testenv"
)

func TestKnownBugCgroupV1QuotaIsIgnored(t *testing.T) {
	coreCount := readCPUQuota(fstest.MapFS{
		"proc/self/cgroup":                    {Data: []byte("1:cpu:/\n")},
		"sys/fs/cgroup/cpu/cpu.cfs_quota_us":  {Data: []byte("100000\n")},
		"sys/fs/cgroup/cpu/cpu.cfs_period_us": {Data: []byte("100000\n")},
	})
	var violation error
	if coreCount != 1 {
		violation = fmt.Errorf("the CPU quota is %v cores, expected 1", coreCount)
	}
	testenv.ExpectBug(t, "K30", violation)
}

// Each job sends one batch to a host with no spare CPU. All are admitted after MaxWait, with or without credit.
func TestKnownBugManyJobsExceedTheMinimumShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobCount = 1000
		budget := NewBudget(minCPUPercent)
		budget.RecordCPU(testCoreCount, 1)
		gate := budget.NewGate()
		var admittedCost atomic.Int64
		for range jobCount {
			go func() {
				if gate.Acquire(t.Context(), Work{Job, batchCost}) == nil {
					admittedCost.Add(batchCost)
				}
			}()
		}
		time.Sleep(MaxWait + sampleInterval)
		synctest.Wait()
		var violation error
		if maxCost := int64(minRate * (MaxWait + sampleInterval).Seconds()); admittedCost.Load() > maxCost {
			violation = fmt.Errorf("the gate admitted a cost of %d while no batch completed, expected at most %d", admittedCost.Load(), maxCost)
		}
		testenv.ExpectBug(t, "K30", violation)
	})
}
