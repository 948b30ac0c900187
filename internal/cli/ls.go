package cli

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/glob"
)

// listEntry is one line of ls. A bucket or a common prefix has no size.
type listEntry struct {
	URL        string    `json:"url"`
	Key        string    `json:"key,omitempty"`
	Size       *int64    `json:"size,omitempty"`
	ETag       string    `json:"etag,omitempty"`
	ModifiedAt time.Time `json:"modified_at,omitzero"`
	// These are set with --versions only. State is "current", "noncurrent" or "delete-marker".
	VersionID string `json:"version_id,omitempty"`
	State     string `json:"state,omitempty"`
}

func newListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "ls [s3://BUCKET/PREFIX]",
		Short:             "List buckets, or the keys that start with a prefix or match a glob",
		Example:           "  mobula ls\n  mobula ls s3://runs/2027/\n  mobula ls 's3://runs/**/*.vcf'\n  mobula ls -r --json s3://runs/ | jq -r .url",
		Args:              validateURLs(cobra.MaximumNArgs(1), parseURL),
		ValidArgsFunction: completeURL,
	}
	recursive := command.Flags().BoolP("recursive", "r", false, `list every key instead of grouping keys at "/"`)
	versions := command.Flags().Bool("versions", false, "list every version and delete marker, newest first")
	asJSON := addJSONFlag(command)
	command.RunE = runWithClient(func(in *invocation) error {
		output := bufio.NewWriter(in.stdout)
		printEntry := func(entry listEntry) error {
			if *asJSON {
				return printJSON(output, entry)
			}
			return printListEntry(output, entry)
		}
		list := listObjects
		if *versions {
			list = listVersions
		}
		var err error
		switch names := in.getNames(); {
		case len(in.arguments) == 0 && *versions:
			err = usageErrorf("--versions requires s3://BUCKET/PREFIX")
		case len(in.arguments) == 0:
			err = listBuckets(in, printEntry)
		case glob.IsPattern(names[0].key):
			err = listMatches(in, names[0], *recursive, list, printEntry)
		default:
			err = list(in, names[0], *recursive, printEntry)
		}
		return cmp.Or(err, output.Flush())
	})
	return command
}

func listBuckets(in *invocation, visit func(listEntry) error) error {
	buckets, err := in.client.ListBuckets(in.ctx)
	for _, bucket := range buckets {
		err = cmp.Or(err, visit(listEntry{URL: client.FormatURL(bucket.Name, ""), ModifiedAt: bucket.CreatedAt}))
	}
	return err
}

func newListOptions(prefix objectName, recursive bool) client.ListOptions {
	if recursive {
		return client.ListOptions{Prefix: prefix.key}
	}
	return client.ListOptions{Prefix: prefix.key, Delimiter: "/"}
}

func listObjects(in *invocation, prefix objectName, recursive bool, visit func(listEntry) error) error {
	for object, err := range in.client.ListObjects(in.ctx, prefix.bucket, newListOptions(prefix, recursive)) {
		if err != nil {
			return fmt.Errorf("%s: %w", prefix, err)
		}
		entry := listEntry{URL: client.FormatURL(prefix.bucket, object.Key), Key: object.Key, ETag: object.ETag, ModifiedAt: object.ModifiedAt}
		if !object.IsPrefix {
			entry.Size = &object.Size
		}
		if err := visit(entry); err != nil {
			return err
		}
	}
	return nil
}

func printListEntry(output io.Writer, entry listEntry) error {
	size := "-"
	if entry.Size != nil {
		size = fmt.Sprint(*entry.Size)
	}
	var version string
	if entry.VersionID != "" {
		version = fmt.Sprintf("%-32s %-13s  ", escapeText(entry.VersionID), entry.State)
	}
	_, err := fmt.Fprintf(output, "%-19s %13s  %s%s\n", formatTime(entry.ModifiedAt), size, version, escapeText(entry.URL))
	return err
}

func formatTime(instant time.Time) string {
	if instant.IsZero() {
		return ""
	}
	return instant.Local().Format(time.DateTime)
}
