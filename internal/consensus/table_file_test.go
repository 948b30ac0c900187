package consensus

import (
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestFailedTableSyncsFreeTheirSlots(t *testing.T) {
	c := startTestCluster(t, fiveVoters[:1], false)
	node := c.nodes[fiveVoters[0]]
	c.write(node.name, "key", Majority)
	var failureCount atomic.Int64
	node.setInjector(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, tableSuffix) && failureCount.Add(1) <= int64(4*runtime.GOMAXPROCS(0)) {
			return errorfs.ErrInjected
		}
		return nil
	})
	require.NoError(t, node.host.flushGroups())
	require.Greater(t, failureCount.Load(), int64(4*runtime.GOMAXPROCS(0)))
}
