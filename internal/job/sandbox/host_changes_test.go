package sandbox

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChangeOnAFileSystemWithFixedTimesIsFound(t *testing.T) {
	tools, original := t.TempDir(), hasFixedTimes
	hasFixedTimes = func(path string) bool { return strings.HasPrefix(path, tools) }
	t.Cleanup(func() { hasFixedTimes = original })
	manager := &Manager{config: Config{Directory: t.TempDir(), ToolDirectories: []string{tools}}}
	findChange := func() time.Time {
		change, err := manager.FindHostChange()
		require.NoError(t, err)
		return change
	}
	require.NoError(t, os.WriteFile(tools+"/tool", []byte("old"), 0o600))
	first := findChange()
	require.Equal(t, first, findChange())
	require.NoError(t, os.WriteFile(tools+"/tool", []byte("newer"), 0o600))
	require.True(t, findChange().After(first))
}
