package jobs

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

func TestJobFailsOnFilesThatARestoreOfOneShardHasSeparated(t *testing.T) {
	const pairCount = 40
	c, ctx := harness.StartCluster(t, devcluster.Options{ShardCount: 2, StorageNodes: 1}), t.Context()
	require.NoError(t, c.East.CreateBucket(ctx, bucket))
	inputs := map[string][]byte{}
	for index := range pairCount {
		// The index of a "many" task is further from its data than a record's list of siblings reaches.
		inputs[fmt.Sprint("in/", []string{"few", "many", "uploaded"}[index%3], index)] = []byte("input")
	}
	harness.PutObjects(t, c.East, inputs)
	runJob := func(spec api.JobSpec) (string, api.JobState) {
		id, err := c.East.SubmitJob(ctx, &spec)
		require.NoError(t, err)
		status, err := c.East.WaitJob(ctx, id, client.WaitOptions{})
		require.NoError(t, err)
		return id, status.State
	}
	publishPairs := func(content string) {
		command := `cd "$MOBULA_OUTPUT_DIR"; name=${MOBULA_INPUT##*/}; echo ` + content + ` | tee $name.bam > $name.index
			if [[ $name == many* ]]; then touch $name.filler{1..40}; fi`
		_, state := runJob(api.JobSpec{
			Phases: []api.Phase{{Type: api.Map, Command: command}}, Inputs: []string{"s3://runs/in/"},
			Publish: "s3://runs/pairs/", Overwrite: true,
		})
		require.Equal(t, api.JobSucceeded, state)
	}
	compare := api.JobSpec{
		Phases: []api.Phase{{Type: api.Map, Command: "cmp /input/*.bam /input/*.index"}},
		Inputs: []string{"s3://runs/pairs/*.bam"}, Sidecars: []string{".bam=.index"},
	}
	requireSuccess := func() {
		_, state := runJob(compare)
		require.Equal(t, api.JobSucceeded, state)
	}
	publishPairs("old")
	for index := 2; index < pairCount; index += 3 {
		harness.PutObjects(t, c.East, map[string][]byte{fmt.Sprintf("pairs/uploaded%d.index", index): []byte("old\n")})
	}
	requireSuccess()
	directory := t.TempDir()
	_, err := c.East.BackUpMetadata(ctx, directory)
	require.NoError(t, err)
	publishPairs("new")

	// A graceful stop flushes the other groups' databases, so they need no log.
	require.NoError(t, c.Stop(ctx, "east", "west", "witness"))
	for _, node := range c.Status.Nodes {
		for _, name := range []string{"group-2", "log"} {
			require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "consensus", name)))
		}
	}
	require.NoError(t, c.Start(ctx, "east", "west", "witness"))
	(&churn{Cluster: c}).runAdmin(t, "restore", directory, "--no-salvage")
	harness.WaitUntil(t, func(t *assert.CollectT) { assert.NoError(t, c.East.CreateBucket(ctx, "probe")) })
	id, state := runJob(compare)
	require.Equal(t, api.JobFailed, state)
	require.NoError(t, c.East.ScanJobResults(ctx, id, true, func(result *api.TaskResult) error {
		assert.Equal(t, api.InputUnavailable, result.Error.Code, "%s: %s", result.Input, result.Error.Message)
		return nil
	}))
	_, state = runJob(api.JobSpec{
		Phases: []api.Phase{{Type: api.ReduceFiles, Command: "true"}}, Inputs: []string{"s3://runs/pairs/few*"},
	})
	require.Equal(t, api.JobFailed, state)
	_, err = c.East.SubmitJob(ctx, &api.JobSpec{
		Phases: compare.Phases, Inputs: compare.Inputs, Assets: []api.Asset{{URL: "s3://runs/pairs/"}},
	})
	require.ErrorContains(t, err, "has returned to an earlier version")
	publishPairs("repaired")
	requireSuccess()
}
