package job_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

// waitWithoutCommitRetries waits for the job's success, and fails if an agent reports that it repeats a commit.
func (f *fixture) waitWithoutCommitRetries(id string) {
	f.waitForStatus(id, func(status *api.JobStatus) bool {
		require.NotContains(f, status.Waiting, "cannot commit an output")
		return status.State != api.JobRunning
	})
	f.waitForEnd(id, api.JobSucceeded)
}

func TestOutputOfExpiredWriterIsProducedAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	numbers := f.putNumbers(1)
	id := f.submitJob(f.newSpec(mapPhase("sleep 3; cat")))
	records := f.objects.Metadata
	shardID := records.ComputeShard(f.bucket.Id, "out/"+id+"/"+f.bucket.Name+"/in/000")
	f.waitUntil("the attempt's writer is expired", func() (isExpired bool) {
		writers, err := records.ListWriters(t.Context(), shardID)
		require.NoError(t, err)
		for _, writer := range writers {
			if writer.OpenTicketCount > 0 && strings.Contains(f.objects.Member.GetMap().GetNode(writer.Node).Name, "storage") {
				require.NoError(t, records.ExpireWriter(t.Context(), shardID, writer.ID))
				isExpired = true
			}
		}
		return isExpired
	})
	f.waitWithoutCommitRetries(id)
	require.Equal(t, numbers, f.readOutputs(id))
}
