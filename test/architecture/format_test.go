package architecture

import (
	"io/fs"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A node that writes format.Current before the finalization of an upgrade cannot go back.
func TestOnlyTheNegotiationOfVersionsUsesTheNewestFormat(t *testing.T) {
	var users []string
	require.NoError(t, fs.WalkDir(repository, "internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(repository, path)
		if strings.Contains(string(text), "format.Current") || strings.Contains(string(text), "shard.FormatVersion") {
			users = append(users, path)
		}
		return err
	}))
	require.ElementsMatch(t, []string{
		"internal/cluster/clustertest/cluster.go", "internal/cluster/initial_rows.go", "internal/cluster/member.go", "internal/metadata/server.go",
		"internal/metadata/shard/ratchet.go", "internal/node/upgrade.go", "internal/rpc/stream.go",
		"internal/maintenance/recovery/restore.go", // It only bounds the version that storage nodes report as active.
	}, users, "write format.GetActive()")
}
