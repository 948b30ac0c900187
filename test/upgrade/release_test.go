// Package upgrade lets each release write a cluster, and opens that with the current code.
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

// release is a released format and protocol version.
type release struct {
	version int
	commit  string
	build   func() (string, error)
}

var releases = []release{
	newRelease(1, "e97b189203df3e35d28c6c59facac5c139805c6b"),
	newRelease(2, "c2aa477b7106c442a12cbef5df3eb1a27e68c73e"),
	newRelease(3, "9bceb7bae3b4a73a0e7909b40e057b64dd1a82cd"),
	newRelease(4, "0707671ddae526139df04834f280b17630d84148"),
}

// previousRelease serves beside the current code.
var previousRelease = releases[len(releases)-1]

func newRelease(version int, commit string) release {
	return release{version, commit, sync.OnceValues(func() (string, error) { return buildRelease(commit) })}
}

func runForEachRelease(t *testing.T, test func(*testing.T, release)) {
	for _, r := range releases {
		t.Run(fmt.Sprint("version", r.version), func(t *testing.T) { test(t, r) })
	}
}

const east, west, witness = devcluster.East, devcluster.West, devcluster.Witness

func TestMain(m *testing.M) { harness.Main(m) }

// extractRelease creates the directory source with the files of releaseCommit.
func extractRelease(releaseCommit, source string) error {
	if err := os.Mkdir(source, 0o700); err != nil {
		return err
	}
	archive, err := exec.Command("git", "-C", "../..", "archive", releaseCommit).Output()
	if err != nil {
		return fmt.Errorf("git archive %s: %w", releaseCommit, err)
	}
	extract := exec.Command("tar", "-x", "-C", source)
	extract.Stdin = bytes.NewReader(archive)
	if output, err := extract.CombinedOutput(); err != nil {
		return fmt.Errorf("tar: %w\n%s", err, output)
	}
	return nil
}

// buildRelease builds releaseCommit beside harness.Binary.
func buildRelease(releaseCommit string) (string, error) {
	source := filepath.Join(filepath.Dir(harness.Binary), releaseCommit)
	if err := extractRelease(releaseCommit, source); err != nil {
		return "", err
	}
	binary := filepath.Join(source, "mobula")
	return binary, harness.BuildBinary(binary, "-C", source)
}

func requireReleaseCommit(t *testing.T, r release, alternative string) {
	if exec.Command("git", "cat-file", "-e", r.commit).Run() != nil {
		harness.SkipForMissingTool(t, fmt.Sprintf("version %d (run 'git fetch --unshallow'%s)", r.version, alternative))
	}
}

// getReleaseBinary returns MOBULA_RELEASE_BINARY_N for version N, if it is set. A source tree without history needs that.
func getReleaseBinary(t *testing.T, r release) string {
	variable := fmt.Sprint("MOBULA_RELEASE_BINARY_", r.version)
	if binary := os.Getenv(variable); binary != "" {
		return binary
	}
	requireReleaseCommit(t, r, ", or set "+variable)
	binary, err := r.build()
	require.NoError(t, err)
	return binary
}

func startReleaseCluster(t *testing.T, r release) *harness.Cluster {
	return harness.StartCluster(t, devcluster.Options{
		Binary: getReleaseBinary(t, r), StorageNodes: 2, ShardCount: 2, NodeArguments: []string{"--task-slots=4"},
	})
}

// startCurrentBinary starts the stopped cluster with the current code.
func startCurrentBinary(c *harness.Cluster) {
	c.Options.Binary = harness.Binary
	c.Restart(devcluster.Options{})
}
