package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
)

// newListingCommand completes command with --json and a function that prints what list returns.
func newListingCommand[Item any](command *cobra.Command, list func(*invocation) ([]Item, error), header []any, formatRow func(Item) []any) *cobra.Command {
	asJSON := addJSONFlag(command)
	command.RunE = runWithClient(func(in *invocation) error {
		items, err := list(in)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSONLines(in.stdout, items)
		}
		table := newTable(in.stdout)
		printRow(table, header...)
		for _, item := range items {
			printRow(table, formatRow(item)...)
		}
		return table.Flush()
	})
	return command
}

// getOptionalArgument returns the first argument, or "".
func (in *invocation) getOptionalArgument() string {
	if len(in.arguments) == 0 {
		return ""
	}
	return in.arguments[0]
}

func printCredentials(in *invocation, credentials *api.UserCredentials, asJSON bool) error {
	if asJSON {
		return printJSON(in.stdout, credentials)
	}
	_, err := fmt.Fprint(in.stdout, formatKeyExports(credentials.AccessKey, credentials.SecretKey))
	return err
}

// formatKeyExports returns the shell commands that select an access key.
func formatKeyExports(accessKey, secretKey string) string {
	return fmt.Sprintf("export AWS_ACCESS_KEY_ID=%s\nexport AWS_SECRET_ACCESS_KEY=%s\n", accessKey, secretKey)
}

func newUserRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "rm NAME",
		Short:   "Delete a user with their keys and grants, and fail their running jobs",
		Long:    "Delete a user with their keys and grants, and fail their running jobs.\nNo object is deleted: a user who owns buckets or images is refused without --transfer-to.",
		Example: "  mobula admin user rm alice --transfer-to bob",
		Args:    cobra.ExactArgs(1),
	}
	newOwner := command.Flags().String("transfer-to", "", "make `USER` the owner of the user's buckets and images")
	command.RunE = runWithClient(func(in *invocation) error {
		err := in.client.DeleteUser(in.ctx, in.arguments[0], *newOwner)
		if err != nil && strings.Contains(err.Error(), "still owns ") {
			return fmt.Errorf("%w with --transfer-to", err)
		}
		return err
	})
	return command
}

func newKeyCommand() *cobra.Command {
	add := &cobra.Command{
		Use:     "add [USER]",
		Short:   "Create another access key, by default your own, and print it once",
		Example: "  mobula admin key add > new.env && . ./new.env && mobula admin key revoke OLD_KEY",
		Args:    cobra.MaximumNArgs(1),
	}
	asJSON := addJSONFlag(add)
	isReadOnly := add.Flags().Bool("read-only", false, "the key changes nothing: no objects, keys, grants, images or jobs")
	add.RunE = runWithClient(func(in *invocation) error {
		addKey := in.client.AddAccessKey
		if *isReadOnly {
			addKey = in.client.AddReadOnlyKey
		}
		credentials, err := addKey(in.ctx, in.getOptionalArgument())
		if err != nil {
			return err
		}
		return printCredentials(in, credentials, *asJSON)
	})
	var onlySuspended bool
	list := newListingCommand(
		&cobra.Command{Use: "ls [USER]", Short: "List access keys, by default your own", Example: "  mobula admin key ls alice", Args: cobra.MaximumNArgs(1)},
		func(in *invocation) ([]api.AccessKey, error) {
			if onlySuspended && len(in.arguments) == 0 {
				return in.client.ListSuspendedKeys(in.ctx)
			}
			keys, err := in.client.ListAccessKeys(in.ctx, in.getOptionalArgument())
			return slices.DeleteFunc(keys, func(key api.AccessKey) bool { return onlySuspended && !key.Suspended }), err
		},
		[]any{"ACCESS KEY", "USER", "CREATED"}, formatKeyRow)
	list.Flags().BoolVar(&onlySuspended, "suspended", false, "list the keys that a recovery has suspended; without USER, of all users")
	return newGroupCommand("key", "Rotate and revoke access keys; every user may manage their own",
		add, list, newKeyRevokeCommand(), newKeyIssueCommand(), newKeyResumeCommand())
}

