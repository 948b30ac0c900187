// Package install runs the demo from a release package and from a clone.
package install

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/test/harness"
)

const demoResult = `Reads that contain GATTACA in 20 FASTQ files: [1-9]`

// The build of harness.Main compiles the dependencies before the tests' time limit starts.
func TestMain(m *testing.M) { harness.Main(m) }

func runIn(t *testing.T, directory, program string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s: %s", command, output)
	return string(output)
}

func requireGitCheckout(t *testing.T) string {
	root, err := filepath.Abs("../..")
	require.NoError(t, err)
	harness.RequireTool(t, "git")
	harness.RequireTool(t, filepath.Join(root, ".git"))
	return root
}

func TestDemoRunsFromThePackage(t *testing.T) {
	harness.RequireTool(t, "dpkg-deb")
	root, directory := requireGitCheckout(t), t.TempDir()
	runIn(t, directory, "env", "VERSION=v1.2.3", "ARCHITECTURES="+runtime.GOARCH, filepath.Join(root, "scripts", "release"), "dist")
	runIn(t, filepath.Join(directory, "dist"), "sha256sum", "--check", "SHA256SUMS")
	runIn(t, directory, "dpkg-deb", "-x", "dist/mobula_1.2.3_"+runtime.GOARCH+".deb", "root")
	require.Contains(t, runIn(t, directory, "dpkg-deb", "--field", "dist/mobula_1.2.3_"+runtime.GOARCH+".deb", "Depends"), "gawk")
	runIn(t, directory, "tar", "-xf", "dist/mobula-1.2.3-linux-"+runtime.GOARCH+".tar.gz", "--strip-components=1")
	runIn(t, directory, "cmp", "mobula", "root/usr/bin/mobula")
	require.FileExists(t, filepath.Join(directory, "root/lib/systemd/system/mobula@.service"))
	require.FileExists(t, filepath.Join(directory, "root/lib/systemd/system/mobula-tasks.service"))
	require.FileExists(t, filepath.Join(directory, "root/usr/share/mobula/apparmor"))
	require.FileExists(t, filepath.Join(directory, "root/usr/share/doc/mobula/docs/operations.md"))
	require.Contains(t, runIn(t, directory, "root/usr/bin/mobula", "version"), "mobula 1.2.3 ")
	require.Regexp(t, demoResult, runIn(t, directory, "root/usr/bin/mobula", "demo", "--inputs", "20"))
}

func TestDemoRunsFromAClone(t *testing.T) {
	root, directory := requireGitCheckout(t), t.TempDir()
	runIn(t, directory, "git", "clone", "--quiet", "--depth=1", "file://"+root, "clone")
	// With -trimpath, the build cache does not depend on the directory.
	runIn(t, filepath.Join(directory, "clone"), "env", "CGO_ENABLED=0", "go", "build", "-trimpath", "-o", "../mobula", "./cmd/mobula")
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "clone")))
	require.Regexp(t, demoResult, runIn(t, directory, "./mobula", "demo", "--inputs", "20"))
}
