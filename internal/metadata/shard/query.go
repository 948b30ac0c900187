package shard

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	// MaxPageRowCount bounds the rows of one page of a scan.
	MaxPageRowCount = 4096
	// maxPageSize ends a page once its rows have this many bytes.
	maxPageSize = 2 << 20
)

// queryRun is the execution of one query.
type queryRun struct {
	rowReader
	ctx    context.Context
	query  *metadatapb.Query
	answer *metadatapb.Answer

	rowCount, pageSize int
	// cost is the estimated CPU time of the rows that have been examined.
	cost time.Duration
	// hasBeenRestored is set by withPin.
	hasBeenRestored bool
}

// RunQuery answers query from one consistent state of database. It stops when ctx ends.
// cost is the estimated CPU time of the rows that a scan has examined, also after an error.
// It is safe for concurrent use, and may fail with PackedResultsError.
func (m *Machine) RunQuery(ctx context.Context, database *pebble.DB, query *metadatapb.Query) (_ *metadatapb.Answer, cost time.Duration, _ error) {
	run := &queryRun{rowReader: rowReader{reader: database, err: ctx.Err()}, ctx: ctx, query: query, answer: &metadatapb.Answer{}}
	if keys := query.GetGetObjects(); keys != nil {
		// A batch that is packed later is concurrent with the lookups.
		run.beforeRead = rejectPackedReads(*m.packed.phases.Load())
		run.getObjects(database, keys.Keys)
	} else {
		snapshot, phases := m.packed.takeSnapshot(database)
		run.reader, run.beforeRead = snapshot, rejectPackedReads(phases)
		run.dispatchQuery()
		run.recordError(snapshot.Close())
	}
	if run.err != nil {
		return nil, run.cost, fmt.Errorf("query shard %d: %w", query.Shard, run.err)
	}
	return run.answer, run.cost, nil
}

func (q *queryRun) dispatchQuery() {
	switch operation := q.query.Operation.(type) {
	case *metadatapb.Query_ListObjects:
		q.listObjects(operation.ListObjects)
	case *metadatapb.Query_ListVersions:
		q.listVersions(operation.ListVersions)
	case *metadatapb.Query_GetUpload:
		q.getUpload(operation.GetUpload)
	case *metadatapb.Query_ListUploads:
		q.listUploads(operation.ListUploads)
	case *metadatapb.Query_ScanPin:
		q.withPin(operation.ScanPin, q.scanPin)
	case *metadatapb.Query_GetPinned:
		q.withPin(operation.GetPinned, func(pin *metadatapb.Pin) { q.getPinned(pin, operation.GetPinned.Keys) })
	case *metadatapb.Query_MatchSelectors:
		q.withPin(operation.MatchSelectors, q.matchSelectors)
	case *metadatapb.Query_GetJob:
		q.getJob(operation.GetJob)
	case *metadatapb.Query_CountResults:
		state := getRow[metadatapb.JobState](&q.rowReader, makeNameKey(tableJobState, operation.CountResults))
		q.answer.Counts, q.answer.IsJobUnknown = state.GetCounts(), !state.GetOpen() && !state.GetClosed()
	case *metadatapb.Query_SumPublications:
		prefix := makeResultKey(operation.SumPublications, publicationPhase, nil)
		if q.answer.Counts = []*metadatapb.PhaseCount{{}}; len(q.query.Cursor) == 0 {
			state := getRow[metadatapb.JobState](&q.rowReader, makeNameKey(tableJobState, operation.SumPublications))
			q.answer.Counts[0].Succeeded = int64(state.GetPublicationSum())
		}
		q.scanPrefixPage(prefix, func(key, _ []byte) { q.answer.Counts[0].Succeeded += int64(checksum.Compute(key[len(prefix):])) })
	case *metadatapb.Query_ListJobs:
		q.listJobs(operation.ListJobs)
	case *metadatapb.Query_ScanJobIndex:
		q.scanJobIndex(operation.ScanJobIndex)
	case *metadatapb.Query_ScanResults:
		q.scanResults(operation.ScanResults)
	case *metadatapb.Query_ScanCopies:
		q.scanCopies(operation.ScanCopies)
	case *metadatapb.Query_ScanGarbage:
		q.scanGarbage(operation.ScanGarbage.GetNodes())
	case *metadatapb.Query_ClassifyCopies:
		q.classifyCopies(operation.ClassifyCopies.GetCopies())
	case *metadatapb.Query_ScanTable:
		q.scanTable(operation.ScanTable)
	case *metadatapb.Query_FindForeignFence:
		q.findForeignFence(operation.FindForeignFence)
	case *metadatapb.Query_WaitForHold:
		pin := getRow[metadatapb.Pin](&q.rowReader, makeNameKey(tablePin, operation.WaitForHold))
		q.answer.Waiting, q.answer.PinIndex = pin.GetState() == metadatapb.PinState_PIN_STATE_QUEUED, pin.GetIndex()
	case *metadatapb.Query_WaitForMutation:
		writer := getRow[metadatapb.Writer](&q.rowReader, makeKey(tableWriter, operation.WaitForMutation.GetWriter(), ""))
		position, open := findSequence(writer, operation.WaitForMutation.GetSequence())
		q.answer.Waiting = open && writer.States[position] == sequenceDeferred
	default:
		q.rejectQuery("query has no operation")
	}
}

