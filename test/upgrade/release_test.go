// Package upgrade lets the first release write a cluster, and opens that with the current code.
package upgrade

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

// releaseCommit is version 1.
const releaseCommit = "e97b189203df3e35d28c6c59facac5c139805c6b"

const east, west, witness = devcluster.East, devcluster.West, devcluster.Witness

func TestMain(m *testing.M) { harness.Main(m) }

// buildRelease builds releaseCommit beside harness.Binary.
var buildRelease = sync.OnceValues(func() (string, error) {
	source := filepath.Join(filepath.Dir(harness.Binary), "release")
	if err := os.Mkdir(source, 0o700); err != nil {
		return "", err
	}
	archive, err := exec.Command("git", "-C", "../..", "archive", releaseCommit).Output()
	if err != nil {
		return "", fmt.Errorf("git archive %s: %w", releaseCommit, err)
	}
	extract := exec.Command("tar", "-x", "-C", source)
	extract.Stdin = bytes.NewReader(archive)
	if output, err := extract.CombinedOutput(); err != nil {
		return "", fmt.Errorf("tar: %w\n%s", err, output)
	}
	binary := filepath.Join(source, "mobula")
	return binary, harness.BuildBinary(binary, "-C", source)
})

// getReleaseBinary returns MOBULA_RELEASE_BINARY if it is set. A source tree without history needs that.
func getReleaseBinary(t *testing.T) string {
	if binary := os.Getenv("MOBULA_RELEASE_BINARY"); binary != "" {
		return binary
	}
	if exec.Command("git", "cat-file", "-e", releaseCommit).Run() != nil {
		harness.SkipForMissingTool(t, "version 1 (run 'git fetch --unshallow', or set MOBULA_RELEASE_BINARY)")
	}
	binary, err := buildRelease()
	require.NoError(t, err)
	return binary
}

func startReleaseCluster(t *testing.T) *harness.Cluster {
	return harness.StartCluster(t, devcluster.Options{
		Binary: getReleaseBinary(t), StorageNodes: 2, ShardCount: 2, NodeArguments: []string{"--task-slots=4"},
	})
}

// startCurrentBinary starts the stopped cluster with the current code.
func startCurrentBinary(c *harness.Cluster) {
	c.Options.Binary = harness.Binary
	c.Restart(devcluster.Options{})
}
