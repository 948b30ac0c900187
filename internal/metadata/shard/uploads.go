package shard

import (
	"math"
	"time"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	// CompletionLifetime is how long a completed upload answers a repeated completion.
	CompletionLifetime = 24 * time.Hour
	// maxExpiredCompletionsPerCommand bounds the work that a command does besides its mutations.
	maxExpiredCompletionsPerCommand = 64
	// maxUnlinkedPartsPerCommand bounds the parts that one command unlinks. The leader's cleanup unlinks the rest.
	maxUnlinkedPartsPerCommand = 2048
)

func (m *Machine) createUpload(bucketID uint64, upload *metadatapb.Upload) {
	key := makeUploadKey(tableUpload, bucketID, upload.Key, upload.Id)
	if !m.hasRow(key) && !m.hasRow(makeUploadKey(tableCompletion, bucketID, upload.Key, upload.Id)) &&
		!m.hasRow(makeUploadKey(tableRemovedUpload, bucketID, upload.Key, upload.Id)) {
		upload.CreatedUnixMs = max(upload.CreatedUnixMs, m.header.ClockUnixMs)
		m.putRow(key, upload)
	}
}

func (m *Machine) putPart(bucketID uint64, request *metadatapb.PutPart) *metadatapb.Outcome {
	uploadKey := makeUploadKey(tableUpload, bucketID, request.Upload.GetKey(), request.Upload.GetId())
	upload, part := getRow[metadatapb.Upload](&m.rowReader, uploadKey), request.Part
	if upload == nil {
		return newOutcome(metadatapb.Code_CODE_NO_SUCH_UPLOAD)
	}
	key := makePartKey(bucketID, upload.Key, upload.Id, part.Number)
	if replaced := getRow[metadatapb.Part](&m.rowReader, key); replaced != nil {
		m.unlinkPart(bucketID, request.Upload, replaced)
	}
	if m.HasVersion(format.Version4) {
		part.Index = m.index
	}
	m.putRow(key, part)
	m.linkCopies(part.Blob.Copies, key)
	bucket := m.getBucket(bucketID, true)
	bucket.PartCount++
	bucket.PartBytes += part.Blob.Size
	if len(part.Blob.Copies) > 0 {
		upload.Nodes = nil
		for _, blobCopy := range part.Blob.Copies {
			upload.Nodes = append(upload.Nodes, blobCopy.Node)
		}
		m.putRow(uploadKey, upload)
	}
	return nil
}

func (m *Machine) unlinkPart(bucketID uint64, upload *metadatapb.UploadName, part *metadatapb.Part) {
	record := metadatapb.BlobRecord{BucketId: bucketID, Key: upload.Key, UploadId: upload.Id, PartNumber: part.Number, Blob: part.Blob}
	m.unlinkBlob(&record, part.Index)
	bucket := m.getBucket(bucketID, true)
	bucket.PartCount--
	bucket.PartBytes -= part.Blob.GetSize()
}

// removeUpload deletes an upload and unlinks its parts.
func (m *Machine) removeUpload(bucketID uint64, key, uploadID string) (partCount int) {
	m.deleteRow(makeUploadKey(tableUpload, bucketID, key, uploadID))
	prefix := makeUploadKey(tablePart, bucketID, key, uploadID)
	stopKey := m.scanRange(prefix, computePrefixEnd(prefix), func(partKey, value []byte) bool {
		if m.unlinkedPartCount >= maxUnlinkedPartsPerCommand && !m.isReplayingFormat1() {
			return false
		}
		m.unlinkPart(bucketID, &metadatapb.UploadName{Key: key, Id: uploadID}, decodeRow[metadatapb.Part](&m.rowReader, partKey, value))
		m.deleteRow(partKey)
		m.unlinkedPartCount++
		partCount++
		return true
	})
	if stopKey != nil {
		m.putValue(makeUploadKey(tableRemovedUpload, bucketID, key, uploadID), nil)
		m.cleanupRevision++
	}
	return partCount
}

