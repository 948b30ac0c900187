package rpc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
)

func TestOnlyARemovalBeforeTheLastSiteReturnIsCompatible(t *testing.T) {
	current := rpc.History{SoleSite: "west", Epoch: 200, PlacementEpoch: 201, ReturnEpoch: 100, ReturnPlacementEpoch: 120}
	for name, scenario := range map[string]struct {
		epoch, placementEpoch uint64
		isDiverged            bool
	}{
		"before the return": {100, 110, false},
		"after the return":  {100, 121, true},
		"in another epoch":  {0, 10, true},
	} {
		t.Run(name, func(t *testing.T) {
			_, client, server := startPair(t)
			server.SetHistory(current)
			client.SetHistory(rpc.History{SoleSite: "east", Epoch: scenario.epoch, PlacementEpoch: scenario.placementEpoch})
			_, err := echoMethod.Call(t.Context(), client, server.Self().ID, &payload{})
			if scenario.isDiverged {
				require.ErrorContains(t, err, "the sites have diverged")
			} else {
				require.NoError(t, err)
			}
		})
	}
}
