package cli

import (
	"cmp"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

// lockConcurrency is the number of changes in flight.
const lockConcurrency = 32

func newLockCommand() *cobra.Command {
	newHoldCommand := func(name, summary string, isOn bool) *cobra.Command {
		return newVersionLockCommand(name, summary, "", func(in *invocation, target objectName, versionID string) error {
			return in.client.SetLegalHold(in.ctx, target.bucket, target.key, versionID, isOn)
		})
	}
	return newGroupCommand("lock", "Keep versions from being deleted, even by their owner",
		newLockEnableCommand(), newLockRetainCommand(),
		newHoldCommand("hold", "Keep a version until its legal hold is released", true),
		newHoldCommand("release", "Release a version's legal hold", false),
		newLockStatusCommand())
}

// addRetentionFlags adds --mode and --days, which need each other.
func addRetentionFlags(command *cobra.Command) *client.DefaultRetention {
	retention := new(client.DefaultRetention)
	const usage = "`MODE` is governance, which the owner can bypass, or compliance, which nobody can"
	command.Flags().Func("mode", usage, func(text string) error {
		retention.Mode = client.RetentionMode(strings.ToUpper(text))
		if retention.Mode != client.RetentionGovernance && retention.Mode != client.RetentionCompliance {
			return fmt.Errorf("the mode is %q; expected governance or compliance", text)
		}
		return nil
	})
	command.Flags().IntVar(&retention.Days, "days", 0, "the length of the retention")
	command.PreRunE = func(*cobra.Command, []string) error {
		if hasMode := retention.Mode != ""; hasMode != (retention.Days > 0) || retention.Days < 0 {
			return usageErrorf("a retention needs --mode and a positive --days")
		}
		return nil
	}
	return retention
}

func newLockEnableCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "enable s3://BUCKET",
		Short: "Enable versioning and Object Lock for good, and set the retention of new versions",
		Long: "Enable versioning and Object Lock, neither of which can then be turned off.\n" +
			"--mode and --days replace the retention that new versions get. Existing versions are unchanged.",
		Example:           "  mobula lock enable --mode governance --days 365 s3://raw",
		Args:              validateURLs(cobra.ExactArgs(1), parseBucketURL),
		ValidArgsFunction: completeURL,
	}
	retention := addRetentionFlags(command)
	removesDefault := command.Flags().Bool("no-default", false, "give new versions no retention")
	command.RunE = runWithClient(func(in *invocation) error {
		bucket, rule := in.getNames()[0].bucket, retention
		if *removesDefault == (retention.Mode != "") {
			return usageErrorf("expected either --mode and --days, or --no-default")
		} else if *removesDefault {
			rule = nil
		} else if rule.Days > api.MaxRetentionDays {
			// The gateway would refuse it only after versioning has been enabled.
			return usageErrorf("--days is %d and the limit is %d", rule.Days, api.MaxRetentionDays)
		}
		err := in.client.SetVersioning(in.ctx, bucket, client.VersioningEnabled)
		if err == nil {
			err = in.client.EnableObjectLock(in.ctx, bucket, rule)
		}
		return prefixError(in.arguments[0], err)
	})
	return command
}

// newVersionLockCommand returns a command that runs change for one version, or with -r for those of a prefix.
func newVersionLockCommand(name, summary, exampleFlags string,
	change func(*invocation, objectName, string) error,
) *cobra.Command {
	command := &cobra.Command{
		Use: name + " [-r] s3://BUCKET/KEY", Short: summary, ValidArgsFunction: completeURL,
		Example: "  mobula lock " + name + exampleFlags + " s3://raw/run7/a.fastq.gz",
		Args:    validateURLs(cobra.ExactArgs(1), parseURL),
	}
	versionID := command.Flags().String("version-id", "", "this version, from ls --versions, instead of the current one")
	isRecursive := command.Flags().BoolP("recursive", "r", false, "the current version of every key that starts with KEY/")
	command.MarkFlagsMutuallyExclusive("version-id", "recursive")
	command.RunE = runWithClient(func(in *invocation) error {
		if *isRecursive {
			return changeLocks(in, in.getNames()[0], change)
		}
		target, err := parseObjectURL(in.arguments[0])
		if err != nil {
			return err
		}
		return prefixError(in.arguments[0], change(in, target, *versionID))
	})
	return command
}

