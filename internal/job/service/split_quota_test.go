package service_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
)

func (f *fixture) setQuota(quota *clusterpb.Quota) {
	quota.UserId = f.user.Id
	require.NoError(f, f.objects.Member.ChangeAccess(f.Context(), &clusterpb.AccessChange{Operation: &clusterpb.AccessChange_SetQuota{SetQuota: quota}}))
	for _, name := range f.cluster.ListNodeNames() {
		if objects := f.cluster.GetNode(name).Objects; objects != nil {
			_, err := objects.RefreshMap(f.Context())
			require.NoError(f, err)
		}
	}
}

func TestSplitStaysWithinTheTaskQuota(t *testing.T) {
	t.Parallel()
	const quota = 2
	f := newFixture(t, startCluster(t, 1))
	f.putObjects(map[string]string{"in/a": strings.Repeat("1234567\n", 1000)})
	f.setQuota(&clusterpb.Quota{TaskCount: new(int64(quota))})
	spec := f.newSpec(mapPhase(`date "+%s%N +1"; sleep 0.3; date "+%s%N -1"`))
	spec.SplitBytes, spec.RecordLines = 1<<10, 1
	events := f.runJob(spec)
	require.Equal(t, 16, strings.Count(events, "\n"))
	require.LessOrEqual(t, f.countPeakTasks(events), quota)
}

func TestCordonedNodeDeclinesPieces(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	member := f.cluster.GetNode("west-storage-1").Member
	id := member.GetTransport().Self().ID
	require.NoError(t, f.objects.Member.SetNodeCordon(t.Context(), id, true))
	_, err := member.RefreshMap(t.Context())
	require.NoError(t, err)
	_, err = job.RunPieceMethod.Call(t.Context(), f.cluster.GetNode("east-storage-1").Member.GetTransport(), id, &jobpb.PieceRequest{JobId: "job"})
	require.ErrorContains(t, err, "cordoned")
}
