package upgrade

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/test/harness"
)

func TestSplitResultsOfVersion2FailTheirRunningJob(t *testing.T) {
	c, ctx := &contents{Cluster: startReleaseCluster(t, releases[1]), t: t}, t.Context()
	require.NoError(t, c.East.CreateBucket(ctx, bucket))
	harness.PutObjects(t, c.East, map[string][]byte{"lines": bytes.Repeat([]byte("GATTACA\n"), 30_000)})
	// Version 2 joins the pieces' counts into one line, and the reducer then never ends.
	id, err := c.East.SubmitJob(ctx, &api.JobSpec{
		Phases: []api.Phase{{Type: api.Map, Command: "printf %s $(wc -l)"}, {Type: api.Reduce, Command: "test $(wc -l) -gt 1 || sleep 1000"}},
		Inputs: []string{"s3://runs/lines"}, SplitBytes: 100_000,
	})
	require.NoError(t, err)
	harness.WaitUntil(t, func(t *assert.CollectT) {
		status, err := c.East.GetJobStatus(ctx, id)
		require.NoError(t, err)
		assert.Positive(t, status.SucceededCount)
	})
	require.NoError(t, c.Down(ctx))

	startCurrentBinary(c.Cluster)
	c.waitForJob(id, api.JobFailed)
	require.ErrorContains(t, c.East.WriteJobOutputs(ctx, id, io.Discard), "job retry runs them again")
	retryID, err := c.East.RetryJob(ctx, id, api.RetryRequest{})
	require.NoError(t, err)
	c.waitForJob(retryID, api.JobSucceeded)
}
