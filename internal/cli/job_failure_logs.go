package cli

import (
	"cmp"
	"fmt"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

// getFailureLog returns what the task of result keeps of its streams. It warns if that is less than a failed task should.
func getFailureLog(in *invocation, id string, result *api.TaskResult) (*api.FailureLog, error) {
	cause := result.LogError
	if result.LogID != "" {
		log, err := in.client.GetFailureLog(in.ctx, id, result.LogID)
		if !client.IsNotFound(err) {
			return log, err
		}
		cause = err.Error()
	}
	if cause != "" {
		fmt.Fprintf(in.stderr, "warning: %s keeps only the end of its stderr: %s\n", escapeText(describeTask(result)), escapeText(cause))
	}
	stderr := result.Stderr
	if result.Error != nil {
		stderr = result.Error.Stderr
	}
	return &api.FailureLog{
		Stderr: api.StreamExcerpt{Tail: []byte(stderr), Size: result.StderrOffset + int64(len(stderr))},
		Stdout: api.StreamExcerpt{Head: result.Stdout, Size: int64(len(result.Stdout))},
	}, nil
}

// printExcerpt prints the parts of excerpt that stream does not have yet.
func (p *logPrinter) printExcerpt(task string, stream *logStream, excerpt api.StreamExcerpt) {
	p.printData(task, stream, 0, string(excerpt.Head))
	p.printData(task, stream, excerpt.Size-int64(len(excerpt.Tail)), string(excerpt.Tail))
	p.printLines(task, stream, true)
}

// printFailedStdout prints the stdout of the failed tasks. That of a selected task keeps its bytes, except on a terminal.
func (p *logPrinter) printFailedStdout(in *invocation, id string) error {
	isFound := p.selected == ""
	err := in.client.ScanJobResults(in.ctx, id, true, func(result *api.TaskResult) error {
		if !p.isSelected(result) {
			return nil
		}
		isFound = true
		log, err := getFailureLog(in, id, result)
		if err != nil {
			return err
		}
		if p.selected == "" || isTerminal(p.output) {
			p.printExcerpt(describeTask(result), &logStream{}, log.Stdout)
			return p.err
		}
		gap := ""
		if gapSize := log.Stdout.Size - int64(len(log.Stdout.Head)+len(log.Stdout.Tail)); gapSize > 0 {
			gap = "\n" + formatGap(gapSize)
		}
		_, err = fmt.Fprintf(p.output, "%s%s%s", log.Stdout.Head, gap, log.Stdout.Tail)
		return err
	})
	if !isFound {
		return cmp.Or(err, fmt.Errorf("%s is not a failed task of job %s; the stdout of one that has succeeded is its output", p.selected, id))
	}
	return err
}

func formatGap(size int64) string { return fmt.Sprintf("[mobula: %d bytes are not kept]\n", size) }
