package sandbox

// Besides its programs, a task on the host depends on the libraries, modules, scripts and data that it opens.
// Its processes stop at each open for reading, and the runner reports those files as it does programs.
// See journal/host-programs.md.

import (
	"bytes"
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/imagefile"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
	"github.com/mobula-store/mobula/internal/job/sandbox/seccomp"
	"github.com/mobula-store/mobula/internal/job/sandbox/trace"
)

const (
	// maxOpenedFileCount bounds the files of one runner. Further ones are not compared.
	maxOpenedFileCount = 8192
	// A library's digest covers its first maxDigestedBytes. That of text or an archive covers digestedEndBytes at each end,
	// since a task may read only the first line of each of many large files.
	maxDigestedBytes = 64 << 20
	digestedEndBytes = 512 << 10

	// openedFilePrefix starts the HostProgram.Name of an opened file. An absolute path follows, or ./ and one in a tool directory.
	openedFilePrefix = "file "

	// openStopCost is what one stop adds to a worker's task.
	openStopCost = 200 * time.Microsecond
	// A worker is never replaced for fewer than minWorkerStopCount stops.
	minWorkerStopCount = 200
	// observedStartLifetime covers the time in which a node starts a job's workers.
	observedStartLifetime = 3 * time.Second
)

// generatedFilePattern selects the indexes of all that is installed, and the records of packages. Programs read those of
// packages that they do not use, and they differ between equal installations. Node.js reads every time zone, and R every
// font's settings and the system's release, whatever they compute.
var generatedFilePattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`\.(egg|dist)-info(/|$)|/Meta/\w+\.rds$|-packages/[^/]*\.pth$|\.(cache|egg-link)$|/(locale-archive|pyvenv\.cfg|DESCRIPTION|ParserDetails\.ini)$` +
		`|^/usr/share/(zoneinfo|fontconfig|fonts)/|^/usr/lib/os-release$`)
})

// IsOpenedFile takes a HostProgram.Name.
func IsOpenedFile(name string) bool { return strings.HasPrefix(name, openedFilePrefix) }

// DescribeHostProgram returns a HostProgram.Name with its noun, for a message.
func DescribeHostProgram(name string) string {
	if path, isInToolDirectory := strings.CutPrefix(name, openedFilePrefix+"./"); isInToolDirectory {
		return "tool directory's file " + path
	} else if IsOpenedFile(name) {
		return name
	}
	return "program " + name
}

// openedFile is the latest version of a file of the host that a task has opened.
type openedFile struct {
	stamp fileStamp
	// digest is 0 if the file is not compared at all.
	digest     uint64
	kind       fileKind
	isReported bool
}

type fileKind int

const (
	// binaryFile may have been generated on each node, like a JVM's class cache, so only its change is reported.
	binaryFile fileKind = iota
	// portableFile is text, or a ZIP archive such as a JAR.
	portableFile
	libraryFile
)

func detectFileKind(header []byte) fileKind {
	switch {
	case bytes.HasPrefix(header, []byte(elf.ELFMAG)):
		return libraryFile
	case bytes.HasPrefix(header, []byte("PK\x03\x04")), bytes.IndexByte(header, 0) < 0:
		return portableFile
	}
	return binaryFile
}

var assembleOpenRules = sync.OnceValue(func() []bpf.RawInstruction {
	instructions, err := bpf.Assemble(append(trace.BuildOpenRules(), seccomp.Allow))
	if err != nil {
		panic(err)
	}
	return instructions
})

// addOpenRules returns the filter of a new process. filter and the result may be nil.
func (t *hostProgramTracker) addOpenRules(filter *unix.SockFprog) *unix.SockFprog {
	if t.root == nil {
		return filter
	} else if t.skipsOpens {
		t.hasUnobservedStart = true
		return filter
	}
	rules := assembleOpenRules()
	if filter != nil {
		rules = slices.Concat(rules[:len(rules)-1], unsafe.Slice((*bpf.RawInstruction)(unsafe.Pointer(filter.Filter)), filter.Len))
	}
	return &unix.SockFprog{Len: uint16(len(rules)), Filter: (*unix.SockFilter)(unsafe.Pointer(&rules[0]))}
}

// isComparedPath excludes /etc, which has each node's settings and caches.
func (t *hostProgramTracker) isComparedPath(path string) bool {
	return t.isToolPath(path) || slices.ContainsFunc(imagefile.HostPatterns, func(directory string) bool {
		return strings.HasPrefix(path, directory) && isInDirectory(path, directory) && !isInDirectory(directory, "/etc")
	})
}

// recordOpen precedes a process's open of the absolute path for reading.
func (t *hostProgramTracker) recordOpen(process trace.Process, path string) {
	if isInDirectory(path, "/proc") || isInDirectory(path, "/dev") || path == "/etc/ld.so.cache" {
		return
	}
	// A task's link may lead to the host, and only the kernel knows where .. leads after a link.
	if strings.Contains(path, "/..") || !t.isComparedPath(filepath.Clean(path)) {
		if path, _ = filepath.EvalSymlinks(path); !t.isComparedPath(path) {
			t.ownOpenCount++
			return
		}
	}
	path = getModuleSource(filepath.Clean(path))
	// A resident keeps the libraries of its start. A fork of a shell server is observed.
	if file := t.recordOpenedFile(path); file.digest != 0 && file.kind != libraryFile && !t.residentPaths[path] {
		if name := process.ReadExecutableName(); t.hasStartedWorker || name != "bash" && slices.Contains(driver.FastPathPrograms, name) {
			t.residentPaths[path] = true
		}
	}
}

