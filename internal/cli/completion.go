package cli

import (
	"context"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

const completionTimeout = 2 * time.Second

// queryCompletions returns the candidates that extend typed. Completion shows no errors.
func queryCompletions(command *cobra.Command, typed string, list func(context.Context, *client.Client) []string) []string {
	connection, err := client.NewFromEnvironment()
	if err != nil {
		return nil
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
	defer cancel()
	return slices.DeleteFunc(list(ctx, connection), func(candidate string) bool {
		return !strings.HasPrefix(candidate, typed) || !inertCandidate.MatchString(candidate)
	})
}

// inertCandidate matches the names that no shell's completion script can interpret.
var inertCandidate = regexp.MustCompile(`^[\w./:@%+=,-]+$`)

// completeURL completes bucket names and keys, and otherwise local paths.
func completeURL(command *cobra.Command, _ []string, typed string) ([]string, cobra.ShellCompDirective) {
	path, ok := strings.CutPrefix(typed, "s3://")
	if !ok {
		return nil, cobra.ShellCompDirectiveDefault
	}
	return queryCompletions(command, typed, func(ctx context.Context, connection *client.Client) (urls []string) {
		bucket, prefix, hasBucket := strings.Cut(path, "/")
		if !hasBucket {
			buckets, _ := connection.ListBuckets(ctx)
			for _, entry := range buckets {
				urls = append(urls, client.FormatURL(entry.Name, ""))
			}
			return urls
		}
		entries, _, _ := connection.ListPage(ctx, bucket, client.ListOptions{Prefix: prefix, Delimiter: "/"}, "")
		for _, entry := range entries {
			urls = append(urls, client.FormatURL(bucket, entry.Key))
		}
		return urls
	}), cobra.ShellCompDirectiveNoFileComp | cobra.ShellCompDirectiveNoSpace
}

func completeJobID(command *cobra.Command, _ []string, typed string) ([]string, cobra.ShellCompDirective) {
	return queryCompletions(command, typed, func(ctx context.Context, connection *client.Client) (ids []string) {
		const maxCompletedJobCount = 1000
		_ = connection.ScanJobs(ctx, api.JobQuery{NewestFirst: true, Limit: maxCompletedJobCount}, func(page []*api.JobStatus) error {
			for _, job := range page {
				ids = append(ids, job.ID)
			}
			return nil
		})
		return ids
	}), cobra.ShellCompDirectiveNoFileComp
}
