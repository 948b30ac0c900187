package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/spf13/cobra"
	"golang.org/x/sync/semaphore"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/glob"
)

const (
	// defaultParallelism is the number of small files in flight. Each waits for cross-site round trips.
	defaultParallelism = 512
	// slotBytes is the size for which a file counts as one more file in flight.
	slotBytes = 256 << 10
	// minLargeFileCount is the number of files of any size that can be in flight.
	minLargeFileCount = 4
	// maxQueuedTransfers bounds how far enumeration runs ahead, which gives the progress bar its total.
	maxQueuedTransfers = 1 << 17
	// descriptorsPerTransfer covers a directory, an old and a new file and a connection, and as many again for idle connections and parts.
	descriptorsPerTransfer = 8
)

// getDefaultParallelism returns as much of defaultParallelism as the limit of open files allows.
func getDefaultParallelism() int64 {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return defaultParallelism
	}
	return int64(max(1, min(defaultParallelism, limit.Cur/descriptorsPerTransfer)))
}

// schemePattern matches a mistyped or foreign URL, which would otherwise become a local directory.
var schemePattern = regexp.MustCompile(`^(?i:s3:/|[a-z][a-z0-9+]*://)`)

// copyOptions describe a cp, mv or sync command.
type copyOptions struct {
	recursive, skipIdentical, overwrite bool
	parallelism                         int64
	excludedPatterns                    []string
	exclusions                          glob.Exclusions
	// deletesSources is set for mv, and deletesExtras for sync --delete.
	deletesSources, isSync, deletesExtras bool
}

// copier runs one cp, mv or sync command.
type copier struct {
	*invocation
	copyOptions
	progress *progressBar
	// directoryMutex serializes creates and renames. Threads that contend for
	// a directory's lock spin in the kernel, whereas goroutines wait for free.
	directoryMutex sync.Mutex
	// keyByFile holds the files that this command has downloaded or kept. directoryMutex guards it.
	keyByFile map[fileClaim]string
	plan      *changePlan
	// destinationKeys is the listing with which a sync has started. sourcePaths is set for deletesExtras.
	destinationKeys map[string]bool
	sourcePaths     sourceListing
	// confirmations is set with destinationKeys.
	confirmations *confirmationBatcher
}

// transfer is the copy of one file or object of a recursive cp.
type transfer struct {
	source string
	size   int64
	run    func() error
}

func newCopyCommand() *cobra.Command {
	var options copyOptions
	command := &cobra.Command{
		Use:   "cp [-r] SRC DST",
		Short: "Copy between local paths, s3:// URLs, and - for stdin or stdout",
		Long: `Copy between local paths, s3:// URLs, and - for stdin or stdout.

With -r, the contents of the directory or prefix SRC are copied into DST. Every byte is verified
against a checksum. To resume an interrupted copy of a large file, repeat the command.

A copy from stdin or a pipe replaces an object only with --overwrite, because it cannot tell
whether its producer has failed. "mobula put" can.`,
		Example: `  mobula cp sample.bam s3://runs/2027/
  mobula cp -r s3://runs/2027/ ./2027
  mobula cp s3://runs/2027/a.fq.gz - | zcat | head`,
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: completeURL,
	}
	command.Flags().BoolVarP(&options.recursive, "recursive", "r", false, "copy everything under a directory or prefix")
	command.Flags().BoolVar(&options.skipIdentical, "skip-identical", false, "skip files whose destination has the same size and checksum")
	command.Flags().BoolVar(&options.overwrite, "overwrite", false, "let stdin or a pipe replace an object, as a file always does")
	options.addExcludeFlag(command)
	options.configureCommand(command)
	return command
}

