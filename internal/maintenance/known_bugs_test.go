package maintenance_test

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/testenv"
)

func TestKnownBugStatusOmitsASlowNode(t *testing.T) {
	slowDisk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			time.Sleep(200 * time.Millisecond)
		}
		return nil
	}))
	f := newFixture(t, nodetest.Options{ShardCount: 1, StorageNodesPerSite: 2, Configure: func(config *node.Config) {
		if config.Name == "east-storage-1" {
			config.FS = slowDisk
		}
	}}, maintenance.Config{Disabled: true})
	f.putObjects("key", 60)
	encoded, err := json.Marshal(f.readStatus())
	require.NoError(t, err)
	var violation error
	if !strings.Contains(string(encoded), "slow") {
		violation = errors.New("the status says nothing of a node whose syncs take 200 ms")
	}
	testenv.ExpectBug(t, "N373", violation)
}
