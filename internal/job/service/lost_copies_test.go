package service_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// removeHolders kills and removes every node with a copy of the object at key.
func (f *fixture) removeHolders(key string) {
	copies := f.getObject(key).Blob.Copies
	for _, stored := range copies {
		f.cluster.KillNode(f.objects.Member.GetMap().GetNode(rpc.NodeID(stored.Node)).Name)
	}
	// A removal starts a repair, which must find no source.
	for _, stored := range copies {
		require.NoError(f, f.objects.Member.SetNodeState(f.Context(), rpc.NodeID(stored.Node), clusterpb.NodeState_NODE_STATE_REMOVED))
	}
}

// putSurvivingInput stores an object with two copies in each site, of which removeHolders leaves one. It returns the object's URL.
func (f *fixture) putSurvivingInput() string {
	bucket, err := f.objects.CreateBucket(f.Context(), f.bucket.Name+"-surviving", f.user.Id)
	require.NoError(f, err)
	require.NoError(f, f.objects.Member.SetCopiesPerSite(f.Context(), bucket.Id, 2))
	other := *f
	other.bucket = f.objects.Member.GetMap().GetBucketByID(bucket.Id)
	other.putObjects(map[string]string{"input": "surviving\n"})
	require.Len(f, other.getObject("input").Blob.Copies, 4)
	return other.getURL("input")
}

func TestInputOnRemovedNodesIsUnavailable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 2))
	f.putObjects(map[string]string{"in/lost": strings.Repeat("a", 10_000)})
	spec := f.newSpec(mapPhase("cat"))
	spec.Inputs = append(spec.Inputs, f.putSurvivingInput())
	f.removeHolders("in/lost")
	status, results := f.runToEnd(spec, api.JobFailed)
	require.EqualValues(t, 1, status.SucceededCount)
	require.Equal(t, api.InputUnavailable, results[0].Error.Code)
	require.Equal(t, "surviving\n", f.readOutputs(status.ID))
}

func TestTaskWhoseReusedFileIsOnRemovedNodesRunsAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 2))
	spec := f.newPublishingSpec(mapPhase(`head -c 10000 /dev/zero >"$MOBULA_OUTPUT_DIR/file"`))
	spec.Inputs = []string{f.putSurvivingInput()}
	first, _ := f.runToEnd(spec, api.JobSucceeded)
	f.removeHolders("published/file")
	spec.Reuse, spec.Publish = first.ID, f.getURL("copies/")
	status, _ := f.runToEnd(spec, api.JobSucceeded)
	require.Zero(t, status.ReusedCount)
	require.Len(t, f.readObject(f.getURL("copies/file")), 10_000)

	spec.Publish, spec.Overwrite = f.getURL("published/"), true
	status, _ = f.runToEnd(spec, api.JobSucceeded)
	require.Zero(t, status.ReusedCount)
	require.Len(t, f.readObject(f.getURL("published/file")), 10_000)
}

func TestInputInARemovedSiteIsUnavailable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 2))
	f.putObjects(map[string]string{"in/lost": strings.Repeat("a", 10_000)})
	copies := f.getObject("in/lost").Blob.Copies
	for _, stored := range copies {
		f.cluster.KillNode(f.getNodeName(stored))
	}
	for _, stored := range copies {
		if strings.HasPrefix(f.getNodeName(stored), "east") {
			require.NoError(t, f.objects.Member.SetNodeState(t.Context(), rpc.NodeID(stored.Node), clusterpb.NodeState_NODE_STATE_REMOVED))
		}
	}
	id := f.submitJob(f.newSpec(mapPhase("wc -c")))
	f.waitForStatus(id, func(status *api.JobStatus) bool { return strings.Contains(status.Waiting, "in/lost") })
	require.NoError(t, f.objects.Member.SetDataSites(t.Context(), []string{"east"}))
	_, results := f.waitForEnd(id, api.JobFailed)
	require.Equal(t, api.InputUnavailable, results[0].Error.Code)
}
