package cli

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

func newImageCommand() *cobra.Command {
	remove := &cobra.Command{
		Use:     "rm NAME[@sha256:DIGEST]",
		Short:   "Remove an image with all its versions, or one version; jobs keep what they have pinned",
		Example: "  mobula image rm qc",
		Args:    cobra.ExactArgs(1),
		RunE:    runWithClient(func(in *invocation) error { return in.client.RemoveImage(in.ctx, in.arguments[0]) }),
	}
	list := newListingCommand(
		&cobra.Command{
			Use:     "ls",
			Short:   "List the images that you can run",
			Example: "  mobula image ls --json",
			Args:    cobra.NoArgs,
		},
		func(in *invocation) ([]api.Image, error) { return in.client.ListImages(in.ctx) },
		[]any{"IMAGE", "CURRENT", "DEFAULT", "SIZE", "ADDED", "SHARED WITH"},
		func(image api.Image) []any {
			return []any{
				image.Reference, formatYesNo(image.IsCurrent), formatYesNo(image.IsDefault), formatBytes(image.Size),
				image.AddedAt.Local().Format(time.DateTime), strings.Join(slices.Concat(image.Users, image.Groups), ","),
			}
		},
	)
	return newGroupCommand("image", "Manage the software that jobs run",
		newImageAddCommand(), list, remove, newImageShareCommand())
}

func newImageAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME {SOURCE | --prefix DIRECTORY [--base IMAGE]}",
		Short: "Store an image, and print NAME@sha256:DIGEST",
		Long: `Store an image and move NAME to it. SOURCE is an OCI archive or layout, a 'docker save' file,
a root file system (directory or tar), or docker://REFERENCE. Temporary files go to $TMPDIR.`,
		Example: `  mobula image add qc --prefix ~/miniforge3/envs/qc
  mobula image add samtools samtools.tar`,
	}
	var source client.ImageSource
	flags := command.Flags()
	flags.StringVar(&source.Prefix, "prefix", "",
		"add the conda environment or other installation in `DIRECTORY`, at its own absolute path, with its bin first on PATH")
	flags.BoolVar(&source.SkipsActivation, "no-activation", false, "run no activation script of a conda environment, and leave out its variables")
	flags.StringVar(&source.Base, "base", "", "add --prefix to `IMAGE`, or to host (default: the cluster's default image)")
	flags.StringVar(&source.Platform, "platform", "",
		"expect a container image for `linux/ARCHITECTURE` (default: this machine's on Linux, otherwise amd64)")
	asJSON := addJSONFlag(command)
	command.Args = func(_ *cobra.Command, arguments []string) error {
		switch {
		case source.Prefix == "" && len(arguments) != 2, source.Prefix != "" && len(arguments) != 1:
			return usageErrorf("expected NAME, and either SOURCE or --prefix")
		case source.Prefix == "" && source.Base != "":
			return usageErrorf("--base requires --prefix")
		case source.Prefix != "" && source.Platform != "":
			return usageErrorf("--platform requires a SOURCE")
		}
		return nil
	}
	command.RunE = runWithClient(func(in *invocation) error {
		if source.Prefix == "" {
			source.Location = in.arguments[1]
		}
		source.OnWarning = func(message string) { fmt.Fprintln(in.stderr, "warning:", message) }
		image, err := in.client.AddImage(in.ctx, in.arguments[0], source)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(in.stdout, image)
		}
		_, err = fmt.Fprintln(in.stdout, image.Reference)
		return err
	})
	return command
}

func newImageShareCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "share NAME {--user NAME | --group NAME}",
		Short:   "Let others run all versions of an image, as OWNER/NAME",
		Example: "  mobula image share qc --group lab\n  mobula image share qc --user bob --revoke",
		Args:    cobra.ExactArgs(1),
	}
	var share api.ImageShare
	command.Flags().StringVar(&share.User, "user", "", "share with the user `NAME`")
	command.Flags().StringVar(&share.Group, "group", "", "share with the members of the group `NAME`")
	revokes := command.Flags().Bool("revoke", false, "end the share; submitted jobs continue")
	command.MarkFlagsMutuallyExclusive("user", "group")
	command.MarkFlagsOneRequired("user", "group")
	command.RunE = runWithClient(func(in *invocation) error {
		if share.Name = in.arguments[0]; *revokes {
			return in.client.UnshareImage(in.ctx, share)
		}
		return in.client.ShareImage(in.ctx, share)
	})
	return command
}
