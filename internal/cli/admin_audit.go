package cli

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

// addSinceFlag leaves since zero if the flag is absent.
func addSinceFlag(command *cobra.Command, since *time.Time, usage string) {
	command.Flags().Func("since", usage+" from `TIME` on: a local date such as 2027-01-31, or an age such as 24h", func(text string) (err error) {
		if age, err := time.ParseDuration(text); err == nil && age >= 0 {
			*since = time.Now().Add(-age)
			return nil
		}
		if *since, err = time.ParseInLocation(time.DateOnly, text, time.Local); err != nil {
			return errors.New("expected a date such as 2027-01-31, or an age such as 24h")
		}
		return nil
	})
}

func newAdminAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "audit [s3://BUCKET/KEY]", Short: "Show who wrote, replaced or deleted a key, or else the administrative changes",
		Example: "  mobula admin audit s3://runs/2027/a.vcf\n  mobula admin audit -r s3://runs/2027/ --since 24h\n  mobula admin audit",
		Args:    validateURLs(cobra.MaximumNArgs(1), parseURL), ValidArgsFunction: completeURL,
	}
	var query client.AuditQuery
	command.Flags().BoolVarP(&query.IsPrefix, "recursive", "r", false, "include every key that starts with KEY")
	command.Flags().IntVar(&query.Limit, "limit", api.DefaultAuditLimit, fmt.Sprint("show the newest `N` records, at most ", api.MaxAuditLimit))
	addSinceFlag(command, &query.Since, "show the records")
	asJSON := addJSONFlag(command)
	command.RunE = runWithClient(func(in *invocation) error {
		if len(in.arguments) > 0 {
			query.Bucket, query.Key = in.getNames()[0].bucket, in.getNames()[0].key
		}
		report, err := in.client.FindAuditRecords(in.ctx, query)
		if err != nil {
			return err
		}
		if *asJSON {
			err = printJSONLines(in.stdout, report.Records)
		} else {
			err = printAuditRecords(in, report.Records)
		}
		if report.Truncated {
			fmt.Fprintf(in.stderr, "Older records match too; these are the newest %d.\n", len(report.Records))
		}
		if len(report.Warnings) > 0 {
			return fmt.Errorf("records may be missing: %s", strings.Join(report.Warnings, "; "))
		}
		return err
	})
	return command
}

func printAuditRecords(in *invocation, records []api.AuditRecord) error {
	table := newTable(in.stdout)
	printRow(table, "TIME", "USER", "OPERATION", "STATUS", "FROM", "TARGET")
	for _, record := range records {
		target := record.Detail
		if record.Bucket != "" {
			target = strings.TrimSuffix(client.FormatURL(record.Bucket, record.Key)+" "+record.Detail, " ")
		}
		printRow(table, formatTime(record.Time), record.User, record.Operation, record.Status, record.Address, target)
	}
	return table.Flush()
}

func newAdminCPUCommand() *cobra.Command {
	var since time.Time
	command := newListingCommand(
		&cobra.Command{Use: "cpu", Short: "Show the CPU time of each user's jobs", Example: "  mobula admin cpu --since 2027-01-01", Args: cobra.NoArgs},
		func(in *invocation) ([]api.CPUUsage, error) { return in.client.ListCPUUsages(in.ctx, since) },
		[]any{"USER", "JOBS", "CPU TIME"}, func(usage api.CPUUsage) []any {
			return []any{usage.User, usage.JobCount, time.Duration(usage.CPUSeconds * float64(time.Second)).Round(10 * time.Millisecond)}
		})
	addSinceFlag(command, &since, "count the jobs that were submitted")
	return command
}
