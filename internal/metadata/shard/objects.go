package shard

import (
	"slices"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// maxUnlinksPerStep bounds the records that one step of DeletePrefix or of a pin's release unlinks.
const maxUnlinksPerStep = 1024

func (m *Machine) getBucket(id uint64, forUpdate bool) *metadatapb.BucketState {
	bucket := getCachedRow[metadatapb.BucketState](m, makeKey(tableBucket, id, ""), forUpdate)
	bucket.Id = id
	return bucket
}

func (m *Machine) isFenced(bucket *metadatapb.BucketRef) bool {
	return bucket != nil && bucket.Generation <= m.getBucket(bucket.Id, false).FencedGeneration
}

func (m *Machine) fenceBucket(request *metadatapb.FenceBucket) *metadatapb.Outcome {
	bucket := m.getBucket(request.Bucket.GetId(), true)
	bucket.FencedGeneration = max(bucket.FencedGeneration, request.Bucket.GetGeneration())
	if request.OwnerId != 0 {
		bucket.OwnerId = request.OwnerId
	}
	hasVersions := bucket.ObjectCount+bucket.NoncurrentCount+bucket.DeleteMarkerCount > 0
	hasReservations := m.hasReservedKey(func(key objectKey) bool { return key.bucketID == bucket.Id })
	return &metadatapb.Outcome{
		More:            hasVersions || hasReservations || m.findFirstPendingKey(bucket.Id, "", nil) != nil,
		LastSignedUnixS: bucket.LastSignedUnixS,
	}
}

// checkCondition evaluates condition against current, which is nil for an absent key.
func (m *Machine) checkCondition(condition *metadatapb.Condition, current *metadatapb.Object) *metadatapb.Outcome {
	if jobID := condition.GetJobId(); jobID != "" && condition.JobEpoch < m.getJobState(jobID, false).Epoch {
		return newOutcome(metadatapb.Code_CODE_JOB_REVISION)
	}
	if jobID := condition.GetJobId(); jobID != "" && m.isJobEndedByRestore(jobID) {
		return newOutcome(metadatapb.Code_CODE_JOB_RESTORED)
	}
	if rejection := m.checkPublication(condition); rejection != nil {
		return rejection
	}
	if !condition.GetSourceIsNullVersion() && hasSourceChanged(condition, current) {
		return newOutcome(metadatapb.Code_CODE_PART_CHANGED)
	}
	etag := condition.GetEtag()
	if current == nil {
		if etag != "" {
			return newOutcome(metadatapb.Code_CODE_NO_SUCH_KEY)
		}
	} else if condition.GetMustNotExist() || etag != "" && etag != "*" && etag != current.FormatETag() ||
		condition.GetExcludedEtag() != "" && condition.ExcludedEtag == current.FormatETag() {
		return newOutcome(metadatapb.Code_CODE_PRECONDITION_FAILED)
	}
	return nil
}

func hasSourceChanged(condition *metadatapb.Condition, version *metadatapb.Object) bool {
	id, attributes := condition.GetSourceBlobId(), condition.GetSourceAttributes()
	return id != nil && !blobpb.IsSameWrite(version.GetBlob().GetId(), id) || attributes != nil && !hasTags(version, attributes.Tags)
}

func hasTags(version *metadatapb.Object, tags []*metadatapb.Pair) bool {
	return slices.EqualFunc(version.GetAttributes().GetTags(), tags, func(a, b *metadatapb.Pair) bool { return a.Name == b.Name && a.Value == b.Value })
}

func (m *Machine) putObject(reference *metadatapb.BucketRef, object *metadatapb.Object, condition *metadatapb.Condition) *metadatapb.Outcome {
	key := makeKey(tableObject, reference.Id, object.Key)
	current := getRow[metadatapb.Object](&m.rowReader, key)
	if condition.GetSourceIsNullVersion() && hasSourceChanged(condition, m.findVersion(reference.Id, object.Key, metadatapb.NullVersionID)) {
		return newOutcome(metadatapb.Code_CODE_PART_CHANGED)
	}
	if rejection := m.checkCondition(condition, current); rejection != nil {
		return rejection
	}
	if condition.GetKeepsTags() && object.Attributes != nil {
		object.Attributes.Tags = current.GetAttributes().GetTags()
	}
	m.replaceObject(reference, key, current, object)
	m.cacheWrittenObject(key)
	if condition.GetPublicationId() != "" {
		m.putValue(makePublicationKey(condition.JobId, condition.PublicationId), nil)
	}
	return nil
}

// replaceObject makes object the current version. key is its key in tableObject, and current is that row or nil.
func (m *Machine) replaceObject(reference *metadatapb.BucketRef, key []byte, current, object *metadatapb.Object) {
	bucket := m.getBucket(reference.Id, true)
	m.setObjectClock(object)
	if object.FirstIndex = 0; isVersioned(reference, bucket) {
		if object.Lock == nil { // A staged write has its lock already.
			object.Lock = m.deriveLock(reference, object)
		}
		object.VersionId = m.chooseVersionID(reference, object.Key, object.Blob.Id)
		m.pushVersion(bucket, current, object)
		return
	}
	if current != nil {
		m.supersedeVersion(bucket, current)
		m.objects.removeRow(key)
	}
	object.Index, object.Lock = m.index, nil
	m.putUncachedRow(key, object)
	m.linkBlob(bucket, key, object.Blob)
}

func (m *Machine) setObjectClock(object *metadatapb.Object) {
	if object.ModifiedUnixMs < m.header.ClockUnixMs && m.HasVersion(format.Version4) {
		object.ClockUnixMs = m.header.ClockUnixMs
	}
}

// linkBlob counts the new object at key of tableObject in a bucket without versions, and indexes its copies.
func (m *Machine) linkBlob(bucket *metadatapb.BucketState, key []byte, blob *blobpb.Blob) {
	m.linkCopies(blob.Copies, key)
	bucket.ObjectCount++
	bucket.ObjectBytes += blob.Size
}

func (m *Machine) deleteObject(mutation *metadatapb.Mutation, request *metadatapb.DeleteObject) *metadatapb.Outcome {
	bucket := m.getBucket(mutation.Bucket.GetId(), true)
	if request.VersionId != "" {
		return m.deleteVersion(bucket, request)
	}
	key := makeKey(tableObject, bucket.Id, request.Key)
	current := getRow[metadatapb.Object](&m.rowReader, key)
	if request.Expiry != nil && !isStillCurrent(current, request.Expiry) {
		return newOutcome(metadatapb.Code_CODE_PRECONDITION_FAILED)
	}
	rejection := m.checkCondition(request.Condition, current)
	if rejection != nil && current == nil && m.findInHistory(bucket.Id, request.Key, currentMarkerID) != nil {
		return newOutcome(metadatapb.Code_CODE_PRECONDITION_FAILED)
	}
	if rejection == nil && isVersioned(mutation.Bucket, bucket) {
		return m.pushDeleteMarker(bucket, current, mutation)
	}
	if rejection == nil && current != nil {
		m.supersedeVersion(bucket, current)
		m.deleteRow(key)
	}
	return rejection
}

// supersedeVersion unlinks a version that stops being current, or transfers it to the pins that can read it.
func (m *Machine) supersedeVersion(bucket *metadatapb.BucketState, object *metadatapb.Object) {
	m.fenceVersion(bucket.Id, object)
	bucket.ObjectCount--
	bucket.ObjectBytes -= object.Blob.GetSize()
	if pinCount := m.addToPins(bucket.Id, object); pinCount > 0 {
		m.retainVersion(bucket, object, pinCount)
	} else {
		m.unlinkVersion(bucket.Id, object)
	}
}

func (m *Machine) setTags(bucketID uint64, request *metadatapb.SetTags) *metadatapb.Outcome {
	object := m.findVersion(bucketID, request.Key, request.VersionId)
	if code := classifyLookup(object, request.VersionId); code != metadatapb.Code_CODE_OK {
		return &metadatapb.Outcome{Code: code, Object: object}
	}
	if object.Attributes == nil {
		object.Attributes = &metadatapb.Attributes{}
	}
	object.Attributes.Tags = request.Tags
	m.putRow(makeVersionKey(bucketID, object), object)
	if object.Ordinal == 0 {
		return nil
	}
	return newVersionOutcome(object)
}

// deletePrefix runs one bounded step, in a bucket without versions. Objects sort before uploads, so one cursor serves both tables.
// The step ends before a key with a pending write, which a later step deletes. It skips locked objects.
func (m *Machine) deletePrefix(bucketID uint64, request *metadatapb.DeletePrefix) *metadatapb.Outcome {
	unlinkCount := 0
	deleteRecord := func(key, value []byte) bool {
		if unlinkCount >= maxUnlinksPerStep {
			return false
		}
		unlinkCount++
		if key[0] == tableObject {
			if object := decodeRow[metadatapb.Object](&m.rowReader, key, value); m.checkRemoval(object, nil) == nil {
				m.supersedeVersion(m.getBucket(bucketID, true), object)
				m.deleteRow(key)
			}
		} else {
			objectKey, uploadID := parseUploadKey(key)
			unlinkCount += m.removeUpload(bucketID, objectKey, uploadID)
		}
		return true
	}
	pendingKey := m.findFirstPendingKey(bucketID, request.Prefix, request.Cursor)
	for _, prefix := range [][]byte{makeKey(tableObject, bucketID, request.Prefix), makeKey(tableUpload, bucketID, escapeString(request.Prefix))} {
		upper := pendingKey
		if upper == nil {
			upper = computePrefixEnd(prefix)
		}
		if cursor := m.scanRange(selectLaterKey(prefix, request.Cursor), upper, deleteRecord); cursor != nil {
			return &metadatapb.Outcome{More: true, Cursor: cursor}
		}
		if pendingKey != nil {
			return &metadatapb.Outcome{More: true, Cursor: pendingKey}
		}
	}
	return nil
}