func (q *queryRun) rejectQuery(format string, arguments ...any) {
	q.answer = &metadatapb.Answer{Code: metadatapb.Code_CODE_INVALID, Message: fmt.Sprintf(format, arguments...)}
}

func (q *queryRun) getFencedGeneration(bucketID uint64) uint64 {
	return getRow[metadatapb.BucketState](&q.rowReader, makeKey(tableBucket, bucketID, "")).GetFencedGeneration()
}

// checkBucket rejects the query if bucket is fenced.
func (q *queryRun) checkBucket(bucket *metadatapb.BucketRef) bool {
	if bucket.GetGeneration() <= q.getFencedGeneration(bucket.GetId()) {
		q.answer.Code = metadatapb.Code_CODE_STALE_BUCKET
		return false
	}
	return true
}

func (q *queryRun) getPageLimit() int {
	if q.query.Limit == 0 {
		return MaxPageRowCount
	}
	return min(int(q.query.Limit), MaxPageRowCount)
}

func (q *queryRun) isPageFull() bool {
	return q.rowCount >= q.getPageLimit() || q.pageSize >= maxPageSize
}

func (q *queryRun) countRow(size int) {
	q.rowCount++
	q.pageSize += size
}

// scanPage visits one page of [lower, upper), from the query's cursor, and sets the answer's cursor.
func (q *queryRun) scanPage(lower, upper []byte, visit func(key, value []byte)) {
	q.withPageIterator(selectLaterKey(lower, q.query.Cursor), upper, func(iterator *pebble.Iterator) (cursor []byte) {
		return q.visitRows(iterator, func(key, value []byte) bool {
			if q.isPageFull() {
				return false
			}
			q.countRow(len(value))
			q.addCost(ScannedRowCost)
			visit(key, value)
			return true
		})
	})
}

// withPageIterator sets the answer's cursor to the key at which readPage stops in [lower, upper), or nil.
// Only the rows before that key must be unpacked.
func (q *queryRun) withPageIterator(lower, upper []byte, readPage func(*pebble.Iterator) (cursor []byte)) {
	if q.answer.Cursor = nil; bytes.Compare(lower, upper) >= 0 {
		return
	}
	q.withUnpreparedIterator(lower, upper, func(iterator *pebble.Iterator) { q.answer.Cursor = readPage(iterator) })
	if q.answer.Cursor != nil {
		upper = q.answer.Cursor
	}
	q.prepareRead(lower, upper)
}

func (q *queryRun) scanPrefixPage(prefix []byte, visit func(key, value []byte)) {
	q.scanPage(prefix, computePrefixEnd(prefix), visit)
}

// getObjects needs no database snapshot: fences only rise, and it reads them after the objects.
func (q *queryRun) getObjects(database *pebble.DB, keys []*metadatapb.NamedKey) {
	lookups := make([]metadatapb.Lookup, len(keys))
	q.answer.Lookups = make([]*metadatapb.Lookup, len(keys))
	for position, key := range keys {
		lookups[position].Object = getRow[metadatapb.Object](&q.rowReader, makeKey(tableObject, key.Bucket.GetId(), key.Key))
		if key.VersionId != "" || lookups[position].Object == nil && key.Bucket.GetVersioning() != 0 {
			lookups[position].Object = q.lookUpVersion(database, key)
		}
		q.answer.Lookups[position] = &lookups[position]
	}
	var fencedGeneration uint64
	for position, key := range keys {
		if position == 0 || key.Bucket.GetId() != keys[position-1].Bucket.GetId() {
			fencedGeneration = q.getFencedGeneration(key.Bucket.GetId())
		}
		if lookup := &lookups[position]; key.Bucket.GetGeneration() <= fencedGeneration {
			lookup.Code, lookup.Object = metadatapb.Code_CODE_STALE_BUCKET, nil
		} else {
			lookup.Code = classifyLookup(lookup.Object, key.VersionId)
		}
	}
}

// getUpload answers with the upload and its parts, or with the object of its completion.
func (q *queryRun) getUpload(request *metadatapb.GetUpload) {
	if !q.checkBucket(request.Bucket) {
		return
	}
	makeRowKey := func(table byte) []byte {
		return makeUploadKey(table, request.Bucket.Id, request.Upload.GetKey(), request.Upload.GetId())
	}
	if upload := getRow[metadatapb.Upload](&q.rowReader, makeRowKey(tableUpload)); upload != nil {
		q.answer.Uploads = []*metadatapb.BucketUpload{{BucketId: request.Bucket.Id, Upload: upload}}
		if request.WithParts {
			q.scanPrefix(makeRowKey(tablePart), func(key, value []byte) {
				q.answer.Parts = append(q.answer.Parts, decodeRow[metadatapb.Part](&q.rowReader, key, value))
			})
		}
	} else if completed := getRow[metadatapb.Object](&q.rowReader, makeRowKey(tableCompletion)); completed != nil {
		q.answer.Objects = []*metadatapb.Object{completed}
	} else {
		q.answer.Code = metadatapb.Code_CODE_NO_SUCH_UPLOAD
	}
}

func (q *queryRun) getJob(id string) {
	if job := q.findJob(id); job != nil {
		q.answer.Jobs = []*metadatapb.Job{job}
	} else {
		q.answer.Code = metadatapb.Code_CODE_NO_SUCH_JOB
	}
}
