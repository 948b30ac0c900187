package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/pki"
)

func newKeyIssueCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "issue --dir DIRECTORY", Short: "Print an administrator's key for 24 hours, which control.key signs",
		Args: cobra.NoArgs,
		Long: "Print an administrator's key for 24 hours. It needs no running node, and works while the metadata is lost.\n" +
			"It cannot be revoked. Use it for a recovery, and to add a lasting key with 'mobula admin key add'.",
		Example: "  eval \"$(mobula admin key issue --dir /etc/mobula)\"",
	}
	directory := command.Flags().String("dir", "", "directory with control.crt and control.key")
	asJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := requireFlags(command, "dir"); err != nil {
			return err
		}
		issuer, err := pki.LoadKeyIssuer(*directory)
		if err != nil {
			return err
		}
		id, secret, err := issuer.IssueKey(time.Now())
		if err != nil {
			return err
		}
		return printCredentials(&invocation{stdout: command.OutOrStdout()},
			&api.UserCredentials{AccessKey: id, SecretKey: secret}, *asJSON)
	}
	return command
}

func newKeyResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "resume (ACCESS_KEY | --user USER | --all)", Short: "Resume the keys that a recovery has suspended",
		Args:    cobra.MaximumNArgs(1),
		Example: "  mobula admin key ls --suspended\n  mobula admin key resume --all",
	}
	var selection api.KeySelection
	command.Flags().StringVar(&selection.User, "user", "", "resume the keys of this user")
	command.Flags().BoolVar(&selection.All, "all", false,
		"resume every key; first repeat the revocations that the recovery has undone")
	command.MarkFlagsMutuallyExclusive("user", "all")
	command.RunE = runWithClient(func(in *invocation) error {
		if selection.AccessKey = in.getOptionalArgument(); (selection.AccessKey != "") == (selection.All ||
			selection.User != "") {
			return usageErrorf("expected one of ACCESS_KEY, --user and --all")
		}
		return in.client.ResumeAccessKeys(in.ctx, selection)
	})
	return command
}

func formatKeyRow(key api.AccessKey) []any {
	created := "with the cluster"
	if !key.CreatedAt.IsZero() {
		created = formatTime(key.CreatedAt)
	}
	if key.ReadOnly {
		created += " (read-only)"
	}
	if key.Suspended {
		created = fmt.Sprint(created, " (suspended)")
	}
	return []any{key.AccessKey, key.User, created}
}
