package operations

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
	waitUntil(t, func(t *assert.CollectT) { assert.NoError(t, f.putNewObject(f.t.Context(), writer, 8<<20)) })
	f.requireObjects(f.West)
}

// startCombinedNode adds a node with the metadata and gateway roles, and waits until it has a replica.
func (f *topologyFixture) startCombinedNode(wrapper ...string) (node *extraNode, gateway *client.Client) {
	httpAddress := f.newExtraNode("", east, "").address
	node = f.startExtraNode(f.newExtraNode("combined", east, "metadata,gateway", "--http-listen", httpAddress), wrapper...)
	f.waitForReplicas(node.name)
	return node, f.NewClient(client.Config{Endpoints: []string{"http://" + httpAddress}})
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
		t.Skipf("a small file system needs user namespaces: %v: %s", err, output)
	}
	f := newTopologyFixture(t, devcluster.Options{})
	directory := f.GetDataDirectory("combined")
	require.NoError(t, os.Mkdir(directory, 0o700))
	node, gateway := f.startCombinedNode("unshare", "-rm", "sh", "-c", `mount -t tmpfs -o size=48m tmpfs "$0" && exec "$@"`, directory)
	filler := fmt.Sprintf("/proc/%d/root%s/filler", node.process.Process.Pid, directory)
	require.ErrorIs(t, os.WriteFile(filler, make([]byte, 48<<20), 0o600), syscall.ENOSPC)

	// The log is preallocated, so it is the database of a further replica that finds no space.
	stopLoad := f.startLoad(east, west)
	f.runAdmin("node", "drain", "east-metadata-1", "--yes")
	f.runAdmin("node", "drain", "east-metadata-2", "--yes", "--force")
	f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
		assert.NotEmpty(t, findNode(status, node.name).Problem)
	})
	f.runAdmin("node", "undrain", "east-metadata-1", "--yes")
	f.requireServiceWithoutReplicas(node.name, "disk is full", gateway)
	require.NoError(t, os.Remove(filler))
	f.waitForReplicas(node.name)
	require.Empty(t, stopLoad())
	f.requireObjects(gateway)
}

func TestFailingMetadataDiskLeavesOtherRolesRunning(t *testing.T) {
	f := newTopologyFixture(t, devcluster.Options{})
	node, gateway := f.startCombinedNode()
	stopLoad := f.startLoad(east, west)
	// Every write to a file fails with EFBIG.
	require.NoError(t, unix.Prlimit(node.process.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	f.requireServiceWithoutReplicas(node.name, "metadata disk of node combined failed", gateway)

	node.kill()
	f.startExtraNode(node, "sh", "-c", `ulimit -f 0 && exec "$@"`, "sh")
	f.requireServiceWithoutReplicas(node.name, "the metadata role does not answer", gateway)
	node.kill()
	f.startExtraNode(node)
	f.waitForReplicas(node.name)
	require.Empty(t, stopLoad())
	f.requireObjects(gateway)
}
