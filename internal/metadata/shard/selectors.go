package shard

import (
	"fmt"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// These bound the cost of matching one key in a query.
const (
	// MaxSelectorCount bounds the selectors of one snapshot.
	MaxSelectorCount = 10000
	// MaxGlobExpansionCount bounds the product of the sizes of a glob's {a,b} groups.
	MaxGlobExpansionCount = 4096
	// maxSelectorBytes bounds the size of a pin's row, and maxTotalExpansionCount the sum of the globs' products.
	maxSelectorBytes       = 4 << 20
	maxTotalExpansionCount = 1 << 18
)

// ValidateNewSelectors checks the syntax and the bounds of a new snapshot's selectors.
func ValidateNewSelectors(selectors []*metadatapb.Selector) error {
	size, expansionCount := 0, 0
	for _, selector := range listInputSelectors(selectors) {
		size += len(selector.Prefix) + len(selector.Glob)
		expansionCount += countExpansions(selector.Glob)
	}
	if size > maxSelectorBytes {
		return fmt.Errorf("the prefixes and globs have %d bytes, the limit is %d", size, maxSelectorBytes)
	}
	if expansionCount > maxTotalExpansionCount {
		return fmt.Errorf("the globs have %d combinations of alternatives in all, the limit is %d", expansionCount, maxTotalExpansionCount)
	}
	return ValidateSelectors(selectors)
}

// listInputSelectors omits the directories of sidecars. Each is the prefix of a glob, so they add at most half to the bytes.
func listInputSelectors(selectors []*metadatapb.Selector) []*metadatapb.Selector {
	return slices.DeleteFunc(slices.Clone(selectors), (*metadatapb.Selector).GetLookupOnly)
}

// countExpansions returns an upper bound for the combinations of glob's alternatives, or a number above MaxGlobExpansionCount.
func countExpansions(glob string) int {
	count := 1
	for _, group := range strings.Split(glob, "{")[1:] {
		count = min(count*(1+strings.Count(group, ",")), MaxGlobExpansionCount+1)
	}
	return count
}

// ValidateSelectors checks what every format requires of a snapshot's selectors.
func ValidateSelectors(selectors []*metadatapb.Selector) error {
	inputCount := len(listInputSelectors(selectors))
	if count := max(inputCount, len(selectors)-inputCount); count > MaxSelectorCount {
		return fmt.Errorf("snapshot has %d prefixes and globs, the limit is %d", count, MaxSelectorCount)
	}
	for _, selector := range selectors {
		if selector.Bucket == nil {
			return fmt.Errorf("selector with prefix %q has no bucket", selector.Prefix)
		}
		if !doublestar.ValidatePattern(selector.Glob) {
			return fmt.Errorf("glob %q is malformed", selector.Glob)
		}
		if countExpansions(selector.Glob) > MaxGlobExpansionCount {
			return fmt.Errorf("glob %q has more than %d combinations of alternatives", selector.Glob, MaxGlobExpansionCount)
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

// isPinned reports whether pin selects or names key. Its cost depends on the globs, so Apply uses mayPinKey.
func (r *rowReader) isPinned(pin *metadatapb.Pin, bucketID uint64, key string) bool {
	return matchAnySelector(pin.Selectors, bucketID, key) || r.isNamed(pin, findKeyRange(pin, bucketID), key)
}

// isNamed reports whether pin names key in the bucket of keyRange, which may be nil.
func (r *rowReader) isNamed(pin *metadatapb.Pin, keyRange *metadatapb.KeyRange, key string) bool {
	return keyRange != nil && keyRange.First <= key && key <= keyRange.Last && r.hasRow(makePinRowKey(tablePinKey, pin.Number, keyRange.BucketId, key))
}
