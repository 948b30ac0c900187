package scheduler

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestTaskThatEndsItsNodesFailsAfterABound(t *testing.T) {
	for _, fault := range []string{"restart", "refusal", "pause"} {
		m, processID, attemptCount := newMachine(1), uint64(1), 0
		m.updateNodes([]nodeInfo{{id: 1, slotCount: 1, isLive: true}})
		lost := &task{taskSpec: taskSpec{holders: []rpc.NodeID{1}}}
		m.unfinishedCount++
		m.startTask(lost)
		for step := 0; step < 1000 && lost.failure == nil; step++ {
			m.now += tickInterval
			m.tick()
			exchanges, _ := m.flush()
			for _, sent := range exchanges {
				response := &jobpb.ExchangeResponse{Window: 2, ProcessId: processID}
				if len(sent.request.Assignments) > 0 {
					response, attemptCount = nil, attemptCount+1
				}
				m.handleResponse(1, sent.request.Session, response)
				if response == nil && fault == "restart" {
					processID++
				} else if response == nil && fault == "refusal" {
					m.getNode(1).handleProcessEnd()
				}
			}
		}
		if fault == "pause" {
			require.Nil(t, lost.failure)
			require.Greater(t, attemptCount, 2*maxCrashCount)
		} else {
			require.Equal(t, string(api.Internal), lost.failure.GetCode(), fault)
			require.InDelta(t, maxCrashCount, attemptCount, 1, fault) // The first process has never answered.
		}
	}
}

func TestPanicOfARunnerFailsItsJob(t *testing.T) {
	r := &runner{}
	r.ctx, r.stop = context.WithCancelCause(t.Context())
	r.runGuarded(func() { r.machine.tick() })
	s := &Scheduler{interruptions: map[string]interruption{}}
	s.recordInterruption("job", context.Cause(r.ctx), 2*maxInterruptedRunDuration)
	require.Contains(t, s.interruptions["job"].getAbortReason("job"), "nil pointer dereference")
}
