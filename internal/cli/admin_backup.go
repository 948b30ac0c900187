package cli

import (
	"io"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/wait"

	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

const (
	// restoreCheckTimeout covers a scan of full shards, and the rebuilding of their replicas.
	restoreCheckTimeout = time.Hour
	// Storage nodes may still be starting, so objects count as unreadable only after unreadableTimeout.
	unreadableTimeout = 10 * time.Second
)

func newAdminBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "backup DIRECTORY", Short: "Save the metadata of the running cluster, as of one instant",
		Example: "  mobula admin backup /srv/backups/$(date +%FT%H)", Args: cobra.ExactArgs(1),
	}
	command.Long = command.Short + ".\n\nThe cluster retains the bytes that the backup lists, until a later backup replaces it,\n" +
		"'mobula admin release-backup' releases it, or the deleted bytes exceed --max-retained."
	var options client.BackupOptions
	command.Flags().Func("max-retained",
		"retain at most this `size` of deleted bytes (default: until a quarter of the present free space is left)",
		func(text string) error {
			options.MaxRetainedBytes = new(int64)
			return newSizeParser(options.MaxRetainedBytes)(text)
		})
	asJSON := addJSONFlag(command)
	command.RunE = runWithClient(func(in *invocation) error {
		backup, err := in.client.CreateBackup(in.ctx, in.arguments[0], options)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(in.stdout, backup)
		}
		_, err = fmt.Fprintf(in.stdout,
			"Saved %d Raft groups as of %s in %s.\nThe cluster retains up to %s of deleted bytes for backup %s.\n",
			len(backup.Groups), backup.Time.Format(time.RFC3339), in.arguments[0], formatBytes(backup.MaxRetainedBytes), backup.ID)
		return err
	})
	return command
}

func newAdminReleaseBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "release-backup [ID]", Short: "Delete the bytes that only a backup lists; without ID, those of all backups",
		Args: cobra.MaximumNArgs(1),
	}
	command.RunE = runWithClient(func(in *invocation) error {
		status, err := in.client.GetClusterStatus(in.ctx)
		if err != nil {
			return err
		}
		if status.Recovery == nil {
			return fmt.Errorf("the shards do not answer: %s", strings.Join(status.Problems, "; "))
		}
		backups := slices.DeleteFunc(status.Recovery.Backups, func(backup api.BackupStatus) bool {
			return len(in.arguments) > 0 && backup.ID != in.arguments[0]
		})
		if len(backups) == 0 && len(in.arguments) > 0 {
			return fmt.Errorf("the cluster retains no backup with ID %q; 'mobula admin status' lists them", in.arguments[0])
		}
		for _, backup := range backups {
			if err := in.client.ReleaseBackup(in.ctx, backup.ID); err != nil {
				return err
			}
			fmt.Fprintf(in.stdout, "Released backup %s, which retained %s.\n", backup.ID, formatBytes(backup.RetainedBytes))
		}
		return nil
	})
	return command
}

func printRecoveryStatus(output io.Writer, status *api.ClusterStatus) {
	if status.Recovery == nil {
		return
	}
	if count := status.Recovery.SuspendedKeyCount; count > 0 {
		fmt.Fprintf(output, "%d access keys are suspended since a recovery; see 'mobula admin key resume'\n\n", count)
	}
	if status.Recovery.SalvagePending {
		fmt.Fprint(output, "the writes that a recovery has undone await 'mobula admin salvage'\n\n")
	}
	for _, backup := range status.Recovery.Backups {
		fmt.Fprintf(output, "backup %s of %s: %s; retains %d deleted objects, %s of at most %s\n\n", backup.ID,
			formatTime(backup.Time),
			backup.State, backup.RetainedCount, formatBytes(backup.RetainedBytes), formatBytes(backup.MaxRetainedBytes))
	}
}

// isAwaitingSecondVoter reports whether group is on one disk, and a running replica is about to copy it.
func isAwaitingSecondVoter(group api.GroupStatus) bool {
	counts := map[string]int{}
	for _, replica := range group.Replicas {
		counts[replica.State]++
	}
	return counts[api.ReplicaVoter] < 2 && counts[api.ReplicaJoining] > 0
}

