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
	// pipeReaders has the programs that have started with a pipe as their stdin, by its name in /proc.
	pipeReaders     map[string][]pipeReader
	pipeReaderCount int
}

type pipeReader struct {
	// process is nil for all those beyond maxReaderCount.
	process    Reader
	stdoutName string
}

// readCoverage says whose reads of a file's damage the outcome of one reader excuses.
type readCoverage int

const (
	coversNoReader readCoverage = iota
	coversOwnReads
	coversAllReaders
)

func newReadObserver(paths []string) *readObserver {
	o := &readObserver{ranges: map[readerKey][]inputcheck.Range{}, pipeReaders: map[string][]pipeReader{}}
	o.intactSizes = map[string]int64{}
	o.Observer = reads.NewObserver(paths, o.recordRead)
	return o
}

func readDescriptorName(pid, descriptor int) string {
	name, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", pid, descriptor))
	return name
}

func isPipeName(name string) bool { return strings.HasPrefix(name, "pipe:") }

// InspectExec adds to the method of reads.Observer.
func (o *readObserver) InspectExec(pid int) {
	o.Observer.InspectExec(pid)
	switch name := readDescriptorName(pid, 0); {
	case !isPipeName(name):
	case o.pipeReaderCount < maxReaderCount:
		o.pipeReaders[name] = append(o.pipeReaders[name], pipeReader{o.processes.GetReader(pid), readDescriptorName(pid, 1)})
		o.pipeReaderCount++
	case o.pipeReaders[name] != nil:
		o.pipeReaders[name] = []pipeReader{{}}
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

// findCoverage takes a process, which may be nil, and the name of its stdout. coverageByPipe caches findPipeCoverage.
func (o *readObserver) findCoverage(process Reader, stdoutName string, coverageByPipe map[string]readCoverage) readCoverage {
	if process == nil {
		return coversNoReader
	}
	coverage := coversNoReader
	// Any other program may have failed for another reason, as samtools does without an index.
	if isTested := process.HasTestedFailure(); isTested && process.HasFailedToDecode() {
		return coversAllReaders
	} else if isTested || process.OnlyChecksInput() {
		coverage = coversOwnReads
	}
	// In cat | gzip -t, the damage reaches the tested process through a pipe. After any other program, only a result does.
	if process.CopiesInput() {
		if _, isCached := coverageByPipe[stdoutName]; !isCached {
			coverageByPipe[stdoutName] = coversNoReader // The pipes may form a cycle.
			coverageByPipe[stdoutName] = o.findPipeCoverage(stdoutName, coverageByPipe)
		}
		coverage = max(coverage, coverageByPipe[stdoutName])
	}
	return coverage
}

// findPipeCoverage returns the least coverage among the pipe's readers, each of which may have met the damage, unless one covers all.
func (o *readObserver) findPipeCoverage(name string, coverageByPipe map[string]readCoverage) readCoverage {
	var coverages []readCoverage
	for _, reader := range o.pipeReaders[name] {
		if reader.process == nil || reader.process.MayReadStdin() {
			coverages = append(coverages, o.findCoverage(reader.process, reader.stdoutName, coverageByPipe))
		}
	}
	if len(coverages) == 0 {
		return coversNoReader
	} else if slices.Contains(coverages, coversAllReaders) {
		return coversAllReaders
	}
	return slices.Min(coverages)
}

// listReads follows Executor.Run.
func (o *readObserver) listReads() (listed []*sandboxpb.FileReads) {
	type fileRanges struct{ tested, checked, untested []inputcheck.Range }
	files, coverageByPipe := map[string]fileRanges{}, map[string]readCoverage{}
	for key, ranges := range o.ranges {
		file := files[key.path]
		switch coverage := o.findCoverage(key.process, key.stdoutName, coverageByPipe); {
		case coverage == coversAllReaders:
			file.tested = append(file.tested, ranges...)
		case coverage == coversOwnReads, key.acceptsEmptyFile:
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
