package sandbox

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unsafe"

	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
	"github.com/mobula-store/mobula/internal/job/sandbox/taskenv"
)

const (
	outputDirectoryVariable = "MOBULA_OUTPUT_DIR"
	javaOptionsVariable     = "JAVA_TOOL_OPTIONS"
	// javaNoticePrefix starts the line with which each JVM reports the default of javaOptionsVariable on stderr.
	javaNoticePrefix = "Picked up " + javaOptionsVariable + ": -XX:MaxRAM="
)

// Environment is what all tasks of a sandbox start with.
type Environment struct {
	SearchPath string
	// BashPath is empty in an image without bash.
	BashPath string
	// Assignments are the image's and the job's NAME=VALUE pairs.
	Assignments []string
	// Variables has those and the sandbox's own, by name. entries has them as C strings.
	Variables map[string]string
	entries   []*byte
}

// FindProgram searches SearchPath as bash does, and returns "" if there is no such program.
func (e *Environment) FindProgram(name string) string { return findProgram(e.SearchPath, name) }

// HasFixedSearchPath reports whether no task can change a directory of SearchPath.
func (e *Environment) HasFixedSearchPath() bool {
	return !slices.ContainsFunc(strings.Split(e.SearchPath, ":"), func(path string) bool { return !IsNodePath(path) })
}

func newEnvironment(root *sandboxpb.Root, setup *sandboxpb.Setup) (e Environment) {
	for _, directory := range root.ToolDirectories {
		e.SearchPath += string(directory) + "/bin:"
	}
	if root.IsOnHost {
		e.SearchPath += overridePath + ":"
	}
	e.SearchPath += systemPathValue
	rootAssignments := listRootAssignments(root, e.SearchPath)
	e.Assignments = slices.Concat(rootAssignments, setup.Environment)
	e.BashPath = findProgram(systemPathValue+":"+strings.TrimPrefix(rootAssignments[len(rootAssignments)-1], "PATH="), "bash")
	coreCount := getCoreCount(setup.CpuLimit)
	e.entries = AppendStrings(nil,
		"HOME="+workPath, "PWD="+workPath, "TMPDIR="+temporaryPath, "LC_ALL=C", "USER=task",
		// Without SHELL, bash reads the user database at each start.
		"SHELL="+cmp.Or(e.BashPath, "/bin/sh"),
		// nproc, sort and OpenMP programs size their thread pools by this.
		fmt.Sprint("OMP_NUM_THREADS=", coreCount),
		// The JVM cannot see the task's cgroup, and would size its heap and its threads by the machine. Java 8 needs the decimal point.
		fmt.Sprintf("%s=-XX:MaxRAM=%d -XX:MaxRAMPercentage=%d.0 -XX:ActiveProcessorCount=%d", javaOptionsVariable, setup.MemoryLimitBytes, getJavaHeapPercentage(setup.MemoryLimitBytes), coreCount),
		outputDirectoryVariable+"="+outputPath,
		taskenv.JobIDVariable+"="+replaceNUL(setup.JobId))
	e.entries = ApplyAssignments(e.entries, e.Assignments)
	e.Variables = map[string]string{}
	for _, entry := range e.entries {
		name, value, _ := strings.Cut(ViewCString(entry), "=")
		e.Variables[name] = value
	}
	e.SearchPath = e.Variables["PATH"]
	return e
}

// getJavaHeapPercentage leaves a quarter of the limit for the rest of the JVM and of the pipeline, and half of a small one.
func getJavaHeapPercentage(memoryLimitBytes int64) int {
	if memoryLimitBytes < 1<<30 {
		return 50
	}
	return 75
}

// AppendStrings appends C strings. The texts contain no NUL.
func AppendStrings(vector []*byte, texts ...string) []*byte {
	for _, text := range texts {
		terminated := make([]byte, len(text)+1)
		copy(terminated, text)
		vector = append(vector, &terminated[0])
	}
	return vector
}

// ViewCString returns a C string's text without copying it.
func ViewCString(start *byte) string {
	length := 0
	for *(*byte)(unsafe.Add(unsafe.Pointer(start), length)) != 0 {
		length++
	}
	return unsafe.String(start, length)
}

// BuildEnvironment returns the task's variables as C strings, without a terminator.
func (e *Execution) BuildEnvironment() []*byte {
	return e.Environment.AppendVariables(e.ListInputAssignments())
}

// AppendVariables returns the sandbox's variables with assignments, as C strings, without a terminator.
func (e *Environment) AppendVariables(assignments []string) []*byte {
	return ApplyAssignments(e.entries, assignments)
}

// ListInputAssignments returns the NAME=VALUE pairs that differ between tasks.
func (e *Execution) ListInputAssignments() (assignments []string) {
	assignments = slices.Clip(e.Input.Variables)
	if e.Input.Path != "" && !e.Input.IsRow {
		assignments = append(assignments, taskenv.InputFileVariable+"="+e.Input.Path)
	}
	if e.Input.Directory != "" {
		assignments = append(assignments, taskenv.InputDirectoryVariable+"="+e.Input.Directory)
	}
	return append(assignments, taskenv.InputVariable+"="+e.Input.URL)
}

// ApplyAssignments returns a copy of environment in which the NAME=VALUE pairs replace their variables.
func ApplyAssignments(environment []*byte, assignments []string) []*byte {
	environment = slices.Clone(environment)
	for _, assignment := range assignments {
		prefix := assignment[:strings.IndexByte(assignment, '=')+1]
		environment = slices.DeleteFunc(environment, func(entry *byte) bool {
			return strings.HasPrefix(ViewCString(entry), prefix)
		})
		environment = AppendStrings(environment, assignment)
	}
	return environment
}
