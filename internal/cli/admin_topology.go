package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/wait"
)

func newAdminNodeCommand() *cobra.Command {
	return newGroupCommand("node", "Stop, cordon, drain and remove nodes",
		newStopCheckCommand(), newMaintenanceCommand(), newCordonCommand(),
		newChangeCommand("uncordon NODE", "Start tasks on a cordoned node again", "", (*client.Client).UncordonNode),
		newChangeCommand("drain NODE", "Move a node's copies and replicas to the other nodes of its site",
			"drain even if they do not fit", (*client.Client).DrainNode),
		newChangeCommand("undrain NODE", "Return a draining node to service", "", (*client.Client).UndrainNode),
		newRemovalCommand("remove NODE", "Remove a node permanently",
			"remove a dead node that still holds copies or replicas", (*client.Client).RemoveNode),
	)
}

func newAdminSiteCommand() *cobra.Command {
	var isTemporary bool
	remove := newRemovalCommand("remove SITE", "Resume writes in the other data site alone",
		"recover without a quorum; the site must be down, not merely cut off",
		func(c *client.Client, ctx context.Context, site string, request api.ChangeRequest) (*api.ChangePlan, error) {
			request.Temporary = isTemporary
			return c.RemoveSite(ctx, site, request)
		})
	remove.Flags().BoolVar(&isTemporary, "temporary", false, "the site will return; give only new objects a second copy in the other site")
	return newGroupCommand("site", "Continue without a lost data site, and restore it", remove,
		newChangeCommand("add SITE", "Restore a removed site's replicas and copies", "", (*client.Client).AddSite),
	)
}

type changeFunction func(*client.Client, context.Context, string, api.ChangeRequest) (*api.ChangePlan, error)

// newRemovalCommand is newChangeCommand with --accept-data-loss.
func newRemovalCommand(use, summary, forceUsage string, change changeFunction) *cobra.Command {
	var acceptDataLoss bool
	command := newChangeCommand(use, summary, forceUsage, func(c *client.Client, ctx context.Context, name string, request api.ChangeRequest) (*api.ChangePlan, error) {
		request.AcceptDataLoss = acceptDataLoss
		return change(c, ctx, name, request)
	})
	command.Flags().BoolVar(&acceptDataLoss, "accept-data-loss", false, "proceed although a confirmed write can be lost")
	return command
}

// newChangeCommand returns a command that prints a plan, and applies it with --yes. It has --force if forceUsage is set.
func newChangeCommand(use, summary, forceUsage string, change changeFunction) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Args: cobra.ExactArgs(1)}
	var request api.ChangeRequest
	command.Flags().BoolVar(&request.Apply, "yes", false, "apply the change; without it, only print what would happen")
	if forceUsage != "" {
		command.Flags().BoolVar(&request.Force, "force", false, forceUsage)
	}
	asJSON := addJSONFlag(command)
	command.RunE = runWithClient(func(in *invocation) error {
		stopNotices := startWaitNotices(in.ctx, in.stderr)
		plan, err := change(in.client, in.ctx, command.Flags().Arg(0), request)
		stopNotices()
		if err != nil {
			return err
		}
		if *asJSON {
			err = printJSON(in.stdout, plan)
		} else {
			printPlan(in, plan)
		}
		if len(plan.Problems) > 0 {
			return errors.New("the change would be refused: " + strings.Join(plan.Problems, "; "))
		}
		if len(plan.StoppedGroups) > 0 {
			return fmt.Errorf("the restore is incomplete, and nothing was salvaged: groups %s still do not serve; start their metadata nodes and repeat it, or run 'mobula admin salvage' if they recover by themselves",
				strings.Join(plan.StoppedGroups, ", "))
		}
		return err
	})
	return command
}

// startWaitNotices explains the silence of a change that uploads a backup, or waits for a node that has stopped.
func startWaitNotices(ctx context.Context, output io.Writer) (stop func()) {
	const interval = 20 * time.Second
	ctx, cancel := context.WithCancel(ctx)
	var printer sync.WaitGroup
	printer.Go(func() {
		for elapsed := interval; wait.Sleep(ctx, interval) == nil; elapsed += interval {
			fmt.Fprintf(output, "Still running after %s. 'mobula admin status' shows whether a metadata node is down; if so, start it.\n", elapsed)
		}
	})
	return func() {
		cancel()
		printer.Wait()
	}
}

func printPlan(in *invocation, plan *api.ChangePlan) {
	for _, action := range plan.Actions {
		fmt.Fprintln(in.stdout, "-", escapeText(action))
	}
	for _, warning := range plan.Warnings {
		fmt.Fprintln(in.stdout, "warning:", escapeText(warning))
	}
	if plan.Applied {
		fmt.Fprintln(in.stdout, "Applied. 'mobula admin status' shows the progress.")
	} else if len(plan.Problems) == 0 {
		fmt.Fprintln(in.stdout, "Nothing has changed. Repeat the command with --yes to apply it.")
	}
}

func newAdminBucketCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set BUCKET --copies-per-site 1|2", Short: "Set the copies that a bucket's objects have in each site",
		Example: "  mobula admin bucket set s3://runs --copies-per-site 2", Args: cobra.ExactArgs(1),
	}
	var settings api.BucketSettings
	command.Flags().Uint32Var(&settings.CopiesPerSite, "copies-per-site", 0, "1 or 2; existing objects follow in the background")
	command.PreRunE = func(*cobra.Command, []string) error {
		if settings.CopiesPerSite != 1 && settings.CopiesPerSite != 2 {
			return usageErrorf("--copies-per-site is %d, expected 1 or 2", settings.CopiesPerSite)
		}
		return nil
	}
	command.RunE = runWithClient(func(in *invocation) error {
		name, err := parseBucketURL("s3://" + strings.TrimPrefix(in.arguments[0], "s3://"))
		if err != nil {
			return err
		}
		if err := in.client.SetBucketSettings(in.ctx, name.bucket, settings); err != nil {
			return prefixError(in.arguments[0], err)
		}
		if settings.CopiesPerSite > 1 {
			warnOfSmallSites(in, int(settings.CopiesPerSite))
		}
		return nil
	})
	return newGroupCommand("bucket", "Change a bucket's settings", command)
}

// warnOfSmallSites names the sites that have no storage node to spare. The setting is applied, so a failure is only a warning.
func warnOfSmallSites(in *invocation, copiesPerSite int) {
	status, err := in.client.GetClusterStatus(in.ctx)
	if err != nil {
		fmt.Fprintln(in.stderr, "warning: the sites' storage nodes could not be counted:", escapeText(err.Error()))
		return
	}
	nodeCounts := map[string]int{}
	for _, node := range status.Nodes {
		if node.State == "active" && slices.Contains(node.Roles, "storage") {
			nodeCounts[node.Site]++
		}
	}
	for _, site := range status.Sites {
		if count := nodeCounts[site.Name]; !site.Witness && site.State != "removed" && count <= copiesPerSite {
			fmt.Fprintf(in.stderr, "warning: site %s has %d active storage nodes, and the bucket's writes fail while fewer than %d are live\n", escapeText(site.Name), count, copiesPerSite)
		}
	}
}
