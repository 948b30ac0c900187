package shard

// An overwrite or a deletion reads its key's row, on every replica, and a lookup in Pebble costs as much as the rest of
// the write. The keys that were written last are the likeliest to change again, so a cache holds their rows. It also
// answers the second read of a row, when a staged write executes. It changes no outcome. See journal/row-buffer.md.

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
)

const (
	// The cache doubles whenever it is full, so a shard that is hardly written needs little memory.
	// Both sizes are powers of two.
	minObjectCacheSize, maxObjectCacheSize = 16 << 10, 32 << 20
	// totalObjectCacheSize bounds the caches of all shards together. It holds about a million rows.
	totalObjectCacheSize = 256 << 20
	// objectCacheBytesPerSet leaves most slots free, so that few rows displace another.
	objectCacheBytesPerSet = 256
	// maxCachedObjectSize covers a key and a record with the usual attributes.
	maxCachedObjectSize = 2 << 10
	// An entry starts with the sizes of its key and of its value, in 16 bits each.
	cacheEntryHeaderSize = 4
	// cacheTagBits of a key's hash are in its slot, which spares most lookups the other keys' entries.
	cacheTagBits = 8
)

// objectCache holds the rows of tableObject that were last read or put. A nil one is always empty.
type objectCache struct {
	seed maphash.Seed
	// ring holds the entry with position p at p modulo its length, until end has passed p by that length.
	// No entry wraps around, and end stays below the length until that is maxSize.
	ring    []byte
	maxSize int
	end     uint64
	// A slot of sets is zero, or the position of an entry followed by its tag. A set has one slot for a tag at most.
	sets [][4]uint64
}

// newObjectCache returns the cache of one of shardCount shards. Zero counts as one.
func newObjectCache(shardCount int) *objectCache {
	c := &objectCache{seed: maphash.MakeSeed(), end: 1, maxSize: maxObjectCacheSize}
	for c.maxSize > minObjectCacheSize && c.maxSize*shardCount > totalObjectCacheSize {
		c.maxSize /= 2
	}
	c.growRing(minObjectCacheSize)
	return c
}

func (c *objectCache) growRing(size int) {
	previousRing, previousSets := c.ring, c.sets
	c.ring, c.sets = make([]byte, size), make([][4]uint64, size/objectCacheBytesPerSet)
	copy(c.ring, previousRing)
	for _, set := range previousSets {
		for _, previous := range set {
			if previous != 0 {
				key, _ := c.readEntry(previous >> cacheTagBits)
				slot, _ := c.findSlot(key)
				*slot = previous
			}
		}
	}
}

func (c *objectCache) readEntry(position uint64) (key, value []byte) {
	entry := c.ring[position&uint64(len(c.ring)-1):]
	keySize, valueSize := binary.LittleEndian.Uint16(entry), binary.LittleEndian.Uint16(entry[2:])
	entry = entry[cacheEntryHeaderSize:]
	return entry[:keySize], entry[keySize:][:valueSize]
}

func (c *objectCache) coversKey(key []byte) bool { return c != nil && key[0] == tableObject }

// findSlot returns the slot with key's tag, or else the oldest one of its set.
func (c *objectCache) findSlot(key []byte) (slot *uint64, tag uint8) {
	hash := maphash.Bytes(c.seed, key)
	set, tag := &c.sets[hash>>cacheTagBits&uint64(len(c.sets)-1)], uint8(hash)
	slot = &set[0]
	for index, candidate := range set {
		if candidate != 0 && uint8(candidate) == tag {
			return &set[index], tag
		} else if candidate < *slot {
			slot = &set[index]
		}
	}
	return slot, tag
}

// getValue returns a value that is valid until the next call of storeRow.
func (c *objectCache) getValue(key []byte) (value []byte, isHit bool) {
	if !c.coversKey(key) {
		return nil, false
	}
	slot, tag := c.findSlot(key)
	position := *slot >> cacheTagBits
	if position == 0 || uint8(*slot) != tag || c.end-position > uint64(len(c.ring)) {
		return nil, false
	}
	storedKey, value := c.readEntry(position)
	return value, bytes.Equal(storedKey, key)
}

func (c *objectCache) storeRow(key, value []byte) {
	size := uint64(cacheEntryHeaderSize + len(key) + len(value))
	if !c.coversKey(key) || size > maxCachedObjectSize {
		return
	}
	offset := c.end & uint64(len(c.ring)-1)
	if freeSize := uint64(len(c.ring)) - offset; size >= freeSize && len(c.ring) < c.maxSize {
		c.growRing(2 * len(c.ring))
	} else if size > freeSize {
		c.end, offset = c.end+freeSize, 0
	}
	entry := binary.LittleEndian.AppendUint16(c.ring[offset:offset], uint16(len(key)))
	entry = binary.LittleEndian.AppendUint16(entry, uint16(len(value)))
	_ = append(append(entry, key...), value...) // It fits in ring.
	slot, tag := c.findSlot(key)
	*slot, c.end = c.end<<cacheTagBits|uint64(tag), c.end+size
}

// removeRow accompanies every change of a row. No range of tableObject is ever deleted.
func (c *objectCache) removeRow(key []byte) {
	if c.coversKey(key) {
		if slot, tag := c.findSlot(key); uint8(*slot) == tag {
			*slot = 0
		}
	}
}

// cacheWrittenObject follows the put of a user's object. A job's outputs would only displace those.
func (m *Machine) cacheWrittenObject(key []byte) {
	if row, found := m.buffer.findRow(key); found && !row.isDeleted {
		m.objects.storeRow(key, m.buffer.getValue(row))
	}
}
