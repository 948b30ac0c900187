package service_test

import (
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
)

func testIntermediatesStayWithinTheQuota(f *fixture) {
	const inputCount, outputSize = 2, 10_000
	f.putNumbers(inputCount)
	spec := f.newSpec(mapPhase("head -c 10000 /dev/zero"), reducePhase("wc -c", 1))
	older, _ := f.runToEnd(spec, api.JobSucceeded)
	newer, _ := f.runToEnd(spec, api.JobSucceeded)
	byOwner, err := f.objects.GetUsageByOwner(f.Context())
	require.NoError(f, err)
	usage := byOwner[f.user.Id]
	require.Equal(f, int64(2*inputCount*outputSize), usage.IntermediateBytes)

	quota := &clusterpb.Quota{UserId: f.user.Id, StorageBytes: new(usage.GetTotalBytes() + usage.IntermediateBytes - 1)}
	require.NoError(f, f.objects.Member.ChangeAccess(f.Context(), &clusterpb.AccessChange{Operation: &clusterpb.AccessChange_SetQuota{SetQuota: quota}}))
	f.waitUntil("the older job's outputs are evicted", func() bool { return !f.hasIntermediates(older.ID) })
	spec.Reuse = older.ID
	rerun, _ := f.runToEnd(spec, api.JobSucceeded)
	require.Zero(f, rerun.ReusedCount)
	require.Equal(f, f.readOutputs(older.ID), f.readOutputs(rerun.ID))

	f.waitUntil("the next job's outputs are evicted", func() bool { return !f.hasIntermediates(newer.ID) })
	require.True(f, f.hasIntermediates(rerun.ID), "the newest job's outputs fit")
}
