package shard

import (
	"slices"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// The values of tablePinKey.
const (
	namedForScan   = 0
	namedForLookup = 1
)

func (m *Machine) loadPins() {
	m.pins, m.pinsByBucket, m.holds = map[string]*metadatapb.Pin{}, map[uint64][]*metadatapb.Pin{}, nil
	m.scanPrefix([]byte{tablePin}, func(key, value []byte) {
		pin := decodeRow[metadatapb.Pin](&m.rowReader, key, value)
		m.pins[pin.SnapshotId] = pin
		if pin.Index != 0 {
			m.indexPin(pin)
		}
		if hasHold(pin) {
			m.holds = append(m.holds, pin)
		}
	})
	slices.SortFunc(m.holds, compareBarriers)
}

func listPinBuckets(pin *metadatapb.Pin) []uint64 {
	var bucketIDs []uint64
	for _, selector := range pin.Selectors {
		bucketIDs = append(bucketIDs, selector.Bucket.GetId())
	}
	for _, keyRange := range pin.KeyRanges {
		bucketIDs = append(bucketIDs, keyRange.BucketId)
	}
	slices.Sort(bucketIDs)
	return slices.Compact(bucketIDs)
}

// indexPin makes pin retain versions. pinsByBucket holds exactly the pins with an index.
func (m *Machine) indexPin(pin *metadatapb.Pin) {
	for _, bucketID := range listPinBuckets(pin) {
		m.pinsByBucket[bucketID] = append(m.pinsByBucket[bucketID], pin)
	}
}

// resetPin ends pin's hold and stops it from retaining further versions.
func (m *Machine) resetPin(pin *metadatapb.Pin, state metadatapb.PinState) {
	for _, bucketID := range listPinBuckets(pin) {
		m.pinsByBucket[bucketID] = slices.DeleteFunc(m.pinsByBucket[bucketID], func(other *metadatapb.Pin) bool { return other == pin })
		if len(m.pinsByBucket[bucketID]) == 0 {
			delete(m.pinsByBucket, bucketID)
		}
	}
	pin.Index = 0
	m.transitionPin(pin, state)
}

func (m *Machine) savePin(pin *metadatapb.Pin) { m.putRow(makeNameKey(tablePin, pin.SnapshotId), pin) }

func (m *Machine) ensurePin(snapshotID string) *metadatapb.Pin {
	pin := m.pins[snapshotID]
	if pin == nil {
		pin = &metadatapb.Pin{SnapshotId: snapshotID, Number: m.allocateNumber(), CreatedUnixMs: m.unixMs}
		m.pins[snapshotID] = pin
	}
	return pin
}

func (m *Machine) hasFencedKey(keys []*metadatapb.NamedKey) bool {
	return slices.ContainsFunc(keys, func(key *metadatapb.NamedKey) bool { return m.isFenced(key.Bucket) })
}

func (m *Machine) addPinKeys(request *metadatapb.AddPinKeys) *metadatapb.Outcome {
	if m.hasFencedKey(request.Keys) {
		return newOutcome(metadatapb.Code_CODE_STALE_BUCKET)
	}
	pin := m.ensurePin(request.SnapshotId)
	if pin.State != metadatapb.PinState_PIN_STATE_PREPARING {
		return newOutcome(metadatapb.Code_CODE_NO_SUCH_SNAPSHOT)
	}
	m.putPinKeys(pin, request.Keys)
	m.savePin(pin)
	return nil
}

func (m *Machine) putPinKeys(pin *metadatapb.Pin, keys []*metadatapb.NamedKey) {
	for _, named := range keys {
		bucketID := named.Bucket.GetId()
		key := makePinRowKey(tablePinKey, pin.Number, bucketID, named.Key)
		if !named.LookupOnly {
			m.putValue(key, []byte{namedForScan})
		} else if !m.hasRow(key) {
			m.putValue(key, []byte{namedForLookup})
		}
		if keyRange := findKeyRange(pin, bucketID); keyRange != nil {
			keyRange.First, keyRange.Last = min(keyRange.First, named.Key), max(keyRange.Last, named.Key)
		} else {
			pin.KeyRanges = append(pin.KeyRanges, &metadatapb.KeyRange{BucketId: bucketID, First: named.Key, Last: named.Key})
		}
	}
}

// addToPins lists a version that stops being current in the pins that can read it, and counts them.
func (m *Machine) addToPins(bucketID uint64, object *metadatapb.Object) (pinCount uint32) {
	for _, pin := range m.pinsByBucket[bucketID] {
		if object.Index > pin.Index || m.index <= pin.Index || !m.isPinned(pin, bucketID, object.Key) {
			continue
		}
		key := makePinRowKey(tablePinRetained, pin.Number, bucketID, object.Key)
		blobIDs := getRow[metadatapb.RetainedList](&m.rowReader, key).GetBlobIds()
		m.putRow(key, &metadatapb.RetainedList{BlobIds: append(blobIDs, object.Blob.GetId()), PinIndex: pin.Index})
		pinCount++
	}
	return pinCount
}

// retainVersion transfers a version that its key no longer has to the pins that list it.
func (m *Machine) retainVersion(bucket *metadatapb.BucketState, object *metadatapb.Object, pinCount uint32) {
	key := makeRetainedKey(object.Blob.GetId())
	m.putRow(key, &metadatapb.RetainedVersion{BucketId: bucket.Id, Object: object, PinCount: pinCount})
	m.linkCopies(object.Blob.GetCopies(), key)
	bucket.RetainedCount++
	bucket.RetainedBytes += object.Blob.GetSize()
}

// releasePin runs one bounded step. The pin is unreadable from the first step on.
func (m *Machine) releasePin(snapshotID string) *metadatapb.Outcome {
	pin := m.pins[snapshotID]
	if pin == nil {
		return nil
	}
	m.resetPin(pin, metadatapb.PinState_PIN_STATE_RELEASED)
	prefix, rowCount := makeKey(tablePinRetained, pin.Number, ""), 0
	stopKey := m.scanRange(prefix, computePrefixEnd(prefix), func(key, value []byte) bool {
		if rowCount++; rowCount > maxUnlinksPerStep {
			return false
		}
		for _, blobID := range decodeRow[metadatapb.RetainedList](&m.rowReader, key, value).BlobIds {
			m.releaseVersion(makeRetainedKey(blobID))
		}
		m.deleteRow(key)
		return true
	})
	if stopKey != nil {
		return &metadatapb.Outcome{More: true}
	}
	if len(pin.KeyRanges) > 0 {
		m.deleteRows(makeKey(tablePinKey, pin.Number, ""))
	}
	m.deleteRow(makeNameKey(tablePin, snapshotID))
	delete(m.pins, snapshotID)
	return nil
}

func (m *Machine) releaseVersion(key []byte) {
	version := getReferencedRow[metadatapb.RetainedVersion](&m.rowReader, key)
	if version.PinCount--; version.PinCount > 0 {
		m.putRow(key, version)
		return
	}
	if m.deleteRow(key); version.Kept {
		return
	}
	m.unlinkCopies(version.Object.GetBlob().GetCopies())
	bucket := m.getBucket(version.BucketId, true)
	bucket.RetainedCount--
	bucket.RetainedBytes -= version.Object.GetBlob().GetSize()
}
