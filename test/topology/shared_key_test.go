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
	"github.com/mobula-store/mobula/internal/pki"
)

// issueSharedKey writes node.crt and node.key, as version 4 did. A rotation takes only the generation of its predecessor.
func issueSharedKey(t *testing.T, directory string) {
	predecessor, err := os.ReadFile(pki.Control.GetCertificatePath(directory))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(pki.Node.GetCertificatePath(directory), predecessor, 0o600))
	require.NoError(t, pki.RotateNodeKey(directory))
}

func TestStorageNodeOfANewClusterNeedsItsOwnCertificate(t *testing.T) {
	f, nodeDirectory := newTopologyFixture(t, devcluster.Options{StorageNodes: 1}), t.TempDir()
	command := f.reserveNode("added", "storage")
	directory := command[slices.Index(command, "--config")+1]
	require.NoError(t, os.CopyFS(nodeDirectory, os.DirFS(directory)))
	require.NoError(t, os.Remove(pki.Authority.GetKeyPath(nodeDirectory)))
	requireExit(t, "mobula admin cert issue-node --dir DIR added", command, "--config", nodeDirectory)
}

// The steps of docs/operations.md, for storage nodes of version 3 that have only node.key.
func TestRunningNodeChangesFromTheSharedKeyToItsOwn(t *testing.T) {
	f := newTopologyFixture(t, devcluster.Options{StorageNodes: 1})
	var directory string
	nodeDirectories := map[string]string{"updated": t.TempDir(), "forgotten": t.TempDir()}
	install := func(node string, names ...string) {
		for _, name := range names {
			content, err := os.ReadFile(filepath.Join(directory, name))
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(filepath.Join(nodeDirectories[node], name), content, 0o600))
		}
	}
	waitForLiveness := func(isForgottenLive bool) {
		f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
			assert.True(t, findNode(status, "updated").Live)
			assert.Equal(t, isForgottenLive, findNode(status, "forgotten").Live)
		})
	}
	installOwnPair := func(node string) {
		f.runAdmin("cert", "issue-node", "--dir", directory, node)
		install(node, string(pki.GetOwnName(node))+".key", string(pki.GetOwnName(node))+".crt", "ca.crt")
	}
	for node, nodeDirectory := range nodeDirectories {
		command := f.reserveNode(node, "storage")
		directory = command[slices.Index(command, "--config")+1]
		issueSharedKey(t, directory)
		install(node, "cluster.toml", "ca.crt", "node.crt", "node.key")
		f.startWrapped(node, setFlags(command, "--config", nodeDirectory))
	}
	waitForLiveness(true)
	for range 20 {
		require.NoError(t, f.putNewObject(t.Context(), f.East, 100))
	}

	installOwnPair("updated")
	f.runAdmin("cert", "rotate-node", "--dir", directory)
	f.runAdmin("cert", "revoke-node", "--dir", directory)
	waitForLiveness(false)
	f.requireObjects(f.East)

	installOwnPair("forgotten")
	waitForLiveness(true)
	f.waitForHealth()
	f.requireObjects(f.East)
}
