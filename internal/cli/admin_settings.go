package cli

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
)

func newSettingsCommand() *cobra.Command {
	list := newListingCommand(
		&cobra.Command{
			Use:     "ls",
			Short:   "List the cluster's settings",
			Example: "  mobula admin settings ls",
			Args:    cobra.NoArgs,
		},
		func(in *invocation) ([]api.Setting, error) { return in.client.ListSettings(in.ctx) },
		[]any{"NAME", "VALUE", "DEFAULT", "DESCRIPTION"},
		func(setting api.Setting) []any {
			return []any{setting.Name, cmp.Or(setting.Value, "-"), cmp.Or(setting.Default, "-"), setting.Description}
		},
	)
	set := &cobra.Command{
		Use:     "set NAME=VALUE",
		Short:   "Change a setting on all nodes; an empty VALUE unsets it",
		Example: "  mobula admin settings set default-image=base",
		Args: cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, arguments []string) error {
			if strings.IndexByte(arguments[0], '=') < 1 {
				return usageErrorf("%q is not NAME=VALUE", arguments[0])
			}
			return nil
		}),
		RunE: runWithClient(func(in *invocation) error {
			name, value, _ := strings.Cut(in.arguments[0], "=")
			setting, err := in.client.SetSetting(in.ctx, name, value)
			if err == nil {
				_, err = fmt.Fprintf(in.stdout, "%s=%s\n", setting.Name, setting.Value)
			}
			return err
		}),
	}
	return newGroupCommand("settings", "Show and change the cluster's settings", list, set)
}
