package sandbox

import (
	"debug/elf"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/testenv"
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

func TestToolFilesIncludeSharedLibraries(t *testing.T) {
	if _, err := exec.LookPath("gcc"); err != nil {
		testenv.SkipUnlessRequired(t, "gcc is not installed")
	}
	directory, link := t.TempDir(), filepath.Join(t.TempDir(), "current")
	require.NoError(t, os.Symlink(directory, link))
	build := exec.Command("sh", "-ec", `mkdir bin lib; echo 'int call(void) { return 0; }' | gcc -xc - -shared -fPIC -o lib/libcall.so; cp lib/libcall.so lib/libunused.so
		echo 'int call(void); int main(void) { return call(); }' | gcc -xc - -o bin/caller -Llib -lcall -Wl,-rpath,'$ORIGIN/../lib'
		echo 'int call(void); int main(void) { return call(); }' | gcc -xc - -o bin/plain -Llib -lcall`)
	build.Dir = directory
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	for _, root := range []string{directory, link} {
		m := &Manager{config: Config{ToolDirectories: []string{root}}}
		require.Equal(t, []string{root + "/lib/libcall.so"}, listToolFiles(t, m, []string{root + "/bin/caller"}, []string{root + "/bin", root + "/absent", "/etc/passwd"}))
		require.Equal(t, []string{root + "/lib/libcall.so"}, listToolFiles(t, m, []string{root + "/bin/plain"}, []string{root + "/lib"}))
	}
}

func listToolFiles(t *testing.T, m *Manager, programs, paths []string) []string {
	files, err := m.ListToolFiles(programs, paths)
	require.NoError(t, err)
	return files
}

func TestSearchWithoutDescriptorsAssumesAChange(t *testing.T) {
	m := &Manager{config: Config{ToolDirectories: []string{t.TempDir()}}}
	require.False(t, m.FindLastChange(nil, nil, true).After(time.Now()))
	testenv.RunWithoutDescriptors(t, func() { require.True(t, m.FindLastChange(nil, nil, true).After(time.Now())) })
}
