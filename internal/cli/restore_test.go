package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func TestRestoreUndoesDeletesAndOverwrites(t *testing.T) {
	startCluster(t, nodetest.Options{})
	requireSuccess(t, "mb", "s3://undo")
	putObject(t, "s3://undo/run/a +b", "a1")
	require.Equal(t, "off\n", requireSuccess(t, "versioning", "status", "s3://undo"))
	require.Contains(t, requireFailure(t, 1, "restore", "s3://undo/run/a +b"), "mobula versioning enable")
	requireSuccess(t, "versioning", "enable", "s3://undo")
	putObject(t, "s3://undo/run/c", "c1")
	putObject(t, "s3://undo/run/c", "c2")
	putObject(t, "s3://undo/run2", "other")
	requireSuccess(t, "rm", "-r", "s3://undo/")

	type entry struct {
		State      string
		VersionID  string    `json:"version_id"`
		ModifiedAt time.Time `json:"modified_at"`
	}
	versions := decodeLines[entry](t, requireSuccess(t, "ls", "--versions", "--json", "s3://undo/run/c"))
	require.Equal(t, []string{"delete-marker", "noncurrent"}, []string{versions[0].State, versions[2].State})
	require.Contains(t, requireSuccess(t, "restore", "-rn", "s3://undo/run"), versions[1].VersionID)
	require.Empty(t, requireSuccess(t, "ls", "s3://undo/"))
	requireSuccess(t, "restore", "-r", "s3://undo/run")
	require.Equal(t, "a1c2", requireSuccess(t, "cat", "s3://undo/run/a +b", "s3://undo/run/c"))
	require.Contains(t, requireFailure(t, 1, "cat", "s3://undo/run2"), "mobula restore")
	requireFailure(t, 1, "restore", "-r", "s3://undo/run")

	requireSuccess(t, "restore", "--version-id", versions[2].VersionID, "s3://undo/run/c")
	require.Equal(t, "c1", requireSuccess(t, "cat", "s3://undo/run/c"))
	requireSuccess(t, "restore", "--before", versions[0].ModifiedAt.Format(time.RFC3339Nano), "s3://undo/run/c")
	require.Equal(t, "c2", requireSuccess(t, "cat", "s3://undo/run/c"))
}
