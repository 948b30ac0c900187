package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/maintenance"
)

func newAdminFsckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fsck",
		Short: "Check every record against its copies",
		Long: "Check every record against its copies, and name those that are missing, corrupt or unreachable.\n" +
			"The exit status is 1 if there is any problem. The nodes repair the damage that the check finds.",
		Args: cobra.NoArgs,
	}
	verify := command.Flags().Bool("verify", false, "read every byte of every copy")
	asJSON := addJSONFlag(command)
	command.RunE = runWithClient(func(in *invocation) error {
		summary, err := in.client.CheckCopies(in.ctx, *verify, func(problem *api.FsckProblem) error {
			if *asJSON {
				return printJSONLines(in.stdout, []api.FsckLine{{Problem: problem}})
			}
			return printFsckProblem(in.stdout, problem)
		})
		if err != nil {
			return err
		}
		if *asJSON {
			err = printJSONLines(in.stdout, []api.FsckLine{{Summary: summary}})
		} else {
			_, err = fmt.Fprintf(in.stdout, "%d records (%s), %d copies: %d missing, %d corrupt, %d unreachable, %d underreplicated, %d colocated\n",
				summary.RecordCount, formatBytes(summary.ByteCount), summary.CopyCount,
				summary.MissingCount, summary.CorruptCount, summary.UnreachableCount, summary.UnderreplicatedCount, summary.ColocatedCount)
		}
		if count := summary.CountProblems(); err == nil && count > 0 {
			return fmt.Errorf("the check found problems: %d", count)
		}
		return err
	})
	return command
}

func printFsckProblem(output io.Writer, problem *api.FsckProblem) error {
	name, location := problem.URL, "site "+problem.Site
	if problem.Owner == "backup" {
		name += " (deleted, and retained for a backup)"
	} else if problem.UploadID != "" {
		name += fmt.Sprintf(" (part %d of upload %s)", problem.PartNumber, problem.UploadID)
	} else if problem.Owner == "noncurrent_version" {
		name += " (noncurrent version " + problem.VersionID + ")"
	} else if problem.VersionID != "" {
		name += " (version " + problem.VersionID + ")"
	} else if problem.Owner == "retained_version" {
		name += " (version pinned by a job)"
	}
	if problem.Node != "" {
		location = problem.Node
	}
	_, err := fmt.Fprintf(output, "%s: %s in %s; intact copies: %d\n", problem.Kind, escapeText(name), escapeText(location), problem.IntactCopyCount)
	return err
}

func newAdminGCCommand() *cobra.Command {
	command := &cobra.Command{Use: "gc", Short: "Collect garbage and compact now, and return when done", Args: cobra.NoArgs}
	deleteKept := command.Flags().Bool("delete-kept", false, "also delete, for good, the copies without a record that were kept at a restore, a forced recovery or a restart of the whole cluster, the objects of buckets that the cluster map lacks, and the superseded metadata databases")
	acceptDataLoss := command.Flags().Bool("accept-data-loss", false, "with --delete-kept, give up a salvage that has not finished")
	asJSON := addJSONFlag(command)
	command.PreRunE = func(*cobra.Command, []string) error {
		if *acceptDataLoss && !*deleteKept {
			return usageErrorf("--accept-data-loss needs --delete-kept")
		}
		return nil
	}
	command.RunE = runWithClient(func(in *invocation) error {
		collect := in.client.CollectGarbage
		if *acceptDataLoss {
			collect = in.client.AbandonSalvage
		} else if *deleteKept {
			collect = in.client.DeleteKeptCopies
		}
		report, err := collect(in.ctx)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(in.stdout, report)
		}
		if len(report.SkippedNodes) > 0 {
			fmt.Fprintln(in.stderr, "warning: skipped nodes that are down:", escapeText(strings.Join(report.SkippedNodes, ", ")))
		}
		if report.KeptCount > 0 {
			fmt.Fprintf(in.stderr, "kept %d copies whose records may have been lost; --delete-kept deletes them\n", report.KeptCount)
		}
		_, err = fmt.Fprintf(in.stdout, "deleted %d unlinked copies and %d orphans\n", report.GarbageCount, report.OrphanCount)
		return err
	})
	return command
}

// addMaintenanceFlags adds the flags of a node's maintenance. The result validates them and completes config.
func addMaintenanceFlags(command *cobra.Command, config *maintenance.Config) func() error {
	flags := command.Flags()
	flags.DurationVar(&config.RepairDelay, "repair-delay", maintenance.DefaultRepairDelay, "time for which a storage node must be down before its copies are made again; overrides the setting")
	bandwidth := flags.String("repair-bandwidth", "0", "bytes per second for repair and drains in the whole cluster, such as 500MB (0: the setting, or by the node count)")
	flags.DurationVar(&config.UploadLifetime, "upload-lifetime", maintenance.DefaultUploadLifetime, "age at which an open multipart upload is aborted")
	flags.DurationVar(&config.ScrubInterval, "scrub-interval", maintenance.DefaultScrubInterval, "period in which a storage node verifies all its bytes; overrides the setting")
	return func() (err error) {
		for name, value := range map[string]time.Duration{
			"repair-delay": config.RepairDelay, "upload-lifetime": config.UploadLifetime, "scrub-interval": config.ScrubInterval,
		} {
			if value <= 0 {
				return usageErrorf("--%s is %v, expected a positive duration", name, value)
			}
		}
		if config.RepairBandwidth, err = humanize.ParseBytes(*bandwidth); err != nil {
			return usageErrorf("--repair-bandwidth is %q, expected a size such as 500MB", *bandwidth)
		}
		// Without a flag, the node follows the cluster's setting.
		if !flags.Changed("repair-delay") {
			config.RepairDelay = 0
		}
		if !flags.Changed("scrub-interval") {
			config.ScrubInterval = 0
		}
		return nil
	}
}
