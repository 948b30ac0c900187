package maintenance_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func TestCopiedObjectAvoidsTheNodesInMaintenance(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.runWithoutHedges(func() { f.putObjects("source", 3) })
	change := &clusterpb.MaintenanceChange{
		UntilUnixMs: time.Now().Add(time.Hour).UnixMilli(), BaseTopologyVersion: f.objects.Member.GetMap().GetTopologyVersion(),
	}
	for _, stored := range f.getBlob("source1").Copies {
		change.Nodes = append(change.Nodes, stored.Node)
	}
	require.NoError(t, f.objects.Member.SetMaintenance(f.ctx, change))
	for _, index := range []int{1, 2} {
		target := fmt.Sprint("target", index)
		require.NoError(t, f.client.CopyObject(f.ctx, bucketName, fmt.Sprint("source", index), bucketName, target))
		for _, stored := range f.getBlob(target).Copies {
			require.NotContains(t, change.Nodes, stored.Node, target)
		}
	}
}
