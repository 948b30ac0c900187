package metadatapb

// A table may name millions of keys. One row for each would cost every replica more than the job's commits, so sorted
// keys travel and are stored in blocks. Each key is the uvarint length of what it shares with the previous one, the
// uvarint length of the rest, and that rest. See journal/task-tables.md.

import "encoding/binary"

// AddKey appends a key that follows all of the block's.
func (b *KeyBlock) AddKey(key string) {
	sharedSize := 0
	for sharedSize < min(len(key), len(b.Last)) && key[sharedSize] == b.Last[sharedSize] {
		sharedSize++
	}
	if len(b.Keys) == 0 {
		b.First = key
	}
	b.Keys = binary.AppendUvarint(binary.AppendUvarint(b.Keys, uint64(sharedSize)), uint64(len(key)-sharedSize))
	b.Keys, b.Last = append(b.Keys, key[sharedSize:]...), key
}

// HasBlockKey reports whether encoded, the Keys of a KeyBlock, has key.
func HasBlockKey(encoded []byte, key string) bool {
	// matchedSize is the length of what key shares with the previous key of the block.
	for matchedSize := uint64(0); len(encoded) > 0; {
		sharedSize, firstSize := binary.Uvarint(encoded)
		restSize, secondSize := binary.Uvarint(encoded[max(0, firstSize):])
		if firstSize <= 0 || secondSize <= 0 || restSize > uint64(len(encoded)-firstSize-secondSize) {
			return false
		}
		rest := encoded[firstSize+secondSize:][:restSize]
		if encoded = encoded[firstSize+secondSize+len(rest):]; sharedSize > matchedSize {
			continue
		}
		if string(rest) == key[sharedSize:] {
			return true
		}
		for matchedSize = sharedSize; len(rest) > 0 && matchedSize < uint64(len(key)) && rest[0] == key[matchedSize]; {
			matchedSize, rest = matchedSize+1, rest[1:]
		}
	}
	return false
}
