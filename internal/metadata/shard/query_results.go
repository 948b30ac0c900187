package shard

// A result row is a sorted run of tasks, and rows overlap. A page merges the rows that the
// cursor lists as open with those that begin after it, so it reads no row that has ended.

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// resultMerge selects the first results after a task, in memory proportional to a page.
type resultMerge struct {
	*queryRun
	request   *metadatapb.ScanResults
	afterTask []byte

	candidates    []resultCandidate
	candidateSize int
	// lastTask is set once the candidates fill a page, and is then the last task that can be in it.
	lastTask []byte
	// rows has the first task of each row that has been read, and the last of its tasks that the scan may return.
	rows [][2][]byte
	// rowResults is reused by each addRow.
	rowResults [][]byte
}

// resultCandidate is an encoded TaskResult. Only those that remain in the page are decoded.
type resultCandidate struct {
	task, encoded []byte
	// naming is nil for a row of format version 1.
	naming *metadatapb.OutputNaming
}

func (q *queryRun) scanResults(request *metadatapb.ScanResults) {
	var cursor metadatapb.ResultCursor
	if err := cursor.UnmarshalVT(q.query.Cursor); err != nil {
		q.rejectQuery("decode the cursor of a scan of results: %v", err)
		return
	}
	// No cursor lists the rows that are open at request.AfterTask, so the scan reads all earlier ones.
	merge := resultMerge{queryRun: q, request: request, afterTask: selectLaterKey(cursor.AfterTask, request.AfterTask)}
	prefix := makeResultKey(request.JobId, request.Phase, nil)
	for _, firstTask := range cursor.OpenRows {
		if q.err != nil {
			return
		}
		// A row is absent once the job has been removed.
		key := slices.Concat(prefix, firstTask)
		q.visitValue(key, func(value []byte) { merge.addRow(key, value) })
	}
	merge.addNewRows(prefix, cursor.AfterTask)
	if merge.trimCandidates(); merge.lastTask != nil {
		q.answer.Cursor = merge.encodeCursor()
	}
	q.answer.Results = merge.decodeCandidates(prefix)
	q.addCost(time.Duration(len(q.answer.Results)) * ScannedRowCost)
	if request.WithOutputs {
		q.addOutputs()
	}
}

// addNewRows reads the rows that begin after cursorTask, until the page is complete or its budget is exhausted.
func (m *resultMerge) addNewRows(prefix, cursorTask []byte) {
	lower, maxCost := prefix, maxFirstResultPageCost
	if cursorTask != nil {
		lower, maxCost = slices.Concat(prefix, cursorTask, []byte{0}), maxPageCost
	}
	// Every result up to scannedTask is in a row that has been read.
	var scannedTask []byte
	isExhausted := m.startPageBudget(maxCost)
	m.scanRange(lower, computePrefixEnd(prefix), func(key, value []byte) bool {
		if m.isBeyondPage(key[len(prefix):]) {
			return false
		}
		if isExhausted() && m.mayEndPageAt(scannedTask) {
			m.lastTask = scannedTask
			m.candidates = slices.DeleteFunc(m.candidates, func(candidate resultCandidate) bool { return m.isBeyondPage(candidate.task) })
			return false
		}
		m.addRow(key, value)
		scannedTask = append(scannedTask[:0], key[len(prefix):]...)
		return true
	})
}

// mayEndPageAt excludes a cursor before request.AfterTask while a replica of version 4 may get it, which would return the tasks between them.
func (m *resultMerge) mayEndPageAt(task []byte) bool {
	return len(task) > 0 && (bytes.Compare(task, m.request.AfterTask) >= 0 || format.GetActive() >= format.Version5)
}

func (m *resultMerge) isBeyondPage(task []byte) bool {
	return m.lastTask != nil && bytes.Compare(task, m.lastTask) > 0
}

func (m *resultMerge) addRow(key, value []byte) {
	m.addCost(ScannedRowCost + time.Duration(len(value))*resultByteCost)
	row := metadatapb.ResultRow{Results: m.rowResults[:0]}
	defer func() { m.rowResults = row.Results }()
	if m.recordDecodeError(key, row.UnmarshalVTUnsafe(value)); len(row.Results) == 0 {
		if task := decodeRow[metadatapb.TaskResult](&m.rowReader, key, value).Task; bytes.Compare(task, m.afterTask) > 0 {
			m.addCandidate(resultCandidate{task: task, encoded: bytes.Clone(value)})
		}
		return
	}
	getTask := func(position int) []byte { return metadatapb.PeekResultTask(row.Results[position]) }
	naming := &metadatapb.OutputNaming{
		BucketId: row.Naming.GetBucketId(), KeyPrefix: strings.Clone(row.Naming.GetKeyPrefix()), KeySuffix: strings.Clone(row.Naming.GetKeySuffix()),
	}
	position := sort.Search(len(row.Results), func(position int) bool { return bytes.Compare(getTask(position), m.afterTask) > 0 })
	var lastTask []byte
	for ; position < len(row.Results) && !m.isBeyondPage(getTask(position)); position++ {
		if !m.isEmptyForReader(row.Results[position]) {
			encoded := bytes.Clone(row.Results[position])
			lastTask = metadatapb.PeekResultTask(encoded)
			m.addCandidate(resultCandidate{lastTask, encoded, naming})
		}
	}
	if position < len(row.Results) {
		lastTask = getTask(len(row.Results) - 1)
	}
	if lastTask != nil {
		m.rows = append(m.rows, [2][]byte{bytes.Clone(getTask(0)), bytes.Clone(lastTask)})
	}
}