// getModuleSource returns the source of a module that Python has cached, which has that source's modification time, or else path.
func getModuleSource(path string) string {
	directory, name := filepath.Split(path)
	if parent, isCache := strings.CutSuffix(directory, "/__pycache__/"); isCache {
		module, _, _ := strings.Cut(name, ".")
		return parent + "/" + module + ".py"
	}
	return path
}

// recordOpenedFile returns zero unless path is a regular file.
func (t *hostProgramTracker) recordOpenedFile(path string) openedFile {
	earlier, isKnown := t.openedFiles[path]
	stamp, err := readFileStamp(path)
	switch {
	case err != nil || !stamp.isRegular || !isKnown && len(t.openedFiles) == maxOpenedFileCount:
		return openedFile{}
	case stamp == earlier.stamp:
		return earlier
	}
	file := openedFile{stamp: stamp}
	if resolved := resolveHostPath(path); !generatedFilePattern().MatchString(path) && t.isComparedPath(resolved) && !t.isInPrefix(resolved) {
		file.digest, file.kind, err = inspectOpenedFile(path)
	}
	if errors.Is(err, os.ErrPermission) || errors.Is(err, os.ErrNotExist) {
		return openedFile{} // The task's call fails too.
	} else if err != nil {
		t.err = fmt.Errorf("read the host's file %s: %w", path, err)
	}
	// The digest omits the middle of large text, so there a later write counts as a change.
	hasUnreadMiddle := file.kind == portableFile && stamp.size > 2*digestedEndBytes
	if hasUnreadMiddle && file.digest == earlier.digest && stamp.modifiedAt != earlier.stamp.modifiedAt {
		file.digest = checksum.Update(file.digest, fmt.Append(nil, stamp.modifiedAt))
	}
	isChanged := earlier.digest != 0 && file.digest != earlier.digest
	if isChanged && !earlier.isReported {
		t.reportOpenedFile(path, earlier.digest)
	}
	if file.isReported = file.digest != 0 && (isChanged || file.kind != binaryFile); file.isReported {
		t.reportOpenedFile(path, file.digest)
	}
	t.openedFiles[path] = file
	return file
}

// inspectOpenedFile reads only the start of a binaryFile, whose digest has its modification time instead.
func inspectOpenedFile(path string) (digest uint64, kind fileKind, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return 0, 0, err
	}
	header, err := io.ReadAll(io.LimitReader(file, pageBytes))
	if err != nil {
		return 0, 0, err
	}
	digest = checksum.Update(0, fmt.Appendln(header, info.Size()))
	if kind = detectFileKind(header); kind == binaryFile {
		return checksum.Update(digest, fmt.Append(nil, info.ModTime().UnixNano())), kind, nil
	}
	content := io.LimitReader(file, maxDigestedBytes-pageBytes)
	if kind == portableFile {
		tail := io.NewSectionReader(file, max(digestedEndBytes, info.Size()-digestedEndBytes), digestedEndBytes)
		content = io.MultiReader(io.LimitReader(file, digestedEndBytes-pageBytes), tail)
	}
	digest, err = extendDigest(digest, content)
	return digest, kind, err
}

// reportOpenedFile names a file by its path in a tool directory, whose own may differ between nodes, if no other has that.
func (t *hostProgramTracker) reportOpenedFile(path string, digest uint64) {
	name := path
	for _, directory := range t.root.ToolDirectories {
		relative, isInside := strings.CutPrefix(path, string(directory)+"/")
		if isInside && !slices.ContainsFunc(t.root.ToolDirectories, func(other []byte) bool {
			return !bytes.Equal(other, directory) && unix.Access(string(other)+"/"+relative, unix.F_OK) == nil
		}) {
			name = "./" + relative
		}
	}
	t.unreported = append(t.unreported, &sandboxpb.HostProgram{Name: []byte(openedFilePrefix + name), Digest: digest})
}

// recheckOpenedFiles precedes each result. It looks at the files that a process may have opened again without a stop.
func (r *Runner) recheckOpenedFiles() {
	t := &r.hostPrograms
	if t.hasUnobservedStart {
		t.hasUnobservedStart = false
		for path := range t.openedFiles {
			t.recordOpenedFile(path)
		}
	} else if len(r.residents) > 0 || t.hasReplacedWorker {
		for path := range t.residentPaths {
			t.recordOpenedFile(path)
		}
	}
}

// endOpenObservation reports whether the worker must be replaced, because the stops at the files of its short tasks have
// cost more than a start. No process loses a filter. The runner's later workers have none, and are taken to open what this one has.
func (w *workerProcess) endOpenObservation() bool {
	t := &w.execution.hostPrograms
	if t.hasStartedWorker = true; w.startedTaskCount <= 2 {
		t.ownOpenCount = 0
	}
	if t.skipsOpens || !w.hasShortTasks || t.ownOpenCount < max(minWorkerStopCount, int(w.startDuration/openStopCost)) {
		return false
	}
	t.hasReplacedWorker = true
	return true
}

// observedStarts has, by command, when a job's worker with stops at its opens has last started on this node.
// A start counts only with its first success, since only a result reports its files.
type observedStarts struct {
	// times holds a time.Time for each command.
	times sync.Map
}

// hasRecentStart reports whether such a start stands for one that happens now.
func (o *observedStarts) hasRecentStart(command string) bool {
	start, isKnown := o.times.Load(command)
	return isKnown && time.Since(start.(time.Time)) < observedStartLifetime
}
