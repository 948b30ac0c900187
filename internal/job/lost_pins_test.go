package job_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
)

// The release stands for a restore of the shards from before the job.
func TestJobWhosePinsAreLostFails(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(3)
	id := f.submitJob(f.newSpec(mapPhase("sleep 600")))
	f.waitForStatus(id, func(status *api.JobStatus) bool { return status.RunningCount > 0 })
	snapshotID := f.getRecord(id).Plan.SnapshotId
	require.NoError(t, f.cluster.GetGateway(clustertest.West).Objects.Metadata.ReleaseSnapshot(t.Context(), snapshotID))
	f.cluster.KillNode("east-gateway-1")
	f.useGateway(clustertest.West)
	status := f.waitForStatus(id, func(status *api.JobStatus) bool { return status.State != api.JobRunning })
	require.Equal(t, api.JobFailed, status.State)
	require.Contains(t, status.Error, "pinned inputs were lost")
	require.Equal(t, status.InputCount, status.SucceededCount+status.FailedCount)
}
