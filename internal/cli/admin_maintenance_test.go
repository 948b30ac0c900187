package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func TestFsckAndGC(t *testing.T) {
	cluster := startCluster(t, nodetest.Options{StorageNodesPerSite: 1, Configure: func(config *node.Config) { config.Maintenance.Disabled = true }})
	requireSuccess(t, "mb", "s3://samples")
	putObject(t, "s3://samples/key", "first")
	putObject(t, "s3://samples/key", "second")
	require.Equal(t, "deleted 2 unlinked copies and 0 orphans\n", requireSuccess(t, "admin", "gc"))
	require.Contains(t, requireSuccess(t, "admin", "fsck", "--verify"), "2 copies: 0 missing, 0 corrupt, 0 unreachable")

	cluster.StopNode("west-storage-1")
	stdout, _ := runCommand(t, exitFailure, "", "admin", "fsck")
	require.Contains(t, stdout, "unreachable: s3://samples/key in west-storage-1; intact copies: 1\n")
	stdout, _ = runCommand(t, exitFailure, "", "admin", "fsck", "--json")
	lines := decodeLines[api.FsckLine](t, stdout)
	require.Len(t, lines, 2)
	require.Equal(t, api.ProblemUnreachable, lines[0].Problem.Kind)
	require.Equal(t, api.FsckSummary{RecordCount: 1, CopyCount: 2, ByteCount: 6, UnreachableCount: 1}, *lines[1].Summary)
}
