package shard

import (
	"bytes"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// MakeCopyCursor returns the cursor at which a scan of node's copies resumes after the copy with this ID.
func MakeCopyCursor(node uint32, after *blobpb.WriteID) []byte {
	return append(makeCopyKey(tableCopy, &blobpb.Copy{Node: node, Id: after}), 0)
}

func (q *queryRun) scanCopies(node uint32) {
	q.scanPrefixPage(makeNodeKey(tableCopy, node), func(key, ownerKey []byte) {
		record, _ := q.getOwner(ownerKey)
		record.Copy = parseCopyKey(q.query.Shard, key)
		q.answer.Blobs = append(q.answer.Blobs, record)
	})
}

// areNeighbours reports whether few keys can lie between two ascending copies, so that a step is cheaper than a seek.
func areNeighbours(first, second *blobpb.Copy) bool {
	const maxSequenceDistance = 1 << 12
	isSameRange := first != nil && first.Node == second.Node && first.Id.GetWriter() == second.Id.GetWriter()
	return isSameRange && second.Id.GetSequence()-first.Id.GetSequence() <= maxSequenceDistance
}

// findLinkedCopies looks for copies in one pass over the copy index. A node's new copies are neighbours there, so
// that costs a fraction of a lookup for each.
func (q *queryRun) findLinkedCopies(copies []*blobpb.Copy) (isLinked []bool) {
	keys, order := make([][]byte, len(copies)), make([]int, len(copies))
	for index, blobCopy := range copies {
		keys[index], order[index] = makeCopyKey(tableCopy, blobCopy), index
	}
	slices.SortFunc(order, func(first, second int) int { return bytes.Compare(keys[first], keys[second]) })
	isLinked = make([]bool, len(copies))
	// A copy of a packed file may be missed, which only costs its own lookup.
	q.withUnpreparedIterator([]byte{tableCopy}, []byte{tableCopy + 1}, func(iterator *pebble.Iterator) {
		var limit []byte
		// previous is the copy at which the iterator is, or nil.
		var previous *blobpb.Copy
		for _, index := range order {
			// The limit keeps the iterator from passing a long run of tombstones.
			limit = append(append(limit[:0], keys[index]...), 0)
			isAtKey := func(state pebble.IterValidityState) bool {
				q.recordError(iterator.Error())
				return state == pebble.IterValid && bytes.Equal(iterator.Key(), keys[index])
			}
			isLinked[index] = areNeighbours(previous, copies[index]) && isAtKey(iterator.NextWithLimit(limit)) ||
				isAtKey(iterator.SeekGEWithLimit(keys[index], limit))
			if previous = nil; isLinked[index] {
				previous = copies[index]
			}
		}
	})
	return isLinked
}

func (q *queryRun) classifyCopies(copies []*blobpb.Copy) {
	type writerState struct {
		writer  *metadatapb.Writer
		expired bool
	}
	// Nearly every copy is referenced, and a scan of the pending table passes each deleted version of its rows in the memtable.
	writers, getPendingCopies := map[uint64]writerState{}, sync.OnceValue(q.collectPendingCopies)
	isLinked := q.findLinkedCopies(copies)
	for index, blobCopy := range copies {
		id := blobCopy.Id
		if id == nil || id.Shard != q.query.Shard {
			q.rejectQuery("copy {%v} does not belong to shard %d", id, q.query.Shard)
			return
		}
		state, cached := writers[id.Writer]
		if !cached {
			state.writer = getRow[metadatapb.Writer](&q.rowReader, makeKey(tableWriter, id.Writer, ""))
			state.expired = q.hasRow(makeKey(tableExpiredWriter, id.Writer, ""))
			writers[id.Writer] = state
		}
		_, open := findSequence(state.writer, id.Sequence)
		status := metadatapb.CopyStatus_COPY_STATUS_UNDECIDED
		// An absence permits a deletion, so it rests on a lookup of its own.
		if key := makeCopyKey(tableCopy, blobCopy); isLinked[index] || q.hasRow(key) {
			status = metadatapb.CopyStatus_COPY_STATUS_REFERENCED
		} else if (state.expired || !open && id.Sequence < state.writer.GetProgress().GetMark()) &&
			!getPendingCopies()[string(key)] {
			status = metadatapb.CopyStatus_COPY_STATUS_UNREFERENCEABLE
		}
		q.answer.CopyStatuses = append(q.answer.CopyStatuses, status)
	}
}

func (q *queryRun) scanTable(table metadatapb.Table) {
	switch table {
	case metadatapb.Table_TABLE_BLOBS:
		q.scanBlobs()
	case metadatapb.Table_TABLE_WRITERS:
		q.answer.Writers = scanRows[metadatapb.Writer](q, tableWriter)
	case metadatapb.Table_TABLE_PINS:
		q.answer.Pins = scanRows[metadatapb.Pin](q, tablePin)
	case metadatapb.Table_TABLE_BUCKETS:
		q.answer.Buckets = scanRows[metadatapb.BucketState](q, tableBucket)
		for _, bucket := range q.answer.Buckets {
			if prefix := makeKey(tableRemovedUpload, bucket.Id, ""); bucket.PartCount > 0 {
				bucket.HasRemovedUploads = q.scanRange(prefix, computePrefixEnd(prefix), func(_, _ []byte) bool { return false }) != nil
			}
		}
	case metadatapb.Table_TABLE_CLOCK_GAPS:
		q.answer.ClockGaps = getRow[metadatapb.Header](&q.rowReader, []byte{tableHeader}).GetClockGaps()
	case metadatapb.Table_TABLE_RECOVERY:
		q.readRecovery()
	case metadatapb.Table_TABLE_RESERVATIONS:
		q.scanReservations()
	case metadatapb.Table_TABLE_UPLOADS:
		q.scanPrefixPage([]byte{tableUpload}, q.addUpload)
	default:
		q.rejectQuery("table %d is unknown", table)
	}
}

// scanRows returns one page of table.
func scanRows[Row any, Pointer rowPointer[Row]](q *queryRun, table byte) (rows []*Row) {
	q.scanPrefixPage([]byte{table}, func(key, value []byte) {
		rows = append(rows, decodeRow[Row, Pointer](&q.rowReader, key, value))
	})
	return rows
}