func (m *resultMerge) isEmptyForReader(encoded []byte) bool {
	if m.request.ReadPartition == nil {
		return false
	}
	index := metadatapb.PeekPartitions(encoded)
	return index != nil && metadatapb.FindPartition(index, *m.request.ReadPartition) == nil
}

// decodeCandidates returns the candidates with the fields that their rows leave out. prefix names the rows in an error.
func (m *resultMerge) decodeCandidates(prefix []byte) []*metadatapb.TaskResult {
	storage, results := make([]metadatapb.TaskResult, len(m.candidates)), make([]*metadatapb.TaskResult, len(m.candidates))
	var key []byte
	for position, candidate := range m.candidates {
		result := &storage[position]
		results[position] = result
		if m.recordDecodeError(prefix, result.UnmarshalVTUnsafe(candidate.encoded)); candidate.naming == nil {
			continue
		}
		if result.JobId, result.Phase = m.request.JobId, m.request.Phase; result.OutputBlobId != nil {
			key = candidate.naming.AppendOutputKey(key[:0], result.Task, result.OutputKey)
			result.OutputBucketId, result.OutputKey = candidate.naming.BucketId, string(key)
		}
		if !m.request.WithOutputs || result.OutputBlobId != nil && m.request.ReadPartition == nil {
			result.Output = nil
		}
		if m.request.ReadPartition != nil {
			result.Range = metadatapb.FindPartition(result.Partitions, *m.request.ReadPartition)
			result.JobId, result.Body, result.Partitions = "", nil, nil
		}
	}
	return results
}

func (m *resultMerge) addCandidate(candidate resultCandidate) {
	m.candidates, m.candidateSize = append(m.candidates, candidate), m.candidateSize+len(candidate.encoded)
	// The first trim finds lastTask, which ends the scan.
	if len(m.candidates) >= 2*m.getPageLimit() || m.lastTask == nil && len(m.candidates) >= m.getPageLimit() || m.candidateSize >= 2*maxPageSize {
		m.trimCandidates()
	}
}

// trimCandidates sorts the candidates, and keeps those that fit in a page.
func (m *resultMerge) trimCandidates() {
	slices.SortFunc(m.candidates, func(first, second resultCandidate) int { return bytes.Compare(first.task, second.task) })
	m.rowCount, m.pageSize = 0, 0
	for position, candidate := range m.candidates {
		if m.rowCount, m.pageSize = m.rowCount+1, m.pageSize+len(candidate.encoded); m.isPageFull() {
			m.candidates, m.lastTask = m.candidates[:position+1], candidate.task
			break
		}
	}
	m.candidateSize = m.pageSize
}

func (m *resultMerge) encodeCursor() []byte {
	cursor := metadatapb.ResultCursor{AfterTask: m.lastTask}
	for _, bounds := range m.rows {
		if !m.isBeyondPage(bounds[0]) && m.isBeyondPage(bounds[1]) {
			cursor.OpenRows = append(cursor.OpenRows, bounds[0])
		}
	}
	encoded, err := cursor.MarshalVT()
	m.recordError(err)
	return encoded
}

// addOutputs sets the output of each result of the answer whose key still holds it.
func (q *queryRun) addOutputs() {
	// The keys of intermediate outputs are hashes, and a seeker is only fast for ascending keys.
	results := slices.DeleteFunc(slices.Clone(q.answer.Results), func(result *metadatapb.TaskResult) bool {
		return result.OutputBlobId == nil || result.Output != nil
	})
	slices.SortFunc(results, func(first, second *metadatapb.TaskResult) int {
		return cmp.Or(cmp.Compare(first.OutputBucketId, second.OutputBucketId), strings.Compare(first.OutputKey, second.OutputKey))
	})
	q.withUnpreparedIterator([]byte{tableObject}, []byte{tableObject + 1}, func(iterator *pebble.Iterator) {
		objects := objectSeeker{reader: &q.rowReader, iterator: iterator}
		for _, result := range results {
			output := objects.getObject(makeKey(tableObject, result.OutputBucketId, result.OutputKey))
			if blobpb.IsSameWrite(output.GetBlob().GetId(), result.OutputBlobId) {
				result.Output = &metadatapb.Object{Blob: output.Blob, Md5: output.Md5}
			}
		}
	})
}
