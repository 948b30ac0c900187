package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

// Each data directory exists and admits all users, like a disk's mount point. One also has the store of version 4.
func TestOtherUsersCannotEnterTheDirectoriesWithData(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, nodetest.Options{ShardCount: 1, StorageNodesPerSite: 1, Jobs: true, Configure: func(config *node.Config) {
		require.NoError(t, os.MkdirAll(config.DataDirectory, 0o755))
		if config.Name == "west-storage-1" {
			require.NoError(t, os.Mkdir(filepath.Join(config.DataDirectory, "blobs"), 0o755))
		}
	}})
	for _, name := range c.ListNodeNames() {
		entries, err := os.ReadDir(c.GetConfig(name).DataDirectory)
		require.NoError(t, err)
		for _, entry := range entries {
			if entry.IsDir() {
				info, err := entry.Info()
				require.NoError(t, err)
				require.Zero(t, info.Mode()&0o007, "%s of %s", entry.Name(), name)
			}
		}
	}
}
