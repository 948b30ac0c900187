package shard

import (
	"slices"
	"strings"
	"time"

	"github.com/mobula-store/mobula/internal/glob"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// unindexedKeyCount is the number of keys whose tests against every selector cost about as much as an index.
const unindexedKeyCount = 4

// selectorSet matches keys against selectors, which are sorted by position, in a time that hardly depends on their number.
type selectorSet struct {
	selectors []*metadatapb.Selector
	index     *glob.LiteralIndex
	keyCount  int
	// cost is the estimated CPU time since the last takeCost.
	cost time.Duration
}

// listCandidates returns in order the selectors that may select key.
func (s *selectorSet) listCandidates(key string) (candidates []*metadatapb.Selector) {
	defer func() { s.cost += time.Duration(len(candidates)) * selectorCost }()
	if s.keyCount++; len(s.selectors) < glob.MinIndexedCount || s.keyCount <= unindexedKeyCount {
		return s.selectors
	}
	if s.index == nil {
		selections := make([]glob.Selection, len(s.selectors))
		for index, selector := range s.selectors {
			selections[index] = glob.Selection{Prefix: selector.Prefix, Glob: selector.Glob}
		}
		s.index = glob.NewLiteralIndex(selections)
	}
	lookupCost := time.Duration(s.index.CountLookups(key)) * literalLookupCost
	if lookupCost > time.Duration(len(s.selectors))*selectorCost {
		return s.selectors
	}
	s.cost += lookupCost
	var indexes []int
	for _, found := range s.index.FindLiterals(key) {
		indexes = append(indexes, found...)
	}
	slices.Sort(indexes)
	for _, index := range indexes {
		candidates = append(candidates, s.selectors[index])
	}
	return candidates
}

func (s *selectorSet) takeCost() (cost time.Duration) {
	cost, s.cost = s.cost, 0
	return cost
}

func (s *selectorSet) matchKey(bucketID uint64, key string) selectorMatch {
	return matchKey(s.listCandidates(key), bucketID, key)
}

// isSelected reports whether the set selects key, or one of sidecarRules derives key from a selected one.
func (s *selectorSet) isSelected(sidecarRules []*metadatapb.SuffixRule, bucketID uint64, key string) bool {
	return s.matchKey(bucketID, key).isSelected || slices.ContainsFunc(sidecarRules, func(rule *metadatapb.SuffixRule) bool {
		stem, hasSuffix := strings.CutSuffix(key, rule.NewSuffix)
		return hasSuffix && s.matchKey(bucketID, stem+rule.OldSuffix).isSelected
	})
}
