package maintenance_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func TestFsckReportsVersionIDs(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.putObject("key", []byte("first"))
	require.NoError(t, f.objects.SetVersioning(f.ctx, f.bucket, clusterpb.Versioning_VERSIONING_ENABLED))
	expectedOwners := map[string]string{"null": "noncurrent_version"}
	for _, owner := range []string{"noncurrent_version", "object"} {
		f.putObject("key", []byte(owner))
		record, err := f.objects.GetObject(f.ctx, f.bucket, "key")
		require.NoError(t, err)
		expectedOwners[record.VersionId] = owner
	}
	for _, name := range f.listStorageNodes() {
		f.StopNode(name)
	}
	problems, err := f.runFsck(false)
	require.NoError(t, err)
	owners := map[string]string{}
	for _, problem := range problems {
		owners[problem.VersionID] = problem.Owner
	}
	require.Equal(t, expectedOwners, owners)
}
