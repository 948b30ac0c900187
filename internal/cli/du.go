package cli

import (
	"cmp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/client"
)

// spaceEntry is one line of du. Only a bucket has an owner, and TotalBytes beyond ObjectBytes.
type spaceEntry struct {
	URL         string `json:"url"`
	Owner       string `json:"owner,omitempty"`
	ObjectCount int64  `json:"object_count"`
	ObjectBytes int64  `json:"object_bytes"`
	TotalBytes  int64  `json:"total_bytes,omitempty"`
}

func newDiskUsageCommand() *cobra.Command {
	return newListingCommand(&cobra.Command{
		Use: "du [s3://BUCKET/PREFIX]", Short: "Show the space of each bucket, or of each prefix below one",
		Example: "  mobula du\n  mobula du s3://runs/2027/", Args: validateURLs(cobra.MaximumNArgs(1), parseURL), ValidArgsFunction: completeURL,
	}, func(in *invocation) ([]spaceEntry, error) {
		if len(in.arguments) == 0 {
			return sumBuckets(in)
		}
		return sumPrefixes(in, in.getNames()[0])
	}, []any{"OBJECTS", "CURRENT", "USED", "OWNER", "URL"}, func(entry spaceEntry) []any {
		used := "-"
		if entry.Owner != "" {
			used = formatBytes(entry.TotalBytes)
		}
		return []any{entry.ObjectCount, formatBytes(entry.ObjectBytes), used, cmp.Or(entry.Owner, "-"), entry.URL}
	})
}

func sumBuckets(in *invocation) (entries []spaceEntry, err error) {
	buckets, err := in.client.ListBucketUsages(in.ctx)
	for _, usage := range buckets {
		entries = append(entries, spaceEntry{client.FormatURL(usage.Bucket, ""), usage.Owner, usage.ObjectCount, usage.ObjectBytes, usage.TotalBytes})
	}
	return entries, err
}

// sumPrefixes lists the keys under prefix. It returns an entry for each prefix that ends at the next slash, and then the total.
func sumPrefixes(in *invocation, prefix objectName) (entries []spaceEntry, err error) {
	total := spaceEntry{URL: client.FormatURL(prefix.bucket, prefix.key)}
	for object, err := range in.client.ListObjects(in.ctx, prefix.bucket, client.ListOptions{Prefix: prefix.key}) {
		if err != nil {
			return nil, prefixError(total.URL, err)
		}
		total.ObjectCount, total.ObjectBytes = total.ObjectCount+1, total.ObjectBytes+object.Size
		name, _, isNested := strings.Cut(strings.TrimPrefix(object.Key, prefix.key), "/")
		if !isNested {
			continue
		}
		if url := total.URL + name + "/"; len(entries) == 0 || entries[len(entries)-1].URL != url {
			entries = append(entries, spaceEntry{URL: url})
		}
		entry := &entries[len(entries)-1]
		entry.ObjectCount, entry.ObjectBytes = entry.ObjectCount+1, entry.ObjectBytes+object.Size
	}
	return append(entries, total), nil
}
