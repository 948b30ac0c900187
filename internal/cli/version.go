package cli

import (
	"cmp"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/internal/version"
)

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{Use: "version", Short: "Print the version of this executable", Args: cobra.NoArgs}
	asJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		build := version.GetBuild()
		if *asJSON {
			return printJSON(command.OutOrStdout(), build)
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "mobula %s (commit %.12s, %s, %s)\n", build.Version, cmp.Or(build.Commit, "unknown"), build.GoVersion, build.Platform)
		return err
	}
	return command
}
