package upgrade

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/test/harness"
)

func TestJobsOfVersion3KeepTheirInputsAndOrder(t *testing.T) {
	c, ctx := &contents{Cluster: startReleaseCluster(t, releases[2]), t: t}, t.Context()
	require.NoError(t, c.East.CreateBucket(ctx, bucket))
	inputs := map[string][]byte{}
	for _, key := range []string{"a", "b", "d/.hidden", "d/c", "d/slash/"} {
		inputs[key] = []byte(key + "\n")
	}
	harness.PutObjects(t, c.East, inputs)
	submitJob := func(spec api.JobSpec) string {
		id, err := c.East.SubmitJob(ctx, &spec)
		require.NoError(t, err)
		return id
	}
	requireOutputs := func(id string, state api.JobState, expected string) {
		c.waitForJob(id, state)
		var output strings.Builder
		require.NoError(t, c.East.WriteJobOutputs(ctx, id, &output))
		require.Equal(t, strings.Fields(expected), strings.Fields(output.String()))
	}
	spec := api.JobSpec{
		Phases: []api.Phase{{Type: api.Map, Command: "cat"}},
		Inputs: []string{"s3://runs/d/**", "s3://runs/{b,absent,a}"}, Output: "s3://runs/outputs/",
	}
	endedID := submitJob(spec)
	c.waitForJob(endedID, api.JobFailed)
	repeated := api.JobSpec{Phases: spec.Phases, Inputs: []string{"s3://runs/**/a"}, Output: spec.Output}
	c.waitForJob(submitJob(repeated), api.JobSucceeded)
	slow := spec
	slow.Phases = []api.Phase{{Type: api.Map, Command: `read -r key; [[ $key != b ]] || sleep 5; echo $key`}}
	runningID := submitJob(slow)
	harness.WaitUntil(t, func(t *assert.CollectT) {
		status, err := c.East.GetJobStatus(ctx, runningID)
		require.NoError(t, err)
		assert.Positive(t, status.SucceededCount)
	})
	require.NoError(t, c.Down(ctx))

	startCurrentBinary(c.Cluster)
	retryID, err := c.East.RetryJob(ctx, endedID, api.RetryRequest{})
	require.NoError(t, err)
	for _, id := range []string{endedID, runningID, retryID} {
		requireOutputs(id, api.JobFailed, "a b d/.hidden d/c")
	}
	spec.Reuse = endedID
	reusingID := submitJob(spec)
	requireOutputs(reusingID, api.JobFailed, "d/c d/slash/ b a")
	for _, result := range append(c.listResults(retryID), c.listResults(reusingID)...) {
		require.False(t, result.Reused, result.Input)
	}
	_, err = c.East.SubmitJob(ctx, &repeated)
	require.ErrorContains(t, err, "the same INPUT arguments and the same --output")
}
