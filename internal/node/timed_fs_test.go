package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster"
)

func TestDiskLatencyIncludesTheWriteBeforeASync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delayWrites := errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt {
				time.Sleep(100 * time.Millisecond)
			}
			return nil
		})
		n := &Node{config: Config{FS: errorfs.Wrap(vfs.NewMem(), delayWrites)}, registry: prometheus.NewRegistry()}
		var latest cluster.SyncWindow
		file, err := n.newTimedFS("blob", &latest).Create("file", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		for range 3 {
			_, err := file.WriteAt([]byte("data"), 0)
			require.NoError(t, err)
			require.NoError(t, file.SyncData())
		}
		require.EqualValues(t, 64, latest.GetMilliseconds())
	})
}
