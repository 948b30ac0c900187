package sandbox

// Nothing pins the programs of the host, so a runner reports a digest of each that its tasks use, and again if its file
// changes. The job's scheduler compares them. See journal/host-programs.md.

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
	"github.com/mobula-store/mobula/internal/job/sandbox/trace"
)

// maxProgramStampCount bounds the paths that a runner remembers.
const maxProgramStampCount = 4096

// HostProgram is a file of the host that a task has executed or opened, or that a fast path has stood in for.
type HostProgram struct {
	// Name is a base name if the default PATH leads to the file, whose directory may differ between nodes. Otherwise it is a path.
	Name   string
	Digest uint64
}

// fileStamp changes with a file's content.
type fileStamp struct {
	id                    inodeID
	size                  int64
	changedAt, modifiedAt unix.Timespec
	isRegular             bool
}

// hostProgramTracker is a runner's. Its zero value records nothing.
type hostProgramTracker struct {
	root *sandboxpb.Root
	// stampsByPath has the files that have been recorded.
	stampsByPath map[string]fileStamp
	unreported   []*sandboxpb.HostProgram
	openedFiles  map[string]openedFile
	// residentPaths are those of openedFiles that a program has opened which may become a resident, or a worker after its first task.
	residentPaths map[string]bool
	// ownOpenCount counts the stops at other files than the host's.
	ownOpenCount int
	// endOpenObservation sets these: hasStartedWorker from the current worker's second task on.
	hasStartedWorker, hasReplacedWorker bool
	// skipsOpens is set for a worker without stops, and hasUnobservedStart from its start until the next result.
	skipsOpens, hasUnobservedStart bool
	// err ends the runner, since a program without a digest could be any.
	err error
}

func newHostProgramTracker(root *sandboxpb.Root) hostProgramTracker {
	if !root.IsOnHost {
		return hostProgramTracker{}
	}
	return hostProgramTracker{
		root: root, stampsByPath: map[string]fileStamp{}, openedFiles: map[string]openedFile{}, residentPaths: map[string]bool{},
	}
}

// RecordProgram takes a program that a fast path may stand in for. Only the first call for a path looks at the file.
func (r *Runner) RecordProgram(path string) {
	if _, isRecorded := r.hostPrograms.stampsByPath[path]; !isRecorded {
		r.hostPrograms.recordFile(path, path)
	}
}

// recordExec takes a process that has loaded the program or the script at path.
func (t *hostProgramTracker) recordExec(process trace.Process, path string) {
	if !filepath.IsAbs(path) {
		path = process.ReadDirectory() + "/" + path
	}
	// A task's link may lead to a script of the host. Those in /proc and /dev would lead to the runner's own files.
	if path = filepath.Clean(path); !t.isHostPath(path) && !isInDirectory(path, "/proc") && !isInDirectory(path, "/dev") {
		path = resolveHostPath(path)
	}
	executablePath := process.GetExecutablePath()
	executable, _ := readFileStamp(executablePath)
	if t.recordFile(path, path).id == executable.id {
		return
	}
	// The first argument of a script's interpreter is its name in the #! line.
	path = process.ReadFirstArgument()
	if named, _ := readFileStamp(path); !t.isHostPath(path) || named.id != executable.id {
		path, _ = os.Readlink(executablePath)
	}
	t.recordFile(strings.TrimSuffix(path, " (deleted)"), executablePath)
}

// isHostPath adds the tool directories in /tmp to IsNodePath, and excludes the name that the kernel gives to a memfd.
func (t *hostProgramTracker) isHostPath(path string) bool {
	return IsNodePath(path) && !strings.HasPrefix(path, "/memfd:") || t.isToolPath(path)
}

func (t *hostProgramTracker) isToolPath(path string) bool {
	return slices.ContainsFunc(t.root.ToolDirectories, func(directory []byte) bool { return isInDirectory(path, string(directory)) })
}

