package topology

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

// destroyMetadata empties every metadata disk. With restartsAll, no process remembers the cluster map either.
func (f *topologyFixture) destroyMetadata(restartsAll bool) {
	var stopped, emptied []string
	for _, node := range f.Status.Nodes {
		if slices.Contains(node.Roles, "metadata") {
			stopped, emptied = append(stopped, node.Name), append(emptied, node.DataDirectory)
		} else if restartsAll {
			stopped = append(stopped, node.Name)
		}
	}
	require.NoError(f.t, f.Kill(f.t.Context(), stopped...))
	for _, directory := range emptied {
		require.NoError(f.t, os.RemoveAll(directory))
	}
	require.NoError(f.t, f.Start(f.t.Context(), stopped...))
}

const chainCount = 8

// startChains writes chainCount sequences of keys, each key after the confirmation of its predecessor.
func (f *topologyFixture) startChains() (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var writers sync.WaitGroup
	for chain := range chainCount {
		writers.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				_, err := f.West.PutObject(ctx, topologyBucket, fmt.Sprintf("chain-%d/%06d", chain, index), []byte(strconv.Itoa(index)), client.PutOptions{})
				assert.True(f.t, err == nil || ctx.Err() != nil, "a write failed during the backup: %v", err)
			}
		})
	}
	harness.WaitUntil(f.t, func(t *assert.CollectT) {
		_, _, err := f.East.GetObject(ctx, topologyBucket, "chain-0/000005")
		assert.NoError(t, err)
	})
	return func() {
		cancel()
		writers.Wait()
	}
}

func TestBackupRestoresOneInstantAfterEveryMetadataDiskIsDestroyed(t *testing.T) {
	for name, restartsAll := range map[string]bool{"other nodes run": false, "all nodes restart": true} {
		t.Run(name, func(t *testing.T) {
			f, ctx := newTopologyFixture(t, devcluster.Options{StorageNodes: 2}), t.Context()
			directory := filepath.Join(t.TempDir(), "backup")
			credentials, err := f.East.CreateUser(ctx, api.User{Name: "alice"})
			require.NoError(t, err)
			stopChains := f.startChains()
			f.runAdmin("backup", directory)
			stopChains()
			_, err = f.East.PutObject(ctx, topologyBucket, "later", harness.GenerateBytes(0, 5000), client.PutOptions{})
			require.NoError(t, err)
			f.requireRefusal("is not empty", "backup", directory)
			f.requireRefusal("no Raft group has lost metadata", "restore", directory)

			f.destroyMetadata(restartsAll)
			require.Len(t, f.previewChange("restore", directory, "--dry-run").Actions, 3)
			f.runAdmin("restore", directory)
			f.waitForHealth()
			f.requireObjects(f.West)
			alice := f.NewClient(client.Config{Endpoints: f.Status.Endpoints[west], AccessKey: credentials.AccessKey, SecretKey: credentials.SecretKey})
			require.NoError(t, alice.CreateBucket(ctx, "alice-runs"))
			for chain := range chainCount {
				var keys []string
				for entry, err := range f.East.ListObjects(ctx, topologyBucket, client.ListOptions{Prefix: fmt.Sprintf("chain-%d/", chain)}) {
					require.NoError(t, err)
					keys = append(keys, entry.Key)
				}
				for index, key := range keys {
					require.Equal(t, fmt.Sprintf("chain-%d/%06d", chain, index), key, "the backup has a write and lacks an earlier one")
				}
			}
			require.NoError(t, f.putNewObject(ctx, f.West, 2<<20))
			report, err := f.East.CollectGarbage(ctx)
			require.NoError(t, err)
			require.GreaterOrEqual(t, report.KeptCount, int64(2), "the copies of the later write are kept")
			f.runAdmin("fsck", "--verify")
		})
	}
}