// resumeUploadRemoval unlinks more of the parts that removeUpload has left.
func (m *Machine) resumeUploadRemoval(rowKey []byte) {
	if m.hasRow(rowKey) {
		m.deleteRow(rowKey)
		key, uploadID := parseUploadKey(rowKey)
		m.removeUpload(parseNumber(rowKey), key, uploadID)
	}
}

func (m *Machine) abortUpload(bucketID uint64, name *metadatapb.UploadName) *metadatapb.Outcome {
	if !m.hasRow(makeUploadKey(tableUpload, bucketID, name.Key, name.Id)) {
		return newOutcome(metadatapb.Code_CODE_NO_SUCH_UPLOAD)
	}
	m.removeUpload(bucketID, name.Key, name.Id)
	return nil
}

func (m *Machine) completeUpload(bucket *metadatapb.BucketRef, request *metadatapb.CompleteUpload) *metadatapb.Outcome {
	bucketID, object := bucket.Id, request.Object
	completionKey := makeUploadKey(tableCompletion, bucketID, object.Key, request.UploadId)
	if earlier := getRow[metadatapb.Object](&m.rowReader, completionKey); earlier != nil {
		m.queueGarbage(object.Blob.Copies)
		return &metadatapb.Outcome{Object: earlier}
	}
	if !m.hasRow(makeUploadKey(tableUpload, bucketID, object.Key, request.UploadId)) {
		return newOutcome(metadatapb.Code_CODE_NO_SUCH_UPLOAD)
	}
	for _, expected := range request.Parts {
		part := getRow[metadatapb.Part](&m.rowReader, makePartKey(bucketID, object.Key, request.UploadId, expected.Number))
		if part == nil || !blobpb.IsSameWrite(part.Blob.GetId(), expected.BlobId) {
			return newOutcome(metadatapb.Code_CODE_PART_CHANGED)
		}
	}
	if rejection := m.putObject(bucket, object, request.Condition); rejection != nil {
		return rejection
	}
	m.removeUpload(bucketID, object.Key, request.UploadId)
	m.putRow(completionKey, object)
	completedMs := max(m.unixMs, m.getLeaderUnixMs(), 0)
	m.putValue(makeKey(tableCompletionExpiry, uint64(completedMs), string(completionKey)), nil)
	m.oldestCompletionMs = min(m.oldestCompletionMs, completedMs)
	return &metadatapb.Outcome{Object: object}
}

// scanCompletions visits the completions, oldest first, until visit returns false. That one is then the oldest.
func (m *Machine) scanCompletions(fromMs int64, visit func(key []byte) bool) {
	m.oldestCompletionMs = math.MaxInt64
	stopKey := m.scanRange(makeKey(tableCompletionExpiry, uint64(fromMs), ""), []byte{tableCompletionExpiry + 1},
		func(key, _ []byte) bool { return visit(key) })
	if stopKey != nil {
		m.oldestCompletionMs = int64(parseNumber(stopKey))
	}
}

func (m *Machine) loadOldestCompletion() { m.scanCompletions(0, func([]byte) bool { return false }) }

// getLeaderUnixMs returns the leader's wall clock. Before format version 5, and before the first reading, it returns the proposer's.
func (m *Machine) getLeaderUnixMs() int64 {
	if m.header.LeaderUnixS == 0 || !m.HasVersion(format.Version5) {
		return m.unixMs
	}
	return m.header.LeaderUnixS * 1000
}

// expireCompletions deletes the completion records that are old by the clocks of both the proposer and the leader.
func (m *Machine) expireCompletions() {
	cutoffMs := min(m.unixMs, m.getLeaderUnixMs()) - CompletionLifetime.Milliseconds()
	if m.oldestCompletionMs >= cutoffMs {
		return
	}
	expiredCount := 0
	m.scanCompletions(m.oldestCompletionMs, func(key []byte) bool {
		if int64(parseNumber(key)) >= cutoffMs || expiredCount == maxExpiredCompletionsPerCommand {
			return false
		}
		m.deleteRow(key[numberKeySize:])
		m.deleteRow(key)
		expiredCount++
		return true
	})
}
