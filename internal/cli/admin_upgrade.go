package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
)

func newAdminUpgradeCommand() *cobra.Command {
	status := newUpgradeCommand("status", "Show the active version, and the nodes that lack the newest one",
		func(in *invocation) (*api.UpgradeStatus, error) { return in.client.GetUpgradeStatus(in.ctx) })
	var request api.FinalizeRequest
	finalize := newUpgradeCommand("finalize", "Activate the new version; no node can go back afterwards",
		func(in *invocation) (*api.UpgradeStatus, error) { return in.client.FinalizeUpgrade(in.ctx, request) })
	finalize.Flags().BoolVar(&request.Force, "force", false, "do not wait for the nodes that are down")
	addRedundantYesFlag(finalize)
	return newGroupCommand("upgrade", "Follow and end a rolling upgrade", status, finalize)
}

func newUpgradeCommand(name, summary string, call func(*invocation) (*api.UpgradeStatus, error)) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Example: "  mobula admin upgrade " + name, Args: cobra.NoArgs}
	asJSON := addJSONFlag(command)
	command.RunE = runWithClient(func(in *invocation) error {
		status, err := call(in)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(in.stdout, status)
		}
		fmt.Fprintf(in.stdout, "Version %d is active.\n", status.ActiveVersion)
		if len(status.PendingNodes) > 0 {
			_, err = fmt.Fprintf(in.stdout, "%d nodes lack version %d: %s\n",
				len(status.PendingNodes), status.TargetVersion, escapeText(strings.Join(status.PendingNodes, ", ")))
		} else if status.TargetVersion > status.ActiveVersion {
			_, err = fmt.Fprintf(in.stdout, "All nodes have version %d. Run 'mobula admin upgrade finalize'.\n", status.TargetVersion)
		}
		return err
	})
	return command
}
