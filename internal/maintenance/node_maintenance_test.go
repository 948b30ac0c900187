package maintenance_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

// No node restarts here, because placement ranks a suspect node with those in maintenance.
func TestCopiedObjectAvoidsTheNodesInMaintenance(t *testing.T) {
	for name, size := range map[string]int{"small": 200, "large": largeSize} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
			f.putObject("source", generateBytes(1, size))
			change := &clusterpb.MaintenanceChange{
				UntilUnixMs: time.Now().Add(time.Hour).UnixMilli(), BaseTopologyVersion: f.objects.Member.GetMap().GetTopologyVersion(),
			}
			for _, stored := range f.getBlob("source").Copies {
				change.Nodes = append(change.Nodes, stored.Node)
			}
			require.Len(t, change.Nodes, 2)
			require.NoError(t, f.objects.Member.SetMaintenance(f.ctx, change))
			require.NoError(t, f.client.CopyObject(f.ctx, bucketName, "source", bucketName, "target"))
			for _, stored := range f.getBlob("target").Copies {
				require.NotContains(t, change.Nodes, stored.Node)
			}
		})
	}
}
