package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

const (
	logPollInterval = 500 * time.Millisecond
	// Following a job scans its results again after resultScanFactor times as long as the last scan took.
	resultScanFactor = 10
)

func newJobLogsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "logs [-f | --stdout] ID [TASK]",
		Short: "Print the stderr of a job's tasks, also while they run",
		Long: "Print the first and last 512 KiB of each failed task's stderr, the last 4 KiB of each successful one's,\n" +
			"and the last 64 KiB of each running one's. Each line starts with its task and a tab,\n" +
			"unless TASK selects one by its input or by its name, such as task-00042.",
		Args:              cobra.RangeArgs(1, 2),
		ValidArgsFunction: completeJobID,
	}
	follows := command.Flags().BoolP("follow", "f", false, "keep printing until the job, or TASK, has ended")
	printsStdout := command.Flags().Bool("stdout", false, "print the first and last 512 KiB of each failed task's stdout instead")
	command.RunE = runWithClient(func(in *invocation) error {
		printer := &logPrinter{output: in.stdout, streams: map[string]map[logSource]*logStream{}, isFinished: map[string]bool{}}
		if len(in.arguments) > 1 {
			printer.selected = in.arguments[1]
			if _, err := parseObjectURL(printer.selected); err != nil && !strings.HasPrefix(printer.selected, "task-") {
				return usageErrorf("input %w", err)
			}
		}
		switch {
		case *printsStdout && *follows:
			return usageErrorf("--stdout excludes --follow: only a task that has failed keeps its stdout")
		case *printsStdout:
			return printer.printFailedStdout(in, in.arguments[0])
		}
		return printer.printLogs(in, in.arguments[0], *follows)
	})
	return command
}

// logSource is one attempt or piece of a task.
type logSource struct {
	node    string
	attempt uint32
}

// logStream is what has been received of one source's stderr.
type logStream struct {
	size int64
	// partialLine waits for its end, so that the lines of different tasks do not mix.
	partialLine string
}

// logPrinter prints each byte of stderr once, whether it comes from a running task or from its result.
type logPrinter struct {
	output io.Writer
	// selected is an input's URL or a task's name, or empty for all tasks. hasSelectedEnded is set once that has a result.
	selected         string
	hasSelectedEnded bool
	// The keys of these are task descriptions. Only tasks with stderr, and the selected ones, are kept.
	streams    map[string]map[logSource]*logStream
	isFinished map[string]bool
	err        error
}

func (p *logPrinter) printLogs(in *invocation, id string, follows bool) error {
	var nextScan time.Time
	for {
		// A task that ends between these two requests is in the results.
		logs, err := in.client.GetJobLogs(in.ctx, id, p.selected)
		if err != nil {
			return err
		}
		for _, log := range logs.Logs {
			task := describeTask(&api.TaskResult{Task: log.Task, Input: log.Input, Phase: log.Phase, Reducer: log.Reducer})
			p.printData(task, p.getStream(task, logSource{log.Node, log.Attempt}), log.Offset, string(log.Data))
		}
		if start := time.Now(); logs.HasEnded || start.After(nextScan) {
			err := in.client.ScanJobResults(in.ctx, id, false, func(result *api.TaskResult) error {
				return p.printResult(in, id, result)
			})
			if err != nil && (!follows || !errors.Is(err, client.ErrChanged)) {
				return err
			}
			nextScan = time.Now().Add(resultScanFactor * time.Since(start))
		}
		if logs.HasEnded && p.selected != "" && !p.hasSelectedEnded {
			return fmt.Errorf("%s is not an input or a task of job %s; with --tasks or --each, give a name such as task-00042", p.selected, id)
		}
		if !follows || logs.HasEnded || p.hasSelectedEnded || p.err != nil {
			for _, task := range slices.Sorted(maps.Keys(p.streams)) {
				p.endStreams(task)
			}
			return p.err
		}
		select {
		case <-time.After(logPollInterval):
		case <-in.ctx.Done():
			return in.ctx.Err()
		}
	}
}

func (p *logPrinter) getStream(task string, source logSource) *logStream {
	if p.streams[task] == nil {
		p.streams[task] = map[logSource]*logStream{}
	}
	if p.streams[task][source] == nil {
		p.streams[task][source] = &logStream{}
	}
	return p.streams[task][source]
}

func (p *logPrinter) isSelected(result *api.TaskResult) bool {
	return p.selected == "" || p.selected == cmp.Or(result.Task, result.Input)
}

func (p *logPrinter) printResult(in *invocation, id string, result *api.TaskResult) error {
	task := describeTask(result)
	if !p.isSelected(result) || p.isFinished[task] {
		return nil
	}
	log, err := getFailureLog(in, id, result)
	if err != nil || p.selected == "" && log.Stderr.Size == 0 && result.LogID+result.LogError == "" {
		return err
	}
	// The result continues the stream of its node. The pieces of a split task have several, which it sums.
	stream, printedSize := &logStream{}, int64(0)
	for source, earlier := range p.streams[task] {
		if source.node == result.Node {
			stream, printedSize = earlier, printedSize+earlier.size
		}
	}
	stream.size = printedSize
	p.printExcerpt(task, stream, log.Stderr)
	p.endStreams(task)
	p.isFinished[task], p.hasSelectedEnded = true, p.selected != ""
	return p.err
}

func (p *logPrinter) endStreams(task string) {
	for _, stream := range p.streams[task] {
		p.printLines(task, stream, true)
	}
	delete(p.streams, task)
}

// printData prints the part of data, which starts at offset, that stream does not have yet.
func (p *logPrinter) printData(task string, stream *logStream, offset int64, data string) {
	if p.isFinished[task] {
		return
	}
	if skippedSize := offset - stream.size; skippedSize > 0 {
		p.printLines(task, stream, true)
		stream.partialLine, stream.size = formatGap(skippedSize), offset
	}
	data = data[min(int64(len(data)), stream.size-offset):]
	stream.partialLine, stream.size = stream.partialLine+data, stream.size+int64(len(data))
	p.printLines(task, stream, false)
}

// printLines prints the complete lines, or with isFinal all. A carriage return ends a line too, as in progress meters.
func (p *logPrinter) printLines(task string, stream *logStream, isFinal bool) {
	end := strings.LastIndexAny(stream.partialLine, "\r\n") + 1
	if isFinal {
		end = len(stream.partialLine)
	}
	prefix := escapeText(task) + "\t"
	if p.selected != "" {
		prefix = ""
	}
	for line := range strings.Lines(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(stream.partialLine[:end])) {
		_, err := fmt.Fprintln(p.output, prefix+escapeLines(strings.TrimSuffix(line, "\n")))
		p.err = cmp.Or(p.err, err)
	}
	stream.partialLine = stream.partialLine[end:]
}
