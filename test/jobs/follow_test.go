package jobs

import (
	"bufio"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

func TestRunOutlastsItsReaderUntilTheJobHasEnded(t *testing.T) {
	c := harness.StartCluster(t, devcluster.Options{ShardCount: 1, StorageNodes: 1})
	require.NoError(t, c.East.CreateBucket(t.Context(), bucket))
	harness.PutObjects(t, c.East, map[string][]byte{"in/a": []byte("0"), "in/b": []byte("2"), "in/c": []byte("4")})
	run := c.NewCommand(devcluster.East, harness.Binary, "run", "--map", `sleep $(cat); echo "$MOBULA_INPUT"`, "s3://runs/in/")
	stdout, err := run.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, run.Start())
	line, err := bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "s3://runs/in/a\n", line)
	require.NoError(t, stdout.Close())
	// On a slow machine the first write may have had all outputs.
	if run.Wait() != nil {
		require.Equal(t, syscall.SIGPIPE, run.ProcessState.Sys().(syscall.WaitStatus).Signal())
	}
	jobs, err := c.East.ListJobs(t.Context())
	require.NoError(t, err)
	require.Equal(t, api.JobSucceeded, jobs[0].State)
}
