package glob

import (
	"strings"
	"sync"
	"sync/atomic"
)

// bracketListing holds the keys with a bracket among the first inspectedCount keys of a prefix.
type bracketListing struct {
	keys           []string
	inspectedCount int
}

func listBracketKeys(keys Keys, prefix string) (listing bracketListing, _ error) {
	for key, err := range keys.ListKeys(prefix) {
		if listing.inspectedCount++; err != nil || listing.inspectedCount > maxInspectedKeyCount {
			return listing, err
		}
		if strings.Contains(key, "[") {
			listing.keys = append(listing.keys, key)
		}
	}
	return listing, nil
}

// SharedKeys lets the patterns of one command share the listings of their checks for ambiguity. It is safe for concurrent use.
type SharedKeys struct {
	Keys
	// listings maps a prefix to a func() (bracketListing, error). The finished ones retain at most maxInspectedKeyCount keys.
	listings         sync.Map
	retainedKeyCount atomic.Int64
}

func getBracketListing(keys Keys, prefix string) (bracketListing, error) {
	shared, isShared := keys.(*SharedKeys)
	if !isShared {
		return listBracketKeys(keys, prefix)
	}
	list, _ := shared.listings.LoadOrStore(prefix, sync.OnceValues(func() (bracketListing, error) {
		listing, err := listBracketKeys(keys, prefix)
		if len(listing.keys) > 0 && shared.retainedKeyCount.Add(int64(len(listing.keys))) > maxInspectedKeyCount {
			shared.listings.Delete(prefix)
		}
		return listing, err
	}))
	return list.(func() (bracketListing, error))()
}
