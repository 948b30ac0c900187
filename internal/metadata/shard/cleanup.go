package shard

// Work that would make one entry arbitrarily long is left in rows. The leader finds them outside the log, and
// names a bounded number in each Command.obsolete_rows.

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// FindObsoleteRows returns one page of the rows that a command can remove, and the cursor of the next page or nil. The
// state may be stale: a row stays obsolete, because every later pin has a later index than the row's version.
func FindObsoleteRows(database *pebble.DB, cursor []byte) (rowKeys [][]byte, next []byte, err error) {
	snapshot := database.NewSnapshot()
	reader := &rowReader{reader: snapshot}
	rowKeys, next = reader.findObsoleteRows(cursor)
	if reader.recordError(snapshot.Close()); reader.err != nil {
		return nil, nil, fmt.Errorf("find obsolete rows: %w", reader.err)
	}
	return rowKeys, next, nil
}

func (r *rowReader) findObsoleteRows(cursor []byte) (rowKeys [][]byte, next []byte) {
	r.scanRange([]byte{tableRemovedUpload}, []byte{tableRemovedUpload + 1}, func(key, _ []byte) bool {
		rowKeys = append(rowKeys, bytes.Clone(key))
		return false
	})
	if cursor = selectLaterKey([]byte{tableBackupBlob}, cursor); len(rowKeys) > 0 {
		return rowKeys, cursor
	}
	state := getRow[metadatapb.RecoveryState](r, recoveryKey)
	if rowKeys = r.findUnlistedBlobs(state, cursor); len(rowKeys) > 0 {
		return rowKeys, rowKeys[len(rowKeys)-1]
	}
	rowKeys, next = r.findUnpinnedVersions(selectLaterKey([]byte{tableSuperseded}, cursor))
	if next != nil || state.GetObsoleteIntermediateIndex() == 0 {
		return rowKeys, next
	} else if len(rowKeys) > 0 {
		return rowKeys, []byte{tableObject}
	}
	return r.findObsoleteIntermediates(state, cursor)
}

// selectRows examines up to maxUnlinksPerStep rows of [lower, upper).
func (r *rowReader) selectRows(lower, upper []byte, isSelected func(key, value []byte) bool) (rowKeys [][]byte, next []byte) {
	examinedCount := 0
	next = r.scanRange(lower, upper, func(key, value []byte) bool {
		if examinedCount++; examinedCount > maxUnlinksPerStep {
			return false
		}
		if isSelected(key, value) {
			rowKeys = append(rowKeys, bytes.Clone(key))
		}
		return true
	})
	return rowKeys, next
}

// findObsoleteIntermediates ends with a key of tableRecovery, which records that none is left.
func (r *rowReader) findObsoleteIntermediates(state *metadatapb.RecoveryState, cursor []byte) (rowKeys [][]byte, next []byte) {
	isObsolete := func(key, value []byte) bool {
		return isObsoleteIntermediate(state, decodeRow[metadatapb.Object](r, key, value))
	}
	for _, bounds := range listIntermediateRanges() {
		if rowKeys, next = r.selectRows(selectLaterKey(bounds[0], cursor), bounds[1], isObsolete); next != nil {
			return rowKeys, next
		} else if len(rowKeys) > 0 {
			return rowKeys, bounds[1]
		}
	}
	return [][]byte{makeKey(tableRecovery, state.ObsoleteIntermediateIndex, "")}, nil
}

func (r *rowReader) findUnpinnedVersions(cursor []byte) (rowKeys [][]byte, next []byte) {
	var pins pinIndex
	var deadline time.Time
	next = r.scanRange(cursor, []byte{tableSuperseded + 1}, func(rowKey, value []byte) bool {
		if pins == nil {
			pins, deadline = indexPins(r.readPins()), time.Now().Add(maxPageDuration)
		} else if len(rowKeys) == maxUnlinksPerStep || time.Now().After(deadline) {
			return false
		}
		bucketID, key, supersededIndex := parseSupersededKey(rowKey)
		candidates := pins.listPins(bucketID, decodeRow[metadatapb.SupersededVersion](r, rowKey, value).Index, supersededIndex)
		if !slices.ContainsFunc(candidates, func(pin *pinState) bool { return r.mayPinKey(pin, bucketID, key) && r.isPinned(pin.Pin, bucketID, key) }) {
			rowKeys = append(rowKeys, bytes.Clone(rowKey))
		}
		return true
	})
	return rowKeys, next
}

// removeObsoleteRows is idempotent.
func (m *Machine) removeObsoleteRows(rowKeys [][]byte) {
	for _, rowKey := range rowKeys {
		if len(rowKey) < numberKeySize {
			continue
		}
		switch rowKey[0] {
		case tableRemovedUpload:
			m.resumeUploadRemoval(rowKey)
		case tableSuperseded:
			if version := getRow[metadatapb.SupersededVersion](&m.rowReader, rowKey); version != nil {
				m.releaseVersion(version.BlobId)
				m.deleteRow(rowKey)
			}
		case tableBackupBlob:
			m.removeBackupBlob(rowKey)
		case tableObject:
			m.removeIntermediate(rowKey)
		case tableRecovery:
			m.endIntermediateRemoval(parseNumber(rowKey))
		}
	}
}
