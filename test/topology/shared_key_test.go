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
