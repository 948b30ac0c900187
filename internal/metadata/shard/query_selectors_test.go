package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// The cost of each query is that of the keys plus that of the globs, and not their product.
func TestGlobsWithOnePrefixShareOneScan(t *testing.T) {
	const keyCount, globCount = 6000, 2000
	w := newLogWriter(t)
	w.applyEntry(keyCount, putSample)
	var selectors []*metadatapb.Selector
	var expected []bool
	keys := &metadatapb.PinQuery{SnapshotId: "pin"}
	for index := range globCount {
		// The last third of the globs matches nothing, and every tenth has a prefix of its own.
		number := index * 9 / 2
		selector := &metadatapb.Selector{Bucket: boundsBucket, Prefix: "runs/", Glob: fmt.Sprintf("runs/*-%04d.v*", number), Position: uint32(index)}
		if index%10 == 0 {
			selector.Prefix = formatSampleKey(number)
		}
		if selectors, expected = append(selectors, selector), append(expected, number < keyCount); number < keyCount {
			keys.Keys = append(keys.Keys, &metadatapb.NamedKey{Bucket: boundsBucket, Key: formatSampleKey(number)})
		}
	}
	w.pinSelectors("pin", selectors...)
	w.commitBatch()
	runScan := func(query *metadatapb.Query, visit func(*metadatapb.Answer)) {
		var totalCost time.Duration
		for isFirst := true; isFirst || query.Cursor != nil; isFirst = false {
			answer, cost, err := w.machine.RunQuery(t.Context(), w.database, query)
			require.NoError(t, err)
			require.Equal(t, metadatapb.Code_CODE_OK, answer.Code, answer.Message)
			require.Less(t, cost, 2*maxPageCost)
			totalCost, query.Cursor = totalCost+cost, answer.Cursor
			visit(answer)
		}
		require.Less(t, totalCost, keyCount*globCount*selectorCost/10)
	}
	request := &metadatapb.PinQuery{SnapshotId: "pin"}
	// The second cursor is from a replica of version 4.
	for _, cursor := range [][]byte{nil, append([]byte{0, 0, 0, 0}, makeKey(tableObject, testBucketID, "runs/z")...)} {
		matched := make([]bool, globCount)
		runScan(&metadatapb.Query{Cursor: cursor, Operation: &metadatapb.Query_MatchSelectors{MatchSelectors: request}}, func(answer *metadatapb.Answer) {
			for index, hasMatch := range answer.Matched {
				matched[index] = matched[index] || hasMatch
			}
		})
		require.Equal(t, expected, matched)
	}
	pinnedCount := 0
	runScan(&metadatapb.Query{Operation: &metadatapb.Query_ScanPin{ScanPin: request}}, func(answer *metadatapb.Answer) { pinnedCount += len(answer.EncodedPinned) })
	require.Equal(t, len(keys.Keys), pinnedCount)
	runScan(&metadatapb.Query{Operation: &metadatapb.Query_GetPinned{GetPinned: keys}}, func(answer *metadatapb.Answer) { require.Len(t, answer.Pinned, len(keys.Keys)) })
}
