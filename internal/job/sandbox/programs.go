package sandbox

import (
	"cmp"
	"debug/elf"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// ScanPrograms returns the size of each program on the tasks' PATH by name, and refreshes HasGawk.
func (m *Manager) ScanPrograms() map[string]int64 {
	toolPath := m.getToolPath()
	m.hasGawk.Store(isAwkGawk(toolPath, systemPathValue))
	sizes := map[string]int64{}
	for directory := range strings.SplitSeq(toolPath+systemPathValue, ":") {
		entries, _ := os.ReadDir(directory) // Tasks find nothing in an absent or unreadable directory either.
		for _, entry := range entries {
			if _, isShadowed := sizes[entry.Name()]; isShadowed {
				continue
			}
			if info, err := os.Stat(directory + "/" + entry.Name()); err == nil && info.Mode().IsRegular() && info.Mode()&0o111 != 0 {
				sizes[entry.Name()] = info.Size()
			}
		}
	}
	return sizes
}

// describeToolPrograms changes whenever a file in a tool directory's bin does, also in place or as the target of a link.
func (m *Manager) describeToolPrograms() string {
	var description []byte
	for _, directory := range m.config.ToolDirectories {
		entries, _ := os.ReadDir(directory + "/bin") // An absent directory has no programs.
		for _, entry := range entries {
			var status unix.Stat_t
			_ = unix.Stat(directory+"/bin/"+entry.Name(), &status) // A dangling link is described by zeros.
			description = fmt.Appendln(description, status.Ino, status.Size, status.Ctim.Nano())
		}
	}
	return string(description)
}

// isAwkGawk follows the tasks' PATH: the tool directories, and then the link to the system's gawk.
func isAwkGawk(toolPath, systemPath string) bool {
	if awk := findProgram(toolPath, "awk"); awk != "" {
		resolved, _ := filepath.EvalSymlinks(awk)
		return strings.HasPrefix(filepath.Base(resolved), "gawk")
	}
	return findProgram(systemPath, "gawk") != ""
}

// HasGawk reports whether the tasks' awk was gawk at the last ScanPrograms.
func (m *Manager) HasGawk() bool { return m.hasGawk.Load() }

func (m *Manager) getToolPath() (toolPath string) {
	for _, directory := range m.config.ToolDirectories {
		toolPath += directory + "/bin:"
	}
	return toolPath
}

// LocateProgram returns the installed program that tasks run as word, or "". A path outside the tool directories counts by its base name.
func (m *Manager) LocateProgram(word string) string {
	for _, directory := range m.config.ToolDirectories {
		if path := filepath.Clean(word); strings.HasPrefix(path, directory+"/") && isExecutable(path) {
			return path
		}
	}
	name := filepath.Base(word)
	if name == "awk" {
		return cmp.Or(findProgram(m.getToolPath(), name), findProgram(systemPathValue, "gawk"), findProgram(systemPathValue, name))
	}
	return findProgram(m.getToolPath()+systemPathValue, name)
}

// ListPrecedingPaths returns the absent files in tool directories that a search of PATH for word tries before it finds a program.
func (m *Manager) ListPrecedingPaths(word string) (paths []string) {
	for _, directory := range m.config.ToolDirectories {
		path := directory + "/bin/" + word
		if strings.Contains(word, "/") || isExecutable(path) {
			break
		}
		if _, err := os.Stat(path); err != nil {
			paths = append(paths, path)
		}
	}
	return paths
}

// listExecutedFiles returns path and the chain of its interpreters, as far as the node itself can execute them.
func listExecutedFiles(path string) (paths []string) {
	for ; filepath.IsAbs(path) && isExecutable(path) && !slices.Contains(paths, path); path = readInterpreter(path) {
		paths = append(paths, path)
	}
	return paths
}

var shebangPattern = regexp.MustCompile(`^#![ \t]*([^ \t\n]+)`)

// readInterpreter returns the program of a script's #! line, a binary's loader, or "".
func readInterpreter(path string) string {
	if match := shebangPattern.FindStringSubmatch(readHeader(path, unix.PathMax)); match != nil {
		return match[1]
	}
	file, err := elf.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	for _, segment := range file.Progs {
		if segment.Type == elf.PT_INTERP {
			loader, _ := io.ReadAll(io.LimitReader(segment.Open(), unix.PathMax))
			return unix.ByteSliceToString(loader)
		}
	}
	return ""
}

// ListEnvironments returns the directories of the conda environments that have word as their name.
// For a path such as $(dirname "$0")/../envs/NAME/bin, it returns the envs directories, in which that word resolves.
func (m *Manager) ListEnvironments(word string) (paths []string) {
	if strings.Contains(word, "/../envs/") {
		word = ""
	} else if strings.Contains(word, "/") || strings.Trim(word, ".") == "" {
		return nil
	}
	for _, directory := range m.config.ToolDirectories {
		if path := m.LocateDirectory(filepath.Join(directory, "envs", word)); path != "" {
			paths = append(paths, path)
		}
	}
	return paths
}

// LocateDirectory returns the directory in a tool directory that word names, itself or by its activate script, or "".
// Other words may be relative to it, through PATH, a variable or cd.
func (m *Manager) LocateDirectory(word string) string {
	if path := strings.TrimSuffix(filepath.Clean(word), "/activate"); m.IsInToolDirectory(path) {
		if info, err := os.Stat(path); err == nil && info.IsDir() {
			return path
		}
	}
	return ""
}

// ResolveWord returns the files that word may name in directory. The word may start with the name of a variable.
func ResolveWord(directory, word string) (paths []string) {
	names := []string{word, "bin/" + word}
	if _, name, hasSlash := strings.Cut(word, "/"); hasSlash {
		names = append(names, name)
	}
	for _, name := range names {
		path := filepath.Join(directory, name)
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			paths = append(paths, path)
		}
	}
	return paths
}
