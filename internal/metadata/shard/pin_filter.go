package shard

import (
	"path"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// pinState is a stored pin and its filters, by bucket.
type pinState struct {
	*metadatapb.Pin
	filters map[uint64]*keyFilter
}

// keyFilter accepts every key that a pin covers in one bucket, and possibly others. Apply uses it instead of
// the selectors, because its cost depends neither on their globs nor, beyond a binary search, on their number.
type keyFilter struct {
	// patterns is sorted by prefix, and no prefix starts with another.
	patterns  []keyPattern
	namedKeys *metadatapb.KeyRange
}

type keyPattern struct {
	prefix, suffix string
	// acceptsTrailingSlash is unset in the pins of formats 1 to 3.
	acceptsTrailingSlash bool
}

func newPinState(pin *metadatapb.Pin) *pinState {
	state := &pinState{Pin: pin}
	state.buildFilters()
	return state
}

// buildFilters follows each change of the selectors or the key ranges.
func (p *pinState) buildFilters() {
	p.filters = map[uint64]*keyFilter{}
	for _, keyRange := range p.KeyRanges {
		p.filters[keyRange.BucketId] = &keyFilter{namedKeys: keyRange}
	}
	selectors := p.Selectors
	if len(p.SidecarRules) > 0 {
		selectors = listDirectorySelectors(selectors)
	}
	for _, merged := range mergeSelectors(selectors) {
		first := merged.selectors[0]
		pattern := keyPattern{string(merged.prefix[numberKeySize:]), getLiteralSuffix(first.Glob), first.Rules != nil}
		for _, selector := range merged.selectors[1:] {
			pattern.suffix = getCommonSuffix(pattern.suffix, getLiteralSuffix(selector.Glob))
		}
		if p.filters[first.Bucket.Id] == nil {
			p.filters[first.Bucket.Id] = &keyFilter{}
		}
		filter := p.filters[first.Bucket.Id]
		filter.patterns = append(filter.patterns, pattern)
	}
}

// listDirectorySelectors widens each selector to the directory of its prefix. That covers the sidecars of its
// matches, because a suffix has no slash.
func listDirectorySelectors(selectors []*metadatapb.Selector) (widened []*metadatapb.Selector) {
	for _, selector := range selectors {
		directory, _ := path.Split(selector.Prefix)
		widened = append(widened, &metadatapb.Selector{Bucket: selector.Bucket, Prefix: directory, Rules: selector.Rules})
	}
	return widened
}

func (p *keyPattern) acceptsEnding(key string) bool {
	return strings.HasSuffix(key, p.suffix) && (p.acceptsTrailingSlash || !strings.HasSuffix(key, "/"))
}

// getLiteralSuffix returns a suffix of every match of glob. It omits leading slashes, which "**/" can absorb.
func getLiteralSuffix(glob string) string {
	return strings.TrimLeft(glob[strings.LastIndexAny(glob, `*?]}\`)+1:], "/")
}

func getCommonSuffix(first, second string) string {
	length := 0
	for length < min(len(first), len(second)) && first[len(first)-1-length] == second[len(second)-1-length] {
		length++
	}
	return first[len(first)-length:]
}

// findPattern returns the position of the first pattern whose prefix follows text, and the pattern whose prefix starts text or nil.
func (f *keyFilter) findPattern(text string) (position int, enclosing *keyPattern) {
	position, found := slices.BinarySearchFunc(f.patterns, text, func(pattern keyPattern, text string) int { return strings.Compare(pattern.prefix, text) })
	if found {
		position++
	}
	if position > 0 && strings.HasPrefix(text, f.patterns[position-1].prefix) {
		enclosing = &f.patterns[position-1]
	}
	return position, enclosing
}

// mayPinKey is true for every key for which isPinned is. It reads at most one row.
func (r *rowReader) mayPinKey(pin *pinState, bucketID uint64, key string) bool {
	filter := pin.filters[bucketID]
	if filter == nil {
		return false
	}
	if _, pattern := filter.findPattern(key); pattern != nil && pattern.acceptsEnding(key) {
		return true
	}
	return r.isNamed(pin.Pin, filter.namedKeys, key)
}

// mayPinPrefix reports whether pin may select or name a key that starts with prefix.
func mayPinPrefix(pin *pinState, bucketID uint64, prefix string) bool {
	filter := pin.filters[bucketID]
	if filter == nil {
		return false
	}
	position, enclosing := filter.findPattern(prefix)
	return filter.namedKeys != nil || enclosing != nil || position < len(filter.patterns) && strings.HasPrefix(filter.patterns[position].prefix, prefix)
}

// isReplayingFormat1 reports whether the log has had only commands of format 1. The replicas replay those
// from different indexes after an upgrade, so they must produce the rows that they produced before it.
func (m *Machine) isReplayingFormat1() bool { return !m.HasVersion(format.Version2) }
