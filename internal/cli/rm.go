package cli

import (
	"cmp"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/client"
)

// deleteConcurrency is the number of pages of keys whose deletion is in flight.
const deleteConcurrency = 4

func newRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "rm [-r] s3://BUCKET/KEY...",
		Short:             "Delete objects",
		Long:              "Delete objects. With -r, delete KEY and every key that starts with KEY/.\nDeleting an absent key succeeds.",
		Example:           "  mobula rm s3://runs/2027/a.vcf\n  mobula rm -r s3://runs/scratch/",
		ValidArgsFunction: completeURL,
	}
	recursive := command.Flags().BoolP("recursive", "r", false, "delete everything under each prefix")
	command.Args = validateURLs(cobra.MinimumNArgs(1), func(text string) (objectName, error) {
		name, err := parseURL(text)
		if err == nil && name.isPrefix() && !*recursive {
			err = usageErrorf("%s is a prefix; use -r to delete everything under it", name)
		}
		return name, err
	})
	command.RunE = runWithClient(func(in *invocation) error {
		progress := newProgressBar(in.stderr, humanize.Comma)
		defer progress.close()
		for _, name := range in.getNames() {
			var err error
			if !name.isPrefix() {
				err = in.client.DeleteObject(in.ctx, name.bucket, name.key)
			}
			if err == nil && *recursive {
				err = deletePrefix(in, name.asPrefix(), progress)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
		return nil
	})
	return command
}

// deletePrefix lists the next page while earlier pages are being deleted.
func deletePrefix(in *invocation, prefix objectName, progress *progressBar) error {
	group, ctx := errgroup.WithContext(in.ctx)
	group.SetLimit(deleteConcurrency)
	for token := ""; ; {
		entries, nextToken, err := in.client.ListPage(ctx, prefix.bucket, client.ListOptions{Prefix: prefix.key}, token)
		keys := make([]string, len(entries))
		for index, entry := range entries {
			keys[index] = entry.Key
		}
		group.Go(func() error {
			defer progress.addProgress(int64(len(keys)))
			return in.client.DeleteObjects(ctx, prefix.bucket, keys)
		})
		if token = nextToken; token == "" {
			return cmp.Or(group.Wait(), err)
		}
	}
}
