package upgrade

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/testenv"
	"github.com/mobula-store/mobula/test/harness"
)

// Version 3 omits a link in the output directory.
func TestKnownBugRunningJobKeepsTheResultsOfVersion3(t *testing.T) {
	c, ctx := &contents{Cluster: startReleaseCluster(t, releases[2]), t: t}, t.Context()
	require.NoError(t, c.East.CreateBucket(ctx, bucket))
	harness.PutObjects(t, c.East, map[string][]byte{"input": []byte("data\n")})
	id, err := c.East.SubmitJob(ctx, &api.JobSpec{
		Phases: []api.Phase{
			{Type: api.Map, Command: `ln -s "$MOBULA_INPUT_FILE" "$MOBULA_OUTPUT_DIR/link"`}, {Type: api.Reduce, Command: "sleep 3"},
		},
		Inputs: []string{"s3://runs/input"}, Publish: "s3://runs/published/",
	})
	require.NoError(t, err)
	harness.WaitUntil(t, func(t *assert.CollectT) {
		status, err := c.East.GetJobStatus(ctx, id)
		require.NoError(t, err)
		assert.Positive(t, status.SucceededCount)
	})
	require.NoError(t, c.Down(ctx))

	startCurrentBinary(c.Cluster)
	c.waitForJob(id, api.JobSucceeded)
	testenv.ExpectBugIf(t, "N362", len(c.listResults(id)[0].Files) == 0, "the job has succeeded without the file of its link")
}

func TestRetryAfterTheFinalizationTakesNothingOfVersion4(t *testing.T) {
	c, ctx := &contents{Cluster: startReleaseCluster(t, releases[3]), t: t}, t.Context()
	id, err := c.East.SubmitJob(ctx, &api.JobSpec{
		Tasks: "sample\ngood\nbad\n", Init: "date +%s%N >stamp", Phases: []api.Phase{{Type: api.Map, Command: `[ "$sample" = good ]; cat stamp`}},
	})
	require.NoError(t, err)
	c.waitForJob(id, api.JobFailed)
	retryJob := func() (reusedCount int64) {
		id, err = c.East.RetryJob(ctx, id, api.RetryRequest{})
		require.NoError(t, err)
		c.waitForJob(id, api.JobFailed)
		status, err := c.East.GetJobStatus(ctx, id)
		require.NoError(t, err)
		return status.ReusedCount
	}
	require.NoError(t, c.Down(ctx))
	startCurrentBinary(c.Cluster)
	outputs := c.readOutputs(id)
	require.Len(t, outputs, 1)
	require.EqualValues(t, 1, retryJob())
	require.Equal(t, outputs, c.readOutputs(id))

	finalizeUpgrade(t, c.Cluster)
	require.Zero(t, retryJob())
	require.NotEqual(t, outputs, c.readOutputs(id), "the init command has run again")
	require.EqualValues(t, 1, retryJob())
}
