package shard

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

func computeListingBounds(request *metadatapb.ListObjects, cursor []byte) (prefix, lower, upper []byte) {
	prefix = makeKey(tableObject, request.Bucket.GetId(), request.Prefix)
	lower = selectLaterKey(prefix, cursor)
	if request.StartAfter != "" {
		lower = selectLaterKey(lower, makeKey(tableObject, request.Bucket.GetId(), request.StartAfter+"\x00"))
	}
	return prefix, lower, computePrefixEnd(prefix)
}

// listObjects answers with keys and common prefixes in order. It seeks over the keys of a common prefix.
func (q *queryRun) listObjects(request *metadatapb.ListObjects) {
	if !q.checkBucket(request.Bucket) {
		return
	}
	prefix, lower, upper := computeListingBounds(request, q.query.Cursor)
	delimiter := []byte(request.Delimiter)
	q.withPageIterator(lower, upper, func(iterator *pebble.Iterator) (cursor []byte) {
		for valid := iterator.First(); valid && q.err == nil; {
			key := iterator.Key()
			if q.isPageFull() {
				return bytes.Clone(key)
			}
			if offset := bytes.Index(key[len(prefix):], delimiter); len(delimiter) > 0 && offset >= 0 {
				commonPrefix := key[:len(prefix)+offset+len(delimiter)]
				if name := string(commonPrefix[numberKeySize:]); name > request.StartAfter {
					q.answer.Objects = append(q.answer.Objects, &metadatapb.Object{Key: name})
					q.countRow(len(name))
				}
				valid = iterator.SeekGE(computePrefixEnd(commonPrefix))
				continue
			}
			object, err := metadatapb.DecodeListedObject(q.getIteratorValue(iterator))
			if q.recordDecodeError(key, err); q.err != nil {
				return nil
			}
			object.Key = string(key[numberKeySize:])
			q.answer.Objects = append(q.answer.Objects, object)
			q.countRow(len(key))
			valid = iterator.Next()
		}
		return nil
	})
}

func (q *queryRun) listUploads(request *metadatapb.ListUploads) {
	if !q.checkBucket(request.Bucket) {
		return
	}
	prefix := makeKey(tableUpload, request.Bucket.Id, escapeString(request.Prefix))
	skipped := makeKey(tableUpload, request.Bucket.Id, escapeString(request.After.GetKey())+stringTerminator)
	if request.After.GetId() != "" {
		skipped = makeUploadKey(tableUpload, request.Bucket.Id, request.After.Key, request.After.Id)
	}
	q.scanPage(selectLaterKey(prefix, computePrefixEnd(skipped)), computePrefixEnd(prefix), q.addUpload)
}

func (q *queryRun) addUpload(key, value []byte) {
	upload := decodeRow[metadatapb.Upload](&q.rowReader, key, value)
	q.answer.Uploads = append(q.answer.Uploads, &metadatapb.BucketUpload{BucketId: parseNumber(key), Upload: upload})
}

func (q *queryRun) listJobs(request *metadatapb.ListJobs) {
	table := byte(tableJob)
	if request.ActiveOnly {
		table = tableActiveJob
	} else if request.RemovedOnly {
		table = tableRemovedJob
	}
	q.scanPrefixPage([]byte{table}, func(key, value []byte) {
		var job *metadatapb.Job
		if request.ActiveOnly {
			job = getReferencedRow[metadatapb.Job](&q.rowReader, makeNameKey(tableJob, string(key[1:])))
			q.pageSize += len(job.Body)
		} else {
			job = decodeRow[metadatapb.Job](&q.rowReader, key, value)
		}
		if request.OwnerId == 0 || job.OwnerId == request.OwnerId {
			q.answer.Jobs = append(q.answer.Jobs, job)
		}
	})
}

func (r *rowReader) withTableIterator(table byte, use func(*pebble.Iterator)) {
	r.withIterator([]byte{table}, []byte{table + 1}, use)
}

// seekRow records the error of a failed seek, which the next seek would clear.
func (r *rowReader) seekRow(iterator *pebble.Iterator, key []byte) bool {
	r.recordError(iterator.Error())
	valid := iterator.SeekGE(key)
	r.recordError(iterator.Error())
	return valid
}
