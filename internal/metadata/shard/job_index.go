package shard

// The job index lists jobs by submission time. A job has a row for each combination of the filters that select it:
// its owner or any, its state or any, and its name or any. So every listing reads only the rows that it returns.
// Jobs of formats 1 to 3 have none until an IndexJobs adds them. See journal/job-index.md.

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// completeJobIndexKey has a row once every job of the shard has its entry.
var completeJobIndexKey = []byte{tableJobIndex}

func makeJobIndexPrefix(ownerID uint64, state uint32, name string) []byte {
	return append(binary.BigEndian.AppendUint32(makeKey(tableJobIndex, ownerID, ""), state), escapeString(name)+stringTerminator...)
}

func appendJobPosition(prefix []byte, submittedUnixMs int64, id string) []byte {
	return append(binary.BigEndian.AppendUint64(slices.Clip(prefix), uint64(max(0, submittedUnixMs))), id...)
}

// listJobIndexKeys accepts nil.
func listJobIndexKeys(job *metadatapb.Job) (keys []string) {
	entry := job.GetIndexEntry()
	if entry == nil {
		return nil
	}
	for _, ownerID := range []uint64{0, job.OwnerId} {
		for _, state := range []uint32{0, entry.State} {
			for _, name := range slices.Compact([]string{"", entry.Name}) {
				keys = append(keys, string(appendJobPosition(makeJobIndexPrefix(ownerID, state, name), entry.SubmittedUnixMs, job.Id)))
			}
		}
	}
	return keys
}

// updateJobIndex precedes the replacement of previous, which may be nil, with job.
func (m *Machine) updateJobIndex(previous, job *metadatapb.Job) {
	oldKeys, newKeys := listJobIndexKeys(previous), listJobIndexKeys(job)
	for _, key := range oldKeys {
		if !slices.Contains(newKeys, key) {
			m.deleteRow([]byte(key))
		}
	}
	for _, key := range newKeys {
		if !slices.Contains(oldKeys, key) {
			m.putValue([]byte(key), nil)
		}
	}
	// A shard that has no job of an earlier format needs no migration.
	if previous == nil && m.HasVersion(format.Version4) && !m.hasRow(completeJobIndexKey) && !m.hasJobs() {
		m.putValue(completeJobIndexKey, nil)
	}
}

func (r *rowReader) hasJobs() (hasJobs bool) {
	r.withTableIterator(tableJob, func(iterator *pebble.Iterator) { hasJobs = iterator.First() })
	return hasJobs
}

// indexJobs keeps the jobs' revisions, so it disturbs no scheduler. A job that has been written since has its own entry.
func (m *Machine) indexJobs(request *metadatapb.IndexJobs) {
	for _, given := range request.Jobs {
		key := makeNameKey(tableJob, given.Id)
		if job := getRow[metadatapb.Job](&m.rowReader, key); job != nil && job.IndexEntry == nil {
			job.IndexEntry = given.IndexEntry
			m.updateJobIndex(&metadatapb.Job{}, job)
			m.putRow(key, job)
		}
	}
	if request.IsLast {
		m.putValue(completeJobIndexKey, nil)
	}
}

// scanJobIndex answers with one page. Its cursor is the key of the last row of that.
func (q *queryRun) scanJobIndex(request *metadatapb.ScanJobIndex) {
	if !q.hasRow(completeJobIndexKey) && q.hasJobs() {
		q.answer.Code = metadatapb.Code_CODE_JOBS_NOT_INDEXED
		return
	}
	prefix, lastKey := makeJobIndexPrefix(request.OwnerId, request.State, request.Name), q.query.Cursor
	if len(lastKey) == 0 && request.AfterId != "" {
		lastKey = appendJobPosition(prefix, request.AfterUnixMs, request.AfterId)
	}
	lower, upper := prefix, computePrefixEnd(prefix)
	start, advance := (*pebble.Iterator).First, (*pebble.Iterator).Next
	if request.NewestFirst {
		start, advance = (*pebble.Iterator).Last, (*pebble.Iterator).Prev
	}
	if len(lastKey) > 0 && request.NewestFirst {
		upper = lastKey
	} else if len(lastKey) > 0 {
		lower = append(bytes.Clone(lastKey), 0)
	}
	q.withIterator(lower, upper, func(iterator *pebble.Iterator) {
		for isValid := start(iterator); isValid && q.err == nil; isValid = advance(iterator) {
			if q.isPageFull() {
				q.answer.Cursor = lastKey
				return
			}
			lastKey = bytes.Clone(iterator.Key())
			job := getReferencedRow[metadatapb.Job](&q.rowReader, makeNameKey(tableJob, string(lastKey[len(prefix)+8:])))
			q.answer.Jobs = append(q.answer.Jobs, job)
			q.countRow(len(job.Body))
		}
	})
}
