package sandbox

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/inputcheck"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
	"github.com/mobula-store/mobula/internal/wait"
)

// This is the node's side of the rule on damaged inputs. The runner reports what a task has read (input_reads.go), and
// the node checks that much of each compressed file. See journal/damaged-inputs.md.

const (
	// earlyCheckDelay is how long a task runs before the check of its files starts beside it. A shorter one needs little
	// of it.
	earlyCheckDelay = 250 * time.Millisecond
	// minAlwaysObservedBytes is the size from which the reads of an intact file are observed too, for Report.InputReads.
	// That slows each seek, and saves the verification of the unread part, which takes about a second a gigabyte.
	minAlwaysObservedBytes = 1 << 30
	// minObservedRegionBytes replaces it for a task with variables and an index, which probably reads one region of many.
	minObservedRegionBytes = 64 << 20
)

// ErrUnknownStdinReaders means that the task must run again with Task.ObservesStdin.
var ErrUnknownStdinReaders = errors.New("the task has read damage from stdin, and tests a process that may be its reader")

// checkedFiles has the compressed files whose reads are observed, by their paths in the sandbox. An empty file has nil.
type checkedFiles map[string]*inputcheck.File

// isEmptyCompressedFile reports whether a file's name promises a format of which it has nothing.
func isEmptyCompressedFile(file File) bool {
	if len(file.Data) > 0 || file.IsStdout || !inputcheck.HasCompressedSuffix(file.Name) {
		return false
	}
	if file.Path == "" {
		return true
	}
	info, err := os.Stat(file.Path)
	return err == nil && info.Size() == 0
}

// isIntactInMemory spares a task with a small index the observation of its reads.
func isIntactInMemory(file File) bool {
	if len(file.Data) == 0 || len(file.Data) > inputcheck.MaxSmallSize {
		return false
	}
	damage, err := inputcheck.CheckSmall(file.Data)
	return damage == nil && err == nil
}

// addFiles adds the files that a task sees in directory. It omits the intact ones below minObservedSize.
func (c checkedFiles) addFiles(directory string, files []File, minObservedSize int64) (err error) {
	for _, file := range files {
		checked := inputcheck.NewFile(file.Data)
		if file.Path != "" {
			if checked, err = inputcheck.OpenFile(file.Path); err != nil {
				return fmt.Errorf("open %s for its check: %w", file.Name, err)
			}
		}
		if checked != nil && checked.IsKnownIntact() && checked.GetSize() < minObservedSize {
			checked.Close()
		} else if checked != nil || isEmptyCompressedFile(file) {
			c[directory+"/"+file.Name] = checked
		}
	}
	return nil
}

// checkAll checks one file after another. A task that needs a result meets any error itself.
func (c checkedFiles) checkAll(ctx context.Context, skippedPaths *sync.Map) {
	for _, path := range slices.Sorted(maps.Keys(c)) {
		if _, isSkipped := skippedPaths.Load(path); c[path] != nil && !isSkipped && ctx.Err() == nil {
			_, _ = c[path].CheckAll(ctx)
		}
	}
}

func (c checkedFiles) close() {
	for _, file := range c {
		if file != nil {
			file.Close()
		}
	}
}

// assetCheck checks all compressed assets of a job at its start, since the fast paths cannot run until they are
// known to be intact.
type assetCheck struct {
	files checkedFiles
	stop  context.CancelFunc

	mutex sync.Mutex
	// uncertainPaths is replaced, never changed.
	uncertainPaths []string
}

func startAssetCheck(assets []File) (*assetCheck, error) {
	c := &assetCheck{files: checkedFiles{}}
	if err := c.files.addFiles(workPath, assets, minAlwaysObservedBytes); err != nil {
		c.files.close()
		return nil, err
	}
	var ctx context.Context
	ctx, c.stop = context.WithCancel(context.Background())
	c.uncertainPaths = slices.Collect(maps.Keys(c.files))
	go func() {
		c.files.checkAll(ctx, &sync.Map{})
		<-ctx.Done()
		c.files.close()
	}()
	return c, nil
}

