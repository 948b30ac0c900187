package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/contextio"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/publish"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/job/service"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// maxFileTransferCount bounds the files that one task stores or fetches at once.
	maxFileTransferCount = 64
	// A task whose files have at most maxDetachedSize bytes frees its slot before it stages them. Larger ones need its disk.
	maxDetachedSize = 4 << 20
)

const workFilesNote = "mobula: the task printed nothing and left files only in its working directory, which is discarded; write them to $MOBULA_OUTPUT_DIR\n"

func transferFiles(ctx context.Context, count int, transfer func(ctx context.Context, index int) error) error {
	if count == 1 {
		return cmp.Or(transfer(ctx, 0), context.Cause(ctx))
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxFileTransferCount)
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(job.GuardPanic(func() error { return transfer(groupContext, index) }))
	}
	return cmp.Or(group.Wait(), context.Cause(ctx))
}

// addReport takes over the report of one of the task's commands.
func (e *execution) addReport(report *sandbox.Report) {
	e.attempt.job.unreportedCPUMicroseconds.Add(report.CPUMicroseconds)
	e.peakMemoryBytes, e.stderrSize = max(e.peakMemoryBytes, report.PeakMemoryBytes), e.stderrSize+report.StderrSize
	if report.StderrSize > 0 {
		e.getCapture().stderr.Append(report.StderrHead, report.StderrTail, report.StderrSize)
	}
	e.leftWorkFiles, e.fileSize = report.LeftWorkFiles, e.fileSize+report.FileSize
	for _, file := range report.Files {
		if e.files = append(e.files, file); file.Path != "" {
			e.cleanups = append(e.cleanups, func() { _ = os.Remove(file.Path) })
		}
	}
}

// recordFileChecksums extends fileChecksums to the files of the command that has just ended.
func (e *execution) recordFileChecksums() error {
	for _, file := range e.files[len(e.fileChecksums):] {
		writer := checksumWriter{sum: checksum.Compute(file.Data)}
		if file.Path != "" {
			if err := copyFile(file, contextio.NewWriter(e.attempt.ctx, &writer)); err != nil {
				return err
			}
		}
		e.fileChecksums = append(e.fileChecksums, writer.sum)
	}
	return nil
}

// stageFiles stores the files of a successful task, and lists them in result, or observes that they are refused.
func (e *execution) stageFiles(result *jobpb.Result) error {
	t := e.attempt
	var names []string
	for _, file := range t.stagedFiles {
		names = append(names, file.Name)
	}
	for _, file := range e.files {
		names = append(names, file.Name)
	}
	if e.observed.RefusedFiles = publish.CheckFileNames(e.plan, &t.task, names); e.observed.RefusedFiles != nil {
		return nil
	}
	if publish.KeepsFilesHidden(e.plan, t.task.Stage) {
		if e.observed.RefusedFiles = t.job.intermediateQuota.check(e.fileSize, true); e.observed.RefusedFiles != nil {
			return nil
		}
	}
	if failure, err := e.findDamagedFile(); failure != nil || err != nil {
		e.observed.RefusedFiles = failure
		return err
	}
	t.markFinished()
	if err := e.recordFileChecksums(); err != nil {
		return err
	}
	if e.piece == nil && e.fileSize <= maxDetachedSize {
		<-e.agent.joinStoreBatch(t, e.fileSize)
	}
	store, isStaged := t.output.files.StoreFile, e.piece != nil || publish.KeepsFilesHidden(e.plan, t.task.Stage)
	if isStaged {
		store = publish.StageFile
	}
	files := make([]*jobpb.OutputFile, len(e.files))
	err := transferFiles(t.ctx, len(files), func(ctx context.Context, index int) (err error) {
		file := e.files[index]
		stage := func(content *io.SectionReader) (*jobpb.OutputFile, error) {
			return store(ctx, e.agent.config.Objects, e.plan, &t.task, file.Name, content)
		}
		files[index], err = e.agent.stageFile(ctx, t.job, file, e.fileChecksums[index], stage)
		return err
	})
	if files = append(files, t.stagedFiles...); isStaged {
		t.stagedFiles = files
	}
	if rpc.GetCode(err) == rpc.NoSpace {
		// Placement has tried all nodes, so another attempt would only repeat the work.
		e.observed.RefusedFiles = jobplan.NewFailure(api.OutOfSpace, "a file found no space for %v: %v", storeTimeout, err)
		return nil
	}
	if err != nil {
		return err
	}
	result.Files = files
	slices.SortFunc(result.Files, func(first, second *jobpb.OutputFile) int { return cmp.Compare(first.Name, second.Name) })
	return nil
}

// stageFile stores one file with stage. If the stored bytes lack expectedChecksum, it returns the staged file, for its deletion, and an error.
func (a *Agent) stageFile(
	ctx context.Context, j *jobState, file sandbox.File, expectedChecksum uint64, stage func(*io.SectionReader) (*jobpb.OutputFile, error),
) (staged *jobpb.OutputFile, err error) {
	err = a.retryStore(ctx, j, func() error {
		return readFile(file, func(content *io.SectionReader) (err error) {
			staged, err = stage(content)
			return err
		})
	})
	if err == nil && staged.Checksum != expectedChecksum {
		return staged, fmt.Errorf("output file %q fails its checksum", file.Name)
	}
	if rpc.IsTransient(err) {
		return nil, err
	}
	return staged, err
}

