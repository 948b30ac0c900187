package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/job/jobpb"
)

func TestSessionLivesWhileItsNodeAnswersOtherJobs(t *testing.T) {
	for responseDuration, expectedFailureTime := range map[time.Duration]time.Duration{
		0: sessionTimeout, 20 * time.Second: 20*time.Second + sessionTimeout, time.Hour: maxSessionSilence,
	} {
		s := newSimulation(t, 1, 1, 1)
		s.addTask(1)
		m := s.machine
		for m.flush(); m.retryCount == 0; m.tick() {
			if m.now += tickInterval; m.now <= responseDuration {
				m.handleResponseCount(m.getNode(1), uint64(m.now/(500*time.Millisecond)))
			}
		}
		require.Equal(t, expectedFailureTime+tickInterval, m.now)
	}
}

func TestDeclinedOverflowBacksOff(t *testing.T) {
	s := newSimulation(t, 1, 4, 1)
	s.addTask(1)
	declineCount := 0
	for m := s.machine; m.now < 10*time.Minute; m.now += tickInterval {
		m.tick()
		exchanges, _ := m.flush()
		for _, sent := range exchanges {
			response := &jobpb.ExchangeResponse{Window: 2}
			for _, assignment := range sent.request.Assignments {
				if assignment.Overflow {
					declineCount++
					response.Outcomes = append(response.Outcomes, &jobpb.Outcome{Attempt: assignment.Attempt, Kind: jobpb.OutcomeKind_OUTCOME_KIND_DECLINED})
				}
			}
			m.handleResponse(sent.node, sent.request.Session, response)
		}
	}
	require.InDelta(t, int(10*time.Minute/maxDeclineBackoff), declineCount, 5)
}
