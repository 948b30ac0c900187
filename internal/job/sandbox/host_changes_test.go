package sandbox

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/imagefile"
	"github.com/mobula-store/mobula/internal/testenv"
)

// startChangeFinder stands for the start of a node. It returns its FindHostChange.
func startChangeFinder(t *testing.T, config Config) func() time.Time {
	manager := &Manager{config: config}
	require.NoError(t, manager.recordSystem(true))
	return func() time.Time {
		change, err := manager.FindHostChange()
		require.NoError(t, err)
		return change
	}
}

func TestChangeOnAFileSystemWithFixedTimesIsFound(t *testing.T) {
	tools, original := t.TempDir(), hasFixedTimes
	hasFixedTimes = func(path string) bool { return strings.HasPrefix(path, tools) }
	t.Cleanup(func() { hasFixedTimes = original })
	findChange := startChangeFinder(t, Config{Directory: t.TempDir(), ToolDirectories: []string{tools}})
	require.NoError(t, os.WriteFile(tools+"/tool", []byte("old"), 0o600))
	first := findChange()
	require.Equal(t, first, findChange())
	require.NoError(t, os.WriteFile(tools+"/tool", []byte("newer"), 0o600))
	require.True(t, findChange().After(first))
}

func TestReplacedSystemWithEarlierTimesIsFound(t *testing.T) {
	images, original, config := t.TempDir(), systemPatterns, Config{Directory: t.TempDir()}
	t.Cleanup(func() { systemPatterns = original })
	for _, name := range []string{"first", "updated", "replacement"} {
		require.NoError(t, os.WriteFile(images+"/"+name, nil, 0o600))
	}
	systemPatterns = []string{images + "/first"}
	initial := startChangeFinder(t, config)()

	// A change that a runner has seen is dated by its ctimes, also after a restart.
	systemPatterns = []string{images + "/updated"}
	(&Manager{config: config}).updateSystemRecord("other mount sources")
	require.Equal(t, initial, startChangeFinder(t, config)())

	systemPatterns = []string{images + "/replacement"}
	require.True(t, startChangeFinder(t, config)().After(initial))
}

func TestChangeOnAFileServerIsNotDatedByItsClock(t *testing.T) {
	tools, original := t.TempDir(), hasRemoteTimes
	hasRemoteTimes = func(path string) bool { return strings.HasPrefix(path, tools) }
	t.Cleanup(func() { hasRemoteTimes = original })
	findChange := startChangeFinder(t, Config{Directory: t.TempDir(), ToolDirectories: []string{tools}})
	require.NoError(t, os.WriteFile(tools+"/tool", []byte("old"), 0o600))
	// By the node's clock, the file has changed after this result.
	marker := t.TempDir() + "/result"
	var result time.Time
	for tool, _ := os.Stat(tools + "/tool"); !result.After(tool.ModTime()); time.Sleep(time.Millisecond) {
		require.NoError(t, os.WriteFile(marker, []byte("result"), 0o600))
		info, err := os.Stat(marker)
		require.NoError(t, err)
		result = info.ModTime()
	}
	change := findChange()
	require.False(t, change.Before(result))
	require.Equal(t, change, findChange())
}

// Both images of the root precede the result. The switch of a link above the host's directories stands for a boot from the other.
func TestKnownBugReplacedRootWithEarlierTimesIsMissed(t *testing.T) {
	originalHost, originalSystem := imagefile.HostPatterns, systemPatterns
	t.Cleanup(func() { imagefile.HostPatterns, systemPatterns = originalHost, originalSystem })
	for name, hasEmptyDataDirectory := range map[string]bool{"same packages": false, "empty data directory": true} {
		t.Run(name, func(t *testing.T) {
			images, config := t.TempDir(), Config{Directory: t.TempDir()}
			root := images + "/root"
			for _, image := range []string{"old", "new"} {
				require.NoError(t, os.MkdirAll(images+"/"+image+"/usr/bin", 0o700))
				require.NoError(t, os.WriteFile(images+"/"+image+"/usr/bin/tool", []byte(image), 0o600))
			}
			require.NoError(t, errors.Join(os.WriteFile(images+"/packages", nil, 0o600), os.Symlink("old", root)))
			imagefile.HostPatterns, systemPatterns = []string{root + "/usr"}, []string{images + "/packages"}
			resultTime := startChangeFinder(t, config)()
			if hasEmptyDataDirectory {
				config.Directory, systemPatterns = t.TempDir(), imagefile.HostPatterns
			}
			newImage, err := findTreeChange(images+"/new/usr", nil, time.Now())
			require.NoError(t, err)
			resultTime = selectLaterTime(resultTime, newImage.lastChange)

			require.NoError(t, errors.Join(os.Remove(root), os.Symlink("new", root)))
			tool, err := os.ReadFile(root + "/usr/bin/tool")
			require.NoError(t, err)
			require.Equal(t, "new", string(tool))
			change := startChangeFinder(t, config)()
			testenv.ExpectBugIf(t, "E8", !change.After(resultTime), "the last change is dated %v, which does not follow the old tool's result", change)
		})
	}
}
