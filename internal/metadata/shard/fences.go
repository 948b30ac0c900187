package shard

// A fence is stored under the number of the current period of shard time, and one range deletion ends all fences of a
// period. So it costs one row, which compactions soon leave alone. A lookup asks the key filter first, and then tries
// each period, newest first. Format versions 1 to 3 store a fence under its own key in tableFence, with a second row
// in tableFenceExpiry. Other files name a fence by that key. See journal/fence-periods.md.

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	// fencePeriodMs is part of the format. A fence lasts up to that much longer than FenceLifetime, so three periods
	// have fences.
	fencePeriodMs = int64(FenceLifetime / 2 / time.Millisecond)
	// maxExpiredFencesPerCommand bounds the deletions in tableFence.
	maxExpiredFencesPerCommand = 512
)

// makePeriodKey takes a key of tableFence, or a prefix of one.
func makePeriodKey(period uint64, key []byte) []byte {
	periodKey := append(make([]byte, 0, numberKeySize+len(key)), tablePeriodFence)
	return append(binary.BigEndian.AppendUint64(periodKey, period), key[1:]...)
}

// parsePeriodKey returns the key of tableFence that periodKey was made from.
func parsePeriodKey(periodKey []byte) []byte {
	return append([]byte{tableFence}, periodKey[numberKeySize:]...)
}

func makeFenceExpiryKey(key []byte, fence *metadatapb.Fence) []byte {
	return makeKey(tableFenceExpiry, uint64(fence.TimeMs), string(key))
}

func (m *Machine) hasFences() bool {
	return len(m.header.FencePeriods) > 0 || m.oldestFenceMs != math.MaxInt64
}

// getFence returns nil if key has no fence.
func (m *Machine) getFence(key []byte) *metadatapb.Fence {
	if m.filters.isAbsent(key) {
		return nil
	}
	for _, period := range slices.Backward(m.header.FencePeriods) {
		if fence := getRow[metadatapb.Fence](&m.rowReader, makePeriodKey(period.Number, key)); fence != nil {
			return fence
		}
	}
	if m.oldestFenceMs == math.MaxInt64 {
		return nil
	}
	return getRow[metadatapb.Fence](&m.rowReader, key)
}

// scanFences returns the fences whose keys start with prefix.
func (r *rowReader) scanFences(header *metadatapb.Header, prefix []byte) map[string]*metadatapb.Fence {
	fences := map[string]*metadatapb.Fence{}
	r.scanPrefix(prefix, func(key, value []byte) { fences[string(key)] = decodeRow[metadatapb.Fence](r, key, value) })
	for _, period := range header.GetFencePeriods() {
		r.scanPrefix(makePeriodKey(period.Number, prefix), func(key, value []byte) {
			fences[string(parsePeriodKey(key))] = decodeRow[metadatapb.Fence](r, key, value)
		})
	}
	return fences
}

// replaceFence stores fence in place of previous, which may be nil. A row of an earlier period is hidden until it
// expires.
func (m *Machine) replaceFence(key []byte, previous, fence *metadatapb.Fence) {
	if !m.HasVersion(format.Version4) {
		m.replaceFenceOfVersion3(key, previous, fence)
		return
	}
	number, periods := uint64(m.header.TimeMs/fencePeriodMs), m.header.FencePeriods
	isNew := len(periods) == 0 || periods[len(periods)-1].Number != number
	if isNew {
		m.header.FencePeriods = append(periods, &metadatapb.FencePeriod{Number: number})
	}
	if period := m.header.FencePeriods[len(m.header.FencePeriods)-1]; isNew || fence.SignedUnixS > period.SignedUnixS {
		period.SignedUnixS = fence.SignedUnixS
		m.putRow([]byte{tableHeader}, m.header)
	}
	m.filters.addKey(key)
	m.putRow(makePeriodKey(number, key), fence)
}

// updateFence stores a changed fence. It need not make that last longer.
func (m *Machine) updateFence(key []byte, fence *metadatapb.Fence) {
	if m.HasVersion(format.Version4) {
		m.replaceFence(key, nil, fence)
	} else {
		m.putRow(key, fence)
	}
}

func (m *Machine) expireFences() {
	cutoffMs := m.header.TimeMs - FenceLifetime.Milliseconds()
	for len(m.header.FencePeriods) > 0 && int64(m.header.FencePeriods[0].Number+1)*fencePeriodMs <= cutoffMs {
		period := m.header.FencePeriods[0]
		m.deleteRows(makeKey(tablePeriodFence, period.Number, ""))
		m.header.FencePeriods = m.header.FencePeriods[1:]
		m.header.ExpiredSignedUnixS = max(m.header.ExpiredSignedUnixS, period.SignedUnixS)
		m.putRow([]byte{tableHeader}, m.header)
	}
	m.expireFencesOfVersion3(cutoffMs)
}

func (m *Machine) replaceFenceOfVersion3(key []byte, previous, fence *metadatapb.Fence) {
	if previous != nil {
		m.deleteRow(makeFenceExpiryKey(key, previous))
	}
	m.putRow(key, fence)
	m.putValue(makeFenceExpiryKey(key, fence), binary.BigEndian.AppendUint64(nil, uint64(fence.SignedUnixS)))
	m.oldestFenceMs = min(m.oldestFenceMs, fence.TimeMs)
}

func (m *Machine) loadFences() {
	m.oldestFenceMs = math.MaxInt64
	m.scanRange([]byte{tableFenceExpiry}, []byte{tableFenceExpiry + 1}, func(key, _ []byte) bool {
		m.oldestFenceMs = int64(parseNumber(key))
		return false
	})
}

func (m *Machine) expireFencesOfVersion3(cutoffMs int64) {
	if m.oldestFenceMs >= cutoffMs {
		return
	}
	expiredCount := 0
	lower := makeKey(tableFenceExpiry, uint64(m.oldestFenceMs), "")
	stopKey := m.scanRange(lower, []byte{tableFenceExpiry + 1}, func(key, signedUnixS []byte) bool {
		if int64(parseNumber(key)) >= cutoffMs || expiredCount == maxExpiredFencesPerCommand {
			return false
		}
		expiredCount++
		m.header.ExpiredSignedUnixS = max(m.header.ExpiredSignedUnixS, int64(binary.BigEndian.Uint64(signedUnixS)))
		m.deleteRow(key[numberKeySize:])
		m.deleteRow(key)
		return true
	})
	if m.oldestFenceMs = math.MaxInt64; stopKey != nil {
		m.oldestFenceMs = int64(parseNumber(stopKey))
	}
	if expiredCount > 0 {
		m.putRow([]byte{tableHeader}, m.header)
	}
}
