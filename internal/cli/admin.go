package cli

import (
	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
)

func newAdminCommand() *cobra.Command {
	return newGroupCommand("admin", "Inspect the cluster and manage users",
		newCertificateCommand(),
		newAdminStatusCommand(), newAdminNodeCommand(), newAdminSiteCommand(), newAdminBucketCommand(),
		newAdminUpgradeCommand(),
		newAdminFsckCommand(), newAdminGCCommand(), newAdminAuditCommand(), newAdminCPUCommand(),
		newAdminBackupCommand(), newAdminReleaseBackupCommand(), newAdminRestoreCommand(), newAdminSalvageCommand(),
		newGroupCommand("user", "Manage users", newUserAddCommand(), newUserListCommand(), newUserRemoveCommand()),
		newKeyCommand(), newUserGroupCommand(), newGrantCommand(), newQuotaCommand(), newSettingsCommand(),
	)
}

func formatYesNo(value bool) string {
	if value {
		return "yes"
	}
	return "no"
}

func newUserAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "add NAME",
		Short:   "Create a user and print the access key, which is shown only once",
		Example: "  mobula admin user add alice > alice.env",
		Args:    cobra.ExactArgs(1),
	}
	administrator := command.Flags().Bool("admin", false, "make the user an administrator")
	asJSON := addJSONFlag(command)
	command.RunE = runWithClient(func(in *invocation) error {
		credentials, err := in.client.CreateUser(in.ctx, api.User{Name: in.arguments[0], Administrator: *administrator})
		if err != nil {
			return err
		}
		return printCredentials(in, credentials, *asJSON)
	})
	return command
}

func newUserListCommand() *cobra.Command {
	command := &cobra.Command{Use: "ls", Short: "List users", Args: cobra.NoArgs}
	asJSON := addJSONFlag(command)
	command.RunE = runWithClient(func(in *invocation) error {
		users, err := in.client.ListUsers(in.ctx)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSONLines(in.stdout, users)
		}
		table := newTable(in.stdout)
		printRow(table, "NAME", "ADMINISTRATOR")
		for _, user := range users {
			printRow(table, user.Name, formatYesNo(user.Administrator))
		}
		return table.Flush()
	})
	return command
}
