package shard

// An overwrite or a deletion reads its key's row twice: in the search for an earlier attempt, and when it executes,
// which for a staged write is some entries later. A small cache answers the second read. It changes no outcome.

import (
	"bytes"
	"hash/maphash"
)

const (
	// objectCacheSlotCount is well above the staged overwrites that a shard has in flight.
	objectCacheSlotCount = 1 << 10
	// maxCachedObjectSize bounds the cache's memory to about 1 MiB, and covers a record with the usual attributes.
	maxCachedObjectSize = 1 << 10
)

// objectCache is a direct-mapped cache of the rows of tableObject that were last read. A nil one is always empty.
type objectCache struct {
	seed  maphash.Seed
	slots [objectCacheSlotCount]objectCacheSlot
}

// objectCacheSlot is empty if key is.
type objectCacheSlot struct{ key, value []byte }

func newObjectCache() *objectCache { return &objectCache{seed: maphash.MakeSeed()} }

// findSlot returns nil for a key that is never cached. isHit reports whether the slot has key.
func (c *objectCache) findSlot(key []byte) (slot *objectCacheSlot, isHit bool) {
	if c == nil || key[0] != tableObject {
		return nil, false
	}
	slot = &c.slots[maphash.Bytes(c.seed, key)%objectCacheSlotCount]
	return slot, bytes.Equal(slot.key, key)
}

func (s *objectCacheSlot) storeRow(key, value []byte) {
	if s != nil && len(key)+len(value) <= maxCachedObjectSize {
		s.key, s.value = append(s.key[:0], key...), append(s.value[:0], value...)
	}
}

// removeRow accompanies every change of a row. No range of tableObject is ever deleted.
func (c *objectCache) removeRow(key []byte) {
	if slot, isHit := c.findSlot(key); isHit {
		slot.key = slot.key[:0]
	}
}
