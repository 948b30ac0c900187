package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
)

func newStopCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "ok-to-stop {NODE... | --rack NAME}",
		Short:   "Exit with 0 if every object stays readable and writes continue without these nodes",
		Example: "  mobula admin node ok-to-stop --rack east-07",
	}
	rack, asJSON := command.Flags().String("rack", "", "check all nodes of this rack"), addJSONFlag(command)
	command.Args = func(_ *cobra.Command, nodes []string) error { return checkNodeSelection(nodes, *rack) }
	command.RunE = runWithClient(func(in *invocation) error {
		check, err := in.client.CheckStop(in.ctx, api.NodeSelection{Nodes: in.arguments, Rack: *rack})
		if err != nil {
			return err
		}
		return printStopCheck(in, check, *asJSON, "OK to stop")
	})
	return command
}

func newMaintenanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "maintenance {--for DURATION | --end} [NODE... | --rack NAME]",
		Short: "Give nodes no new tasks or copies for a time, and do not repair theirs",
		Long: `Put nodes into maintenance if they are ok-to-stop, together with those that are in it already.
They then get no new tasks or copies, and are not repaired while they are down. --end alone applies to all nodes.`,
		Example: "  mobula admin node maintenance --for 2h --rack east-07\n  mobula admin node maintenance --end --rack east-07",
	}
	var request api.MaintenanceRequest
	flags, asJSON := command.Flags(), addJSONFlag(command)
	duration := flags.Duration("for", 0, "end the maintenance after this time, at most 168h")
	flags.BoolVar(&request.End, "end", false, "end the maintenance now")
	flags.StringVar(&request.Rack, "rack", "", "select all nodes of this rack")
	addRedundantYesFlag(command)
	command.MarkFlagsMutuallyExclusive("for", "end")
	command.MarkFlagsOneRequired("for", "end")
	command.Args = func(_ *cobra.Command, nodes []string) error {
		if request.End && len(nodes) == 0 && !flags.Changed("rack") {
			return nil
		}
		return checkNodeSelection(nodes, request.Rack)
	}
	command.RunE = runWithClient(func(in *invocation) error {
		request.Nodes, request.DurationSeconds = in.arguments, duration.Seconds()
		check, err := in.client.SetMaintenance(in.ctx, request)
		if err != nil {
			return err
		}
		if request.End {
			return printStopCheck(in, check, *asJSON, "Not in maintenance")
		}
		return printStopCheck(in, check, *asJSON, "In maintenance for "+duration.String())
	})
	return command
}

func checkNodeSelection(nodes []string, rack string) error {
	if (len(nodes) == 0) == (rack == "") {
		return usageErrorf("expected either NODE... or --rack")
	}
	return nil
}

func printStopCheck(in *invocation, check *api.StopCheck, asJSON bool, summary string) (err error) {
	if asJSON {
		err = printJSON(in.stdout, check)
	} else {
		for _, warning := range check.Warnings {
			fmt.Fprintln(in.stderr, "warning:", escapeText(warning))
		}
	}
	if len(check.Problems) > 0 {
		return errors.New("the nodes cannot stop: " + strings.Join(check.Problems, "; "))
	}
	if !asJSON {
		_, err = fmt.Fprintf(in.stdout, "%s: %s\n", summary, cmp.Or(escapeText(strings.Join(check.Nodes, ", ")), "all nodes"))
	}
	return err
}

// addRedundantYesFlag lets a command without a plan be called like those that have one.
func addRedundantYesFlag(command *cobra.Command) {
	command.Flags().Bool("yes", false, "accepted as by other commands; this one applies the change without it")
}
