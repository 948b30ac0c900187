package cli

import (
	"cmp"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

// restoreConcurrency is the number of server-side copies in flight.
const restoreConcurrency = 32

type restoreOptions struct {
	recursive, dryRun bool
	versionID         string
	before            time.Time
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore [-r] s3://BUCKET/KEY",
		Short: "Undo a delete or an overwrite in a versioned bucket",
		Long: "Copy an earlier version onto its key, as a new version. Nothing is deleted.\n" +
			"By default a deleted key gets its last content, and an existing key is unchanged.\n" +
			"With --before, each key gets the content that it had just before that time; keys that had none are unchanged.",
		Example: "  mobula restore -r s3://runs/2027/\n  mobula restore -r --before '2027-01-08 09:30:00' s3://runs/2027/\n" +
			"  mobula restore --before 2h s3://runs/2027/a.vcf\n  mobula restore --version-id ID s3://runs/2027/a.vcf",
		ValidArgsFunction: completeURL,
	}
	var options restoreOptions
	flags := command.Flags()
	flags.BoolVarP(&options.recursive, "recursive", "r", false, "restore KEY and every key that starts with KEY/")
	flags.BoolVarP(&options.dryRun, "dry-run", "n", false, "print the versions without restoring them")
	flags.StringVar(&options.versionID, "version-id", "", "restore this version, from ls --versions")
	flags.Func("before", "restore the state before this `time`: local as ls prints it, RFC 3339, or a duration ago", func(text string) (err error) {
		options.before, err = parsePastTime(text)
		return err
	})
	command.MarkFlagsMutuallyExclusive("version-id", "before")
	command.MarkFlagsMutuallyExclusive("version-id", "recursive")
	command.Args = validateURLs(cobra.ExactArgs(1), func(text string) (objectName, error) {
		name, err := parseURL(text)
		if err == nil && name.isPrefix() && !options.recursive {
			err = usageErrorf("%s is a prefix; use -r to restore everything under it", name)
		}
		return name, err
	})
	command.RunE = runWithClient(func(in *invocation) error {
		return prefixError(in.arguments[0], restoreVersions(in, in.getNames()[0], options))
	})
	return command
}

func parsePastTime(text string) (time.Time, error) {
	if age, err := api.ParseDuration(text); err == nil && age > 0 {
		return time.Now().Add(-age), nil
	}
	for _, layout := range []string{time.RFC3339, time.DateTime, time.DateOnly} {
		if instant, err := time.ParseInLocation(layout, text, time.Local); err == nil {
			return instant, nil
		}
	}
	return time.Time{}, fmt.Errorf("expected a time such as %q or %q, or a duration such as 90m or 2d", time.DateTime, time.RFC3339)
}

// isSelected reports whether version decides its key's outcome, given that no newer one has.
func (o restoreOptions) isSelected(version client.VersionInfo) bool {
	switch {
	case o.versionID != "":
		return version.VersionID == o.versionID
	case !o.before.IsZero():
		return version.ModifiedAt.Before(o.before)
	}
	return !version.IsDeleteMarker
}

// listNamedVersions yields the versions of name and, if recursive, of the keys under it.
func listNamedVersions(in *invocation, name objectName, recursive bool) iter.Seq2[client.VersionInfo, error] {
	return func(yield func(client.VersionInfo, error) bool) {
		if !name.isPrefix() {
			for version, err := range in.client.ListVersions(in.ctx, name.bucket, client.ListOptions{Prefix: name.key}) {
				// A grant on "d/" does not cover "d".
				if err == nil && version.Key != name.key || recursive && isAccessDenied(err) {
					break
				}
				if !yield(version, err) {
					return
				}
			}
		}
		if recursive {
			in.client.ListVersions(in.ctx, name.bucket, client.ListOptions{Prefix: name.asPrefix().key})(yield)
		}
	}
}

func restoreVersions(in *invocation, name objectName, options restoreOptions) error {
	state, err := in.client.GetVersioning(in.ctx, name.bucket)
	if err != nil {
		return err
	}
	// Without versioning, the copy would destroy the null version.
	if state != client.VersioningEnabled {
		return fmt.Errorf("versioning is not enabled; run 'mobula versioning enable %s' to keep versions from now on", client.FormatURL(name.bucket, ""))
	}
	group, ctx := errgroup.WithContext(in.ctx)
	group.SetLimit(restoreConcurrency)
	var outputMutex sync.Mutex
	var decidedKey string
	var latest client.VersionInfo
	restoredCount, changedCount := 0, 0
	for version, err := range listNamedVersions(in, name, options.recursive) {
		if err != nil || ctx.Err() != nil {
			return cmp.Or(group.Wait(), err, in.ctx.Err())
		}
		if version.Key != latest.Key {
			latest = version
		}
		if version.Key == decidedKey || !options.isSelected(version) {
			continue
		}
		if decidedKey = version.Key; version.IsDeleteMarker || version.IsLatest {
			continue
		}
		restoredCount++
		current := latest
		group.Go(func() (err error) {
			if !options.dryRun {
				err = in.client.RestoreVersion(ctx, name.bucket, current, version.VersionID)
			}
			outputMutex.Lock()
			defer outputMutex.Unlock()
			if code := client.GetErrorCode(err); code == "PreconditionFailed" || code == "NoSuchKey" && !current.IsDeleteMarker {
				changedCount++
				_, err = fmt.Fprintf(in.stderr, "skipped %s, which changed during the restore\n", escapeText(client.FormatURL(name.bucket, version.Key)))
				return err
			} else if err != nil {
				return fmt.Errorf("restore key %q: %w", version.Key, err)
			}
			_, err = fmt.Fprintf(in.stdout, "%s  %-32s  %s\n", formatTime(version.ModifiedAt), escapeText(version.VersionID), escapeText(client.FormatURL(name.bucket, version.Key)))
			return err
		})
	}
	if restoredCount == 0 {
		return fmt.Errorf("no earlier version matches; see 'mobula ls --versions', and undo an overwrite with --before or --version-id")
	}
	// By default an existing key stays unchanged, so a skipped one is no failure.
	if err := group.Wait(); err != nil || changedCount == 0 || options.versionID == "" && options.before.IsZero() {
		return err
	}
	return fmt.Errorf("%d of %d keys changed during the restore, and keep their new state", changedCount, restoredCount)
}