// isInPrefix takes a path without links.
func (t *hostProgramTracker) isInPrefix(path string) bool {
	return slices.ContainsFunc(t.root.Prefixes, func(prefix []byte) bool { return isInDirectory(path, resolveHostPath(string(prefix))) })
}

func readFileStamp(path string) (fileStamp, error) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return fileStamp{inodeID{stat.Dev, stat.Ino}, stat.Size, stat.Ctim, stat.Mtim, stat.Mode&unix.S_IFMT == unix.S_IFREG}, err
}

// recordFile takes a program's path, and the one at which it finds the content. It returns zero unless that is the node's.
func (t *hostProgramTracker) recordFile(path, contentPath string) fileStamp {
	if t.root == nil || !t.isHostPath(path) {
		return fileStamp{}
	}
	stamp, err := readFileStamp(contentPath)
	if err != nil || stamp == t.stampsByPath[path] {
		return stamp
	}
	if len(t.stampsByPath) == maxProgramStampCount {
		clear(t.stampsByPath)
	}
	t.stampsByPath[path] = stamp
	if resolved := resolveHostPath(path); t.isInPrefix(resolved) || !t.isHostPath(resolved) {
		return stamp
	}
	digest, err := computeFileDigest(contentPath)
	switch {
	case errors.Is(err, os.ErrPermission):
		digest = uint64(stamp.size) // Tasks may only execute it.
	case errors.Is(err, os.ErrNotExist):
		delete(t.stampsByPath, path) // It has been removed, or its process has been killed.
		return stamp
	case err != nil:
		t.err = fmt.Errorf("read the program %s: %w", path, err)
	}
	t.unreported = append(t.unreported, &sandboxpb.HostProgram{Name: []byte(t.getProgramName(path)), Digest: digest})
	return stamp
}

// getProgramName returns the value of HostProgram.Name.
func (t *hostProgramTracker) getProgramName(path string) string {
	var searchPath string
	for _, directory := range t.root.ToolDirectories {
		searchPath += string(directory) + "/bin:"
	}
	resolveDirectory := func(path string) string {
		return filepath.Join(resolveHostPath(filepath.Dir(path)), filepath.Base(path))
	}
	name, path := filepath.Base(path), resolveDirectory(path)
	if resolveDirectory(findProgram(searchPath+overridePath+":"+systemPathValue, name)) == path {
		return name
	}
	return path
}

func computeFileDigest(path string) (digest uint64, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return extendDigest(0, file)
}

// digestBuffer belongs to the runner's only goroutine.
var digestBuffer [32 << 10]byte

func extendDigest(digest uint64, reader io.Reader) (uint64, error) {
	for {
		count, err := reader.Read(digestBuffer[:])
		if digest = checksum.Update(digest, digestBuffer[:count]); errors.Is(err, io.EOF) {
			return digest, nil
		} else if err != nil {
			return 0, err
		}
	}
}

// sendResult sends the reply that ends a request.
func (r *Runner) sendResult(reply *sandboxpb.Reply) error {
	if r.recheckOpenedFiles(); r.hostPrograms.err != nil {
		return r.hostPrograms.err
	}
	reply.RunnerCpuNanoseconds, reply.ProgramCpuNanoseconds = int64(getCPUTime(unix.RUSAGE_SELF)), int64(r.programCPUTime)
	reply.HostPrograms, r.hostPrograms.unreported = r.hostPrograms.unreported, nil
	return r.replies.send(reply)
}

// TakeHostPrograms returns those that the sandbox's tasks have begun to use since the last call, perhaps not for the
// first time. It must not be called during a task.
func (s *Sandbox) TakeHostPrograms() (programs []HostProgram) {
	programs, s.hostPrograms = s.hostPrograms, nil
	return programs
}

func (s *Sandbox) addHostPrograms(reply *sandboxpb.Reply) {
	for _, program := range reply.GetHostPrograms() {
		s.hostPrograms = append(s.hostPrograms, HostProgram{strings.ToValidUTF8(string(program.Name), "?"), program.Digest})
	}
}
