package shell

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBashBeforeVersion5RunsNoCommand(t *testing.T) {
	command, err := Parse("echo a; echo b")
	require.NoError(t, err)
	// BASH_VERSINFO is read-only.
	result := runBash(t, []string{"bash", "-c", strings.Replace(command.BashArguments()[2], "BASH_VERSINFO", "4", 1)}, smallInput)
	require.Empty(t, result.stdout)
	require.Contains(t, result.stderr, "older than 5.0")
}