func newUserGroupCommand() *cobra.Command {
	add := &cobra.Command{
		Use:     "add GROUP [USER...]",
		Short:   "Create a group if necessary, and add users to it",
		Example: "  mobula admin group add oncology alice bob",
		Args:    cobra.MinimumNArgs(1),
		RunE: runWithClient(func(in *invocation) error {
			err := in.client.CreateGroup(in.ctx, in.arguments[0])
			for users := in.arguments[1:]; err == nil && len(users) > 0; users = users[1:] {
				err = in.client.AddGroupMember(in.ctx, in.arguments[0], users[0])
			}
			return err
		}),
	}
	remove := &cobra.Command{
		Use:     "rm GROUP (USER... | --all)",
		Short:   "Remove users from a group, or delete the group and its grants",
		Example: "  mobula admin group rm oncology bob\n  mobula admin group rm oncology --all",
		Args:    cobra.MinimumNArgs(1),
	}
	isWhole := remove.Flags().Bool("all", false, "delete the group and its grants")
	remove.RunE = runWithClient(func(in *invocation) (err error) {
		if *isWhole == (len(in.arguments) > 1) {
			return usageErrorf("expected either users to remove, or --all")
		}
		if *isWhole {
			return in.client.DeleteGroup(in.ctx, in.arguments[0])
		}
		for users := in.arguments[1:]; err == nil && len(users) > 0; users = users[1:] {
			err = in.client.RemoveGroupMember(in.ctx, in.arguments[0], users[0])
		}
		return err
	})
	list := newListingCommand(
		&cobra.Command{Use: "ls", Short: "List groups and their members", Example: "  mobula admin group ls --json", Args: cobra.NoArgs},
		func(in *invocation) ([]api.Group, error) { return in.client.ListGroups(in.ctx) },
		[]any{"GROUP", "MEMBERS"},
		func(group api.Group) []any { return []any{group.Name, strings.Join(group.Members, ",")} })
	return newGroupCommand("group", "Manage groups of users", add, list, remove)
}

// newGrantChangeCommand completes a command whose argument and flags select a grant.
func newGrantChangeCommand(command *cobra.Command, change func(*invocation, api.Grant) error) *cobra.Command {
	var grant api.Grant
	command.Args, command.ValidArgsFunction = validateURLs(cobra.ExactArgs(1), parseURL), completeURL
	command.Flags().StringVar(&grant.User, "user", "", "the grantee is `USER`")
	command.Flags().StringVar(&grant.Group, "group", "", "the grantee is `GROUP`")
	command.RunE = runWithClient(func(in *invocation) error {
		if (grant.User == "") == (grant.Group == "") {
			return usageErrorf("expected exactly one of --user and --group")
		}
		name := in.getNames()[0]
		grant.Bucket, grant.Prefix = name.bucket, name.key
		return change(in, grant)
	})
	return command
}

func newGrantCommand() *cobra.Command {
	add := &cobra.Command{
		Use:     "add s3://BUCKET[/PREFIX/] (--user USER | --group GROUP) [--write]",
		Short:   "Let a user or a group read, or read and write, a bucket or prefix",
		Example: "  mobula admin grant add s3://runs --group oncology\n  mobula admin grant add s3://runs/2027/ --user bob --write",
	}
	mayWrite := add.Flags().Bool("write", false, "also permit writes and deletes")
	newGrantChangeCommand(add, func(in *invocation, grant api.Grant) error {
		if grant.Permission = api.PermissionRead; *mayWrite {
			grant.Permission = api.PermissionWrite
		}
		return in.client.PutGrant(in.ctx, grant)
	})
	remove := newGrantChangeCommand(&cobra.Command{
		Use:     "rm s3://BUCKET[/PREFIX/] (--user USER | --group GROUP)",
		Short:   "Delete the grant on exactly this bucket or prefix",
		Example: "  mobula admin grant rm s3://runs/2027/ --user bob",
	}, func(in *invocation, grant api.Grant) error { return in.client.DeleteGrant(in.ctx, grant) })
	list := newListingCommand(
		&cobra.Command{
			Use: "ls [s3://BUCKET]", Short: "List the grants that you manage or hold", Example: "  mobula admin grant ls s3://runs",
			Args: validateURLs(cobra.MaximumNArgs(1), parseURL), ValidArgsFunction: completeURL,
		},
		func(in *invocation) ([]api.Grant, error) {
			names := append(in.getNames(), objectName{})
			return in.client.ListGrants(in.ctx, names[0].bucket)
		},
		[]any{"LOCATION", "GRANTEE", "PERMISSION"},
		func(grant api.Grant) []any {
			grantee := "user " + grant.User
			if grant.Group != "" {
				grantee = "group " + grant.Group
			}
			return []any{objectName{grant.Bucket, grant.Prefix}, grantee, grant.Permission}
		})
	return newGroupCommand("grant", "Share buckets and prefixes; a bucket's owner may manage its grants", add, list, remove)
}