// waitForRestoreCheck returns the number of restored objects that have no copy.
func waitForRestoreCheck(in *invocation) (unreadableCount int64, err error) {
	ctx, cancel := context.WithTimeout(in.ctx, restoreCheckTimeout)
	defer cancel()
	for lastReadableTime, lastIntactTime := time.Now(), time.Now(); ; {
		status, err := in.client.GetClusterStatus(ctx)
		if err == nil && !slices.ContainsFunc(status.Groups, func(group api.GroupStatus) bool { return group.MetadataLost }) {
			lastIntactTime = time.Now()
		}
		switch {
		case isRefusal(err):
			return 0, err
		case err == nil && time.Since(lastIntactTime) > unreadableTimeout:
			return 0, fmt.Errorf("a group has stopped again: %s", strings.Join(status.Problems, "; "))
		case err != nil || status.Recovery == nil:
			lastReadableTime = time.Now()
		case status.Recovery.UnreadableCount == 0 && !status.Recovery.Checking && !slices.ContainsFunc(status.Groups, isAwaitingSecondVoter):
			return 0, nil
		case status.Recovery.UnreadableCount == 0:
			lastReadableTime = time.Now()
		case time.Since(lastReadableTime) > unreadableTimeout:
			return status.Recovery.UnreadableCount, nil
		}
		if err := wait.Sleep(ctx, salvagePollInterval); err != nil {
			return 0, err
		}
	}
}

// finishRestore fails unless every restored object is readable.
func finishRestore(in *invocation, skipsSalvage bool) error {
	fmt.Fprintln(in.stderr, "Checking that every restored object has its bytes. The check continues if this is interrupted; see 'mobula admin status'.")
	unreadableCount, err := waitForRestoreCheck(in)
	if err != nil {
		return fmt.Errorf("the metadata is restored, but its check has no result yet; see 'mobula admin status': %w", err)
	}
	if !skipsSalvage {
		salvageAfterRestore(in)
	}
	if unreadableCount > 0 {
		return fmt.Errorf("the metadata is restored, but %d of its objects are unreadable: their nodes are down, or the backup was no "+
			"longer complete; 'mobula admin fsck' lists them with 'intact copies: 0'", unreadableCount)
	}
	return nil
}

func newAdminRestoreCommand() *cobra.Command {
	var isDryRun, acceptDataLoss, skipsSalvage, isRestored bool
	command := newChangeCommand("restore [DIRECTORY]",
		"Continue after metadata was lost or rolled back, and delete nothing",
		"continue although replicas that may be intact do not answer",
		func(c *client.Client, ctx context.Context, directory string, request api.ChangeRequest) (*api.ChangePlan, error) {
			if request.AcceptDataLoss = acceptDataLoss; directory == "" {
				return c.RestoreMetadata(ctx, request)
			}
			// Only stopped groups change, so naming the backup is consent. Replacing a group that serves needs --yes.
			request.Apply = request.Apply || !isDryRun && !acceptDataLoss
			plan, err := c.RestoreBackup(ctx, directory, request)
			isRestored = err == nil && plan.Applied
			return plan, err
		})
	command.Long = command.Short + ".\n\nWith DIRECTORY, each group that has lost metadata continues at once from that backup, or from a replica\n" +
		"that is newer, and the objects that were written since are copied to s3://" + defaultSalvageBucket + "/lost+found/.\n" +
		"Without it, each continues from what its replicas have, which needs --yes."
	command.Flags().BoolVar(&skipsSalvage, "no-salvage", false,
		"leave the objects that are newer than the backup to 'mobula admin salvage'")
	command.PostRunE = runWithClient(func(in *invocation) error {
		if isRestored {
			return finishRestore(in, skipsSalvage)
		}
		return nil
	})
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "only print what would happen")
	command.Flags().BoolVar(&acceptDataLoss, "accept-data-loss", false,
		"with DIRECTORY and --yes, also return the groups that are intact to the backup; without DIRECTORY, end an interrupted rollback although objects stay unreachable")
	command.Args = cobra.MaximumNArgs(1)
	command.PreRunE = func(command *cobra.Command, arguments []string) error {
		switch {
		case isDryRun && command.Flags().Changed("yes"):
			return usageErrorf("--dry-run and --yes exclude each other")
		case len(arguments) == 1 && arguments[0] == "":
			return usageErrorf("DIRECTORY is empty, expected the path of a backup")
		}
		return nil
	}
	return command
}