// configureCommand adds what cp, mv and sync have in common.
func (o *copyOptions) configureCommand(command *cobra.Command) {
	command.Flags().Int64Var(&o.parallelism, "parallel", getDefaultParallelism(), "number of small files in flight")
	newPlan := func() *changePlan { return nil }
	if o.deletesSources || o.isSync {
		newPlan = addDryRunFlag(command)
	}
	command.PreRunE = func(_ *cobra.Command, arguments []string) error {
		return cmp.Or(o.parseExclusions(), o.validate(arguments[0], arguments[1]))
	}
	command.RunE = runWithClient(func(in *invocation) error {
		c := &copier{invocation: in, copyOptions: *o, keyByFile: map[fileClaim]string{}, plan: newPlan()}
		if err := c.rejectRootedExclusions(); err != nil {
			return err
		}
		run := c.copyPaths
		if o.isSync {
			run = c.synchronize
		}
		err := run(in.arguments[0], in.arguments[1])
		return cmp.Or(err, c.plan.print(in.stdout))
	})
}

func isURL(argument string) bool { return strings.HasPrefix(argument, "s3://") }

func (o *copyOptions) validate(source, destination string) error {
	for _, argument := range []string{source, destination} {
		if _, err := parseURL(argument); err != nil && (isURL(argument) || argument == "") {
			return err
		}
	}
	from, _ := parseURL(source)
	to, _ := parseURL(destination)
	switch {
	case o.parallelism < 1:
		return usageErrorf("--parallel is %d; expected at least 1", o.parallelism)
	case !isURL(source) && !isURL(destination):
		return usageErrorf("neither %q nor %q is an s3:// URL", source, destination)
	case !isURL(destination) && schemePattern.MatchString(destination):
		return usageErrorf("%q is not of the form s3://BUCKET/KEY; for a local path, start it with ./", destination)
	case o.recursive && (source == "-" || destination == "-"):
		return usageErrorf("-r cannot copy to or from -")
	case source == "-" && to.isPrefix():
		return usageErrorf("%s is a prefix; a copy from stdin needs a whole key", to)
	case isURL(source) && from.isPrefix() && !o.recursive:
		return usageErrorf("%s is a prefix; use -r for everything under it", from)
	case o.recursive && from.bucket == to.bucket && strings.HasPrefix(to.asPrefix().key, from.asPrefix().key):
		return usageErrorf("destination %s is inside source %s", to, from)
	case !o.recursive && (to == from || to.isPrefix() && to.join(from.getBaseName()) == from):
		return usageErrorf("source and destination are both %s", from)
	case o.recursive && (o.deletesSources || o.isSync):
		return checkOverlap(from, to)
	}
	return nil
}

func (c *copier) copyPaths(source, destination string) error {
	from, _ := parseURL(source)
	to, _ := parseURL(destination)
	if destination == "-" {
		return prefixError(source, streamObject(c.invocation, from, c.stdout))
	}
	c.progress = newProgressBar(c.stderr, formatBytes)
	defer c.progress.close()
	switch {
	case source == "-":
		return prefixError(destination, c.uploadPipe(c.openStdin(), to))
	case !isURL(source):
		return c.uploadPath(source, to)
	case !isURL(destination) && c.recursive:
		return c.downloadPrefix(from.asPrefix(), destination)
	case !isURL(destination):
		return prefixError(source, c.downloadToPath(from, destination))
	case c.recursive:
		return c.copyPrefix(from.asPrefix(), to.asPrefix())
	case to.isPrefix():
		to = to.join(from.getBaseName())
	case c.deletesSources:
		if err := c.rejectMoveOntoPrefix(to); err != nil {
			return prefixError(destination, err)
		}
	}
	object := client.ObjectInfo{Key: from.key}
	if c.skipIdentical || c.plan != nil {
		var err error
		if object, err = c.statObject(from); err != nil {
			return prefixError(source, err)
		}
	}
	return prefixError(source, c.copyObject(from.bucket, object, to))
}

// prefixError names the subject of err, which may be nil.
func prefixError(subject string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", escapeText(subject), err)
}

// copyObject copies or moves source inside the cluster.
func (c *copier) copyObject(bucket string, source client.ObjectInfo, to objectName) error {
	action, perform := "copy", c.client.CopyObject
	if c.deletesSources {
		action, perform = "move", c.client.MoveObject
	}
	if c.isCopyOf(to, bucket, source) || c.plan.record(action, client.FormatURL(bucket, source.Key), to.String()) {
		return nil
	}
	return perform(c.ctx, bucket, source.Key, to.bucket, to.key)
}

