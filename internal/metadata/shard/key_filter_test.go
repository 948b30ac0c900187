package shard

import (
	"fmt"
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

func TestKeyFilterHasKeysFromBeforeAndDuringItsFilling(t *testing.T) {
	const keyCount = filterStepRowCount + 1000
	r, sequence := newTestReplica(t), uint64(1)
	putKeys := func(prefix string) {
		var puts []*metadatapb.Mutation
		for number := range uint64(keyCount) {
			puts = append(puts, newPut(sequence+number, fmt.Sprint(prefix, number)))
		}
		r.applyCommand(sequence, newCommand(t, sequence, puts...))
		sequence += keyCount
		r.commitBatch()
		r.machine.Publish(sequence)
	}
	countAbsent := func(prefix string) (count int) {
		for number := range keyCount {
			if r.machine.filters.isAbsent(makeKey(tableObject, testBucketID, fmt.Sprint(prefix, number))) {
				count++
			}
		}
		return count
	}
	putKeys("old/")
	filter := r.machine.GetPublished().IncompleteFilter
	cursor, err := FillKeyFilter(r.database, filter, nil)
	require.NoError(t, err)
	putKeys("before-cursor/")
	require.Zero(t, countAbsent("absent/"), "an incomplete filter is in use")
	for cursor != nil {
		cursor, err = FillKeyFilter(r.database, filter, cursor)
		require.NoError(t, err)
	}
	putKeys("after/")
	require.Nil(t, r.machine.GetPublished().IncompleteFilter)
	require.Zero(t, countAbsent("old/")+countAbsent("before-cursor/")+countAbsent("after/"))
	require.Greater(t, countAbsent("absent/"), keyCount*9/10)

	filter.keyCount.Store(minFilterCapacity)
	putKeys("old/")
	require.NotNil(t, r.machine.GetPublished().IncompleteFilter, "a full filter has no successor")
	require.NoError(t, r.machine.Load(r.database))
	require.Zero(t, countAbsent("absent/"), "the filter of a replaced database is in use")
}

func TestKeyFilterCoversFences(t *testing.T) {
	const fenceCount = minFilterCapacity / 2
	r, index := newTestReplica(t), uint64(0)
	putFences := func(firstID, count uint64) {
		index++
		r.applyCommand(index, newCommand(t, index, newPut(index, fmt.Sprint("key", index))))
		for id := range count {
			r.machine.putFence(makeRefusalKey(firstID+id), testBucketID, nil, nil)
		}
		r.commitBatch()
		r.machine.Publish(index)
	}
	countAbsent := func(firstID uint64) (count int) {
		for id := range uint64(fenceCount) {
			if r.machine.filters.isAbsent(makeRefusalKey(firstID + id)) {
				count++
			}
		}
		return count
	}
	putFences(fenceCount, fenceCount-10)
	filter := r.machine.GetPublished().IncompleteFilter
	require.NotNil(t, filter)
	cursor, err := FillKeyFilter(r.database, filter, nil)
	putFences(2*fenceCount-10, 5)
	for cursor != nil && err == nil {
		cursor, err = FillKeyFilter(r.database, filter, cursor)
	}
	require.NoError(t, err)
	putFences(2*fenceCount-5, 5)
	require.Zero(t, countAbsent(fenceCount))
	require.Greater(t, countAbsent(0), fenceCount*9/10)
	require.False(t, r.machine.filters.isAbsent(makeKey(tableObject, testBucketID, "key1")))

	filter.keyCount.Store(minFilterCapacity)
	putFences(0, 0)
	require.Greater(t, len(r.machine.GetPublished().IncompleteFilter.words), len(filter.words), "the successor has no capacity for the fences")
}

// The attempts go through Apply, before, during and after each filling, and their fences may still be in the open batch.
func TestRetriesFindTheirFencesAcrossFilterRotations(t *testing.T) {
	r, sequence, invocationCount := newTestReplica(t), uint64(1), uint64(0)
	sendPuts := func(firstID, count uint64, number uint32, expected metadatapb.Code) {
		puts := make([]*metadatapb.Mutation, count)
		for offset := range count {
			puts[offset] = newPut(sequence+offset, "key")
			puts[offset].Attempt = newAttempt(number)
			puts[offset].Attempt.InvocationId = bits.Reverse64(firstID + offset) // On both sides of the filling's cursor.
		}
		for offset, outcome := range r.applyCommand(sequence, newCommand(t, sequence, puts...)) {
			require.Equal(t, expected, outcome.GetCode(), "invocation %d", firstID+uint64(offset))
		}
		sequence += count
	}
	runBatch := func(newCount uint64) {
		sendPuts(invocationCount+1, newCount, 1, metadatapb.Code_CODE_OK)
		invocationCount += newCount
		// A duplicate of the first attempt does not store its fence again, which would add it to the filters.
		sendPuts(1, invocationCount, 1, metadatapb.Code_CODE_ALREADY_APPLIED)
		r.commitBatch()
		r.machine.Publish(sequence)
	}
	runBatch(filterStepRowCount + 1000)
	for range 3 {
		filter := r.machine.GetPublished().IncompleteFilter
		for cursor := []byte{}; cursor != nil; {
			var err error
			cursor, err = FillKeyFilter(r.database, filter, cursor)
			require.NoError(t, err)
			runBatch(100)
		}
		require.Same(t, filter, r.machine.filters.current)
		filter.keyCount.Store(minFilterCapacity)
		runBatch(100)
	}
	sendPuts(1, invocationCount, 2, metadatapb.Code_CODE_ALREADY_APPLIED)
}

func TestFullKeyFilterHasFewFalsePositives(t *testing.T) {
	filters := keyFilters{current: newKeyFilter(minFilterCapacity)}
	for id := range uint64(minFilterCapacity) {
		filters.addKey(makeRefusalKey(id))
	}
	falsePositiveCount := 0
	for id := range uint64(minFilterCapacity) {
		if !filters.isAbsent(makeRefusalKey(minFilterCapacity + id)) {
			falsePositiveCount++
		}
	}
	require.Less(t, falsePositiveCount, minFilterCapacity/100)
}
