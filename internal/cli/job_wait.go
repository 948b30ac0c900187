package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

const (
	terminalPollInterval = 250 * time.Millisecond
	// Bounds of the failure summary.
	maxSummaryCauses      = 10
	maxSummaryTasks       = 5
	maxSummaryStderrLines = 10
)

// waitForJob shows the job's progress, and why it waits, until it has ended.
func waitForJob(in *invocation, id string) (*api.JobStatus, error) {
	progress := newProgressBar(in.stderr, humanize.Comma)
	defer progress.close()
	var lastReason string
	reportWaiting := func(reason string) {
		if reason != lastReason && reason != "" {
			progress.printMessage("waiting: %s", reason)
		}
		lastReason = reason
	}
	options := client.WaitOptions{
		OnError: func(err error) { reportWaiting(err.Error()) },
		OnStatus: func(status *api.JobStatus) {
			reportWaiting(status.Waiting)
			note := fmt.Sprintf(", %d running, %d failed", status.RunningCount, status.FailedCount)
			if len(status.Phases) > 1 {
				note += fmt.Sprintf(", phase %d of %d", status.CurrentPhase+1, len(status.Phases))
			}
			progress.setProgress(status.SucceededCount+status.FailedCount, status.InputCount, note)
		},
	}
	if isTerminal(in.stderr) {
		options.Interval = terminalPollInterval
	}
	status, err := in.client.WaitJob(in.ctx, id, options)
	if err != nil && in.ctx.Err() != nil {
		err = fmt.Errorf("%w\nThe job keeps running. Follow it with 'mobula job wait %[2]s', or stop it with 'mobula job cancel %[2]s'", err, id)
	}
	return status, err
}

// printStderrSummary shows what successful tasks wrote to stderr, which may be the only sign of a hidden failure.
func printStderrSummary(output io.Writer, status *api.JobStatus) {
	summary := status.Stderr
	if summary == nil {
		return
	}
	fmt.Fprintf(output, "%s wrote to stderr; 'mobula job results --json %s' shows each. The commonest last lines:\n",
		english.Plural(int(summary.TaskCount), "successful task", ""), status.ID)
	bound := ""
	if summary.HasLowerBounds {
		bound = "+"
	}
	for _, line := range summary.LastLines {
		fmt.Fprintf(output, "%7d%s | %s\n", line.TaskCount, bound, escapeLines(line.Text))
	}
}

// reportOutcome prints the summaries of stderr and of failures, and returns the job's exit status.
func reportOutcome(in *invocation, status *api.JobStatus) error {
	if status.HiddenCount > 0 {
		fmt.Fprintf(in.stderr, "%s left out, because a wildcard does not match a leading dot\n",
			english.Plural(int(status.HiddenCount), "hidden key", ""))
	}
	printStderrSummary(in.stderr, status)
	if status.State == api.JobSucceeded {
		return nil
	}
	if len(status.After) > 0 && status.InputCount == 0 {
		return &exitError{status: exitJobFailed, err: fmt.Errorf("job %s %s: %s", status.ID, status.State, status.Error)}
	}
	summary := failureSummary{}
	if err := in.client.ScanJobResults(in.ctx, status.ID, true, summary.add); err != nil {
		fmt.Fprintln(in.stderr, "mobula: the failure summary is incomplete:", escapeText(err.Error()))
	}
	summary.print(in.stderr)
	cause := fmt.Sprintf("%d of %d inputs failed", status.FailedCount, status.InputCount)
	if status.FailedCount == 0 {
		cause = "every input succeeded, but a later phase did not"
	}
	return &exitError{status: exitJobFailed, err: fmt.Errorf("job %s %s: %s\n%s",
		status.ID, status.State, cmp.Or(status.Error, cause), summary.getAdvice(status))}
}

// getAdvice names the commands that can help with these failures.
func (s failureSummary) getAdvice(status *api.JobStatus) string {
	advice := fmt.Sprintf("List the failures with 'mobula job results --failed %s'.", status.ID)
	if missing := s[failureCause{code: api.InputNotFound}]; missing != nil && int64(missing.count) == status.FailedCount {
		// A retry reads the same snapshot, in which these inputs are absent.
		return advice + " An input names one object, unless it ends in / or is a glob."
	}
	// A shell has one input, and no variables of a row.
	hasRows := slices.ContainsFunc(slices.Collect(maps.Values(s)), func(group *failureGroup) bool { return group.examples[0].Task != "" })
	if !hasRows {
		advice += fmt.Sprintf(" 'mobula shell --job %s INPUT' opens a task's sandbox.", status.ID)
	}
	return advice + fmt.Sprintf("\n'mobula job retry %[1]s' runs them again with the same commands and input versions, optionally with other limits.", status.ID)
}

// failureCause leaves out the message and stderr, which often name the input and would make each failure its own group.
type failureCause struct {
	code     api.TaskErrorCode
	exitCode int
}

type failureGroup struct {
	count int
	// examples holds the first failures.
	examples []*api.TaskResult
}

type failureSummary map[failureCause]*failureGroup

func (s failureSummary) add(result *api.TaskResult) error {
	if result.Error == nil {
		return nil
	}
	cause := failureCause{result.Error.Code, result.Error.ExitCode}
	if s[cause] == nil {
		s[cause] = &failureGroup{}
	}
	group := s[cause]
	if group.count++; group.count <= maxSummaryTasks {
		group.examples = append(group.examples, result)
	}
	return nil
}

// print lists the most frequent causes first. An example's message and stderr are left out where they repeat the previous one's.
func (s failureSummary) print(output io.Writer) {
	causes := slices.SortedFunc(maps.Keys(s), func(a, b failureCause) int {
		return cmp.Or(s[b].count-s[a].count, cmp.Compare(a.code, b.code), a.exitCode-b.exitCode)
	})
	for _, cause := range causes[:min(len(causes), maxSummaryCauses)] {
		group := s[cause]
		fmt.Fprintf(output, "%d failed with %s", group.count, escapeText(string(cause.code)))
		if cause.exitCode != 0 {
			fmt.Fprintf(output, ", exit code %d", cause.exitCode)
		}
		fmt.Fprintln(output, ":")
		for index, result := range group.examples {
			fmt.Fprintln(output, "  "+escapeText(describeResult(result)))
			if index == 0 || *result.Error != *group.examples[index-1].Error {
				printTaskError(output, result.Error)
			}
		}
		if group.count > len(group.examples) {
			fmt.Fprintf(output, "  and %d more\n", group.count-len(group.examples))
		}
	}
	if len(causes) > maxSummaryCauses {
		fmt.Fprintf(output, "and %d more causes\n", len(causes)-maxSummaryCauses)
	}
}

func printTaskError(output io.Writer, failure *api.TaskError) {
	fmt.Fprintln(output, "    "+escapeText(failure.Message))
	lines := slices.Collect(strings.Lines(strings.Trim(failure.Stderr, "\n")))
	for _, line := range lines[max(0, len(lines)-maxSummaryStderrLines):] {
		fmt.Fprintln(output, "    | "+escapeLines(strings.TrimRight(line, "\r\n")))
	}
}