// transferPrefix calls copyOne for each object under prefix, with the rest of its key.
func (c *copier) transferPrefix(prefix objectName, copyOne func(object client.ObjectInfo, suffix string) error) error {
	return c.runTransfers(func(enqueue func(*transfer)) error {
		objectCount := 0
		for object, err := range c.client.ListObjects(c.ctx, prefix.bucket, client.ListOptions{Prefix: prefix.key}) {
			if err != nil {
				return prefixError(prefix.String(), err)
			}
			objectCount++
			suffix := object.Key[len(prefix.key):]
			if c.exclusions.Matches(suffix) {
				c.sourcePaths.addDirectories(suffix)
				continue
			}
			c.sourcePaths.add(suffix)
			enqueue(&transfer{source: client.FormatURL(prefix.bucket, object.Key), size: object.Size, run: func() error {
				return copyOne(object, suffix)
			}})
		}
		if objectCount == 0 {
			return c.newEmptySourceError(prefix)
		}
		return nil
	})
}

func (c *copier) newEmptySourceError(prefix objectName) error {
	if c.isSync {
		return fmt.Errorf("no key starts with %s", prefix)
	}
	return fmt.Errorf("no key starts with %s; for one object, omit -r", prefix)
}

// getResumeAdvice says how to continue after a failure.
func (o *copyOptions) getResumeAdvice() string {
	if o.skipIdentical || o.deletesSources {
		return "repeat the command"
	}
	return "repeat with --skip-identical"
}

// affectsAllTransfers reports whether the remaining transfers would fail with err too.
func affectsAllTransfers(err error) bool {
	switch client.GetErrorCode(err) {
	case api.CodeNoSuchBucket, "InvalidAccessKeyId", "SignatureDoesNotMatch":
		return true
	}
	return client.IsTransient(err) && !strings.Contains(err.Error(), api.NoIntactCopy) || errors.Is(err, syscall.ENOSPC)
}

// runTransfers runs the transfers that enumerate enqueues. A failed one is reported and does not stop the others.
func (c *copier) runTransfers(enumerate func(enqueue func(*transfer)) error) error {
	var cancel context.CancelCauseFunc
	parent := c.ctx
	c.ctx, cancel = context.WithCancelCause(parent)
	defer func() {
		cancel(nil)
		c.ctx = parent
	}()

	queue := make(chan *transfer, maxQueuedTransfers)
	var enumerationError error
	go func() {
		defer close(queue)
		enumerationError = enumerate(func(next *transfer) {
			c.progress.addTotal(next.size)
			queue <- next
		})
	}()

	var running sync.WaitGroup
	var transferCount, failureCount atomic.Int64
	slots := semaphore.NewWeighted(c.parallelism)
	for next := range queue {
		weight := min(1+next.size/slotBytes, max(1, c.parallelism/minLargeFileCount))
		if slots.Acquire(c.ctx, weight) != nil {
			continue
		}
		transferCount.Add(1)
		running.Go(func() {
			defer slots.Release(weight)
			switch err := next.run(); {
			case err == nil || c.ctx.Err() != nil:
			case affectsAllTransfers(err):
				cancel(fmt.Errorf("%w; the remaining files were not copied, so %s", prefixError(next.source, err), c.getResumeAdvice()))
			default:
				failureCount.Add(1)
				c.progress.printMessage("mobula: %s: %v", next.source, err)
			}
		})
	}
	running.Wait()
	if err := cmp.Or(context.Cause(c.ctx), enumerationError); err != nil {
		return err
	}
	if failureCount.Load() > 0 {
		return fmt.Errorf("%d of %d files were not copied; correct the causes and %s", failureCount.Load(), transferCount.Load(), c.getResumeAdvice())
	}
	return nil
}

// lockFile takes an exclusive lock that ends with the process. It fails if another process holds the
// lock, or if that one has since renamed or removed the file, which stat then no longer finds.
func lockFile(file *os.File, stat func() (fs.FileInfo, error)) error {
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return err
	}
	opened, err := file.Stat()
	if err != nil {
		return err
	}
	if named, err := stat(); err != nil || !os.SameFile(opened, named) {
		return syscall.EWOULDBLOCK
	}
	return nil
}
