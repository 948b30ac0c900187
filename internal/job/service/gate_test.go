package service_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

// gatedFixture is a fixture whose tasks can block until the test has injected its fault, however long that takes.
type gatedFixture struct {
	*fixture
	gatePath string
	// gateCommand returns once openGate has been called.
	gateCommand string
}

func createToolDirectory(t *testing.T) string {
	// The tasks' user cannot enter a t.TempDir.
	directory, err := os.MkdirTemp("/tmp", "mobula-gate-")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	require.NoError(t, os.Chmod(directory, 0o755))
	return directory
}

func newGatedFixture(t *testing.T) gatedFixture { return newGatedFixtureWithNodes(t, 1) }

func newGatedFixtureWithNodes(t *testing.T, nodesPerSite int, options ...func(*node.Config)) gatedFixture {
	directory := createToolDirectory(t)
	running := nodetest.New(t, nodetest.Options{Jobs: true, StorageNodesPerSite: nodesPerSite, Configure: func(config *node.Config) {
		config.TaskSlots, config.ToolDirectories = 2, []string{directory}
		for _, apply := range options {
			apply(config)
		}
	}})
	return newGatedFixtureOnCluster(t, running, directory)
}

func newGatedFixtureOnCluster(t *testing.T, running *nodetest.Cluster, toolDirectory string) gatedFixture {
	path := filepath.Join(toolDirectory, "open")
	return gatedFixture{newFixture(t, running), path, "until [ -e " + path + " ]; do sleep 0.1; done"}
}

func (f gatedFixture) openGate() { require.NoError(f, os.WriteFile(f.gatePath, nil, 0o644)) }
