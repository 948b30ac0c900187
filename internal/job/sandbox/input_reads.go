package sandbox

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/mobula-store/mobula/internal/job/inputcheck"
	"github.com/mobula-store/mobula/internal/job/sandbox/reads"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

// This is the runner's side of the rule on damaged inputs (damaged_inputs.go). It checks the files in memory before
// the task starts. If any file may be damaged, the task takes no fast path, and the runner observes what each
// process reads.

const (
	// maxReaderCount bounds the pairs of a file and a process that are told apart. Further processes count as untested.
	maxReaderCount = 1 << 14
	// maxRangeCount bounds the ranges of one such pair. Beyond it, the bytes between them count as read.
	maxRangeCount = 1 << 12
)

type readerKey struct {
	path string
	// process is nil if the reader is unknown.
	process Reader
	// stdoutName is what /proc calls the stdout of the process.
	stdoutName string
	// acceptsEmptyFile is set for a decompressor whose own status tells whether an empty file is damage.
	acceptsEmptyFile bool
}

// readObserver is the trace.SyscallObserver of a task.
type readObserver struct {
	*reads.Observer
	// processes is set before the first process starts.
	processes Observer
	ranges    map[readerKey][]inputcheck.Range
	// intactSizes has the largest argument of recordStreamRead for each path.
	intactSizes map[string]int64
	// pipeReaders has the processes that have ended with a pipe as their stdin, by its name in /proc.
	pipeReaders     map[string][]Reader
	pipeReaderCount int
}

func newReadObserver(paths []string) *readObserver {
	o := &readObserver{ranges: map[readerKey][]inputcheck.Range{}, pipeReaders: map[string][]Reader{}}
	o.intactSizes = map[string]int64{}
	o.Observer = reads.NewObserver(paths, o.recordRead)
	return o
}

func readDescriptorName(pid, descriptor int) string {
	name, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", pid, descriptor))
	return name
}

func isPipeName(name string) bool { return strings.HasPrefix(name, "pipe:") }

// InspectExit adds to the method of reads.Observer.
func (o *readObserver) InspectExit(pid, threadID int) {
	o.Observer.InspectExit(pid, threadID)
	name, process := readDescriptorName(threadID, 0), o.processes.GetReader(pid)
	if isPipeName(name) && process != nil && o.pipeReaderCount < maxReaderCount {
		o.pipeReaders[name], o.pipeReaderCount = append(o.pipeReaders[name], process), o.pipeReaderCount+1
	}
}

// prepareObservation sets e.readObserver, unless each compressed file of the task is intact.
func (e *Execution) prepareObservation() {
	if e.setup.AllowsDamagedInputs || e.request.Shell != nil {
		return
	}
	var paths []string
	for _, path := range e.request.ObservedPaths {
		paths = append(paths, string(path))
	}
	for index, file := range e.request.Files {
		if index == 0 && (e.hasStreamedInput || e.executor.DecodeInput(file.Data)) {
			continue
		}
		damage, err := inputcheck.CheckSmall(file.Data)
		if damage != nil || err != nil || isEmptyCompressedFile(File{Name: string(file.Name), Data: file.Data}) {
			paths = append(paths, inputPath+"/"+string(file.Name))
		}
	}
	if e.request.ObservesStdin {
		name, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", e.Input.Pipe)) // After an error, no reader counts as tested.
		paths = append(paths, name)
	}
	if len(paths) > 0 {
		e.readObserver = newReadObserver(paths)
	}
}

func (o *readObserver) recordRead(read reads.Read) {
	key := readerKey{path: read.Path, process: o.processes.GetReader(read.PID), stdoutName: readDescriptorName(read.PID, 1)}
	if read.End == 0 && key.process != nil && !isPipeName(read.Path) {
		key.acceptsEmptyFile = key.process.IsDecompressor() && !isChildOfGrep(read.PID)
	}
	if o.ranges[key] == nil && len(o.ranges) >= maxReaderCount {
		key = readerKey{path: read.Path}
	}
	ranges := append(o.ranges[key], inputcheck.Range{Start: read.Start, End: read.End})
	if len(ranges) > 2*maxRangeCount {
		ranges = limitRanges(ranges)
	}
	o.ranges[key] = ranges
}

// recordStreamRead needs no reader, since a stream that meets damage voids the execution.
func (o *readObserver) recordStreamRead(path string, readSize, intactSize int64) {
	if slices.Contains(o.ListPaths(), path) {
		key := readerKey{path: path}
		o.ranges[key] = limitRanges(append(o.ranges[key], inputcheck.Range{End: readSize}))
		o.intactSizes[path] = max(o.intactSizes[path], intactSize)
	}
}

// limitRanges returns at most maxRangeCount ranges that cover ranges.
func limitRanges(ranges []inputcheck.Range) []inputcheck.Range {
	if ranges = inputcheck.MergeRanges(ranges); len(ranges) > maxRangeCount {
		ranges[maxRangeCount-1].End = ranges[len(ranges)-1].End
		return ranges[:maxRangeCount]
	}
	return ranges
}

// isChildOfGrep reports whether zgrep or a similar script has started pid. Those pass -f without their user's
// request, with which a decompressor accepts an empty file.
func isChildOfGrep(pid int) bool {
	parentPID := parseField(new(procBuffer).read("/proc/"+strconv.Itoa(pid)+"/status"), "\nPPid:")
	parentName, _ := os.ReadFile("/proc/" + strconv.FormatInt(parentPID, 10) + "/comm")
	return strings.HasSuffix(string(parentName), "grep\n")
}

// listReads follows Executor.Run.
func (o *readObserver) listReads() (listed []*sandboxpb.FileReads) {
	type fileRanges struct{ tested, checked, untested []inputcheck.Range }
	files := map[string]fileRanges{}
	for key, ranges := range o.ranges {
		file := files[key.path]
		// In cat | gzip -t, the data reaches the process that counts through a pipe.
		readers := slices.Clip(o.pipeReaders[key.stdoutName])
		if key.process != nil {
			readers = append(readers, key.process)
		}
		// Any other program may have failed for another reason, as samtools does without an index.
		switch isTested := slices.ContainsFunc(readers, Reader.HasTestedFailure); {
		case isTested && slices.ContainsFunc(readers, Reader.HasFailedToDecode):
			file.tested = append(file.tested, ranges...)
		case isTested, key.acceptsEmptyFile, slices.ContainsFunc(readers, Reader.OnlyChecksInput):
			file.checked = append(file.checked, ranges...)
		default:
			file.untested = append(file.untested, ranges...)
		}
		files[key.path] = file
	}
	for _, path := range slices.Sorted(maps.Keys(files)) {
		file := files[path]
		listed = append(listed, &sandboxpb.FileReads{
			Path: []byte(path), IntactSize: o.intactSizes[path],
			Tested: encodeRanges(file.tested), Checked: encodeRanges(file.checked), Untested: encodeRanges(file.untested),
		})
	}
	return listed
}

func encodeRanges(ranges []inputcheck.Range) (bounds []int64) {
	for _, read := range limitRanges(ranges) {
		bounds = append(bounds, read.Start, read.End)
	}
	return bounds
}
