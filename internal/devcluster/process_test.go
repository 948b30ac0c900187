package devcluster

import (
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestConcurrentCommandsStartOneProcess(t *testing.T) {
	c := &Cluster{directory: t.TempDir(), binary: "sleep"}
	for _, name := range []string{"logs", "run"} {
		require.NoError(t, os.Mkdir(filepath.Join(c.directory, name), 0o755))
	}
	pids := make([]int, 16)
	var starts sync.WaitGroup
	for index := range pids {
		starts.Go(func() {
			assert.NoError(t, c.startProcess("node", "60"))
			pids[index] = c.getPID("node")
		})
	}
	starts.Wait()
	require.NoError(t, c.signalProcesses(syscall.SIGKILL, "node"))
	for _, pid := range pids {
		require.NotZero(t, pid)
		require.Equal(t, pids[0], pid)
	}
}