// changeLocks reports each object that is refused, and continues. Repeating it is harmless.
func changeLocks(in *invocation, prefix objectName, change func(*invocation, objectName, string) error) error {
	prefix = prefix.asPrefix()
	progress := newProgressBar(in.stderr, humanize.Comma)
	defer progress.close()
	changes, ctx := errgroup.WithContext(in.ctx)
	changes.SetLimit(lockConcurrency)
	listingErr := fmt.Errorf("%s: no object has this prefix", prefix)
	var objectCount, failureCount atomic.Int64
	for info, err := range in.client.ListObjects(ctx, prefix.bucket, client.ListOptions{Prefix: prefix.key}) {
		if listingErr = cmp.Or(err, ctx.Err()); listingErr != nil {
			break
		}
		target := objectName{prefix.bucket, info.Key}
		objectCount.Add(1)
		changes.Go(func() error {
			defer progress.addProgress(1)
			err := prefixError(target.String(), change(in, target, ""))
			if code := client.GetErrorCode(err); code != api.CodeAccessDenied && code != api.CodeNoSuchKey && code != "MethodNotAllowed" {
				return err
			}
			failureCount.Add(1)
			progress.printMessage("mobula: %v", err)
			return nil
		})
	}
	if err := cmp.Or(changes.Wait(), listingErr); err != nil || failureCount.Load() == 0 {
		return err
	}
	return fmt.Errorf("%d of %d objects were not changed", failureCount.Load(), objectCount.Load())
}

func newLockRetainCommand() *cobra.Command {
	var period *client.DefaultRetention
	var bypassesGovernance bool
	const summary = "Keep a version for a number of days from now"
	command := newVersionLockCommand("retain", summary, " --mode governance --days 365",
		func(in *invocation, target objectName, versionID string) error {
			retention := client.Retention{Mode: period.Mode}
			if period.Mode != "" {
				retention.Until = time.Now().UTC().AddDate(0, 0, period.Days)
			} else if !bypassesGovernance {
				return usageErrorf("expected --mode and --days, or --bypass-governance alone to end a retention")
			}
			return in.client.SetRetention(in.ctx, target.bucket, target.key, versionID, retention, bypassesGovernance)
		})
	period = addRetentionFlags(command)
	command.Flags().BoolVar(&bypassesGovernance, "bypass-governance", false,
		"allow shortening a governance retention or changing its mode; without --mode, end it")
	return command
}

func newLockStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "status s3://BUCKET[/KEY]",
		Short:             "Print a bucket's default retention, or a version's retention and legal hold",
		Example:           "  mobula lock status s3://raw\n  mobula lock status s3://raw/run7/a.fastq.gz",
		Args:              validateURLs(cobra.ExactArgs(1), parseURL),
		ValidArgsFunction: completeURL,
	}
	versionID := command.Flags().String("version-id", "", "this version, from ls --versions, instead of the current one")
	command.RunE = runWithClient(func(in *invocation) error {
		text, err := describeLock(in, in.getNames()[0], *versionID)
		if err == nil {
			_, err = fmt.Fprintln(in.stdout, text)
		}
		return prefixError(in.arguments[0], err)
	})
	return command
}

func describeLock(in *invocation, name objectName, versionID string) (string, error) {
	if name.key != "" {
		lock, err := in.client.GetVersionLock(in.ctx, name.bucket, name.key, versionID)
		text := "no retention"
		if lock.Mode != "" {
			text = strings.ToLower(string(lock.Mode)) + " until " + formatTime(lock.Until)
		}
		if lock.HasLegalHold {
			text += ", legal hold"
		}
		return text, err
	}
	switch isEnabled, rule, err := in.client.GetObjectLock(in.ctx, name.bucket); {
	case !isEnabled:
		return "off", err
	case rule == nil:
		return "enabled, no default retention", nil
	case rule.Years > 0:
		return fmt.Sprintf("enabled, %s for %d years", strings.ToLower(string(rule.Mode)), rule.Years), nil
	default:
		return fmt.Sprintf("enabled, %s for %d days", strings.ToLower(string(rule.Mode)), rule.Days), nil
	}
}
