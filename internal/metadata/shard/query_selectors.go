package shard

// A MatchSelectors query scans each distinct prefix once, for all selectors that have it. Its cursor is matchCursorPrefix,
// a byte for each selector that is 1 once it is decided, and the key at which the first undecided prefix continues.

import (
	"bytes"
	"maps"
	"slices"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// matchCursorPrefix makes a replica of version 4 start over, which reads it as the first selector and a key before all objects.
var matchCursorPrefix = make([]byte, 5)

// matchSelectors reports the selectors that match an object of the pin in this page.
func (q *queryRun) matchSelectors(pin *metadatapb.Pin) {
	q.answer.Matched = make([]bool, len(pin.Selectors))
	decided, keyCursor := make([]byte, len(pin.Selectors)), []byte(nil)
	if state, isOwn := bytes.CutPrefix(q.query.Cursor, matchCursorPrefix); isOwn {
		keyCursor = state[copy(decided, state):]
	}
	indexBySelector, selectorsByPrefix := map[*metadatapb.Selector]int{}, map[string][]*metadatapb.Selector{}
	for index, selector := range pin.Selectors {
		if prefix := string(makeKey(tableObject, selector.Bucket.Id, selector.Prefix)); decided[index] == 0 {
			indexBySelector[selector], selectorsByPrefix[prefix] = index, append(selectorsByPrefix[prefix], selector)
		}
	}
	isExhausted := q.startPageBudget(maxPageCost)
	for number, prefix := range slices.Sorted(maps.Keys(selectorsByPrefix)) {
		if number > 0 && isExhausted() {
			q.answer.Cursor = slices.Concat(matchCursorPrefix, decided)
			return
		}
		q.addCost(iteratorCost)
		set := &selectorSet{selectors: selectorsByPrefix[prefix]}
		scan, undecidedCount := pinScan{queryRun: q, pin: pin, ranges: []selectorRange{{[]byte(prefix), set}}}, len(set.selectors)
		scan.visitKeys(keyCursor, func(key []byte, pinned *metadatapb.PinnedObject) bool {
			if pinned != nil {
				for selector := range slices.Chunk(set.listCandidates(pinned.Key), 1) {
					if index := indexBySelector[selector[0]]; decided[index] == 0 && matchKey(selector, pinned.BucketId, pinned.Key).isSelected {
						q.answer.Matched[index], decided[index], undecidedCount = true, 1, undecidedCount-1
					}
				}
			}
			if undecidedCount > 0 && isExhausted() {
				q.answer.Cursor = slices.Concat(matchCursorPrefix, decided, key, []byte{0})
			}
			return undecidedCount > 0 && q.answer.Cursor == nil
		})
		if keyCursor = nil; q.answer.Cursor != nil || q.err != nil {
			return
		}
		for _, selector := range set.selectors {
			decided[indexBySelector[selector]] = 1
		}
	}
}
