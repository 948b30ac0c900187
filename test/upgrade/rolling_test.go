package upgrade

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
	"github.com/mobula-store/mobula/test/history/soak"
)

// Each node moves to the current code beside requests and jobs, some go back and return, and the upgrade is finalized.
func TestPromisesHoldDuringTheRollingUpgradeFromThePreviousRelease(t *testing.T) {
	soak.RequirePromises(t, soak.Config{
		Binary: getReleaseBinary(t, previousRelease), NextBinary: harness.Binary, IsNextBinaryUnedited: true, Faults: []string{soak.UpgradeFault},
	})
}

func TestCommandLineOfThePreviousReleaseKeepsWorking(t *testing.T) {
	binary, source, destination := getReleaseBinary(t, previousRelease), t.TempDir(), t.TempDir()
	c := harness.StartCluster(t, devcluster.Options{StorageNodes: 1})
	require.NoError(t, os.WriteFile(filepath.Join(source, "a"), []byte("1\n2\n"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(source, "b"), []byte("3\n"), 0o600))
	runRelease := func(arguments ...string) string { return c.RunCommand(east, binary, arguments...) }
	runRelease("mb", "s3://runs")
	runRelease("sync", source, "s3://runs/in/")
	runRelease("mv", "s3://runs/in/b", "s3://runs/in/c")
	require.Equal(t, "2\n1\n", runRelease("run", "--map", "wc -l", "s3://runs/in/"))
	require.Equal(t, "1\n2\n3\n", runRelease("run", "--asset", source, "--map", "cat", "--reduce", "sort", "s3://runs/in/"))
	runRelease("run", "--each", "n=1,2", "--publish", "s3://runs/out/", "--map", `echo $n > "$MOBULA_OUTPUT_DIR/$n"`, "s3://runs/in/a")
	runRelease("cp", "-r", "s3://runs/out/", destination)
	content, err := os.ReadFile(filepath.Join(destination, "2"))
	require.NoError(t, err)
	require.Equal(t, "2\n", string(content))
	runRelease("admin", "backup", t.TempDir())
	require.Contains(t, runRelease("admin", "status"), "east-storage-1")
}

func TestPythonClientOfThePreviousReleaseKeepsWorking(t *testing.T) {
	harness.RequireTool(t, "pytest")
	requireReleaseCommit(t, previousRelease, "")
	source := filepath.Join(t.TempDir(), "source")
	require.NoError(t, extractRelease(previousRelease.commit, source))
	c := harness.StartCluster(t, devcluster.Options{StorageNodes: 1})
	command := c.NewCommand(east, "pytest", "-q", "--basetemp", t.TempDir(), "tests/test_jobs.py", "tests/test_transport.py")
	command.Dir = filepath.Join(source, "python")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
