package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/testenv"
)

func TestKnownBugWaitingReservationLeavesCoresIdle(t *testing.T) {
	f := newAllocatorFixture(8)
	long := f.addJob(1, &jobpb.Limits{Millicores: 1000})
	long.queue = long.queue[:1]
	f.admitAll()
	wide := f.addJob(2, &jobpb.Limits{Millicores: 8000})
	short := f.addJob(3, &jobpb.Limits{Millicores: 1000})
	// The short job has run a task before, so the wide one precedes it.
	short.meanDuration = 200 * time.Millisecond
	f.release(short, f.acquire(short))
	f.admitAll()
	require.Equal(t, []int{1, 0}, []int{long.runningCount, wide.runningCount})
	testenv.ExpectBugIf(t, "N843", short.runningCount == 0, "no task of the short job starts on 7 idle cores")
}
