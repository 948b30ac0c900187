package shard

import (
	"fmt"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// Every replica matches selectors while it applies writes, so their cost is bounded.
const (
	// MaxSelectorCount bounds the selectors of one snapshot.
	MaxSelectorCount = 10000
	// MaxGlobExpansionCount bounds the product of the sizes of a glob's {a,b} groups.
	MaxGlobExpansionCount = 4096
)

// ValidateSelectors checks the syntax and the bounds of a snapshot's selectors.
func ValidateSelectors(selectors []*metadatapb.Selector) error {
	if len(selectors) > MaxSelectorCount {
		return fmt.Errorf("snapshot has %d prefixes and globs, the limit is %d", len(selectors), MaxSelectorCount)
	}
	for _, selector := range selectors {
		if selector.Bucket == nil {
			return fmt.Errorf("selector with prefix %q has no bucket", selector.Prefix)
		}
		if !doublestar.ValidatePattern(selector.Glob) {
			return fmt.Errorf("glob %q is malformed", selector.Glob)
		}
		expansionCount := 1
		for _, group := range strings.Split(selector.Glob, "{")[1:] {
			if expansionCount *= 1 + strings.Count(group, ","); expansionCount > MaxGlobExpansionCount {
				return fmt.Errorf("glob %q has more than %d combinations of alternatives", selector.Glob, MaxGlobExpansionCount)
			}
		}
	}
	return nil
}

func matchSelector(selector *metadatapb.Selector, bucketID uint64, key string) bool {
	return selector.Bucket.Id == bucketID && strings.HasPrefix(key, selector.Prefix) && !strings.HasSuffix(key, "/") &&
		(selector.Glob == "" || doublestar.MatchUnvalidated(selector.Glob, key))
}

func matchAnySelector(selectors []*metadatapb.Selector, bucketID uint64, key string) bool {
	return slices.ContainsFunc(selectors, func(selector *metadatapb.Selector) bool { return matchSelector(selector, bucketID, key) })
}

func findKeyRange(pin *metadatapb.Pin, bucketID uint64) *metadatapb.KeyRange {
	for _, keyRange := range pin.KeyRanges {
		if keyRange.BucketId == bucketID {
			return keyRange
		}
	}
	return nil
}

// isPinned reports whether pin selects or names key.
func (r *rowReader) isPinned(pin *metadatapb.Pin, bucketID uint64, key string) bool {
	if matchAnySelector(pin.Selectors, bucketID, key) {
		return true
	}
	keyRange := findKeyRange(pin, bucketID)
	return keyRange != nil && keyRange.First <= key && key <= keyRange.Last && r.hasRow(makePinRowKey(tablePinKey, pin.Number, bucketID, key))
}

// mayPinPrefix reports whether pin may select or name a key that starts with prefix.
func mayPinPrefix(pin *metadatapb.Pin, bucketID uint64, prefix string) bool {
	return findKeyRange(pin, bucketID) != nil || slices.ContainsFunc(pin.Selectors, func(selector *metadatapb.Selector) bool {
		return selector.Bucket.Id == bucketID && (strings.HasPrefix(selector.Prefix, prefix) || strings.HasPrefix(prefix, selector.Prefix))
	})
}
