package scheduler

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/wallclock"
)

// The test is not parallel, because the clock belongs to the process. The scheduler is empty, so any work would panic.
func TestSchedulerTakesNoWorkBeforeItsClockIsChecked(t *testing.T) {
	wallclock.ExpectBounds(0)
	defer func() { require.NoError(t, wallclock.WaitForBounds(t.Context())) }()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	s, record := &Scheduler{ctx: ctx}, &jobpb.Record{Plan: &jobpb.Plan{Id: "job"}, State: jobpb.State_STATE_RUNNING}
	s.runScans()
	_, err := s.handleNotify(ctx, 0, record)
	require.ErrorContains(t, err, "has not checked its clock")
	_, err = s.handleNotifyQueue(ctx, 0, record)
	require.ErrorContains(t, err, "has not checked its clock")
}
