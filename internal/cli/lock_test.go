package cli

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func TestLockCommands(t *testing.T) {
	cluster := startCluster(t, nodetest.Options{})
	putKeys(t, "raw", "run/a", "run/b", "run2")
	require.Equal(t, "off\n", requireSuccess(t, "lock", "status", "s3://raw"))
	requireFailure(t, exitUsage, "lock", "enable", "--mode", "compliance", "--days", "99999", "s3://raw")
	requireSuccess(t, "lock", "enable", "--mode", "compliance", "--days", "2", "s3://raw")
	require.Equal(t, "enabled, compliance for 2 days\n", requireSuccess(t, "lock", "status", "s3://raw"))

	requireSuccess(t, "lock", "retain", "-r", "--mode", "governance", "--days", "1", "s3://raw/run")
	requireSuccess(t, "lock", "hold", "--version-id", "null", "s3://raw/run/b")
	require.Regexp(t, "^governance until .*, legal hold\n$", requireSuccess(t, "lock", "status", "s3://raw/run/b"))
	require.Equal(t, "no retention\n", requireSuccess(t, "lock", "status", "s3://raw/run2"))
	owner := newDirectClient(t, cluster.EastURL, cluster.AccessKey, cluster.SecretKey)
	require.ErrorContains(t, owner.DeleteVersion(t.Context(), "raw", "run/a", "null"), "governance mode")

	requireSuccess(t, "lock", "retain", "--bypass-governance", "s3://raw/run/b")
	require.ErrorContains(t, owner.DeleteVersion(t.Context(), "raw", "run/b", "null"), "legal hold")
	requireSuccess(t, "lock", "release", "s3://raw/run/b")
	require.NoError(t, owner.DeleteVersion(t.Context(), "raw", "run/b", "null"))

	requireSuccess(t, "lock", "enable", "--no-default", "s3://raw")
	files := map[string]string{}
	for index := range 3 * lockConcurrency {
		files[fmt.Sprintf("%02d", index)] = ""
	}
	requireSuccess(t, "cp", "-r", writeTree(t, files), "s3://raw/many/")
	runLine(t, "lock retain --mode governance --days 9 s3://raw/many/00")
	requireRefusal(t, "lock retain -r --mode governance --days 1 s3://raw/many/", "1 of 96 objects were not changed")
	require.Contains(t, runLine(t, "lock status s3://raw/many/95"), "until")
}
