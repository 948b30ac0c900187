package shard

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/glob"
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
	for _, selector := range selectors {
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

// listInputSelectors omits the directories that formats 1 to 3 pin for sidecars.
func listInputSelectors(selectors []*metadatapb.Selector) []*metadatapb.Selector {
	return slices.DeleteFunc(slices.Clone(selectors), (*metadatapb.Selector).GetLookupOnly)
}

// countExpansions returns an upper bound for the combinations of pattern's alternatives, or a number above MaxGlobExpansionCount.
func countExpansions(pattern string) int {
	count := 1
	for _, group := range strings.Split(pattern, "{")[1:] {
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

// selectorMatch is the result of matching one key against a list of selectors.
type selectorMatch struct {
	isSelected bool
	// isHidden is set if a glob omits the key only because a wildcard does not match a leading dot.
	isHidden bool
	// position is the smallest one among the selectors that select the key.
	position uint32
}

// matchKey requires selectors to be sorted by position.
func matchKey(selectors []*metadatapb.Selector, bucketID uint64, key string) (match selectorMatch) {
	for _, selector := range selectors {
		rules := selector.Rules
		switch {
		case selector.Bucket.Id != bucketID || !strings.HasPrefix(key, selector.Prefix):
		case rules == nil && strings.HasSuffix(key, "/"):
		case selector.Glob != "" && !glob.MatchAfterPrefix(selector.Prefix, selector.Glob, key):
		case rules != nil && newSelection(selector).IsHidden(key):
			match.isHidden = true
		default:
			return selectorMatch{isSelected: true, position: selector.Position}
		}
	}
	return match
}

func newSelection(selector *metadatapb.Selector) glob.Selection {
	return glob.Selection{
		Glob: selector.Glob, DotElementCount: int(selector.Rules.DotElementCount),
		SelectsDirectories: selector.Rules.SelectsDirectories,
	}
}

func findKeyRange(pin *metadatapb.Pin, bucketID uint64) *metadatapb.KeyRange {
	for _, keyRange := range pin.KeyRanges {
		if keyRange.BucketId == bucketID {
			return keyRange
		}
	}
	return nil
}

// isPinned reports whether pin selects or names key, counts it as hidden, or key is the sidecar of a selected one.
// Its cost depends on the globs, so Apply uses mayPinKey.
func (r *rowReader) isPinned(pin *metadatapb.Pin, bucketID uint64, key string) bool {
	selectors := selectorSet{selectors: pin.Selectors}
	return selectors.isSelected(pin.SidecarRules, bucketID, key) || r.isNamed(pin, findKeyRange(pin, bucketID), key) ||
		strings.Contains("/"+key, "/.") && selectors.matchKey(bucketID, key).isHidden
}

// isNamed reports whether pin names key in the bucket of keyRange, which may be nil.
func (r *rowReader) isNamed(pin *metadatapb.Pin, keyRange *metadatapb.KeyRange, key string) (isFound bool) {
	if keyRange == nil || key < keyRange.First || key > keyRange.Last {
		return false
	}
	rowKey := makePinRowKey(tablePinKey, pin.Number, keyRange.BucketId, key)
	if !keyRange.HasBlocks {
		return r.hasRow(rowKey)
	}
	r.withIterator(rowKey, computePrefixEnd(makePinRowKey(tablePinKey, pin.Number, keyRange.BucketId, "")), func(named *pebble.Iterator) {
		isFound = named.First() && r.namesKey(named, rowKey, key)
	})
	return isFound
}

// namesKey reports whether the first row of tablePinKey from rowKey on, at which named is, has key, which ends rowKey.
func (r *rowReader) namesKey(named *pebble.Iterator, rowKey []byte, key string) bool {
	keys, isBlock := bytes.CutPrefix(r.getIteratorValue(named), []byte{namedInBlock})
	if !isBlock {
		return bytes.Equal(named.Key(), rowKey)
	}
	return bytes.HasPrefix(named.Key(), rowKey[:len(rowKey)-len(key)]) && metadatapb.HasBlockKey(keys, key)
}
