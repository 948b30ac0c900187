package shard

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestObjectCacheReturnsOnlyCurrentRows(t *testing.T) {
	const keyCount, shardCount, expectedSize = 5000, 100, 2 << 20
	cache, random := newObjectCache(shardCount), rand.New(rand.NewPCG(1, 2))
	expected, hitCount := map[string][]byte{}, 0
	for step := 0; cache.end < 3*expectedSize; step++ {
		key := makeKey(tableObject, testBucketID, fmt.Sprint(random.IntN(keyCount)))
		if value, isHit := cache.getValue(key); isHit {
			hitCount++
			require.NotNil(t, expected[string(key)], "the row has been removed")
			require.Equal(t, expected[string(key)], value)
		}
		cache.removeRow(key)
		if delete(expected, string(key)); step%5 != 0 {
			// Some of the values exceed maxCachedObjectSize.
			value := bytes.Repeat([]byte{byte(step), byte(step >> 8)}, random.IntN(maxCachedObjectSize*6/10))
			cache.storeRow(key, value)
			expected[string(key)] = value
		}
	}
	require.Len(t, cache.ring, expectedSize)
	require.Greater(t, hitCount, keyCount/10)
}
