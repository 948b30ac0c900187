package shard

// A result row is a sorted run of tasks, and rows overlap. A page merges the rows that the
// cursor lists as open with those that begin after it, so it reads no row that has ended.

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"strings"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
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
	// rows has the first and last task of each row that has been read.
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
	merge := resultMerge{queryRun: q, request: request, afterTask: cursor.AfterTask}
	if cursor.AfterTask == nil && len(request.AfterTask) > 0 {
		merge.afterTask = request.AfterTask // No cursor lists the open rows, so the first page reads all earlier ones.
	}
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
	q.answer.Results = merge.decodeCandidates(prefix)
	if request.WithOutputs {
		q.addOutputs()
	}
}

func (m *resultMerge) isBeyondPage(task []byte) bool {
	return m.lastTask != nil && bytes.Compare(task, m.lastTask) > 0
}

func (m *resultMerge) addRow(key, value []byte) {
	row := metadatapb.ResultRow{Results: m.rowResults[:0]}
	defer func() { m.rowResults = row.Results }()
	if m.recordDecodeError(key, row.UnmarshalVTUnsafe(value)); len(row.Results) == 0 {
		if task := decodeRow[metadatapb.TaskResult](&m.rowReader, key, value).Task; bytes.Compare(task, m.afterTask) > 0 {
			m.addCandidate(resultCandidate{task: task, encoded: bytes.Clone(value)})
		}
		return
	}
	getTask := func(position int) []byte { return metadatapb.PeekResultTask(row.Results[position]) }
	m.rows = append(m.rows, [2][]byte{bytes.Clone(getTask(0)), bytes.Clone(getTask(len(row.Results) - 1))})
	naming := &metadatapb.OutputNaming{
		BucketId: row.Naming.GetBucketId(), KeyPrefix: strings.Clone(row.Naming.GetKeyPrefix()), KeySuffix: strings.Clone(row.Naming.GetKeySuffix()),
	}
	position := sort.Search(len(row.Results), func(position int) bool { return bytes.Compare(getTask(position), m.afterTask) > 0 })
	for ; position < len(row.Results) && !m.isBeyondPage(getTask(position)); position++ {
		if !m.isEmptyForReader(row.Results[position]) {
			encoded := bytes.Clone(row.Results[position])
			m.addCandidate(resultCandidate{metadatapb.PeekResultTask(encoded), encoded, naming})
		}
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
		if m.countRow(len(candidate.encoded)); m.isPageFull() {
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
	q.withObjectSeeker([]byte{tableObject}, func(objects *objectSeeker) {
		for _, result := range results {
			output := objects.getObject(makeKey(tableObject, result.OutputBucketId, result.OutputKey))
			if blobpb.IsSameWrite(output.GetBlob().GetId(), result.OutputBlobId) {
				result.Output = &metadatapb.Object{Blob: output.Blob, Md5: output.Md5}
			}
		}
	})
}
