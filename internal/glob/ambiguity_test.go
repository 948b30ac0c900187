package glob

import (
	"iter"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestClassThatOmitsAStoredNameIsAmbiguous(t *testing.T) {
	keys := storedKeys{"a/r1.fq", "a/s1.fq", "b/s[1].fq", "b/t[old].fq"}
	for _, pattern := range []string{"**/s[1].fq", "*/{r,s}[1].fq", "*/t[old].*"} {
		_, err := ResolveUnambiguous(pattern, keys)
		assert.ErrorContains(t, err, "ambiguous", pattern)
	}
	for _, pattern := range []string{`**/s\[1\].fq`, "**/s[12].fq", "**/r[1].fq", "**/*[1]*", `**/s{[1],\[1\]}.fq`, "**/s[[:digit:]].fq"} {
		_, err := ResolveUnambiguous(pattern, keys)
		assert.NoError(t, err, pattern)
	}
}

func TestStoredBracketsBesideAClassAreAmbiguous(t *testing.T) {
	keys := storedKeys{"lane1/s1.fq", "lane1/s[1].fq", "lane1/s[1]_r[2].fq", "lane2/s1.fq"}
	for _, pattern := range []string{"lane[12]/s[1].fq", "lane[12]/s[1].*", "l[a]ne[12]/s[1].fq", "lane[12]/s[1]_r[2].fq"} {
		_, err := ResolveUnambiguous(pattern, keys)
		assert.ErrorContains(t, err, "ambiguous", pattern)
	}
	for _, pattern := range []string{"lane1/s[1].fq", "lane[12]/s[12].fq", `lane[1]/s\[1\].fq`} {
		_, err := ResolveUnambiguous(pattern, keys)
		assert.NoError(t, err, pattern)
	}
}

type countedKeys struct {
	storedKeys
	listingCount int
}

func (k *countedKeys) ListKeys(prefix string) iter.Seq2[string, error] {
	if prefix == "lane" {
		k.listingCount++
	}
	return k.storedKeys.ListKeys(prefix)
}

func TestPatternsShareTheListingOfAPrefix(t *testing.T) {
	counted := &countedKeys{storedKeys: storedKeys{"lane1/a_R1.fq", "lane1/b_R1.fq", "lane1/c_R[12].fq"}}
	keys := &SharedKeys{Keys: counted}
	for _, sample := range []string{"a", "b", "c"} {
		_, err := ResolveUnambiguous("lane[12]/"+sample+"_R[12].fq", keys)
		assert.Equal(t, sample == "c", err != nil, sample)
	}
	assert.Equal(t, 1, counted.listingCount)
}
