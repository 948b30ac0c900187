package shard

// A version that stops being current gets one row in tableSuperseded if any pin may read it, however many do.
// Apply errs toward retaining. FindObsoleteRows decides exactly, outside the log, and a later command removes the rows.

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// maxExaminedPinCount bounds the pins that Apply tests for one superseded version. Beyond it, the version is retained untested.
const maxExaminedPinCount = 16

func makeSupersededPrefix(bucketID uint64, key string) []byte {
	return makeKey(tableSuperseded, bucketID, escapeString(key)+stringTerminator)
}

func makeSupersededKey(bucketID uint64, key string, index uint64) []byte {
	return binary.BigEndian.AppendUint64(makeSupersededPrefix(bucketID, key), index)
}

func parseSupersededKey(rowKey []byte) (bucketID uint64, key string, index uint64) {
	key, _ = parseUploadKey(rowKey)
	return parseNumber(rowKey), key, binary.BigEndian.Uint64(rowKey[len(rowKey)-8:])
}

// pinIndex holds the pins that have an index, for each of their buckets, in order of index and number.
type pinIndex map[uint64][]*pinState

func (x pinIndex) addPin(pin *pinState) {
	for bucketID := range pin.filters {
		position, _ := slices.BinarySearchFunc(x[bucketID], pin, comparePinIndexes)
		x[bucketID] = slices.Insert(x[bucketID], position, pin)
	}
}

func (x pinIndex) removePin(pin *pinState) {
	for bucketID := range pin.filters {
		if position, found := slices.BinarySearchFunc(x[bucketID], pin, comparePinIndexes); found {
			x[bucketID] = slices.Delete(x[bucketID], position, position+1)
		}
		if len(x[bucketID]) == 0 {
			delete(x, bucketID)
		}
	}
}

// listPins returns the pins of a bucket whose index is in [first, end).
func (x pinIndex) listPins(bucketID, first, end uint64) []*pinState {
	pins := x[bucketID]
	lower := sort.Search(len(pins), func(position int) bool { return pins[position].Index >= first })
	upper := sort.Search(len(pins), func(position int) bool { return pins[position].Index >= end })
	return pins[lower:max(lower, upper)]
}

func comparePinIndexes(first, second *pinState) int {
	return cmp.Or(cmp.Compare(first.Index, second.Index), cmp.Compare(first.Number, second.Number))
}

// addToPins lists a version that stops being current for the pins that may read it, and returns the number of new references.
func (m *Machine) addToPins(bucketID uint64, object *metadatapb.Object) (referenceCount uint32) {
	pins := m.pinsByBucket.listPins(bucketID, object.Index, m.index)
	if m.isReplayingFormat1() {
		return m.addToRetainedLists(pins, bucketID, object)
	}
	if len(pins) <= maxExaminedPinCount && !slices.ContainsFunc(pins, func(pin *pinState) bool { return m.mayPinKey(pin, bucketID, object.Key) }) {
		return 0
	}
	m.putRow(makeSupersededKey(bucketID, object.Key, m.index), &metadatapb.SupersededVersion{BlobId: object.Blob.GetId(), Index: object.Index})
	m.cleanupRevision++
	return 1
}

// addToRetainedLists is addToPins for format 1, which has a row for each pin.
func (m *Machine) addToRetainedLists(pins []*pinState, bucketID uint64, object *metadatapb.Object) (referenceCount uint32) {
	for _, pin := range pins {
		if m.isPinned(pin.Pin, bucketID, object.Key) {
			key := makePinRowKey(tablePinRetained, pin.Number, bucketID, object.Key)
			blobIDs := getRow[metadatapb.RetainedList](&m.rowReader, key).GetBlobIds()
			m.putRow(key, &metadatapb.RetainedList{BlobIds: append(blobIDs, object.Blob.GetId()), PinIndex: pin.Index})
			referenceCount++
		}
	}
	return referenceCount
}

// findSuperseded returns the blob ID of the version that key had at index, if it has since been superseded and retained.
func (r *rowReader) findSuperseded(bucketID uint64, key string, index uint64) (blobID *blobpb.WriteID) {
	r.scanRange(makeSupersededKey(bucketID, key, index+1), computePrefixEnd(makeSupersededPrefix(bucketID, key)), func(rowKey, value []byte) bool {
		if version := decodeRow[metadatapb.SupersededVersion](r, rowKey, value); version.Index <= index {
			blobID = version.BlobId
		}
		return false
	})
	return blobID
}

// retainVersion transfers a version that its key no longer has to the rows that list it.
func (m *Machine) retainVersion(bucket *metadatapb.BucketState, object *metadatapb.Object, referenceCount uint32) {
	key := makeRetainedKey(object.Blob.GetId())
	isUnlisted := m.HasVersion(format.Version4) && !m.isListed(getWriteIndex(object))
	m.putRow(key, &metadatapb.RetainedVersion{BucketId: bucket.Id, Object: object, PinCount: referenceCount, IsUnlisted: isUnlisted})
	m.linkCopies(object.Blob.GetCopies(), key)
	bucket.RetainedCount++
	bucket.RetainedBytes += object.Blob.GetSize()
}

func (m *Machine) releaseVersion(blobID *blobpb.WriteID) {
	key := makeRetainedKey(blobID)
	version := getReferencedRow[metadatapb.RetainedVersion](&m.rowReader, key)
	if version.PinCount--; version.PinCount > 0 {
		m.putRow(key, version)
		return
	}
	if m.deleteRow(key); version.Kept {
		return
	}
	if version.IsUnlisted {
		m.unlinkCopies(version.Object.GetBlob().GetCopies())
	} else {
		m.unlinkVersion(version.BucketId, version.Object)
	}
	bucket := m.getBucket(version.BucketId, true)
	bucket.RetainedCount--
	bucket.RetainedBytes -= version.Object.GetBlob().GetSize()
}