// retryStore repeats store after a transient error. It outlasts the outage of a site, so that finished work is not repeated.
func (a *Agent) retryStore(ctx context.Context, j *jobState, store func() error) error {
	return a.retryStoreWhile(ctx, j, func() bool { return true }, store)
}

// retryStoreWhile is retryStore that also ends once canRetry returns false.
func (a *Agent) retryStoreWhile(ctx context.Context, j *jobState, canRetry func() bool, store func() error) error {
	for lastOutage := time.Now(); ; {
		err := store()
		if !rpc.IsTransient(err) || !canRetry() || ctx.Err() != nil {
			return err
		}
		if a.isGeneralOutage(err) {
			lastOutage = time.Now()
		}
		a.reportWaiting(j, err)
		if time.Since(lastOutage) > storeTimeout || wait.Sleep(ctx, storeRetryInterval) != nil {
			return err
		}
	}
}

// discardStagedFiles deletes the files of an attempt whose outcome does not list them, so that no scheduler can commit them.
// After an error the rest is left to job.SweepIntermediates.
func (a *Agent) discardStagedFiles(t *attempt) {
	if t.output.files.Discard(); len(t.stagedFiles) == 0 {
		return
	}
	_ = transferFiles(a.ctx, len(t.stagedFiles), func(ctx context.Context, index int) error {
		if t.stagedFiles[index].GetStagedId() == "" {
			return nil
		}
		return publish.DeleteStagedFile(ctx, a.config.Objects, t.job.plan, t.task.Stage, t.stagedFiles[index])
	})
}

// reuseResult returns the result of t.task.Reused as this task's. If it fails, it has written nothing that counts.
func (a *Agent) reuseResult(t *attempt, output io.Writer) (*jobpb.Result, error) {
	reused := t.task.Reused
	newReplacement := func() error {
		replacement := proto.CloneOf(&t.task)
		replacement.Reused = nil
		return replacementError{replacement}
	}
	result := proto.CloneOf(reused.Result)
	result.IsReused, result.RemoteInput = true, false
	names := make([]string, len(result.Files))
	t.stagedFiles = make([]*jobpb.OutputFile, len(result.Files))
	err := transferFiles(t.ctx, len(result.Files), func(ctx context.Context, index int) (err error) {
		names[index] = result.Files[index].Name
		t.stagedFiles[index], err = publish.ReuseFile(ctx, a.config.Objects, t.job.plan, &t.task, index)
		return err
	})
	if result.Files = t.stagedFiles; err == nil {
		err = service.CopyReusedOutput(t.ctx, a.config.Objects, reused, output)
	}
	switch {
	case rpc.IsTransient(err) && len(names) > 0 && t.job.plan.PublishBucket != nil:
		// To run instead would make the task's files conflict with the ones that it could have reused.
		return nil, err
	case err != nil || publish.CheckFileNames(t.job.plan, &t.task, names) != nil:
		return nil, newReplacement()
	}
	return result, nil
}

// runFileReducer runs a reduce task that reads files. Its stdin has the previous commands' outputs, as any reducer's.
func (e *execution) runFileReducer(output io.Writer) (*jobpb.Failure, error) {
	sources, err := publish.ListReduceFiles(e.ctx, e.agent.config.Objects, e.plan, &e.attempt.task)
	if err != nil {
		return nil, err
	}
	task := sandbox.Task{InputTree: make([]sandbox.File, len(sources))}
	spools := make([]*spool, len(sources))
	for index := range sources {
		spools[index] = e.newSpool()
	}
	err = transferFiles(e.ctx, len(sources), func(ctx context.Context, index int) error {
		file := spools[index]
		// The files go to disk, because all small ones together may exceed the node's memory.
		if err := file.moveToDisk(); err != nil {
			return err
		}
		task.InputTree[index] = file.getFile(sources[index].Name)
		task.InputTree[index].ModifiedUnixMs = sources[index].ModifiedUnixMs
		return errors.Join(sources[index].CopyTo(ctx, file), file.finish(0o444))
	})
	if err != nil {
		return nil, err
	}
	switch {
	case !jobplan.IsPassThrough(e.plan, e.attempt.task.Stage-1):
		task.Stdin, task.StdinCheck = e.startReduceInput()
		task.NameClashAdvice = "the tasks of the previous phase must write distinct names"
	case e.plan.KeepsPaths:
		task.NameClashAdvice = "a path starts below its own argument's literal directory, so select both with " +
			"one prefix, glob or pair of braces, as in 'quant/{s1,s2}/quant.sf'"
	default:
		task.NameClashAdvice = "--keep-paths presents inputs under their paths"
	}
	return e.runCommands(task, output)
}
