// Package cli implements the commands, one file each.
package cli

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"
)

// Run executes the command line and returns the exit status.
func Run(arguments []string) int {
	root := &cobra.Command{Use: "mobula", SilenceUsage: true, SilenceErrors: true}
	root.SetArgs(arguments)
	if err := root.Execute(); err != nil {
		fmt.Fprintln(os.Stderr, "mobula:", err)
		return 1
	}
	return 0
}
