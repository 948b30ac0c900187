package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/client"
)

func newVersioningCommand() *cobra.Command {
	newSetCommand := func(name, summary string, state client.Versioning) *cobra.Command {
		command := newBucketCommand(name, summary, func(c *client.Client, ctx context.Context, bucket string) error {
			return c.SetVersioning(ctx, bucket, state)
		})
		command.Example = "  mobula versioning " + name + " s3://runs"
		return command
	}
	status := &cobra.Command{
		Use:               "status s3://BUCKET",
		Short:             `Print "enabled", "suspended" or "off"`,
		Example:           "  mobula versioning status s3://runs",
		Args:              validateURLs(cobra.ExactArgs(1), parseBucketURL),
		ValidArgsFunction: completeURL,
		RunE: runWithClient(func(in *invocation) error {
			state, err := in.client.GetVersioning(in.ctx, in.getNames()[0].bucket)
			if err == nil {
				_, err = fmt.Fprintln(in.stdout, cmp.Or(strings.ToLower(string(state)), "off"))
			}
			return prefixError(in.arguments[0], err)
		}),
	}
	return newGroupCommand("versioning", "Keep the versions that a bucket's writes and deletes replace",
		newSetCommand("enable", "Keep every overwritten or deleted version", client.VersioningEnabled),
		newSetCommand("suspend", "Stop making versions, and keep the existing ones", client.VersioningSuspended),
		status)
}

func listVersions(in *invocation, prefix objectName, recursive bool, visit func(listEntry) error) error {
	for version, err := range in.client.ListVersions(in.ctx, prefix.bucket, newListOptions(prefix, recursive)) {
		if err != nil {
			return fmt.Errorf("%s: %w", prefix, err)
		}
		entry := listEntry{
			URL: client.FormatURL(prefix.bucket, version.Key), Key: version.Key, ETag: version.ETag, ModifiedAt: version.ModifiedAt, VersionID: version.VersionID,
		}
		switch {
		case version.IsDeleteMarker:
			entry.State = "delete-marker"
		case version.IsLatest:
			entry.State, entry.Size = "current", &version.Size
		case !version.IsPrefix:
			entry.State, entry.Size = "noncurrent", &version.Size
		}
		if err := visit(entry); err != nil {
			return err
		}
	}
	return nil
}
