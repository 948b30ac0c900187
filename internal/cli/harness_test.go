package cli

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func TestMain(m *testing.M) {
	sandbox.RunChildIfRequested()
	os.Exit(m.Run())
}

// startCluster starts a cluster and points the client settings at it.
func startCluster(t *testing.T, options nodetest.Options) *nodetest.Cluster {
	cluster := nodetest.New(t, options)
	t.Setenv("MOBULA_ENDPOINTS", cluster.EastURL+","+cluster.WestURL)
	t.Setenv("AWS_ACCESS_KEY_ID", cluster.AccessKey)
	t.Setenv("AWS_SECRET_ACCESS_KEY", cluster.SecretKey)
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	return cluster
}

// runCommand runs a command line and requires its exit status.
func runCommand(t *testing.T, expectedStatus int, stdin string, arguments ...string) (stdout, stderr string) {
	t.Helper()
	var output, errors bytes.Buffer
	status := Execute(t.Context(), arguments, strings.NewReader(stdin), &output, &errors)
	require.Equal(t, expectedStatus, status, "mobula %q: %s", arguments, &errors)
	return output.String(), errors.String()
}

// requireSuccess returns the stdout of a command line that has to succeed.
func requireSuccess(t *testing.T, arguments ...string) string {
	t.Helper()
	stdout, _ := runCommand(t, exitSuccess, "", arguments...)
	return stdout
}

// requireFailure returns the stderr of a command line that has to end with status.
func requireFailure(t *testing.T, status int, arguments ...string) string {
	t.Helper()
	_, stderr := runCommand(t, status, "", arguments...)
	return stderr
}

func putObject(t *testing.T, url, content string) {
	t.Helper()
	runCommand(t, exitSuccess, content, "cp", "--overwrite", "-", url)
}

func decodeLines[Value any](t *testing.T, text string) (values []Value) {
	for line := range strings.Lines(text) {
		var value Value
		require.NoError(t, json.Unmarshal([]byte(line), &value), line)
		values = append(values, value)
	}
	return values
}

// writeTree returns a new directory with the given contents by relative path.
func writeTree(t *testing.T, files map[string]string) string {
	directory := t.TempDir()
	for name, content := range files {
		path := filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o777))
		require.NoError(t, os.WriteFile(path, []byte(content), 0o666))
	}
	return directory
}

// readTree is the inverse of writeTree.
func readTree(t *testing.T, directory string) map[string]string {
	files := map[string]string{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		files[strings.TrimPrefix(path, directory+"/")] = string(content)
		return err
	}))
	return files
}
