package tasks

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

// runMobula returns the command's stdout, stderr and exit status.
func runMobula(t *testing.T, c *harness.Cluster, stdin string, arguments ...string) (stdout, stderr string, status int) {
	command := c.NewCommand(devcluster.East, harness.Binary, arguments...)
	var output, diagnostics bytes.Buffer
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(stdin), &output, &diagnostics
	require.NoError(t, command.Start())
	_ = command.Wait()
	return output.String(), diagnostics.String(), command.ProcessState.ExitCode()
}

func startClusterWithObjects(t *testing.T, options devcluster.Options, objects map[string][]byte) *harness.Cluster {
	c := harness.StartCluster(t, options)
	require.NoError(t, c.East.CreateBucket(t.Context(), bucket))
	harness.PutObjects(t, c.East, objects)
	return c
}

func TestShellWithPipes(t *testing.T) {
	large := harness.GenerateBytes(1, 3<<20)
	c := startClusterWithObjects(t, devcluster.Options{}, map[string][]byte{"a.txt": []byte("ACGT\n"), "a.txt.idx": []byte("index\n"), "large": large})

	stdout, stderr, status := runMobula(t, c, "cat $MOBULA_INPUT_FILE{,.idx}\necho warning >/dev/stderr\nexit 42\n", "shell", "--sidecar", ".idx", "s3://runs/a.txt")
	require.Equal(t, []any{"ACGT\nindex\n", 42}, []any{stdout, status}, stderr)
	require.True(t, strings.HasPrefix(stderr, "warning\n"), stderr)

	stdout, stderr, status = runMobula(t, c, string(large), "shell", "-c", `cat - "$MOBULA_INPUT_FILE"`, "s3://runs/large")
	require.Zero(t, status, stderr)
	require.True(t, stdout == string(large)+string(large))

	stdout, stderr, status = runMobula(t, c, strings.Repeat("unread\n", 1<<20), "shell", "-c", "head -1", "s3://runs/a.txt")
	require.Equal(t, []any{"unread\n", 0}, []any{stdout, status}, stderr)

	for expected, arguments := range map[string][]string{
		"s3://runs/missing does not exist": {"s3://runs/missing"},
		"Timeout":                          {"--timeout", "100ms", "-c", "sleep 1000", "s3://runs/a.txt"},
		"cannot unpack":                    {"--init", "echo cannot unpack >&2; false", "s3://runs/a.txt"},
	} {
		_, stderr, status = runMobula(t, c, "", append([]string{"shell"}, arguments...)...)
		require.Equal(t, 1, status, stderr)
		require.Contains(t, stderr, expected)
	}
}

func TestShellOnATerminal(t *testing.T) {
	harness.RequireTool(t, "tmux")
	c := startClusterWithObjects(t, devcluster.Options{}, map[string][]byte{"a.txt": []byte("ACGT\n")})
	socket := filepath.Join(t.TempDir(), "tmux")
	runTmux := func(arguments ...string) string {
		return c.RunCommand(devcluster.West, "tmux", append([]string{"-S", socket}, arguments...)...)
	}
	waitForText := func(expected string) {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			assert.Contains(collect, runTmux("capture-pane", "-p"), expected)
		}, harness.RecoveryTimeout, harness.PollInterval)
	}
	runTmux("-f", os.DevNull, "new-session", "-d", "-x", "100", "-y", "40", harness.Binary+" shell s3://runs/a.txt; echo status $?; sleep 1000")
	t.Cleanup(func() { _ = exec.Command("tmux", "-S", socket, "kill-server").Run() })
	waitForText("mobula:~$")
	runTmux("send-keys", `echo $(cat $MOBULA_INPUT_FILE) $(stty size </dev/tty)`, "Enter")
	waitForText("ACGT 40 100")
	runTmux("send-keys", `sh -c 'echo wait$((1+1)); until [ "$(stty size)" = "30 90" ]; do sleep 0.1; done; echo resized$((1+1)); exec sleep 1000'`, "Enter")
	waitForText("wait2")
	runTmux("resize-window", "-x", "90", "-y", "30")
	waitForText("resized2")
	runTmux("send-keys", "C-c")
	waitForText("^C\nmobula:~$")
	runTmux("send-keys", "echo interrupted $?; nohup sleep 1000 & exit 5", "Enter")
	waitForText("interrupted 130")
	waitForText("status 5")
}

func TestShellWithoutAClientIsRemoved(t *testing.T) {
	c := startClusterWithObjects(t, devcluster.Options{}, map[string][]byte{"a.txt": []byte("ACGT\n")})
	_, err := c.East.OpenShell(t.Context(), &api.ShellSpec{Input: "s3://runs/a.txt", Command: "touch marker; sleep 1000"})
	require.NoError(t, err)
	hasMarker := func() (isFound bool) {
		for _, node := range c.Status.Nodes {
			paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "*", "sandbox-*", "scratch", "task", "marker"))
			isFound = isFound || len(paths) > 0
		}
		return isFound
	}
	require.Eventually(t, hasMarker, harness.RecoveryTimeout, harness.PollInterval)
	require.Eventually(t, func() bool { return !hasMarker() }, harness.RecoveryTimeout, harness.PollInterval)
}
