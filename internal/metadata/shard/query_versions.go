package shard

import (
	"bytes"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// lookUpVersion reads several rows, so it takes a database snapshot, which plain lookups avoid.
func (q *queryRun) lookUpVersion(database *pebble.DB, named *metadatapb.NamedKey) *metadatapb.Object {
	snapshot := database.NewSnapshot()
	reader := rowReader{reader: snapshot}
	version := reader.findVersion(named.Bucket.GetId(), named.Key, named.VersionId)
	q.recordError(reader.err)
	q.recordError(snapshot.Close())
	return version
}

// scanBlobs visits a version with an ordinal at its row in tableVersionIndex, which a promotion does not move.
// So a version only advances, from tableObject over that table to tableRetained, and a paged scan cannot miss it.
func (q *queryRun) scanBlobs() {
	q.scanPage([]byte{tableObject}, []byte{tableVersionIndex + 1}, func(key, value []byte) {
		if key[0] != tableVersionIndex {
			q.addBlob(key, value)
		} else if objectKey, versionID := parseUploadKey(key); versionID != currentMarkerID {
			if version := q.getIndexedVersion(parseNumber(key), objectKey, versionID); version.Blob != nil {
				record, _ := q.getOwner(makeVersionKey(parseNumber(key), version))
				q.answer.Blobs = append(q.answer.Blobs, record)
				q.pageSize += record.SizeVT()
			}
		}
	})
	if q.answer.Cursor == nil {
		q.scanPrefixPage([]byte{tableRetained}, q.addBlob)
	}
	if q.answer.Cursor == nil {
		q.scanBackupBlobs()
	}
}

// scanBackupBlobs ends scanBlobs, because a blob can move to tableBackupBlob from any other table, and never back.
// That table sorts before them, so its cursors have backupCursorPrefix.
func (q *queryRun) scanBackupBlobs() {
	lower, upper := getRetainedRange(getRow[metadatapb.RecoveryState](&q.rowReader, recoveryKey))
	if cursor, found := bytes.CutPrefix(q.query.Cursor, backupCursorPrefix); found {
		lower = selectLaterKey(lower, cursor)
	}
	stopKey := q.scanRange(lower, upper, func(key, value []byte) bool {
		if q.isPageFull() {
			return false
		}
		q.countRow(len(value))
		q.addBlob(key, value)
		return true
	})
	if stopKey != nil {
		q.answer.Cursor = slices.Concat(backupCursorPrefix, stopKey)
	}
}

// addBlob skips the rows whose blob is visited in tableVersionIndex.
func (q *queryRun) addBlob(key, value []byte) {
	record, owner := q.decodeOwner(key, value)
	if object, _ := owner.(*metadatapb.Object); object.GetOrdinal() == 0 && record.Blob != nil {
		q.answer.Blobs = append(q.answer.Blobs, record)
	}
}

// listVersions answers with versions and common prefixes, by key and then newest first. The cursor is a key of tableHistory.
func (q *queryRun) listVersions(request *metadatapb.ListVersions) {
	keys := request.GetKeys()
	if !q.checkBucket(keys.GetBucket()) {
		return
	}
	bucketID := keys.Bucket.Id
	start := makeHistoryKey(bucketID, keys.Prefix, math.MaxUint64)
	if request.AfterOrdinal > 0 {
		start = selectLaterKey(start, makeHistoryKey(bucketID, keys.StartAfter, request.AfterOrdinal-1))
	} else if keys.StartAfter != "" {
		start = selectLaterKey(start, makeHistoryKey(bucketID, keys.StartAfter+"\x00", math.MaxUint64))
	}
	start = selectLaterKey(start, q.query.Cursor)
	objectPrefix, historyPrefix := makeKey(tableObject, bucketID, keys.Prefix), makeKey(tableHistory, bucketID, escapeString(keys.Prefix))
	q.withIterator(objectPrefix, computePrefixEnd(objectPrefix), func(objects *pebble.Iterator) {
		q.withIterator(historyPrefix, computePrefixEnd(historyPrefix), func(history *pebble.Iterator) {
			q.seekRow(history, start)
			if startKey, _ := parseHistoryKey(start); !request.HistoryOnly {
				q.seekRow(objects, makeKey(tableObject, bucketID, startKey))
			}
			q.mergeVersions(request, start, objects, history)
		})
	})
}

func (q *queryRun) mergeVersions(request *metadatapb.ListVersions, start []byte, objects, history *pebble.Iterator) {
	keys, bucketID := request.Keys, request.Keys.Bucket.Id
	for (objects.Valid() || history.Valid()) && q.err == nil {
		next := objects
		if history.Valid() {
			if key, _ := parseHistoryKey(history.Key()); !objects.Valid() || key < string(objects.Key()[numberKeySize:]) {
				next = history
			}
		}
		version := decodeRow[metadatapb.Object](&q.rowReader, next.Key(), q.getIteratorValue(next))
		position := makeHistoryKey(bucketID, version.Key, version.Ordinal)
		switch {
		case q.err != nil:
			return
		case bytes.Compare(position, start) < 0:
			next.Next()
			continue
		case q.isPageFull():
			// Between keys, the cursor precedes the versions that the next key gains or has promoted meanwhile.
			if q.answer.Cursor = position; q.answer.Objects[len(q.answer.Objects)-1].Key != version.Key {
				q.answer.Cursor = makeHistoryKey(bucketID, version.Key, math.MaxUint64)
			}
			return
		}
		if offset := strings.Index(version.Key[len(keys.Prefix):], keys.Delimiter); keys.Delimiter != "" && offset >= 0 {
			commonPrefix := version.Key[:len(keys.Prefix)+offset+len(keys.Delimiter)]
			if commonPrefix > keys.StartAfter {
				q.answer.Objects = append(q.answer.Objects, &metadatapb.Object{Key: commonPrefix})
				q.countRow(len(commonPrefix))
			}
			if objects.Valid() {
				q.seekRow(objects, computePrefixEnd(makeKey(tableObject, bucketID, commonPrefix)))
			}
			q.seekRow(history, computePrefixEnd(makeKey(tableHistory, bucketID, escapeString(commonPrefix))))
			continue
		}
		if version.Attributes, version.PartRuns = nil, nil; version.Blob != nil {
			version.Blob.Copies, version.Blob.Data = nil, nil
		}
		q.answer.Objects = append(q.answer.Objects, version)
		q.countRow(len(position))
		next.Next()
	}
}
