package architecture

import (
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var localDate = regexp.MustCompile(`\btime\.Now\(\)\.(UTC|Unix|UnixMilli)\(|\btime\.(Since|Until)\(time\.Unix(Milli)?\([^0]`)

// Other nodes store and compare a date, so one wrong clock would misdate versions and expiries.
func TestNodesTakeNoDateFromTheLocalClock(t *testing.T) {
	exemptPrefixes := []string{
		"internal/cli/",
		"internal/consensus/disk.go",    // It limits the rate of a warning.
		"internal/gateway/audit/",       // A gateway's log has the dates of its own clock.
		"internal/job/agent/session.go", // That date is compared with the node's own ctimes.
	}
	require.NoError(t, fs.WalkDir(repository, "internal", func(path string, _ fs.DirEntry, err error) error {
		isExempt := slices.ContainsFunc(exemptPrefixes, func(prefix string) bool { return strings.HasPrefix(path, prefix) })
		if err != nil || isExempt || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(repository, path)
		require.False(t, localDate.Match(text), "%s takes or compares a date by the local clock, expected wallclock.Now", path)
		return err
	}))
}
