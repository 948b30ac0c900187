package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/testenv"
)

// addMeasuredJob adds a job of one-core tasks that has run a task before, so that a new job precedes it.
func (f *allocatorFixture) addMeasuredJob(ownerID uint64, meanDuration time.Duration) *jobState {
	j := f.addJob(ownerID, &jobpb.Limits{Millicores: 1000})
	j.meanDuration = meanDuration
	f.release(j, f.acquire(j))
	return j
}

func (f *allocatorFixture) ageRunningTasks(age time.Duration) {
	for _, attempts := range f.running {
		for _, t := range attempts {
			t.startedAt = t.startedAt.Add(-age)
		}
	}
}

// newBlockedFixture has a job that needs all 8 cores, and waits for a task that has run for an hour.
func newBlockedFixture() (f *allocatorFixture, long, wide *jobState) {
	f = newAllocatorFixture(8)
	long = f.addJob(1, &jobpb.Limits{Millicores: 1000})
	long.queue = long.queue[:1]
	f.admitAll()
	f.ageRunningTasks(time.Hour)
	return f, long, f.addJob(2, &jobpb.Limits{Millicores: 8000})
}

func TestShortTasksUseTheCoresOfAWaitingReservation(t *testing.T) {
	f, long, wide := newBlockedFixture()
	first, second := f.addMeasuredJob(3, 200*time.Millisecond), f.addMeasuredJob(4, time.Minute)
	f.admitAll()
	require.Equal(t, []int{1, 0, 4, 3}, []int{long.runningCount, wide.runningCount, first.runningCount, second.runningCount})

	// The backfilled tasks justify no further ones, however long they take.
	f.ageRunningTasks(time.Hour)
	f.finishTask(long)
	for _, j := range []*jobState{first, first, first, first, second, second, second} {
		require.Zero(t, wide.runningCount)
		f.finishTask(j)
	}
	require.Equal(t, []int{1, 0, 0}, []int{wide.runningCount, first.runningCount, second.runningCount})
}

func TestLongTaskStillCountsAfterItsOwnJobIsBackfilled(t *testing.T) {
	f, mixed, wide := newBlockedFixture()
	mixed.queue, mixed.meanDuration = []*attempt{{}, {}}, 200*time.Millisecond
	f.admitAll()
	require.Equal(t, 3, mixed.runningCount)
	f.finishTask(mixed)
	f.finishTask(mixed)
	later := f.addMeasuredJob(3, 200*time.Millisecond)
	f.admitAll()
	require.Equal(t, []int{1, 0, 7}, []int{mixed.runningCount, wide.runningCount, later.runningCount})
}

func TestLongerAndUnmeasuredTasksAreNotBackfilled(t *testing.T) {
	f, _, _ := newBlockedFixture()
	longer, unmeasured := f.addMeasuredJob(3, 24*time.Hour), f.addMeasuredJob(4, 0)
	f.admitAll()
	require.Equal(t, []int{0, 0}, []int{longer.runningCount, unmeasured.runningCount})
}

func TestDefaultJobsDoNotStarveAReservation(t *testing.T) {
	f := newAllocatorFixture(4)
	first, second := f.addJob(1, &jobpb.Limits{}), f.addJob(1, &jobpb.Limits{})
	f.admitAll()
	wide := f.addJob(1, &jobpb.Limits{Millicores: 4000})
	for _, j := range []*jobState{first, second, first, second} {
		require.Zero(t, wide.runningCount)
		f.finishTask(j)
	}
	require.Equal(t, []int{1, 1, 1}, []int{wide.runningCount, first.runningCount, second.runningCount})

	// A second reservation still waits for the first.
	other := f.addJob(2, &jobpb.Limits{Millicores: 1000})
	f.admitAll()
	require.Zero(t, other.runningCount)
}

func TestKnownBugDefaultCPUJobsStarveAMemoryReservation(t *testing.T) {
	f := newAllocatorFixture(4)
	limits := &jobpb.Limits{MemoryBytes: 512 << 20}
	first, second := f.addJob(1, limits), f.addJob(1, limits)
	f.admitAll()
	large := f.addJob(1, &jobpb.Limits{MemoryBytes: 3800 << 20})
	for count := 0; count < 100 && large.runningCount == 0; count++ {
		if j := []*jobState{first, second}[count%2]; j.runningCount > 0 {
			f.finishTask(j)
		}
	}
	testenv.ExpectBugIf(t, "N1036", large.runningCount == 0, "the reservation has not started after 100 other tasks")
}
