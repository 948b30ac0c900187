package sandbox

import (
	"debug/elf"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChangeSearchFindsSharedLibraries(t *testing.T) {
	bash := resolvePath(findProgram(systemPathValue, "bash"))
	file, err := elf.Open(bash)
	require.NoError(t, err)
	defer file.Close()
	names, err := file.ImportedLibraries()
	require.NoError(t, err)
	if len(names) == 0 {
		t.Skip("bash is linked statically")
	}
	directory := t.TempDir()
	findChange := func(name string) (isFound bool) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o644))
		search := changeSearch{libraryDirectories: []string{directory}, isVisited: map[string]bool{}}
		search.visitLibraries(bash)
		return !search.lastChange.IsZero()
	}
	require.False(t, findChange("libunrelated.so"))
	require.True(t, findChange(names[0]))
}

func TestSystemPathPatternMatchesOnlyOnePackage(t *testing.T) {
	for path, expected := range map[string]bool{
		"/usr/share/dict/words": true, "/usr/lib/jvm": true, "/usr/local/share/ref": true, "/usr/local/bwa/bin": true,
		"/usr": false, "/usr/share": false, "/usr/local/bin": false, "/tmp/a/b": false,
	} {
		require.Equal(t, expected, systemPathPattern.MatchString(path), path)
	}
}
