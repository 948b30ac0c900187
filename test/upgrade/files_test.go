package upgrade

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/test/harness"
)

// Version 3 copies the files of a task one by one, so it is killed between its first file and its last.
func TestInterruptedPublicationOfVersion3IsCompleted(t *testing.T) {
	const fileCount = 600
	c, ctx := &contents{Cluster: startReleaseCluster(t, releases[2]), t: t}, t.Context()
	require.NoError(t, c.East.CreateBucket(ctx, bucket))
	harness.PutObjects(t, c.East, map[string][]byte{"in/early": fmt.Appendf(nil, "%d 0\n", fileCount), "in/late": []byte("2 8\n")})
	const command = `read count delay; sleep $delay; attempt=$RANDOM$RANDOM; echo $attempt
		for index in $(seq $count); do echo $attempt >"$MOBULA_OUTPUT_DIR/${MOBULA_INPUT##*/}-$index"; done`
	id, err := c.East.SubmitJob(ctx, &api.JobSpec{
		Phases: []api.Phase{{Type: api.Map, Command: command}}, Inputs: []string{"s3://runs/in/"}, Publish: "s3://runs/published/",
	})
	require.NoError(t, err)
	harness.WaitUntil(t, func(t *assert.CollectT) {
		_, err := c.East.HeadObject(ctx, bucket, "published/early-1")
		assert.NoError(t, err)
	})
	require.NoError(t, c.Kill(ctx, east, west, witness))
	require.NoError(t, c.Down(ctx))

	startCurrentBinary(c.Cluster)
	c.waitForJob(id, api.JobSucceeded)
	results := c.listResults(id)
	require.Equal(t, []int{fileCount, 2}, []int{len(results[0].Files), len(results[1].Files)})
	outputs, expected := c.readOutputs(id), map[string][]byte{}
	for _, result := range results {
		for _, url := range result.Files {
			expected[strings.TrimPrefix(url, "s3://runs/")] = outputs[result.Input]
		}
	}
	harness.RequireObjects(t, c.East, expected)
}

func TestListedFilesExistBeforeTheFinalization(t *testing.T) {
	const inputCount = 8
	c, ctx := &contents{Cluster: startReleaseCluster(t, previousRelease), t: t}, t.Context()
	require.NoError(t, c.East.CreateBucket(ctx, bucket))
	inputs := map[string][]byte{}
	for index := range inputCount {
		inputs[fmt.Sprint("in/", index)] = []byte("\n")
	}
	harness.PutObjects(t, c.East, inputs)
	require.NoError(t, c.Kill(ctx, east, west, witness))
	require.NoError(t, c.Down(ctx))
	startCurrentBinary(c.Cluster)

	// Only some of the listings fall between a result's commit and its links.
	const command = `sleep 0.${MOBULA_INPUT##*/}; for index in $(seq 50); do echo >"$MOBULA_OUTPUT_DIR/${MOBULA_INPUT##*/}-$index"; done`
	id, err := c.East.SubmitJob(ctx, &api.JobSpec{
		Phases: []api.Phase{{Type: api.Map, Command: command}}, Inputs: []string{"s3://runs/in/"}, Publish: "s3://runs/published/",
	})
	require.NoError(t, err)
	for isChecked := map[string]bool{}; len(isChecked) < inputCount; {
		for _, result := range c.listResults(id) {
			require.Nil(t, result.Error)
			if !isChecked[result.Input] {
				_, err := c.East.HeadObject(ctx, bucket, strings.TrimPrefix(result.Files[0], "s3://runs/"))
				require.NoError(t, err, result.Files[0])
				isChecked[result.Input] = true
			}
		}
	}
}
