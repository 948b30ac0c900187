package topology

import (
	"encoding/binary"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/internal/maintenance/maintenancepb"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/test/harness"
)

// restartWithLostDisks kills every node, empties the metadata nodes and gateways except intact, and starts all nodes except stopped.
func (f *topologyFixture) restartWithLostDisks(intact string, stopped ...string) {
	status, err := f.GetStatus()
	require.NoError(f.t, err)
	require.NoError(f.t, f.Kill(f.t.Context(), east, west, witness))
	var started []string
	for _, node := range status.Nodes {
		if node.Name != intact && !node.HasRole("storage") {
			require.NoError(f.t, os.RemoveAll(node.DataDirectory))
		}
		if !slices.Contains(stopped, node.Name) {
			started = append(started, node.Name)
		}
	}
	require.NoError(f.t, f.Start(f.t.Context(), started...))
}

// replaceMetadataNodes adds successors, which map names to sites, and removes the retired nodes.
func (f *topologyFixture) replaceMetadataNodes(successors map[string]string, retired ...string) {
	for name, site := range successors {
		_, _, err := f.AddNode(f.t.Context(), name, site, "metadata")
		require.NoError(f.t, err)
		require.NoError(f.t, f.Start(f.t.Context(), name))
		f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) { assert.True(t, findNode(status, name).Live) })
	}
	for _, name := range retired {
		f.runAdmin("node", "drain", name, "--yes")
	}
	f.waitForNoReplicaData(retired...)
	for _, name := range retired {
		f.runAdmin("node", "remove", name, "--yes")
	}
}

// waitForSavedTopology returns once the storage nodes have saved the current location of every group, and every removal of a metadata node.
func (f *topologyFixture) waitForSavedTopology() {
	const headerBytes = 5
	status := f.waitForHealth()
	harness.WaitUntil(f.t, func(t *assert.CollectT) {
		for _, name := range []string{"east-storage-1", "west-storage-1"} {
			content, err := os.ReadFile(filepath.Join(f.GetDataDirectory(name), "topology"))
			require.NoError(t, err)
			saved := &clusterpb.MapDelta{}
			require.NoError(t, saved.UnmarshalVT(content[headerBytes:]))
			for _, row := range saved.Rows {
				if group := row.GetGroup(); group != nil {
					for _, replica := range status.Groups[group.Id].Replicas {
						assert.Contains(t, group.Replicas, uint32(rpc.ComputeNodeID(replica.Node)))
					}
				} else if node := row.GetNode(); node != nil {
					assert.Contains(t, []string{"active", "draining"}, findNode(status, node.Name).State, "%s still lists %s", name, node.Name)
				}
			}
		}
	})
}

// readSavedMark returns the index of a node's saved mark of group, or 0.
func (f *topologyFixture) readSavedMark(name string, group int) (index uint64) {
	const headerBytes = 8
	for _, file := range []string{"marks-0", "marks-1"} {
		content, _ := os.ReadFile(filepath.Join(f.GetDataDirectory(name), file))
		if state := new(maintenancepb.MarkState); len(content) > headerBytes {
			payload := content[headerBytes:]
			if state.UnmarshalVT(payload[:min(len(payload), int(binary.BigEndian.Uint32(content[4:])))]) == nil && group < len(state.Marks) {
				index = max(index, state.Marks[group].Index)
			}
		}
	}
	return index
}

// waitForRestorePlan returns once a dry run of the restore prints expectedText.
func (f *topologyFixture) waitForRestorePlan(directory, expectedText string) {
	harness.WaitUntil(f.t, func(t *assert.CollectT) {
		output, _ := f.NewCommand(east, harness.Binary, "admin", "restore", directory, "--dry-run").CombinedOutput()
		assert.Contains(t, string(output), expectedText)
	})
}

func TestRestoreWaitsForAnIntactReplicaOnAnAddedNode(t *testing.T) {
	const added = "east-metadata-4"
	f := newTopologyFixture(t, devcluster.Options{StorageNodes: 1})
	f.replaceMetadataNodes(map[string]string{added: east})
	// The node's share is one replica, of a shard.
	f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
		assert.Equal(t, 1, findNode(status, added).ReplicaCount)
	})
	directory := t.TempDir()
	f.runAdmin("backup", directory)
	require.NoError(t, f.putNewObject(t.Context(), f.East, 100))
	f.waitForSavedTopology()

	f.restartWithLostDisks(added, added)
	f.waitForRestorePlan(directory, fmt.Sprintf("the replicas on %s do not answer", added))
}

func TestRestoreAfterMostInitialMetadataNodesWereReplaced(t *testing.T) {
	f := newTopologyFixture(t, devcluster.Options{StorageNodes: 1})
	retired := []string{"east-metadata-1", "east-metadata-2", "east-metadata-3", "witness-metadata-1"}
	f.replaceMetadataNodes(map[string]string{"east-metadata-4": east, "east-metadata-5": east, "witness-metadata-2": witness}, retired...)
	directory := t.TempDir()
	f.runAdmin("backup", directory)
	f.waitForSavedTopology()

	f.restartWithLostDisks("", retired...)
	f.waitForRestorePlan(directory, "from the backup")
	f.runAdmin("restore", directory, "--no-salvage")
	f.waitForHealth()
	f.requireObjects(f.West)
}

func TestRestoreOfABackupWhoseMetadataNodesWereAllReplaced(t *testing.T) {
	f, directory := newTopologyFixture(t, devcluster.Options{StorageNodes: 1}), t.TempDir()
	f.runAdmin("backup", directory)
	var retired []string
	for _, node := range f.Status.Nodes {
		if node.HasRole("metadata") {
			retired = append(retired, node.Name)
		}
	}
	successors := map[string]string{"east-metadata-4": east, "east-metadata-5": east, "west-metadata-4": west, "west-metadata-5": west, "witness-metadata-2": witness}
	f.replaceMetadataNodes(successors, retired...)
	f.waitForSavedTopology()

	names := slices.Collect(maps.Keys(successors))
	require.NoError(t, f.Kill(t.Context(), names...))
	for _, name := range names {
		require.NoError(t, os.RemoveAll(f.GetDataDirectory(name)))
	}
	require.NoError(t, f.Start(t.Context(), names...))
	f.waitForRestorePlan(directory, "from the backup")
	f.runAdmin("restore", directory, "--no-salvage")
	harness.WaitUntil(t, func(c *assert.CollectT) { assert.NoError(c, f.putNewObject(t.Context(), f.West, 100)) })
	f.requireObjects(f.West)
}

func TestRestoreWhileOnlyTheWitnessHasAnOldDisk(t *testing.T) {
	f := newTopologyFixture(t, devcluster.Options{StorageNodes: 1})
	require.NoError(t, f.Kill(t.Context(), witness))
	require.NoError(t, f.East.CreateBucket(t.Context(), "later"))
	directory := t.TempDir()
	f.runAdmin("backup", directory)
	// The witness lacks the bucket's entry, and possibly the last writes. Only a saved mark shows that.
	status, err := f.East.GetClusterStatus(t.Context())
	require.NoError(t, err)
	harness.WaitUntil(t, func(t *assert.CollectT) {
		for index, group := range status.Groups {
			assert.GreaterOrEqual(t, f.readSavedMark("east-storage-1", index), group.AppliedIndex)
		}
	})
	f.restartWithLostDisks("witness-metadata-1")
	f.waitForRestorePlan(directory, "continue control from the backup")
	f.runAdmin("restore", directory, "--no-salvage")
	f.waitForHealth()
	f.requireObjects(f.West)
}