// listUncertainPaths returns the assets that are damaged or not yet checked. c may be nil.
func (c *assetCheck) listUncertainPaths() []string {
	if c == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.uncertainPaths = slices.DeleteFunc(slices.Clone(c.uncertainPaths), func(path string) bool {
		return c.files[path] != nil && c.files[path].IsKnownIntact()
	})
	return c.uncertainPaths
}

// close accepts a nil c.
func (c *assetCheck) close() {
	if c != nil {
		c.stop()
	}
}

// inputCheck applies the rule to one request.
type inputCheck struct {
	files         checkedFiles
	assets        *assetCheck
	stdin         *inputcheck.Stream
	observesStdin bool
	// inlineFiles are those that the runner checks first.
	inlineFiles []File
	// decodedPaths are the files that a stream has begun to decode, which needs no check beside it.
	decodedPaths sync.Map
	// stopEarlyCheck, if set, returns when the check beside the task no longer uses files.
	stopEarlyCheck func()
}

// startInputCheck sets request.ObservedPaths. task.Input and task.Sidecars have their final names.
func (s *Sandbox) startInputCheck(ctx context.Context, request *sandboxpb.Request, task Task) (*inputCheck, error) {
	c := &inputCheck{files: checkedFiles{}}
	if s.spec.AllowsDamagedInputs || task.Shell != nil {
		return c, nil
	}
	c.assets, c.stdin = s.spec.JobFiles.assetCheck, task.StdinCheck
	c.observesStdin = task.ObservesStdin && c.stdin != nil
	request.ObservesStdin = c.observesStdin
	onDisk := task.InputTree
	if task.Input != nil && request.Files == nil {
		onDisk = append([]File{*task.Input}, task.Sidecars...)
		if task.Stdin != nil {
			onDisk = onDisk[1:] // Beside a pipe, the file is a placeholder whose lease blocks each open.
		}
		onDisk = slices.DeleteFunc(onDisk, isIntactInMemory)
	} else if task.Input != nil {
		c.inlineFiles = append([]File{*task.Input}, task.Sidecars...)
	}
	minObservedSize := int64(minAlwaysObservedBytes)
	if len(task.Variables) > 0 && len(task.Sidecars) > 0 {
		minObservedSize = minObservedRegionBytes
	}
	if err := c.files.addFiles(inputPath, onDisk, minObservedSize); err != nil {
		c.close()
		return nil, err
	}
	for _, path := range slices.AppendSeq(slices.Clip(c.assets.listUncertainPaths()), maps.Keys(c.files)) {
		request.ObservedPaths = append(request.ObservedPaths, []byte(path))
	}
	if len(c.files) > 0 {
		ctx, cancel := context.WithCancel(ctx)
		var running sync.WaitGroup
		running.Go(func() {
			if wait.Sleep(ctx, earlyCheckDelay) == nil {
				c.files.checkAll(ctx, &c.decodedPaths)
			}
		})
		c.stopEarlyCheck = func() { cancel(); running.Wait() }
	}
	return c, nil
}

func (c *inputCheck) close() {
	if c.stopEarlyCheck != nil {
		c.stopEarlyCheck()
	}
	c.files.close()
}

// getInputReads returns the value of Report.InputReads.
func (c *inputCheck) getInputReads(request *sandboxpb.Request, reply *sandboxpb.Reply) []inputcheck.Range {
	path := inputPath + "/" + string(request.InputName)
	// A link in the output directory is read after the task.
	if c.files[path] == nil || reply.HasOutputFiles {
		return nil
	}
	ranges := []inputcheck.Range{}
	for _, reads := range reply.Reads {
		if string(reads.Path) == path {
			ranges = decodeAllRanges(reads)
		}
	}
	return ranges
}

