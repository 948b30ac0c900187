package sandbox

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
	"github.com/mobula-store/mobula/internal/job/shell"
)

const (
	// Each of the node's decompressors is covered by a script at its own path below monitorRootPath, and stays visible below originalRootPath.
	monitorRootPath  = "/mobula/monitor"
	originalRootPath = "/mobula/original"
)

// addMonitors covers the decompressors in the new root, so that no PATH and no absolute path avoids their monitors.
func (b *rootBuilder) addMonitors(root *sandboxpb.Root) {
	trees, searchPath := []string{"/usr", "/bin", "/sbin"}, systemPathValue
	for _, directory := range root.ToolDirectories {
		tree, _ := filepath.EvalSymlinks(string(directory))
		trees, searchPath = append(trees, tree), searchPath+":"+tree+"/bin"
		for _, path := range listEnvironmentBinPaths(tree) {
			searchPath += ":" + path
		}
	}
	programs, bashPath := findDecompressors(searchPath), findProgram(systemPathValue, "bash")
	var monitored []string
	for _, tree := range trees {
		inTree := slices.DeleteFunc(slices.Clone(programs), func(path string) bool { return !strings.HasPrefix(path, tree+"/") || slices.Contains(monitored, path) })
		if monitored = append(monitored, inTree...); len(inTree) > 0 {
			b.addBind(tree, originalRootPath+tree, readOnlyAttributes) // A program may find its libraries by its own path.
		}
	}
	for _, program := range monitored {
		b.apply(monitorRootPath+program, func(path string) error {
			return os.WriteFile(path, []byte(shell.FormatMonitor(bashPath, originalRootPath+program)), 0o755)
		})
		b.addBind(monitorRootPath+program, program, readOnlyAttributes)
	}
}

// listEnvironmentBinPaths returns the bin directory of each conda environment in toolDirectories. A task may activate any of them.
func listEnvironmentBinPaths(toolDirectories ...string) (paths []string) {
	for _, directory := range toolDirectories {
		environments, _ := os.ReadDir(directory + "/envs")
		for _, environment := range environments {
			paths = append(paths, directory+"/envs/"+environment.Name()+"/bin")
		}
	}
	return paths
}

// findDecompressors returns the resolved paths of the binaries. A script such as zcat calls one of them.
func findDecompressors(searchPath string) (paths []string) {
	for directory := range strings.SplitSeq(searchPath, ":") {
		for _, name := range shell.Decompressors {
			if !isExecutable(directory + "/" + name) {
				continue
			}
			path, _ := filepath.EvalSymlinks(directory + "/" + name)
			// A link may lead to pigz-2.8, but also to busybox, which is more than a decompressor.
			isDecompressor := shell.IsDecompressor(path) || strings.HasPrefix(filepath.Base(path), name)
			if isDecompressor && !slices.Contains(paths, path) && readHeader(path, int64(len(elfMagic))) == elfMagic {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

// bypassMonitor returns the path at which the runner starts a program. It sees a decompressor's
// status itself, which shows all damage, except that bgzip only warns of a file that ends after a block.
func bypassMonitor(path string) string {
	resolved, _ := filepath.EvalSymlinks(path)
	if !strings.HasPrefix(filepath.Base(resolved), "bgzip") && isExecutable(monitorRootPath+resolved) {
		return originalRootPath + resolved
	}
	return path
}

// killUnmonitoredDecompressors ends those whose monitor a signal has killed before it could pass that on.
// A monitor ends before its child in no other way. One that has executed its program in place, as for a compressor, sets no variable.
func killUnmonitoredDecompressors() {
	names, _ := listProcesses()
	for _, name := range names {
		directory := "/proc/" + name
		if path, _ := os.Readlink(directory + "/exe"); !strings.HasPrefix(path, originalRootPath+"/") {
			continue
		}
		environment, _ := os.ReadFile(directory + "/environ")
		parentPID := parseField(new(procBuffer).read(directory+"/status"), "\nPPid:")
		for assignment := range strings.SplitSeq(string(environment), "\x00") {
			if monitorPID, ok := strings.CutPrefix(assignment, shell.MonitorVariable+"="); ok && parentPID > 0 && monitorPID != strconv.FormatInt(parentPID, 10) {
				pid, _ := strconv.Atoi(name)
				_ = unix.Kill(pid, unix.SIGKILL)
			}
		}
	}
}
