package shard

// A result row is a sorted run of tasks, and rows overlap. A page merges the rows that the
// cursor lists as open with those that begin after it, so it reads no row that has ended.

import (
	"bytes"
	"slices"
	"sort"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// resultMerge selects the first results after a task, in memory proportional to a page.
type resultMerge struct {
	*queryRun
	request   *metadatapb.ScanResults
	afterTask []byte

	candidates    []*metadatapb.TaskResult
	candidateSize int
	// lastTask is set once the candidates fill a page, and is then the last task that can be in it.
	lastTask []byte
	// rows has the first and last task of each row that has been read.
	rows [][2][]byte
}

func (q *queryRun) scanResults(request *metadatapb.ScanResults) {
	var cursor metadatapb.ResultCursor
	if err := cursor.UnmarshalVT(q.query.Cursor); err != nil {
		q.rejectQuery("decode the cursor of a scan of results: %v", err)
		return
	}
	merge := resultMerge{queryRun: q, request: request, afterTask: cursor.AfterTask}
	prefix := makeResultKey(request.JobId, request.Phase, nil)
	for _, firstTask := range cursor.OpenRows {
		// A row is absent once the job has been removed.
		key := slices.Concat(prefix, firstTask)
		q.visitValue(key, func(value []byte) { merge.addRow(key, value) })
	}
	lower := prefix
	if cursor.AfterTask != nil {
		lower = slices.Concat(prefix, cursor.AfterTask, []byte{0})
	}
	q.scanRange(lower, computePrefixEnd(prefix), func(key, value []byte) bool {
		if merge.isBeyondPage(key[len(prefix):]) {
			return false
		}
		merge.addRow(key, value)
		return true
	})
	if merge.trimCandidates(); merge.lastTask != nil {
		q.answer.Cursor = merge.encodeCursor()
	}
	if q.answer.Results = merge.candidates; request.WithOutputs {
		q.addOutputs()
	}
}

func (m *resultMerge) isBeyondPage(task []byte) bool {
	return m.lastTask != nil && bytes.Compare(task, m.lastTask) > 0
}

func (m *resultMerge) addRow(key, value []byte) {
	var row metadatapb.ResultRow
	if m.recordDecodeError(key, row.UnmarshalVTUnsafe(value)); len(row.Results) == 0 {
		m.addCandidate(decodeRow[metadatapb.TaskResult](&m.rowReader, key, value), len(value))
		return
	}
	decodeResult := func(position int) *metadatapb.TaskResult {
		return decodeRow[metadatapb.TaskResult](&m.rowReader, key, row.Results[position])
	}
	m.rows = append(m.rows, [2][]byte{decodeResult(0).Task, decodeResult(len(row.Results) - 1).Task})
	position := sort.Search(len(row.Results), func(position int) bool { return bytes.Compare(decodeResult(position).Task, m.afterTask) > 0 })
	for ; position < len(row.Results); position++ {
		result := decodeResult(position)
		if m.isBeyondPage(result.Task) {
			return
		}
		if result.JobId, result.Phase = m.request.JobId, m.request.Phase; result.OutputBlobId != nil {
			result.OutputBucketId, result.OutputKey = row.Naming.GetBucketId(), string(row.Naming.AppendOutputKey(nil, result.Task, result.OutputKey))
		}
		if !m.request.WithOutputs {
			result.Output = nil
		}
		m.addCandidate(result, len(row.Results[position]))
	}
}

func (m *resultMerge) addCandidate(result *metadatapb.TaskResult, size int) {
	m.candidates, m.candidateSize = append(m.candidates, result), m.candidateSize+size
	if len(m.candidates) >= 2*m.getPageLimit() || m.candidateSize >= 2*maxPageSize {
		m.trimCandidates()
	}
}

// trimCandidates sorts the candidates, and keeps those that fit in a page.
func (m *resultMerge) trimCandidates() {
	slices.SortFunc(m.candidates, func(first, second *metadatapb.TaskResult) int { return bytes.Compare(first.Task, second.Task) })
	m.rowCount, m.pageSize = 0, 0
	for position, result := range m.candidates {
		if m.countRow(result.SizeVT()); m.isPageFull() {
			m.candidates, m.lastTask = m.candidates[:position+1], result.Task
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
	q.withObjectSeeker([]byte{tableObject}, func(objects *objectSeeker) {
		for _, result := range q.answer.Results {
			if result.OutputBlobId == nil {
				continue
			}
			output := objects.getObject(makeKey(tableObject, result.OutputBucketId, result.OutputKey))
			if blobpb.IsSameWrite(output.GetBlob().GetId(), result.OutputBlobId) {
				result.Output = &metadatapb.Object{Blob: output.Blob, Md5: output.Md5}
			}
		}
	})
}
