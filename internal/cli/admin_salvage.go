package cli

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
)

func newAdminSalvageCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "salvage s3://BUCKET", Short: "After a restore, copy the bytes of the undone writes to lost+found/ in a bucket",
		Example: "  mobula mb s3://salvage\n  mobula admin salvage s3://salvage --since 2027-01-31", Args: validateURLs(cobra.ExactArgs(1), parseBucketURL),
	}
	var since time.Time
	addSinceFlag(command, &since, "search the audit logs for names")
	command.RunE = runWithClient(func(in *invocation) error {
		status, err := in.client.GetClusterStatus(in.ctx)
		if err != nil {
			return err
		}
		var errs []error
		for _, node := range status.Nodes {
			switch request := (api.SalvageRequest{Bucket: in.getNames()[0].bucket, Node: node.Name, SinceMilliseconds: max(since.UnixMilli(), 0)}); {
			case !slices.Contains(node.Roles, "storage") || node.State == api.StateRemoved:
			case !node.Live:
				errs = append(errs, fmt.Errorf("node %s is down, and was skipped", node.Name))
			default:
				if err := salvageNode(in, request); err != nil {
					return prefixError(node.Name, err)
				}
			}
		}
		return errors.Join(errs...)
	})
	return command
}

func salvageNode(in *invocation, request api.SalvageRequest) error {
	var total api.SalvageReport
	for isFirst := true; isFirst || request.Cursor != ""; isFirst = false {
		report, err := in.client.SalvageCopies(in.ctx, request)
		if err != nil {
			return err
		}
		for _, warning := range report.Warnings {
			fmt.Fprintln(in.stderr, "warning: names may be missing:", escapeText(warning))
		}
		total.CopyCount, total.CreatedCount, total.DamagedCount = total.CopyCount+report.CopyCount, total.CreatedCount+report.CreatedCount, total.DamagedCount+report.DamagedCount
		request.Cursor = report.Next
	}
	_, err := fmt.Fprintf(in.stdout, "%s: %d copies without a record, %d of them damaged; %d new objects\n", request.Node, total.CopyCount, total.DamagedCount, total.CreatedCount)
	return err
}
