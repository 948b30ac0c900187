package topology

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/internal/pki"
	"github.com/mobula-store/mobula/test/harness"
)

// reserveNode returns the command of a node that the cluster's links can reach, and that nobody has started.
func (f *topologyFixture) reserveNode(name, role string) []string {
	_, command, err := f.AddNode(f.t.Context(), name, east, role)
	require.NoError(f.t, err)
	return command
}

// setFlags returns command with each name and value of flags in place of its own.
func setFlags(command []string, flags ...string) []string {
	command = slices.Clone(command)
	for flag := range slices.Chunk(flags, 2) {
		if index := slices.Index(command, flag[0]); index >= 0 {
			copy(command[index:], flag)
		} else {
			command = append(command, flag...)
		}
	}
	return command
}

func requireExit(t *testing.T, expectedMessage string, command []string, flags ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	process := exec.CommandContext(ctx, command[0], setFlags(command[1:], flags...)...)
	output, _ := process.CombinedOutput()
	require.Equal(t, 1, process.ProcessState.ExitCode(), "%s", output)
	require.Contains(t, string(output), expectedMessage)
}

func TestSecondProcessUnderALiveNameExits(t *testing.T) {
	f := newTopologyFixture(t, devcluster.Options{StorageNodes: 1})
	status := f.waitForHealth()
	for _, role := range []string{"storage", "gateway", "scheduler", "metadata"} {
		name, command := "east-"+role+"-1", f.reserveNode("spare-"+role, role)
		ownAddress := command[slices.Index(command, "--listen")+1]
		for _, address := range []string{ownAddress, findNode(status, name).Address} {
			requireExit(t, `another process runs as node "`+name+`"`, command, "--name", name, "--advertise", address, "--data-dir", t.TempDir())
		}
	}
	require.Equal(t, status.MapVersion, f.waitForHealth().MapVersion, "no row has changed")
}

func TestReplacedMachineStopsWhenItReturns(t *testing.T) {
	const name = "east-storage-1"
	f := newTopologyFixture(t, devcluster.Options{StorageNodes: 1})
	command := f.reserveNode("spare", "storage")
	newAddress := command[slices.Index(command, "--listen")+1]
	require.NoError(t, f.Pause(name))
	f.startWrapped("spare", setFlags(command, "--name", name))
	waitForReplacement := func() {
		f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
			assert.Equal(t, newAddress, findNode(status, name).Address)
			assert.EqualValues(t, len(f.getConfirmed()), findNode(status, name).CopyCount)
			assert.Equal(t, api.HealthHealthy, status.Health, status.Problems)
		})
	}
	waitForReplacement()
	require.NoError(t, f.Resume(name))
	harness.WaitUntil(t, func(t *assert.CollectT) {
		log, err := os.ReadFile(f.GetLogPath(name))
		assert.NoError(t, err)
		assert.Contains(t, string(log), "another process has registered as node")
	})
	waitForReplacement()
	f.runAdmin("fsck", "--verify")
}

func TestNodeWithAnotherClusterConfigurationExits(t *testing.T) {
	f := newTopologyFixture(t, devcluster.Options{StorageNodes: 1})
	for _, role := range []string{"gateway", "storage", "metadata"} {
		command := f.reserveNode("foreign-"+role, role)
		for key, value := range map[string]string{"cluster_id": "'OTHER'", "shard_count": "3"} {
			directory := filepath.Join(t.TempDir(), "config")
			require.NoError(t, os.CopyFS(directory, os.DirFS(command[slices.Index(command, "--config")+1])))
			path := filepath.Join(directory, "cluster.toml")
			text, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, regexp.MustCompile(key+" = .*").ReplaceAll(text, []byte(key+" = "+value)), 0o600))
			requireExit(t, "the cluster configurations differ", command, "--config", directory, "--data-dir", t.TempDir())
		}
		require.Empty(t, findNode(f.waitForHealth(), "foreign-"+role).Name)
	}
}

func TestNodeWithARevokedKeyCannotJoin(t *testing.T) {
	f, oldDirectory := newTopologyFixture(t, devcluster.Options{StorageNodes: 1}), t.TempDir()
	var names []string
	for _, node := range f.Status.Nodes {
		names = append(names, node.Name)
	}
	revokedCommand, currentCommand := f.reserveNode("revoked", "storage"), f.reserveNode("current", "storage")
	directory := currentCommand[slices.Index(currentCommand, "--config")+1]
	issueSharedKey(t, directory)
	require.NoError(t, os.CopyFS(oldDirectory, os.DirFS(directory)))
	// Without the CA's key, the node uses the shared one.
	require.NoError(t, os.Remove(pki.Authority.GetKeyPath(oldDirectory)))
	f.runAdmin("cert", "rotate-node", "--dir", directory)
	f.runAdmin("cert", "revoke-node", "--dir", directory)
	// A restart loads the files at once, and closes the connections of the old key.
	require.NoError(t, f.Stop(t.Context(), names...))
	require.NoError(t, f.Start(t.Context(), names...))
	f.startWrapped("revoked", setFlags(revokedCommand, "--config", oldDirectory))
	f.startWrapped("current", currentCommand)
	harness.WaitUntil(t, func(t *assert.CollectT) {
		log, err := os.ReadFile(f.GetLogPath("revoked"))
		require.NoError(t, err)
		assert.Contains(t, string(log), "tls: bad certificate")
	})
	status := f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) { assert.True(t, findNode(status, "current").Live) })
	require.Empty(t, findNode(status, "revoked").Name)
	f.requireObjects(f.West)
}
