package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/client"
)

func newMakeBucketCommand() *cobra.Command {
	return newBucketCommand("mb", "Create a bucket", (*client.Client).CreateBucket)
}

func newRemoveBucketCommand() *cobra.Command {
	return newBucketCommand("rb", "Delete an empty bucket", (*client.Client).DeleteBucket)
}

func newBucketCommand(name, summary string, change func(*client.Client, context.Context, string) error) *cobra.Command {
	return &cobra.Command{
		Use:               name + " s3://BUCKET",
		Short:             summary,
		Example:           "  mobula " + name + " s3://runs",
		Args:              validateURLs(cobra.ExactArgs(1), parseBucketURL),
		ValidArgsFunction: completeURL,
		RunE: runWithClient(func(in *invocation) error {
			return prefixError(in.arguments[0], change(in.client, in.ctx, in.getNames()[0].bucket))
		}),
	}
}

func parseBucketURL(text string) (objectName, error) {
	name, err := parseURL(text)
	if err == nil && name.key != "" {
		err = usageErrorf("%q has a key; expected s3://BUCKET", text)
	}
	return name, err
}
