package shard

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// The first byte of a value of tablePinKey. A position other than 0 follows namedForScan as a uvarint.
const (
	namedForScan   = 0
	namedForLookup = 1
)

// readPins returns all pins by snapshot ID.
func (r *rowReader) readPins() map[string]*pinState {
	pins := map[string]*pinState{}
	r.scanPrefix([]byte{tablePin}, func(key, value []byte) {
		pin := decodeRow[metadatapb.Pin](r, key, value)
		pins[pin.SnapshotId] = newPinState(pin)
	})
	return pins
}

func indexPins(pins map[string]*pinState) pinIndex {
	index := pinIndex{}
	for _, pin := range slices.SortedFunc(maps.Values(pins), comparePinIndexes) {
		if pin.Index != 0 {
			index.addPin(pin)
		}
	}
	return index
}

func (m *Machine) loadPins() {
	m.pins = m.readPins()
	m.pinsByBucket, m.holds = indexPins(m.pins), nil
	for _, pin := range m.pins {
		if hasHold(pin) {
			m.holds = append(m.holds, pin)
		}
	}
	slices.SortFunc(m.holds, compareBarriers)
	m.cleanupRevision++
}

// resetPin ends pin's hold and stops it from retaining versions.
func (m *Machine) resetPin(pin *pinState, state metadatapb.PinState) {
	m.pinsByBucket.removePin(pin)
	pin.Index = 0
	m.cleanupRevision++
	m.transitionPin(pin, state)
}

func (m *Machine) savePin(pin *pinState) { m.putRow(makeNameKey(tablePin, pin.SnapshotId), pin.Pin) }

func (m *Machine) ensurePin(snapshotID string) *pinState {
	pin := m.pins[snapshotID]
	if pin == nil {
		pin = newPinState(&metadatapb.Pin{SnapshotId: snapshotID, Number: m.allocateNumber(), CreatedUnixMs: m.unixMs})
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

func (m *Machine) putPinKeys(pin *pinState, keys []*metadatapb.NamedKey) {
	for _, named := range keys {
		bucketID := named.Bucket.GetId()
		key := makePinRowKey(tablePinKey, pin.Number, bucketID, named.Key)
		if !named.LookupOnly {
			value := []byte{namedForScan}
			if named.Position > 0 {
				value = binary.AppendUvarint(value, uint64(named.Position))
			}
			m.putValue(key, value)
		} else if !m.hasRow(key) {
			m.putValue(key, []byte{namedForLookup})
		}
		if keyRange := findKeyRange(pin.Pin, bucketID); keyRange != nil {
			keyRange.First, keyRange.Last = min(keyRange.First, named.Key), max(keyRange.Last, named.Key)
		} else {
			pin.KeyRanges = append(pin.KeyRanges, &metadatapb.KeyRange{BucketId: bucketID, First: named.Key, Last: named.Key})
		}
	}
}

// releasePin runs one bounded step; only a pin with rows of format 1 needs several. The pin is unreadable from the first step on.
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
			m.releaseVersion(blobID)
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
