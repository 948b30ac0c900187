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
			"Use it for a recovery, and to add a lasting key with 'mobula admin key add'.",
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
		Use: "resume (ACCESS_KEY... | --user USER | --all)", Short: "Resume the keys that a recovery has suspended",
		Long: "Resume the keys that a recovery has suspended. If it may have undone revocations, --all and --user are refused:\n" +
			"repeat the revocations of grants and memberships, and name the keys that were not revoked.",
		Args: cobra.ArbitraryArgs,
		Example: "  mobula admin key resume --all\n  mobula admin key ls --suspended\n" +
			"  mobula admin key resume MBQ4ZK7T2W5XH3JD6NRA MB7XN2RC5KDW4TJ6HQ3Z",
	}
	var selection api.KeySelection
	command.Flags().StringVar(&selection.User, "user", "", "resume the keys of this user")
	command.Flags().BoolVar(&selection.All, "all", false, "resume every key")
	command.MarkFlagsMutuallyExclusive("user", "all")
	command.RunE = runWithClient(func(in *invocation) error {
		isBulk := selection.All || selection.User != ""
		if isBulk == (len(in.arguments) > 0) {
			return usageErrorf("expected one of ACCESS_KEY, --user and --all")
		}
		if isBulk {
			return in.client.ResumeAccessKeys(in.ctx, selection)
		}
		for index, key := range in.arguments {
			if err := in.client.ResumeAccessKeys(in.ctx, api.KeySelection{AccessKey: key}); err != nil {
				return fmt.Errorf("resume %q, after %d of %d keys: %w", key, index, len(in.arguments), err)
			}
		}
		return nil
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
