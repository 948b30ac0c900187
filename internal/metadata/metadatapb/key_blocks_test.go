package metadatapb

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyBlockHasExactlyItsKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generateKey := func() (key string) {
		for range 1 + random.IntN(5) {
			key += string("ab/"[random.IntN(3)])
		}
		return key
	}
	for range 500 {
		keys, block := make([]string, 1+random.IntN(60)), &KeyBlock{}
		for index := range keys {
			keys[index] = generateKey()
		}
		slices.Sort(keys)
		for _, key := range slices.Compact(slices.Clone(keys)) {
			block.AddKey(key)
		}
		require.Equal(t, []string{keys[0], keys[len(keys)-1]}, []string{block.First, block.Last})
		for range 100 {
			key := generateKey()
			require.Equal(t, slices.Contains(keys, key), HasBlockKey(block.Keys, key), "%q in %q", key, keys)
			HasBlockKey(block.Keys[:random.IntN(len(block.Keys))], key)
		}
	}
}
