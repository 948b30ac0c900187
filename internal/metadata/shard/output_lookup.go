package shard

// A user may have written an output's key first, so each output needs a lookup, which costs as much as its row.
// This file makes a batch's lookups one pass of an iterator, and skips them where it knows that they find nothing.

import (
	"bytes"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// maxExclusivePrefixCount bounds the prefixes with which each write of an object is compared. The least recently used one is dropped.
const maxExclusivePrefixCount = 16

// exclusivePrefix is a prefix of tableObject that holds only the outputs of one phase, whose tasks have distinct keys.
// It is a cache: a replica that has restarted lacks it, makes the lookups and writes the same rows.
type exclusivePrefix struct {
	prefix []byte
	jobID  string
	phase  uint32
}

// withOutputLookup calls use with a function that returns the row in tableObject of an output of batch that is not committed.
// That function is nil if no such output has a row.
func (m *Machine) withOutputLookup(bucket *metadatapb.BucketRef, batch *metadatapb.ResultBatch, use func(getObject func(key []byte) *metadatapb.Object)) {
	if bucket == nil {
		use(nil)
		return
	}
	prefix := makeOutputPrefix(batch)
	position := slices.IndexFunc(m.exclusivePrefixes, func(known exclusivePrefix) bool {
		return known.jobID == batch.JobId && known.phase == batch.Phase && bytes.Equal(known.prefix, prefix)
	})
	isExclusive := position >= 0
	if isExclusive {
		// The entry is absent while the batch writes, so that only other writes remove it for good.
		m.exclusivePrefixes = slices.Delete(m.exclusivePrefixes, position, position+1)
		use(nil)
	} else {
		m.withObjectSeeker(prefix, func(objects *objectSeeker) {
			isExclusive = !objects.iterator.First()
			use(objects.getObject)
		})
	}
	if isExclusive {
		mostRecent := m.exclusivePrefixes[max(0, len(m.exclusivePrefixes)+1-maxExclusivePrefixCount):]
		m.exclusivePrefixes = append(mostRecent, exclusivePrefix{prefix, strings.Clone(batch.JobId), batch.Phase})
	}
}

func makeOutputPrefix(batch *metadatapb.ResultBatch) []byte {
	return makeKey(tableObject, batch.Naming.GetBucketId(), batch.Naming.GetKeyPrefix())
}

// recordObjectWrite accompanies every write of a row in tableObject.
func (m *Machine) recordObjectWrite(key []byte) {
	m.exclusivePrefixes = slices.DeleteFunc(m.exclusivePrefixes, func(known exclusivePrefix) bool { return bytes.HasPrefix(key, known.prefix) })
}

// recordPrefixWrite is recordObjectWrite for any keys that start with prefix.
func (m *Machine) recordPrefixWrite(prefix []byte) {
	m.exclusivePrefixes = slices.DeleteFunc(m.exclusivePrefixes, func(known exclusivePrefix) bool {
		return bytes.HasPrefix(prefix, known.prefix) || bytes.HasPrefix(known.prefix, prefix)
	})
}

// objectSeeker looks up mostly ascending keys of tableObject in one pass of an iterator, which is cheaper than point lookups.
type objectSeeker struct {
	reader   *rowReader
	iterator *pebble.Iterator
	// highestKey is the highest key that has been looked up.
	highestKey []byte
}

// withObjectSeeker calls use with a seeker for the keys under prefix.
func (r *rowReader) withObjectSeeker(prefix []byte, use func(*objectSeeker)) {
	r.withIterator(prefix, computePrefixEnd(prefix), func(iterator *pebble.Iterator) { use(&objectSeeker{reader: r, iterator: iterator}) })
}

// getObject returns the object at key, or nil. The caller may have written the keys that it has looked up before.
func (s *objectSeeker) getObject(key []byte) *metadatapb.Object {
	if !s.reader.prepareRead(key, nil) {
		return nil
	}
	if bytes.Compare(key, s.highestKey) <= 0 {
		return getRow[metadatapb.Object](s.reader, key)
	}
	if s.highestKey == nil || s.iterator.Valid() && bytes.Compare(s.iterator.Key(), key) < 0 {
		s.reader.seekRow(s.iterator, key)
	}
	if s.highestKey = append(s.highestKey[:0], key...); !s.iterator.Valid() || !bytes.Equal(s.iterator.Key(), key) {
		return nil
	}
	return decodeRow[metadatapb.Object](s.reader, key, s.reader.getIteratorValue(s.iterator))
}
