package cli

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

func newJobSubmitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "submit [flags] INPUT...",
		Short:   "Start a job and print its ID",
		Long:    "Start a job, and print its ID once the inputs are pinned.\n\n" + inputHelp,
		Example: "  id=$(mobula job submit --map 'zcat | wc -l' --output s3://results/counts/ s3://runs/2027/)\n  mobula job wait $id",
	}
	flags := addJobFlags(command)
	command.RunE = runWithClient(func(in *invocation) error {
		return submitJob(in, flags, func(id string) error { return printJobID(in, id, *flags.asJSON) })
	})
	return command
}

func printJobID(in *invocation, id string, asJSON bool) error {
	if asJSON {
		return printJSON(in.stdout, api.JobReference{ID: id})
	}
	_, err := fmt.Fprintln(in.stdout, id)
	return err
}

// submitJob starts the job and calls onStart, or prints its dry run.
func submitJob(in *invocation, flags *jobFlags, onStart func(id string) error) (err error) {
	spec := &flags.spec
	spec.Inputs = in.arguments
	for _, path := range flags.inputLists {
		urls, err := readInputList(in, path)
		if err != nil {
			return err
		}
		spec.LiteralInputs = append(spec.LiteralInputs, urls...)
	}
	if err := flags.tasks.readInto(in, spec); err != nil {
		return err
	}
	if spec.Assets, err = resolveAssets(in, *flags.assets, flags.dryRun); err != nil {
		return err
	}
	if flags.dryRun {
		if err := checkTitleInLocalScripts(spec, *flags.assets); err != nil {
			return err
		}
		return printDryRun(in, spec, *flags.asJSON)
	}
	token := cmp.Or(flags.token, rand.Text())
	id, err := in.client.SubmitJobWithToken(in.ctx, spec, token)
	if err != nil && (client.IsTransient(err) || in.ctx.Err() != nil) {
		return fmt.Errorf("%w\nThe job may have started. Repeat the command with --token %s to start it at most once", err, token)
	} else if err != nil {
		return err
	}
	return onStart(id)
}

func printDryRun(in *invocation, spec *api.JobSpec, asJSON bool) error {
	if len(spec.Phases) == 0 {
		// The inputs do not depend on the phases, but a valid spec has one.
		spec.Phases = []api.Phase{{Type: api.Map, Command: "cat"}}
	}
	plan, err := in.client.DryRunJob(in.ctx, spec)
	if err != nil {
		return err
	}
	if asJSON {
		return printJSON(in.stdout, plan)
	}
	output := bufio.NewWriter(in.stdout)
	fmt.Fprintf(output, "inputs   %d\nbytes    %d (%s)\nmissing  %d\n", plan.InputCount, plan.InputBytes, formatBytes(plan.InputBytes), len(plan.Missing))
	for _, url := range plan.Missing {
		fmt.Fprintln(output, "  "+escapeText(url))
	}
	if plan.Image != "" {
		fmt.Fprintf(output, "image    %s\n", plan.Image)
	}
	if plan.HiddenCount > 0 {
		fmt.Fprintf(output, "hidden   %d\n", plan.HiddenCount)
	}
	return output.Flush()
}
