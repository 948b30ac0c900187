package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
)

func newAdminCommand() *cobra.Command {
	return newGroupCommand("admin", "Inspect the cluster and manage users",
		newCertificateCommand(),
		newAdminStatusCommand(),
		newAdminFsckCommand(), newAdminGCCommand(),
		newGroupCommand("user", "Manage users", newUserAddCommand(), newUserListCommand()),
	)
}

func newAdminStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the sites and nodes", Args: cobra.NoArgs}
	asJSON := addJSONFlag(command)
	command.RunE = runWithClient(func(in *invocation) error {
		status, err := in.client.GetClusterStatus(in.ctx)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(in.stdout, status)
		}
		if status.Warning != "" {
			fmt.Fprintln(in.stderr, "warning:", escapeText(status.Warning))
		}
		return printClusterStatus(in.stdout, status)
	})
	return command
}

func printClusterStatus(output io.Writer, status *api.ClusterStatus) error {
	table := newTable(output)
	printRow(table, "SITE", "WITNESS", "REACHABLE", "LIVE NODES")
	for _, site := range status.Sites {
		printRow(table, site.Name, formatYesNo(site.Witness), formatYesNo(site.Reachable), fmt.Sprintf("%d of %d", site.LiveNodeCount, site.NodeCount))
	}
	printRow(table)
	printRow(table, "NODE", "SITE", "ROLES", "STATE", "LIVE", "FREE", "COPIES", "TASKS")
	for _, node := range status.Nodes {
		storage := []any{"-", "-", "-"}
		if node.CapacityBytes > 0 {
			storage = []any{formatBytes(int64(node.FreeBytes)), node.CopyCount, node.RunningTaskCount}
		}
		printRow(table, append([]any{node.Name, node.Site, strings.Join(node.Roles, ","), node.State, formatYesNo(node.Live)}, storage...)...)
	}
	return table.Flush()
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
		if *asJSON {
			return printJSON(in.stdout, credentials)
		}
		_, err = fmt.Fprintf(in.stdout, "export AWS_ACCESS_KEY_ID=%s\nexport AWS_SECRET_ACCESS_KEY=%s\n", credentials.AccessKey, credentials.SecretKey)
		return err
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