func TestRestoreVerifiesTheBackupAndReplacesIntactGroupsOnlyWithConsent(t *testing.T) {
	f, ctx := newTopologyFixture(t, devcluster.Options{StorageNodes: 2}), t.Context()
	directory := t.TempDir()
	f.runAdmin("backup", directory)
	_, err := f.East.PutObject(ctx, topologyBucket, "later", nil, client.PutOptions{})
	require.NoError(t, err)

	path := filepath.Join(directory, "group-1")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content[:len(content)-1], 0o600))
	f.requireRefusal("group-1 is damaged", "restore", directory, "--accept-data-loss", "--yes")
	require.NoError(t, os.WriteFile(path, content, 0o600))

	require.Len(t, f.previewChange("restore", directory, "--accept-data-loss").Actions, 3)
	f.runAdmin("restore", directory, "--accept-data-loss", "--yes")
	f.waitForHealth()
	f.requireObjects(f.West)
	_, _, err = f.West.GetObject(ctx, topologyBucket, "later")
	require.ErrorContains(t, err, "NoSuchKey")
}

func TestSalvageRecoversTheWritesAfterTheBackup(t *testing.T) {
	f, ctx := newTopologyFixture(t, devcluster.Options{StorageNodes: 2}), t.Context()
	directory := t.TempDir()
	f.runAdmin("backup", directory)
	named := map[string][]byte{"small": harness.GenerateBytes(101, 5000), "nested/large": harness.GenerateBytes(102, 3<<20), "object-3": []byte("replaced")}
	harness.PutObjects(t, f.East, named)
	// The records of this write are lost with the gateways' disks.
	unnamed := harness.GenerateBytes(103, 7000)
	harness.PutObjects(t, f.West, map[string][]byte{"forgotten": unnamed})
	westGateways := []string{"west-gateway-1", "west-gateway-2"}
	require.NoError(t, f.Kill(ctx, westGateways...))
	for _, name := range westGateways {
		require.NoError(t, os.RemoveAll(f.GetDataDirectory(name)))
	}
	require.NoError(t, f.Start(ctx, westGateways...))
	f.destroyMetadata(false)
	f.runAdmin("restore", directory)
	f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
		assertFiveVoters(t, status)
		assert.False(t, slices.ContainsFunc(status.Nodes, func(node api.NodeStatus) bool { return !node.Live }))
	})

	require.NoError(t, f.East.CreateBucket(ctx, "salvage"))
	f.runAdmin("salvage", "s3://salvage")
	require.NotRegexp(t, "[1-9] new objects", f.runAdmin("salvage", "s3://salvage"))
	_, err := f.East.DeleteKeptCopies(ctx)
	require.NoError(t, err)
	salvaged := map[string][]byte{}
	for entry, err := range f.East.ListObjects(ctx, "salvage", client.ListOptions{}) {
		require.NoError(t, err)
		name, _, _ := strings.Cut(strings.TrimPrefix(entry.Key, "lost+found/"+topologyBucket+"/"), "~")
		if strings.HasPrefix(name, "lost+found/_unnamed/") {
			name = "unnamed"
		}
		require.NotContains(t, salvaged, name)
		salvaged[name], _, err = f.West.GetObject(ctx, "salvage", entry.Key)
		require.NoError(t, err)
	}
	named["unnamed"] = unnamed
	require.True(t, maps.EqualFunc(named, salvaged, bytes.Equal), "salvaged %q", slices.Sorted(maps.Keys(salvaged)))
}

func TestBackupRestoresTwiceAlthoughReplicasHaveMoved(t *testing.T) {
	f := newTopologyFixture(t, devcluster.Options{StorageNodes: 2})
	drainNode := func(name string) {
		f.runAdmin("node", "drain", name, "--yes")
		f.waitForNoReplicaData(name)
		f.waitForHealth()
	}
	directory := t.TempDir()
	drainNode("east-metadata-1")
	f.runAdmin("backup", directory)
	drainNode("west-metadata-1")
	for _, restartsAll := range []bool{true, false} {
		f.destroyMetadata(restartsAll)
		f.runAdmin("restore", directory)
		status := f.waitForHealth()
		require.Equal(t, api.NodeDraining, findNode(status, "east-metadata-1").State)
		require.Equal(t, api.StateActive, findNode(status, "west-metadata-1").State)
		f.requireObjects(f.West)
	}
}
