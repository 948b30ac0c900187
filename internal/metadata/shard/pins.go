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
	// The keys of a KeyBlock follow namedInBlock.
	namedInBlock = 2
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
	isFenced := func(block *metadatapb.KeyBlock) bool { return m.isFenced(block.Bucket) }
	if m.hasFencedKey(request.Keys) || slices.ContainsFunc(request.Blocks, isFenced) {
		return newOutcome(metadatapb.Code_CODE_STALE_BUCKET)
	}
	pin := m.ensurePin(request.SnapshotId)
	if pin.State != metadatapb.PinState_PIN_STATE_PREPARING {
		return newOutcome(metadatapb.Code_CODE_NO_SUCH_SNAPSHOT)
	}
	m.putPinKeys(pin, request.Keys)
	for _, block := range request.Blocks {
		bucketID := block.Bucket.GetId()
		m.putValue(makePinRowKey(tablePinKey, pin.Number, bucketID, block.Last), append([]byte{namedInBlock}, block.Keys...))
		pin.extendKeyRange(bucketID, block.First, block.Last).HasBlocks = true
	}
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
		pin.extendKeyRange(bucketID, named.Key, named.Key)
	}
}

func (p *pinState) extendKeyRange(bucketID uint64, first, last string) *metadatapb.KeyRange {
	keyRange := findKeyRange(p.Pin, bucketID)
	if keyRange == nil {
		keyRange = &metadatapb.KeyRange{BucketId: bucketID, First: first}
		p.KeyRanges = append(p.KeyRanges, keyRange)
	}
	keyRange.First, keyRange.Last = min(keyRange.First, first), max(keyRange.Last, last)
	return keyRange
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
