package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
)

func TestOnlyRoundsWithLiveTargetsLoseRoute(t *testing.T) {
	var state routeState
	runRounds := func(count int, hasTargets bool) int {
		for state.hasTargets = hasTargets; count > 0; count-- {
			state.endRound()
		}
		return state.failedRoundCount
	}
	require.Equal(t, 3, runRounds(3, true))
	require.Zero(t, runRounds(100, false), "a cut between the sites")
	require.Equal(t, lostRoundCount, runRounds(lostRoundCount, true))
	state.isAnswered.Store(true)
	require.Zero(t, runRounds(1, true))
	require.Zero(t, state.silentRoundCount)
}

func TestMemberLeavesSourceThatMissesSite(t *testing.T) {
	s := sourceSelector{local: []rpc.NodeID{1, 2}, responses: map[rpc.NodeID]heartbeatResponse{}}
	runRounds := func(firstCount, secondCount uint32) rpc.NodeID {
		for range lagTimeoutRounds {
			s.recordResponse(1, 5, firstCount)
			s.recordResponse(2, 5, secondCount)
			s.advanceRound()
		}
		return s.source
	}
	require.EqualValues(t, 1, runRounds(1, 1))
	require.EqualValues(t, 2, runRounds(1, 0))
	require.EqualValues(t, 2, runRounds(0, 0))
}
