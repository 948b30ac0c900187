package soak

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEditOfAProgramWaitsForItsExit(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "sleep")
	require.NoError(t, exec.CommandContext(t.Context(), "cp", "/bin/sleep", path).Run())
	task := exec.CommandContext(t.Context(), path, "0.3")
	require.NoError(t, task.Start())
	require.NoError(t, editFiles(directory, func(data []byte) { data[0] = 'X' }))
	require.NoError(t, task.Wait())
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "XELF", string(data[:4]))
}
