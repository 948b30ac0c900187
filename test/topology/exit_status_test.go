package topology

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

func TestSalvageSkipsTheDeadNodesOfARemovedSite(t *testing.T) {
	f := newTopologyFixture(t, devcluster.Options{StorageNodes: 2})
	require.NoError(t, f.Kill(t.Context(), "west-storage-1"))
	f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
		assert.False(t, findNode(status, "west-storage-1").Live)
	})
	harness.WaitUntil(t, func(t *assert.CollectT) {
		_, err := f.East.RemoveSite(f.t.Context(), west, api.ChangeRequest{Apply: true})
		assert.NoError(t, err)
	})
	f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) { assertVoters(t, status, east, east, witness) })
	output, err := f.NewCommand(east, harness.Binary, "admin", "salvage").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, "skipped nodes that are down in a removed site.*west-storage-1", string(output))
}

// Two old replicas of a shard cannot tell that they have lost metadata. The control group has four.
func TestRestoreThatLeavesGroupsStoppedFails(t *testing.T) {
	f, oldDisks := newTopologyFixture(t, devcluster.Options{StorageNodes: 1, NodeArguments: []string{"--replica-rebuild-delay=1h"}}), t.TempDir()
	status := f.waitForHealth()
	var early, late []string
	for _, node := range status.Nodes {
		hasControlReplica := slices.ContainsFunc(status.Groups[0].Replicas, func(replica api.ReplicaStatus) bool { return replica.Node == node.Name })
		if hasControlReplica && node.Site != witness {
			early = append(early, node.Name)
		} else if slices.Contains(node.Roles, "metadata") {
			late = append(late, node.Name)
		}
	}
	require.True(t, slices.ContainsFunc(status.Groups, func(group api.GroupStatus) bool {
		return len(slices.DeleteFunc(group.Replicas, func(replica api.ReplicaStatus) bool { return slices.Contains(late, replica.Node) })) == 2
	}), "some shard starts with two replicas")
	all := slices.Concat(early, late)
	require.NoError(t, f.Kill(t.Context(), all...))
	for _, name := range all {
		require.NoError(t, os.CopyFS(filepath.Join(oldDisks, name), os.DirFS(f.GetDataDirectory(name))))
	}
	require.NoError(t, f.Start(t.Context(), all...))
	f.waitForHealth()
	require.NoError(t, f.East.CreateBucket(t.Context(), "later"))
	require.NoError(t, f.Kill(t.Context(), all...))
	for _, name := range all {
		require.NoError(t, os.RemoveAll(f.GetDataDirectory(name)))
		require.NoError(t, os.Rename(filepath.Join(oldDisks, name), f.GetDataDirectory(name)))
	}
	require.NoError(t, f.Start(t.Context(), early...))
	harness.WaitUntil(t, func(t *assert.CollectT) {
		output, _ := f.NewCommand(east, harness.Binary, "admin", "status").CombinedOutput()
		assert.Contains(t, string(output), "stopped: control")
	})
	f.requireRefusal("the restore is incomplete", "restore", "--force", "--yes")
}
