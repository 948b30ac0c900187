package cli

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/glob"
)

// deleteConcurrency is the number of pages of keys whose deletion is in flight.
const deleteConcurrency = 4

// remover runs one rm command.
type remover struct {
	*invocation
	recursive bool
	progress  *progressBar
	plan      *changePlan
}

func newRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rm [-r] [--glob] s3://BUCKET/KEY...",
		Short: "Delete objects",
		Long: "Delete objects. With -r, delete KEY and every key that starts with KEY/.\n" +
			"A key is literal unless --glob is given. Deleting an absent key succeeds, unless it looks like a glob.",
		Example:           "  mobula rm s3://runs/2027/a.vcf\n  mobula rm -r s3://runs/scratch/\n  mobula rm --glob 's3://runs/**/*.tmp'",
		ValidArgsFunction: completeURL,
	}
	recursive := command.Flags().BoolP("recursive", "r", false, "delete everything under each prefix")
	expandsGlobs := command.Flags().Bool("glob", false, "delete the keys that each argument matches as a glob")
	newPlan := addDryRunFlag(command)
	command.Args = validateURLs(cobra.MinimumNArgs(1), func(text string) (objectName, error) {
		name, err := parseURL(text)
		if err == nil && name.isPrefix() && !*recursive {
			err = usageErrorf("%s is a prefix; use -r to delete everything under it", name)
		}
		return name, err
	})
	command.RunE = runWithClient(func(in *invocation) error {
		r := &remover{invocation: in, recursive: *recursive, progress: newProgressBar(in.stderr, humanize.Comma), plan: newPlan()}
		run := r.deleteNames
		if *expandsGlobs {
			run = r.deleteMatches
		}
		err := run(in.getNames())
		r.progress.close()
		return cmp.Or(err, r.plan.print(in.stdout))
	})
	return command
}

// deleteNames never reads a name as a glob: repeating the deletion of s[1].fq would delete s1.fq.
func (r *remover) deleteNames(names []objectName) error {
	for _, name := range names {
		if err := r.rejectGlob(name); err != nil {
			return err
		}
	}
	for _, name := range names {
		var err error
		if !name.isPrefix() {
			err = r.deleteKey(name)
		}
		if err == nil && r.recursive {
			err = r.deletePrefix(name.asPrefix(), func(string) bool { return true })
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return nil
}

// deleteKey deletes name. With -r, name is only a directory unless the user can read an object there: a grant on "d/" does not cover "d".
func (r *remover) deleteKey(name objectName) error {
	if r.recursive || r.plan != nil {
		_, err := r.client.HeadObject(r.ctx, name.bucket, name.key)
		if reply, isReply := errors.AsType[*client.Error](err); isReply && (reply.Status == http.StatusNotFound || reply.Status == http.StatusForbidden) {
			return nil // The listing of the directory reports a missing bucket or a wrong access key.
		} else if err != nil {
			return err
		}
	}
	if r.plan.record("delete", name.String()) {
		return nil
	}
	return r.client.DeleteObject(r.ctx, name.bucket, name.key)
}

// rejectGlob fails if name has special characters and its literal deletion would do nothing.
func (r *remover) rejectGlob(name objectName) error {
	if !glob.IsPattern(name.key) {
		return nil
	}
	keys := bucketKeys{r.invocation, name.bucket, listObjects}
	isStored, err := keys.HasKey(name.key)
	if (err == nil || isAccessDenied(err)) && !isStored && r.recursive {
		isStored, err = glob.HasPrefix(keys, name.asPrefix().key)
	}
	if err != nil || isStored {
		return err
	}
	return fmt.Errorf("%s does not exist, and nothing was deleted; to delete what it matches as a glob, add --glob", escapeText(name.String()))
}

// deleteMatches resolves every pattern first, because a deletion would change what a later one means, or leave it no match.
func (r *remover) deleteMatches(patterns []objectName) error {
	var unmatched []error
	var deletions []func() error
	for _, pattern := range patterns {
		text, keys := pattern.key, bucketKeys{r.invocation, pattern.bucket, listObjects}
		if !glob.IsPattern(text) {
			text = glob.Escape(text)
		}
		selections, err := glob.ResolveUnambiguousFunc(text, readableKeys{keys}, r.isSelected)
		if err != nil {
			return prefixError(pattern.String(), err)
		}
		for _, selection := range selections {
			hasMatch, err := r.hasMatch(keys, selection)
			if isAccessDenied(err) && r.recursive && selection.IsKey() {
				// As in deleteKey, the name is then only a directory.
				selection.Prefix += "/"
				hasMatch, err = r.hasMatch(keys, selection)
			}
			if err != nil {
				return prefixError(pattern.String(), err)
			} else if !hasMatch {
				unmatched = append(unmatched, newNoMatchError(pattern.bucket, selection))
				continue
			}
			deletions = append(deletions, func() error {
				isSelected := func(key string) bool { return r.isSelected(selection, key) }
				return prefixError(pattern.String(), r.deletePrefix(objectName{pattern.bucket, selection.Prefix}, isSelected))
			})
		}
	}
	for _, deleteKeys := range deletions {
		if err := deleteKeys(); err != nil {
			return err
		}
	}
	return errors.Join(unmatched...)
}

func (r *remover) hasMatch(keys bucketKeys, selection glob.Selection) (bool, error) {
	for key, err := range keys.ListKeys(selection.Prefix) {
		if err != nil || r.isSelected(selection, key) {
			return err == nil, err
		}
	}
	return false, nil
}

func (r *remover) isSelected(selection glob.Selection, key string) bool {
	if r.recursive {
		return findMatch(selection, key) != ""
	}
	// An alternative that is a prefix needs -r.
	return !strings.HasSuffix("/"+selection.Text, "/") && !strings.HasSuffix(key, "/") && selection.Matches(key)
}

// deletePrefix deletes the selected keys that start with prefix. It lists the next page while earlier pages are being deleted.
func (r *remover) deletePrefix(prefix objectName, isSelected func(key string) bool) error {
	group, ctx := errgroup.WithContext(r.ctx)
	group.SetLimit(deleteConcurrency)
	for token := ""; ; {
		entries, nextToken, err := r.client.ListPage(ctx, prefix.bucket, client.ListOptions{Prefix: prefix.key}, token)
		keys := make([]string, 0, len(entries))
		for _, entry := range entries {
			if isSelected(entry.Key) {
				keys = append(keys, entry.Key)
			}
		}
		group.Go(func() error {
			defer r.progress.addProgress(int64(len(keys)))
			return r.plan.deleteObjects(ctx, r.client, prefix.bucket, keys)
		})
		if token = nextToken; token == "" {
			return cmp.Or(group.Wait(), err)
		}
	}
}
