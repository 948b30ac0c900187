package topology_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func TestInterruptedForcedRemovalLeavesTheSalvagePending(t *testing.T) {
	const timeout, pollInterval = time.Minute, 100 * time.Millisecond
	for name, groups := range map[string][]consensus.GroupID{
		"all groups":     {cluster.ControlGroup, cluster.GetShardGroup(0)},
		"only the shard": {cluster.GetShardGroup(0)},
	} {
		t.Run(name, func(t *testing.T) {
			objects := nodetest.New(t, nodetest.Options{ShardCount: 1, StorageNodesPerSite: 1}).GetGateway("east").Objects
			request := &api.ChangeRequest{Force: true, AcceptDataLoss: true, Apply: true}
			require.EventuallyWithT(t, func(c *assert.CollectT) {
				assert.NoError(c, topology.NewAdministrator(objects).PromoteSurvivors(t.Context(), request, groups, "east"))
			}, timeout, pollInterval)
			require.EventuallyWithT(t, func(c *assert.CollectT) {
				clusterMap, err := objects.RefreshMap(t.Context())
				require.NoError(c, err)
				assert.True(c, clusterMap.IsSalvagePending())
			}, timeout, pollInterval)
		})
	}
}
