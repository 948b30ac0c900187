package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

func newAdminBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "backup DIRECTORY", Short: "Save the metadata of the running cluster, as of one instant",
		Example: "  mobula admin backup /srv/backups/$(date +%FT%H)", Args: cobra.ExactArgs(1),
	}
	asJSON := addJSONFlag(command)
	command.RunE = runWithClient(func(in *invocation) error {
		backup, err := in.client.BackUpMetadata(in.ctx, in.arguments[0])
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(in.stdout, backup)
		}
		_, err = fmt.Fprintf(in.stdout, "Saved %d Raft groups as of %s in %s.\n", len(backup.Groups), backup.Time.Format(time.RFC3339), in.arguments[0])
		return err
	})
	return command
}

func newAdminRestoreCommand() *cobra.Command {
	var isDryRun, acceptDataLoss, skipsSalvage, needsSalvage bool
	command := newChangeCommand("restore [DIRECTORY]", "Continue after metadata was lost or rolled back, and delete nothing",
		"continue although replicas that may be intact do not answer",
		func(c *client.Client, ctx context.Context, directory string, request api.ChangeRequest) (*api.ChangePlan, error) {
			if directory == "" {
				return c.RestoreMetadata(ctx, request)
			}
			// Only stopped groups change, so naming the backup is consent. Replacing a group that serves needs --yes.
			request.Apply, request.AcceptDataLoss = request.Apply || !isDryRun && !acceptDataLoss, acceptDataLoss
			plan, err := c.RestoreBackup(ctx, directory, request)
			needsSalvage = err == nil && plan.Applied && !skipsSalvage
			return plan, err
		})
	command.Long = command.Short + ".\n\nWith DIRECTORY, each group that has lost metadata continues at once from that backup, or from a replica\n" +
		"that is newer, and the objects that were written since are copied to s3://" + defaultSalvageBucket + "/lost+found/.\n" +
		"Without it, each continues from what its replicas have, which needs --yes."
	command.Flags().BoolVar(&skipsSalvage, "no-salvage", false, "leave the objects that are newer than the backup to 'mobula admin salvage'")
	command.PostRunE = runWithClient(func(in *invocation) error {
		if needsSalvage {
			salvageAfterRestore(in)
		}
		return nil
	})
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "only print what would happen")
	command.Flags().BoolVar(&acceptDataLoss, "accept-data-loss", false, "with DIRECTORY and --yes, also return the groups that are intact to the backup")
	command.Args = cobra.MaximumNArgs(1)
	command.PreRunE = func(command *cobra.Command, arguments []string) error {
		switch {
		case isDryRun && command.Flags().Changed("yes"):
			return usageErrorf("--dry-run and --yes exclude each other")
		case len(arguments) == 1 && arguments[0] == "":
			return usageErrorf("DIRECTORY is empty, expected the path of a backup")
		case acceptDataLoss && len(arguments) == 0:
			return usageErrorf("--accept-data-loss needs a DIRECTORY")
		}
		return nil
	}
	return command
}
