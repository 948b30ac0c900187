package agent

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/job/jobpb"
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

func TestDefaultCPUJobsDoNotStarveMemoryOrDisk(t *testing.T) {
	for _, limits := range [][2]*jobpb.Limits{
		{{MemoryBytes: 512 << 20}, {MemoryBytes: 3800 << 20}}, {{DiskBytes: 10 << 30}, {DiskBytes: 95 << 30}},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newAllocatorFixture(4)
			first, second := f.addJob(1, limits[0]), f.addJob(1, limits[0])
			f.admitAll()
			large, unreserved := f.addJob(1, limits[1]), f.addJob(1, nil)
			for _, j := range []*jobState{first, second, first, second} {
				require.Zero(t, large.runningCount)
				f.finishTask(j)
			}
			require.Equal(t, 1, large.runningCount)
			require.Positive(t, unreserved.runningCount)
		})
	}
}

func TestNewJobsOvertakeAReservationBehindLongTasks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newAllocatorFixture(4)
		long := f.addJob(1, &jobpb.Limits{MemoryBytes: 1 << 30})
		long.queue = long.queue[:1]
		f.admitAll()
		large := f.addJob(1, &jobpb.Limits{MemoryBytes: 4 << 30})
		f.admitAll()
		time.Sleep(time.Hour)
		sameUser, otherUser := f.addJob(1, &jobpb.Limits{MemoryBytes: 512 << 20}), f.addJob(2, &jobpb.Limits{Millicores: 1000})
		f.admitAll()
		require.Equal(t, []int{0, 1, 2}, []int{large.runningCount, sameUser.runningCount, otherUser.runningCount})
	})
}

func TestNewJobsOvertakeAReservationBehindALongTaskThatHasOvertaken(t *testing.T) {
	for variant := range 4 {
		startsBeforeTheWait, ownerIDs := variant%2 == 0, [][2]uint64{{1, 1}, {4, 5}}[variant/2]
		synctest.Test(t, func(t *testing.T) {
			f := newAllocatorFixture(4)
			addTasks := func(ownerID uint64, count int, limits *jobpb.Limits) *jobState {
				j := f.addJob(ownerID, limits)
				j.queue = j.queue[:count]
				f.admitAll()
				time.Sleep(2 * time.Second)
				return j
			}
			busy := addTasks(1, 4, &jobpb.Limits{MemoryBytes: 256 << 20})
			order := []*jobpb.Limits{{MemoryBytes: 1 << 30}, {MemoryBytes: 3584 << 20}}
			if !startsBeforeTheWait {
				slices.Reverse(order)
			}
			first, second := addTasks(ownerIDs[0], 1, order[0]), addTasks(ownerIDs[1], 1, order[1])
			for range 4 {
				f.finishTask(busy)
			}
			time.Sleep(time.Minute)
			require.Equal(t, uint64(1<<30), f.used.MemoryBytes)
			require.Equal(t, 1, first.runningCount+second.runningCount)
			require.Equal(t, 1, addTasks(2, 1, &jobpb.Limits{MemoryBytes: 256 << 20}).runningCount)
			require.Equal(t, 1, addTasks(3, 1, &jobpb.Limits{Millicores: 1000}).runningCount)
			short := addTasks(6, 16, &jobpb.Limits{MemoryBytes: 256 << 20})
			short.meanDuration = time.Millisecond
			for finishedCount := range 16 {
				require.Positive(t, short.runningCount, "after %d tasks", finishedCount)
				f.finishTask(short)
			}
		})
	}
}

// Each job has an endless queue of tasks of up to 3 s. There are no more users than cores, so each has a share.
func TestNoMixOfReservationsStarvesAJob(t *testing.T) {
	for seed := range uint64(500) {
		synctest.Test(t, func(t *testing.T) {
			random, f := rand.New(rand.NewPCG(seed, 0)), newAllocatorFixture(4)
			choose := func(values ...uint64) uint64 { return values[random.IntN(len(values))] }
			var jobs []*jobState
			for range 2 + random.IntN(5) {
				jobs = append(jobs, f.addJob(choose(1, 2, 3), &jobpb.Limits{
					Millicores: choose(0, 0, 0, 1000, 3000, 4000), MemoryBytes: choose(0, 0, 1, 3, 4) << 30, DiskBytes: choose(0, 0, 0, 30, 100) << 30,
				}))
				jobs[len(jobs)-1].meanDuration = time.Duration(choose(0, 1, 2)) * time.Second
				f.admitAll()
			}
			var plans []*jobpb.Plan
			for _, j := range jobs {
				plans = append(plans, j.plan)
			}
			lastRunningAt := make([]time.Duration, len(jobs))
			for now := time.Duration(0); now < 3*time.Minute; now += time.Second {
				time.Sleep(time.Second)
				for index, j := range jobs {
					if j.runningCount > 0 {
						lastRunningAt[index] = now
					}
					require.Less(t, now-lastRunningAt[index], 90*time.Second, "seed %d, job %d of %v", seed, index, plans)
					for len(f.running[j]) > 0 && time.Since(f.running[j][0].startedAt) >= time.Duration(choose(1, 2, 3))*time.Second {
						f.releaseForAttempt(f.running[j][0])
						f.running[j] = f.running[j][1:]
						f.admitAll()
					}
				}
			}
		})
	}
}
