package cli

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
)

func newJobCommand() *cobra.Command {
	return newGroupCommand("job", "Submit, inspect and manage jobs",
		newJobSubmitCommand(),
		newJobWaitCommand(),
		newJobStatusCommand(),
		newJobResultsCommand(),
		newJobLogsCommand(),
		newJobCatCommand(),
		newJobIDCommand("cancel", "Cancel a job; committed outputs remain", func(in *invocation, id string) error {
			return in.client.CancelJob(in.ctx, id)
		}),
		newJobRetryCommand(),
		newJobIDCommand("rm", "Remove an ended job's record, results and pinned inputs", func(in *invocation, id string) error {
			return in.client.RemoveJob(in.ctx, id)
		}),
		newJobListCommand(),
	)
}

// newJobIDCommand returns a command whose one argument is a job ID.
func newJobIDCommand(name, summary string, run func(in *invocation, id string) error) *cobra.Command {
	return &cobra.Command{
		Use:               name + " ID",
		Short:             summary,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completeJobID,
		RunE:              runWithClient(func(in *invocation) error { return run(in, in.arguments[0]) }),
	}
}

func newJobCatCommand() *cobra.Command {
	var join api.JoinMode
	command := newJobIDCommand("cat", "Wait for a job and print its final outputs in order", func(in *invocation, id string) error {
		return printOutputs(in, id, join)
	})
	command.Flags().Func("join", "`MODE` bytes joins several outputs exactly; text adds a newline to text that lacks its last one "+
		"(default: as the job was submitted)", newJoinParser(&join))
	return command
}

func newJobWaitCommand() *cobra.Command {
	var asJSON *bool
	command := newJobIDCommand("wait", "Wait for a job; exit with status 3 unless it succeeded", func(in *invocation, id string) error {
		status, err := waitForJob(in, id)
		if err == nil && *asJSON {
			err = printJSON(in.stdout, status)
		}
		if err != nil {
			return err
		}
		return reportOutcome(in, status)
	})
	asJSON = addJSONFlag(command)
	return command
}

func newJobStatusCommand() *cobra.Command {
	var asJSON *bool
	command := newJobIDCommand("status", "Show a job's state and counts", func(in *invocation, id string) error {
		status, err := in.client.GetJobStatus(in.ctx, id)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(in.stdout, status)
		}
		return printJobStatus(in.stdout, status)
	})
	asJSON = addJSONFlag(command)
	return command
}

func printJobStatus(output io.Writer, status *api.JobStatus) error {
	table := newTable(output)
	printRow(table, "id", status.ID)
	printRow(table, "state", status.State)
	for _, optional := range [][2]string{
		{"name", status.Name}, {"after", strings.Join(status.After, " ")}, {"waiting", status.Waiting},
		{"error", status.Error}, {"retry of", status.RetryOf}, {"publish", status.Publish},
	} {
		if optional[1] != "" {
			printRow(table, optional[0], optional[1])
		}
	}
	printRow(table, "owner", status.Owner)
	printRow(table, "image", status.Image)
	printRow(table, "inputs", fmt.Sprintf("%s: %d succeeded, %d failed", formatInputCount(status), status.SucceededCount, status.FailedCount))
	if status.HiddenCount > 0 {
		printRow(table, "hidden", status.HiddenCount)
	}
	printRow(table, "tasks", fmt.Sprintf("%d running, %d retried, %d reused, %d read a remote input", status.RunningCount, status.RetryCount, status.ReusedCount, status.RemoteInputCount))
	for _, phase := range status.Phases {
		printRow(table, phase.Type, phase.Command)
	}
	printRow(table, "output", status.Output)
	printRow(table, "submitted", formatTime(status.SubmittedAt))
	if !status.EndedAt.IsZero() {
		printRow(table, "duration", status.EndedAt.Sub(status.SubmittedAt).Round(time.Millisecond))
	}
	return table.Flush()
}

func formatInputCount(status *api.JobStatus) string {
	if status.InputCountIsLowerBound {
		return fmt.Sprintf("%d+", status.InputCount)
	}
	return fmt.Sprint(status.InputCount)
}

func newJobResultsCommand() *cobra.Command {
	var asJSON, failedOnly *bool
	command := newJobIDCommand("results", "Print one line for each input, and then for each reduce task", func(in *invocation, id string) error {
		output := bufio.NewWriterSize(in.stdout, streamBufferBytes)
		err := in.client.ScanJobResults(in.ctx, id, *failedOnly, func(result *api.TaskResult) error {
			if *asJSON {
				return printJSON(output, result)
			}
			detail := strings.TrimSpace(strings.Join(append([]string{result.Output}, result.Files...), " "))
			if failure := result.Error; failure != nil {
				detail = strings.TrimSuffix(fmt.Sprintf("%s: %s: %s", failure.Code, failure.Message, strings.TrimSpace(failure.Stderr)), ": ")
			}
			_, err := fmt.Fprintf(output, "%s\t%s\t%s\n", result.Status, escapeText(describeResult(result)), escapeText(detail))
			return err
		})
		return cmp.Or(err, output.Flush())
	})
	command.SuggestFor = []string{"errors"}
	command.Example = "  mobula job results --failed --json $id | jq -r .input"
	asJSON = addJSONFlag(command)
	failedOnly = command.Flags().Bool("failed", false, "print only the failures")
	return command
}

func describeTask(result *api.TaskResult) string {
	if result.Phase != nil && result.Reducer != nil {
		return fmt.Sprintf("phase %d, reducer %d", *result.Phase, *result.Reducer)
	}
	return cmp.Or(result.Task, result.Input)
}