// checkInputs follows a command that has succeeded. It waits for at most the task's timeout.
func (s *Sandbox) checkInputs(ctx context.Context, c *inputCheck, reply *sandboxpb.Reply) (*sandboxpb.Failure, error) {
	if len(reply.Reads) == 0 && c.stdin == nil {
		return nil, nil
	}
	errTimeout := errors.New("the check has timed out")
	ctx, cancel := context.WithTimeoutCause(ctx, s.spec.Limits.Timeout, errTimeout)
	defer cancel()
	defer context.AfterFunc(s.closing, cancel)()

	finding, err := c.findDamage(ctx, reply, s.runner.lastStdinReadSize)
	failure := &sandboxpb.Failure{
		Code: string(api.NonZeroExit), ExitCode: 1, Message: []byte(finding), Stderr: reply.Stderr,
	}
	switch {
	case err != nil && errors.Is(context.Cause(ctx), errTimeout):
		failure.Code, failure.ExitCode = string(api.Timeout), 0
		failure.Message = fmt.Appendf(nil, "the check of the compressed data that the task has read exceeded "+
			"the time limit of %v; raise --timeout, or use --allow-damaged-inputs", s.spec.Limits.Timeout)
	case finding == "":
		return nil, err
	}
	return failure, nil
}

// findDamage describes the first damage that the task has read and has not tested, or returns "".
func (c *inputCheck) findDamage(ctx context.Context, reply *sandboxpb.Reply, stdinReadSize int64) (string, error) {
	if c.stopEarlyCheck != nil {
		c.stopEarlyCheck()
	}
	if err := c.files.addFiles(inputPath, c.inlineFiles, minAlwaysObservedBytes); err != nil {
		return "", err
	}
	for _, reads := range reply.Reads {
		file, isChecked := c.files[string(reads.Path)]
		if !isChecked && c.assets != nil {
			file, isChecked = c.assets.files[string(reads.Path)]
		}
		if !isChecked {
			continue
		}
		if file != nil && reads.IntactSize > 0 {
			file.RecordIntactPrefix(reads.IntactSize)
		}
		damage, err := findUntestedDamage(ctx, file, reads)
		if err != nil {
			return "", err
		}
		if damage != nil {
			return fmt.Sprintf("the task has read %s, which %v", reads.Path, damage), nil
		}
	}
	if c.stdin == nil || slices.ContainsFunc(reply.Reads, isTestedPipe) {
		return "", nil
	}
	damage, name, err := c.stdin.FindDamage(ctx, stdinReadSize)
	if damage == nil {
		return "", err
	}
	if reply.HasTestedFailure && !c.observesStdin {
		return "", ErrUnknownStdinReaders
	}
	return fmt.Sprintf("the task has read %s from its stdin, which %v", name, damage), nil
}

// isTestedPipe applies the rule of findUntestedDamage to a pipe, each of whose readers may have met the damage.
func isTestedPipe(reads *sandboxpb.FileReads) bool {
	return isPipeName(string(reads.Path)) && (len(reads.Untested) == 0 || len(reads.Tested) > 0)
}

// findUntestedDamage returns the damage of file if an untested process has met it, and no tested one. file is nil if
// it is empty.
func findUntestedDamage(
	ctx context.Context, file *inputcheck.File, reads *sandboxpb.FileReads,
) (*inputcheck.Damage, error) {
	switch {
	case len(reads.Untested) == 0, file == nil && len(reads.Tested) > 0:
		return nil, nil
	case file == nil:
		return emptyFileDamage, nil
	}
	damage, evidence, err := file.FindDamage(ctx, decodeAllRanges(reads))
	hasMetDamage := func(bounds []int64) bool {
		return slices.ContainsFunc(decodeRanges(bounds), func(read inputcheck.Range) bool {
			return read.Start < evidence.End && evidence.Start < read.End
		})
	}
	if !hasMetDamage(reads.Untested) || hasMetDamage(reads.Tested) {
		return nil, err
	}
	return damage, err
}

func decodeAllRanges(reads *sandboxpb.FileReads) []inputcheck.Range {
	return decodeRanges(slices.Concat(reads.Tested, reads.Checked, reads.Untested))
}

func decodeRanges(bounds []int64) (ranges []inputcheck.Range) {
	for pair := range slices.Chunk(bounds, 2) {
		ranges = append(ranges, inputcheck.Range{Start: pair[0], End: pair[1]})
	}
	return ranges
}
