package shard

import (
	"slices"
	"sync"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// A row holds the tasks of one block of positionsPerBlock positions. A list of inputs runs in the order of its
// keys, so its rows would otherwise all overlap, and each page of a scan would read all of them.
const positionsPerBlock = 1 << 16

var resultBuffers = sync.Pool{New: func() any { return new([]byte) }}

// resultRowBuilder builds the records and the result rows of one batch. It reuses its buffers, since a row is encoded at once.
type resultRowBuilder struct {
	request      *metadatapb.ResultBatch
	putResultRow func(key []byte, value row)
	decoder      metadatapb.ResultDecoder
	// key, in tableObject, and record are those of the current output.
	key    []byte
	record metadatapb.Object
	// row collects the committed results, of which firstTask is the first. rowBuffer holds its elements.
	row       metadatapb.ResultRow
	firstTask []byte
	rowBlock  uint32
	rowBuffer *[]byte
}

// newResultRowBuilder returns a builder that finishRows must end.
func newResultRowBuilder(batch *metadatapb.ResultBatch, putResultRow func(key []byte, value row)) *resultRowBuilder {
	b := &resultRowBuilder{
		request: batch, putResultRow: putResultRow, key: makeKey(tableObject, batch.Naming.GetBucketId(), ""),
		row: metadatapb.ResultRow{Naming: batch.Naming}, rowBuffer: resultBuffers.Get().(*[]byte),
	}
	if batch.Provenance != nil {
		b.record.Attributes = &metadatapb.Attributes{Provenance: batch.Provenance}
	}
	return b
}

// setOutputKey returns the part of key that is the object's.
func (b *resultRowBuilder) setOutputKey(result *metadatapb.NewResult) (name []byte) {
	b.key = b.request.Naming.AppendOutputKey(b.key[:numberKeySize], result.Task, result.OutputName)
	return b.key[numberKeySize:]
}

func (b *resultRowBuilder) setRecord(result *metadatapb.NewResult) {
	if b.record.Blob, b.record.Md5 = result.Blob, result.Md5; b.record.Attributes != nil {
		provenance := b.record.Attributes.Provenance
		provenance.InputId, provenance.InputUrl, provenance.InputVersion = result.InputId, result.InputUrl, result.InputVersion
	}
}

// addResult takes the committed results in order.
func (b *resultRowBuilder) addResult(result *metadatapb.NewResult) {
	stored := metadatapb.TaskResult{Task: result.Task, Failed: result.Failed, Body: result.Body, Partitions: result.Partitions}
	if b.request.NeedsRecord(result) {
		stored.OutputKey, stored.OutputBlobId = result.OutputName, result.Blob.Id
	}
	// Each reducer of a shuffle would otherwise look the record up. It follows the record only if these copies fail.
	if result.Blob != nil && (stored.OutputBlobId == nil || len(result.Partitions) > 0) {
		stored.Output = &metadatapb.Object{Blob: result.Blob}
	}
	if position, _ := metadatapb.CutTaskPosition(result.Task); b.firstTask == nil || position/positionsPerBlock != b.rowBlock {
		b.flushRow()
		b.firstTask, b.rowBlock, b.row.Results = result.Task, position/positionsPerBlock, slices.Grow(b.row.Results, len(b.request.Results))
	}
	start, size := len(*b.rowBuffer), stored.SizeVT()
	*b.rowBuffer = slices.Grow(*b.rowBuffer, size)[:start+size]
	_, _ = stored.MarshalToSizedBufferVT((*b.rowBuffer)[start:]) // The generated encoder of these messages has no error.
	b.row.Results = append(b.row.Results, (*b.rowBuffer)[start:])
}

func (b *resultRowBuilder) flushRow() {
	if len(b.row.Results) > 0 {
		b.putResultRow(makeResultKey(b.request.JobId, b.request.Phase, b.firstTask), &b.row)
		b.row.Results, *b.rowBuffer = b.row.Results[:0], (*b.rowBuffer)[:0]
	}
}

func (b *resultRowBuilder) finishRows() {
	b.flushRow()
	resultBuffers.Put(b.rowBuffer)
}
