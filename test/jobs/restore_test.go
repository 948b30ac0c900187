package jobs

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

func TestRestoreRevivesNoJobThatOverwrites(t *testing.T) {
	c, ctx, directory := harness.StartCluster(t, devcluster.Options{ShardCount: 2, StorageNodes: 1}), t.Context(), t.TempDir()
	require.NoError(t, c.East.CreateBucket(ctx, bucket))
	harness.PutObjects(t, c.East, map[string][]byte{"input": []byte("data")})
	submitJob := func(overwrites bool) string {
		id, err := c.East.SubmitJob(ctx, &api.JobSpec{
			Phases: []api.Phase{{Type: api.Map, Command: "sleep 3600"}}, Inputs: []string{"s3://runs/input"},
			Output: fmt.Sprintf("s3://runs/outputs-%t/", overwrites), Publish: "s3://runs/published/", Overwrite: overwrites,
		})
		require.NoError(t, err)
		return id
	}
	overwritingID, otherID := submitJob(true), submitJob(false)
	_, err := c.East.BackUpMetadata(ctx, directory)
	require.NoError(t, err)
	require.NoError(t, c.East.CancelJob(ctx, overwritingID))
	_, err = c.East.RestoreBackup(ctx, directory, api.ChangeRequest{Apply: true, AcceptDataLoss: true})
	require.NoError(t, err)
	for id, expectedState := range map[string]api.JobState{overwritingID: api.JobCancelled, otherID: api.JobRunning} {
		harness.WaitUntil(t, func(t *assert.CollectT) {
			status, err := c.East.GetJobStatus(ctx, id)
			require.NoError(t, err)
			assert.Equal(t, expectedState, status.State)
		})
	}
}
