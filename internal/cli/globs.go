package cli

import (
	"errors"
	"fmt"
	"iter"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/glob"
)

var errListingStopped = errors.New("the listing was stopped")

// listFunc is listObjects or listVersions.
type listFunc func(in *invocation, prefix objectName, recursive bool, visit func(listEntry) error) error

// bucketKeys implements glob.Keys.
type bucketKeys struct {
	in     *invocation
	bucket string
	list   listFunc
}

func (k bucketKeys) ListKeys(prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		err := k.list(k.in, objectName{k.bucket, prefix}, true, func(entry listEntry) error {
			if !yield(entry.Key, nil) {
				return errListingStopped
			}
			return nil
		})
		if err != nil && !errors.Is(err, errListingStopped) {
			yield("", err)
		}
	}
}

func (k bucketKeys) HasKey(key string) (bool, error) {
	for first, err := range k.ListKeys(key) {
		return first == key, err
	}
	return false, nil
}

// readableKeys is the part of a bucket that the user may list. Other keys count as absent, as they do for a job's inputs.
type readableKeys struct{ bucketKeys }

func (k readableKeys) ListKeys(prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for key, err := range k.bucketKeys.ListKeys(prefix) {
			if isAccessDenied(err) || !yield(key, err) {
				return
			}
		}
	}
}

func (k readableKeys) HasKey(key string) (bool, error) {
	isStored, err := k.bucketKeys.HasKey(key)
	if isAccessDenied(err) {
		return false, nil
	}
	return isStored, err
}

func isAccessDenied(err error) bool { return client.GetErrorCode(err) == api.CodeAccessDenied }

// findMatch returns key if selection includes it, or else the first of its directories that selection names, with its slash, or else "".
func findMatch(selection glob.Selection, key string) string {
	if selection.Matches(key) {
		return key
	}
	for index := range len(key) {
		if key[index] == '/' && selection.Matches(key[:index]) {
			return key[:index+1]
		}
	}
	return ""
}

func newNoMatchError(bucket string, selection glob.Selection) error {
	return fmt.Errorf("%s matches no object", escapeText(client.FormatURL(bucket, selection.Text)))
}

// listMatches lists what pattern selects. A matching directory is one entry, unless recursive is set.
func listMatches(in *invocation, pattern objectName, recursive bool, list listFunc, visit func(listEntry) error) error {
	keys := readableKeys{bucketKeys{in, pattern.bucket, list}}
	// The argument of ls may end inside a name, but that must hide no match, which rm --glob would delete.
	var isPartialName bool
	if !strings.ContainsAny(pattern.key, "*?") {
		var err error
		if isPartialName, err = glob.HasPrefix(keys, pattern.key); err != nil {
			return err
		}
	}
	selections, err := glob.ResolveUnambiguousFunc(pattern.key, keys, func(selection glob.Selection, key string) bool { return findMatch(selection, key) != "" })
	isLiteral := len(selections) == 1 && selections[0].Prefix == pattern.key
	if isPartialName && (isLiteral || errors.Is(err, glob.ErrInvalid)) {
		return list(in, pattern, recursive, visit)
	} else if err != nil {
		return prefixError(pattern.String(), err)
	}
	var unmatched []error
	for _, selection := range selections {
		var lastMatch string
		err := list(in, objectName{pattern.bucket, selection.Prefix}, true, func(entry listEntry) error {
			match := findMatch(selection, entry.Key)
			isDirectory := match != entry.Key && !recursive
			if match == "" || isDirectory && match == lastMatch {
				return nil
			}
			if lastMatch = match; isDirectory {
				entry = listEntry{URL: client.FormatURL(pattern.bucket, match), Key: match}
			}
			return visit(entry)
		})
		if err != nil {
			return err
		}
		if lastMatch == "" {
			unmatched = append(unmatched, newNoMatchError(pattern.bucket, selection))
		}
	}
	if isPartialName && len(unmatched) == len(selections) {
		return list(in, pattern, recursive, visit)
	}
	return errors.Join(unmatched...)
}
