package service_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

// The files of one batch of results exceed the quota together, and none does alone.
func TestFilesBeyondTheQuotaFailTheirTasks(t *testing.T) {
	t.Parallel()
	const inputCount, fittingCount, fileSize = 60, 3, 100_000
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(inputCount)
	f.setQuota(&clusterpb.Quota{StorageBytes: new(int64(fittingCount*fileSize + fileSize/2))})
	spec := f.newPublishingSpec(mapPhase(`read name; head -c 100000 /dev/zero >"$MOBULA_OUTPUT_DIR/$name"`))
	status, results := f.runToEnd(spec, api.JobFailed)
	require.Equal(t, slices.Repeat([]api.TaskErrorCode{api.QuotaExceeded}, inputCount-fittingCount), listErrorCodes(results))
	require.Len(t, f.listKeys(f.bucket, "published/"), fittingCount)
	require.Empty(t, f.listKeys(jobplan.SharedBucket, status.ID))

	f.setQuota(&clusterpb.Quota{StorageBytes: new(int64(2 * inputCount * fileSize))})
	f.waitForEnd(f.retryJob(status.ID, api.Limits{}), api.JobSucceeded)
	require.Len(t, f.listKeys(f.bucket, "published/"), inputCount)
}

func TestPublicationNeedsNoSpace(t *testing.T) {
	t.Parallel()
	limitCapacity := func(config *node.Config) { config.TaskSlots, config.StorageCapacityBytes = 2, 6<<20 }
	f := newFixture(t, nodetest.New(t, nodetest.Options{Jobs: true, StorageNodesPerSite: 1, Configure: limitCapacity}))
	f.putNumbers(1)
	f.runToEnd(f.newPublishingSpec(mapPhase(`head -c 4M /dev/zero >"$MOBULA_OUTPUT_DIR/a"`)), api.JobSucceeded)
	require.Len(t, f.readObject(f.getURL("published/a")), 4<<20)
}

func TestTasksWithTheSameNamesFailAllButOne(t *testing.T) {
	t.Parallel()
	const inputCount = 100
	f := newFixture(t, startCluster(t, 1))
	f.putNumbers(inputCount)
	spec := f.newPublishingSpec(mapPhase(`cd "$MOBULA_OUTPUT_DIR"; tee a b c d`))
	spec.Overwrite = true
	status, results := f.runToEnd(spec, api.JobFailed)
	require.Equal(t, slices.Repeat([]api.TaskErrorCode{api.OutputConflict}, inputCount-1), listErrorCodes(results))
	for _, name := range []string{"a", "b", "c", "d"} {
		require.Equal(t, f.readOutputs(status.ID), f.readObject(f.getURL("published/"+name)))
	}
}
