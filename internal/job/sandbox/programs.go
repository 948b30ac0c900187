package sandbox

import (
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

// ScanPrograms returns the size of each program on the tasks' PATH by name.
func (m *Manager) ScanPrograms() map[string]int64 {
	toolPath := m.getToolPath()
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

// HasGawk reports whether the tasks' awk on the host is gawk.
func (m *Manager) HasGawk() bool { return isAwkGawk(m.getToolPath(), systemPathValue) }

func (m *Manager) getToolPath() (toolPath string) {
	for _, directory := range m.config.ToolDirectories {
		toolPath += directory + "/bin:"
	}
	return toolPath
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
	if match := shebangPattern.FindStringSubmatch(ReadHeader(path, unix.PathMax)); match != nil {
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
