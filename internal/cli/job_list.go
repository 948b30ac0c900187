package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
)

func newJobListCommand() *cobra.Command {
	command := &cobra.Command{Use: "ls", Short: "List jobs, oldest first", Args: cobra.NoArgs}
	var query api.JobQuery
	flags := command.Flags()
	flags.Func("state", "list only the jobs in `STATE`: queued, running, succeeded, failed or cancelled",
		newTextParser((*string)(&query.State)))
	flags.Func("name", "list only the jobs whose name is `TEXT`", newTextParser(&query.Name))
	flags.Func("limit", "list only the newest `N` of them", func(text string) (err error) {
		query.Limit, err = parseCount(text)
		return err
	})
	asJSON := addJSONFlag(command)
	command.RunE = runWithClient(func(in *invocation) error {
		table := newTable(in.stdout)
		printRow(table, "ID", "STATE", "OWNER", "SUBMITTED", "INPUTS", "SUCCEEDED", "FAILED", "COMMAND", "NAME")
		printPage := func(jobs []*api.JobStatus) error {
			if *asJSON {
				return printJSONLines(in.stdout, jobs)
			}
			for _, job := range jobs {
				printRow(table, job.ID, job.State, job.Owner, formatTime(job.SubmittedAt), formatInputCount(job),
					job.SucceededCount, job.FailedCount, fmt.Sprintf("%.40s", job.Phases[0].Command), job.Name)
			}
			return table.Flush()
		}
		if query.NewestFirst = query.Limit > 0; !query.NewestFirst {
			return in.client.ScanJobs(in.ctx, query, printPage)
		}
		var newest []*api.JobStatus
		if err := in.client.ScanJobs(in.ctx, query, func(page []*api.JobStatus) error {
			newest = append(newest, page...)
			return nil
		}); err != nil {
			return err
		}
		slices.Reverse(newest)
		return printPage(newest)
	})
	return command
}
