package job_test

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

func TestInputOnRemovedNodesIsUnavailable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 2))
	f.putObjects(map[string]string{"in/empty": ""}) // It needs no copy, so it survives any removal.
	f.putObjects(map[string]string{"in/lost": strings.Repeat("a", 10_000)})
	f.removeHolders("in/lost")
	status, results := f.runToEnd(f.newSpec(mapPhase("wc -c")), api.JobFailed)
	require.EqualValues(t, 1, status.SucceededCount)
	require.Equal(t, api.InputUnavailable, results[1].Error.Code)
}

func TestTaskWhoseReusedFileIsOnRemovedNodesRunsAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 2))
	f.putObjects(map[string]string{"in/empty": ""}) // It needs no copy, so it survives any removal.
	spec := f.newPublishingSpec(mapPhase(`head -c 10000 /dev/zero >"$MOBULA_OUTPUT_DIR/file"`))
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
