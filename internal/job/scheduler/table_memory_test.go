package scheduler

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

const tableInputCount = 1500

// newTableFixture returns a scheduler on which each table is large, and its listing pauses after one page.
func newTableFixture(t *testing.T, budgetSize int64) *queueFixture {
	f := newQueueFixture(t, tableInputCount)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.memory.listedLimit, f.memory.smallTableLimit, f.memory.tables.freeSize, f.memory.countTimeout = 0, 1, budgetSize, 0
	return f
}

func (f *queueFixture) submitTableJob() string {
	spec := api.JobSpec{Phases: []api.Phase{{Type: api.Map, Command: "cat"}}, Inputs: []string{"s3://runs/in/"}, Output: "s3://runs/out/"}
	spec.Each = []api.Each{{Name: "k", Values: []string{"1", "2"}}}
	id, err := f.jobs.SubmitJob(f.Context(), f.user, &api.SubmitRequest{Spec: spec})
	require.NoError(f, err)
	return id
}

func (f *queueFixture) waitForTable(id string) {
	f.waitForStatus(id, func(status *api.JobStatus) bool {
		return status.InputCount == 2*tableInputCount && f.getFreeTableSize() != f.getTableBudgetSize()
	})
}

func (f *queueFixture) getFreeTableSize() int64 {
	f.memory.tables.mutex.Lock()
	defer f.memory.tables.mutex.Unlock()
	return f.memory.tables.freeSize
}

func (f *queueFixture) getTableBudgetSize() int64 {
	f.memory.tables.mutex.Lock()
	defer f.memory.tables.mutex.Unlock()
	return f.memory.tables.freeSize + f.memory.tables.sizeByOwner[f.user.Id]
}

func TestTablesShareTheSchedulersMemory(t *testing.T) {
	// A listing takes about 66,000 bytes.
	const budgetSize = 90_000
	f := newTableFixture(t, budgetSize)
	first := f.submitTableJob()
	f.waitForTable(first)
	require.True(t, f.memory.tables.hasRoom(f.user.Id+1), "another user still has room")
	cancelled, last := f.submitTableJob(), f.submitTableJob()
	for _, id := range []string{cancelled, last} {
		status := f.waitForStatus(id, func(status *api.JobStatus) bool { return status.Waiting == tableWaitingReason })
		require.True(t, status.InputCountIsLowerBound)
	}
	for _, id := range []string{cancelled, first, last} {
		if id == last {
			f.waitForTable(last)
		}
		require.NoError(t, f.jobs.CancelJob(t.Context(), f.user, id))
		require.EqualValues(t, 2*tableInputCount, f.waitForStatus(id, hasEnded).FailedCount)
	}
	require.EqualValues(t, budgetSize, f.getFreeTableSize())
}

func TestStatusDoesNotWaitForASlowListing(t *testing.T) {
	f := newTableFixture(t, 0)
	f.mutex.Lock()
	f.memory.listedLimit = maxListedSize
	f.mutex.Unlock()
	require.NoError(t, f.memory.scans.Acquire(t.Context(), maxScanCount))
	id := f.submitJob("")
	require.Eventually(t, func() bool {
		status, err := f.jobs.GetStatus(t.Context(), f.user, id, 0)
		return err == nil && status.InputCountIsLowerBound
	}, 30*time.Second, 10*time.Millisecond)
	f.memory.scans.Release(maxScanCount)
	f.waitForStatus(id, func(status *api.JobStatus) bool {
		return status.InputCount == tableInputCount && !status.InputCountIsLowerBound
	})
}

// The gateway cannot list 100 million tasks within a request.
func TestStatusOfALargeJobNeedsNoScheduler(t *testing.T) {
	f := newQueueFixture(t, 1)
	spec := api.JobSpec{Phases: []api.Phase{{Type: api.Map, Command: "cat"}}, Inputs: []string{"s3://runs/in/"}, Output: "s3://runs/out/"}
	for _, name := range []string{"a", "b", "c", "d"} {
		spec.Each = append(spec.Each, api.Each{Name: name, Values: slices.Repeat([]string{"x"}, 100)})
	}
	// The scheduler never loads the table, and so stores no count.
	f.mutex.Lock()
	f.memory.smallTableLimit, f.memory.tables.freeSize, f.memory.countTimeout = 1, 0, time.Hour
	f.mutex.Unlock()
	id, err := f.jobs.SubmitJob(t.Context(), f.user, &api.SubmitRequest{Spec: spec})
	require.NoError(t, err)
	f.Close()
	require.True(t, f.waitForStatus(id, func(*api.JobStatus) bool { return true }).InputCountIsLowerBound)
}
