package cli

import (
	"errors"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
)

const unlimitedText = "none"

func newQuotaCommand() *cobra.Command {
	set := &cobra.Command{
		Use:     "set USER [--storage SIZE] [--tasks N]",
		Short:   "Limit the bytes in a user's buckets, or the tasks that they run at once",
		Example: "  mobula admin quota set alice --storage 20TiB --tasks 500\n  mobula admin quota set alice --tasks none",
		Args:    cobra.ExactArgs(1),
	}
	var quota api.Quota
	set.Flags().Func("storage", "limit stored bytes to `SIZE`, or none", func(text string) error {
		return parseLimit(&quota.StorageBytes, text, func(limit *int64) error { return newSizeParser(limit)(text) })
	})
	set.Flags().Func("tasks", "limit running tasks to `N`, or none", func(text string) error {
		return parseLimit(&quota.TaskCount, text, func(limit *int64) (err error) {
			if *limit, err = strconv.ParseInt(text, 10, 64); err != nil || *limit < 0 {
				return errors.New("expected a non-negative integer, or none")
			}
			return nil
		})
	})
	set.RunE = runWithClient(func(in *invocation) error {
		if quota == (api.Quota{}) {
			return usageErrorf("expected --storage, --tasks or both")
		}
		_, err := in.client.SetQuota(in.ctx, in.arguments[0], quota)
		return err
	})
	list := newListingCommand(
		&cobra.Command{Use: "ls", Short: "List every user's usage and quota", Example: "  mobula admin quota ls --json", Args: cobra.NoArgs},
		func(in *invocation) ([]api.Usage, error) { return in.client.ListUsages(in.ctx) }, usageHeader, formatUsage)
	return newGroupCommand("quota", "Manage storage and task quotas", set, list)
}

// parseLimit handles "none" and "0", and passes other text to parse.
func parseLimit(limit **int64, text string, parse func(*int64) error) error {
	*limit = new(int64)
	switch text {
	case unlimitedText:
		**limit = api.Unlimited
	case "0":
	default:
		return parse(*limit)
	}
	return nil
}

func newUsageCommand() *cobra.Command {
	return newListingCommand(
		&cobra.Command{Use: "usage [USER]", Short: "Show what your buckets hold, and your quotas", Example: "  mobula usage --json", Args: cobra.MaximumNArgs(1)},
		func(in *invocation) ([]api.Usage, error) {
			usage, err := in.client.GetUsage(in.ctx, in.getOptionalArgument())
			if err != nil {
				return nil, err
			}
			return []api.Usage{*usage}, nil
		}, usageHeader, formatUsage)
}

var usageHeader = []any{"USER", "USED", "STORAGE QUOTA", "OBJECTS", "CURRENT", "OLD VERSIONS", "OPEN UPLOADS", "INTERMEDIATE", "TASK QUOTA"}

func formatUsage(usage api.Usage) []any {
	var storageQuota, taskQuota any = unlimitedText, unlimitedText
	if limit := usage.Quota.StorageBytes; limit != nil {
		storageQuota = formatBytes(*limit)
	}
	if limit := usage.Quota.TaskCount; limit != nil {
		taskQuota = *limit
	}
	return []any{usage.User, formatBytes(usage.TotalBytes), storageQuota, usage.ObjectCount,
		formatBytes(usage.ObjectBytes), formatBytes(usage.RetainedBytes), formatBytes(usage.PartBytes), formatBytes(usage.IntermediateBytes), taskQuota}
}
