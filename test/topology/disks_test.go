package topology

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/internal/testenv"
	"github.com/mobula-store/mobula/test/harness"
)

func TestFullStorageRefusesWritesAndServesReadsAndDeletes(t *testing.T) {
	f := newTopologyFixture(t, devcluster.Options{StorageNodes: 2, NodeArguments: []string{"--storage-capacity=96MiB"}})
	writer := f.newSingleAttemptClient(east)
	var err error
	for count := 0; err == nil; count++ {
		require.Less(t, count, 24, "the nodes took more than their capacity")
		err = f.putNewObject(t.Context(), writer, 8<<20)
	}
	var reply *client.Error
	require.ErrorAs(t, err, &reply)
	require.Equal(t, http.StatusServiceUnavailable, reply.Status)
	require.Contains(t, reply.Message, "out of space")
	f.requireObjects(f.West)

	for key, data := range f.getConfirmed() {
		if len(data) == 8<<20 {
			require.NoError(t, writer.DeleteObject(t.Context(), topologyBucket, key))
			delete(f.confirmed, key)
		}
	}
	harness.WaitUntil(t, func(t *assert.CollectT) { assert.NoError(t, f.putNewObject(f.t.Context(), writer, 8<<20)) })
	f.requireObjects(f.West)
}

const combinedNode = "combined"

// addCombinedNode adds a stopped node with the metadata and gateway roles.
func (f *topologyFixture) addCombinedNode() (command []string, gateway *client.Client) {
	node, command, err := f.AddNode(f.t.Context(), combinedNode, east, "metadata", "gateway")
	require.NoError(f.t, err)
	return command, f.NewClient(client.Config{Endpoints: []string{"http://" + node.HTTPAddress}})
}

func (f *topologyFixture) waitForReplicas(name string) {
	f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
		assert.Positive(t, findNode(status, name).ReplicaCount)
		assert.Equal(t, api.HealthHealthy, status.Health, status.Problems)
	})
}

// requireServiceWithoutReplicas waits until the node's replicas have moved, and uses its gateway.
func (f *topologyFixture) requireServiceWithoutReplicas(name, expectedProblem string, gateway *client.Client) {
	f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
		node := findNode(status, name)
		assert.Contains(t, node.Problem, expectedProblem)
		assert.True(t, node.Live)
		assert.Zero(t, node.ReplicaCount)
		assertFiveVoters(t, status)
	})
	require.NoError(f.t, f.putNewObject(f.t.Context(), gateway, 100))
	f.requireObjects(gateway)
}

func TestFullMetadataDiskLeavesOtherRolesRunningAndRecovers(t *testing.T) {
	if output, err := exec.Command("unshare", "-rm", "mount", "-t", "tmpfs", "tmpfs", t.TempDir()).CombinedOutput(); err != nil {
		testenv.SkipUnlessRequired(t, "a small file system needs user namespaces: %v: %s", err, output)
	}
	f := newTopologyFixture(t, devcluster.Options{})
	directory := f.GetDataDirectory(combinedNode)
	require.NoError(t, os.Mkdir(directory, 0o700))
	command, gateway := f.addCombinedNode()
	pid, _ := f.startWrapped(combinedNode, command, "unshare", "-rm", "sh", "-c", `mount -t tmpfs -o size=48m tmpfs "$0" && exec "$@"`, directory)
	f.waitForReplicas(combinedNode)
	filler := fmt.Sprintf("/proc/%d/root%s/filler", pid, directory)
	require.ErrorIs(t, os.WriteFile(filler, make([]byte, 48<<20), 0o600), syscall.ENOSPC)

	// The log is preallocated, so it is the database of a further replica that finds no space.
	stopLoad := f.startLoad(east, west)
	f.runAdmin("node", "drain", "east-metadata-1", "--yes")
	f.runAdmin("node", "drain", "east-metadata-2", "--yes", "--force")
	f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
		assert.NotEmpty(t, findNode(status, combinedNode).Problem)
	})
	f.runAdmin("node", "undrain", "east-metadata-1", "--yes")
	f.requireServiceWithoutReplicas(combinedNode, "disk is full", gateway)
	require.NoError(t, os.Remove(filler))
	f.waitForReplicas(combinedNode)
	require.Empty(t, stopLoad())
	f.requireObjects(gateway)
}

func TestFailingMetadataDiskLeavesOtherRolesRunning(t *testing.T) {
	f := newTopologyFixture(t, devcluster.Options{})
	command, gateway := f.addCombinedNode()
	pid, kill := f.startWrapped(combinedNode, command)
	f.waitForReplicas(combinedNode)
	stopLoad := f.startLoad(east, west)
	// Every write to a file fails with EFBIG.
	require.NoError(t, unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	f.requireServiceWithoutReplicas(combinedNode, "metadata disk of node combined failed", gateway)

	kill()
	_, kill = f.startWrapped(combinedNode, command, "sh", "-c", `ulimit -f 0 && exec "$@"`, "sh")
	f.requireServiceWithoutReplicas(combinedNode, "the metadata role does not answer", gateway)
	kill()
	f.startWrapped(combinedNode, command)
	f.waitForReplicas(combinedNode)
	require.Empty(t, stopLoad())
	f.requireObjects(gateway)
}
