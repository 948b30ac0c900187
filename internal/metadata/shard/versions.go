package shard

// A key's current version is in tableObject, unless it is a delete marker. All its other versions are in tableHistory,
// so plain reads, listings and pins never step over them. Each version with an ordinal has a row in tableVersionIndex.
//
// A version that is promoted gets a new index, so a pin sees it only if it was current at the pin's index.
// Pins that list a version of a versioned bucket share its blob with the key until the version is deleted.

import (
	"cmp"
	"encoding/binary"
	"math"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// currentMarkerID is the version ID under which tableVersionIndex names a current delete marker.
const currentMarkerID = ""

func makeHistoryPrefix(bucketID uint64, key string) []byte {
	return makeKey(tableHistory, bucketID, escapeString(key)+stringTerminator)
}

func makeHistoryKey(bucketID uint64, key string, ordinal uint64) []byte {
	return binary.BigEndian.AppendUint64(makeHistoryPrefix(bucketID, key), math.MaxUint64-ordinal)
}

func parseHistoryKey(rowKey []byte) (key string, ordinal uint64) {
	key, _ = parseUploadKey(rowKey)
	return key, math.MaxUint64 - binary.BigEndian.Uint64(rowKey[len(rowKey)-8:])
}

func makeVersionIndexKey(bucketID uint64, key, versionID string) []byte {
	return makeUploadKey(tableVersionIndex, bucketID, key, versionID)
}

// makeVersionKey returns the key of version's row.
func makeVersionKey(bucketID uint64, version *metadatapb.Object) []byte {
	if version.IsCurrent() && !version.DeleteMarker {
		return makeKey(tableObject, bucketID, version.Key)
	}
	return makeHistoryKey(bucketID, version.Key, version.Ordinal)
}

// isVersioned is also true for an unversioned write that arrives before the fence but after a versioned
// write. It then replaces the null version only, as if versioning were suspended.
func isVersioned(reference *metadatapb.BucketRef, bucket *metadatapb.BucketState) bool {
	return reference.GetVersioning() != clusterpb.Versioning_VERSIONING_NEVER_ENABLED || bucket.LastOrdinal > 0
}

// findVersion returns the version with an S3 version ID, or the current one if versionID is empty, or nil.
func (r *rowReader) findVersion(bucketID uint64, key, versionID string) *metadatapb.Object {
	current := getRow[metadatapb.Object](r, makeKey(tableObject, bucketID, key))
	if current != nil && (versionID == "" || versionID == current.FormatVersionID()) {
		return current
	}
	return r.findInHistory(bucketID, key, versionID)
}

// findInHistory requires that the version is not in tableObject.
func (r *rowReader) findInHistory(bucketID uint64, key, versionID string) *metadatapb.Object {
	ordinal, found := r.getValue(makeVersionIndexKey(bucketID, key, versionID))
	if !found {
		return nil
	}
	return getReferencedRow[metadatapb.Object](r, makeHistoryKey(bucketID, key, binary.BigEndian.Uint64(ordinal)))
}

// getIndexedVersion is findVersion for a version that another row references. Its absence is corruption.
func (r *rowReader) getIndexedVersion(bucketID uint64, key, versionID string) *metadatapb.Object {
	version := r.findVersion(bucketID, key, versionID)
	if version == nil {
		r.recordError(rpc.Errorf(rpc.Corrupt, "referenced version %s of key %q in bucket %d is absent", versionID, key, bucketID))
		return new(metadatapb.Object)
	}
	return version
}

// listHistory returns at most limit of a key's rows in tableHistory, from ordinal downward.
func (r *rowReader) listHistory(bucketID uint64, key string, ordinal uint64, limit int) (versions []*metadatapb.Object) {
	r.scanRange(makeHistoryKey(bucketID, key, ordinal), computePrefixEnd(makeHistoryPrefix(bucketID, key)), func(rowKey, value []byte) bool {
		versions = append(versions, decodeRow[metadatapb.Object](r, rowKey, value))
		return len(versions) < limit
	})
	return versions
}

// classifyLookup returns the code for a result of findVersion.
func classifyLookup(version *metadatapb.Object, versionID string) metadatapb.Code {
	switch {
	case version == nil && versionID == "":
		return metadatapb.Code_CODE_NO_SUCH_KEY
	case version == nil:
		return metadatapb.Code_CODE_NO_SUCH_VERSION
	case version.DeleteMarker:
		return metadatapb.Code_CODE_DELETE_MARKER
	}
	return metadatapb.Code_CODE_OK
}

func newVersionOutcome(version *metadatapb.Object) *metadatapb.Outcome {
	return &metadatapb.Outcome{Object: &metadatapb.Object{VersionId: version.VersionId, DeleteMarker: version.DeleteMarker}}
}

func (m *Machine) setClock(unixMs int64) {
	m.recordClockGap(unixMs)
	if m.header.ClockUnixMs = unixMs; m.HasVersion(format.Version4) {
		m.header.ClockIndex = m.index
	}
	m.putRow([]byte{tableHeader}, m.header)
}

// getTime returns the proposer's time, unless its clock is known to be behind. It is positive.
func (m *Machine) getTime() int64 { return max(m.unixMs, m.header.ClockUnixMs, 1) }

func (m *Machine) pushDeleteMarker(bucket *metadatapb.BucketState, current *metadatapb.Object, mutation *metadatapb.Mutation) *metadatapb.Outcome {
	marker := &metadatapb.Object{
		Key: mutation.GetDeleteObject().Key, DeleteMarker: true, ModifiedUnixMs: m.getTime(), InvocationId: mutation.Attempt.GetInvocationId(),
	}
	id := &blobpb.WriteID{Shard: m.shard, Writer: mutation.Writer, Sequence: mutation.Sequence}
	marker.VersionId = m.chooseVersionID(mutation.Bucket, marker.Key, id)
	m.pushVersion(bucket, current, marker)
	return newVersionOutcome(marker)
}

// chooseVersionID returns "" for a write that replaces the null version. If that is locked, the write has missed the
// enabling of Object Lock, and gets an ID as if it had not.
func (m *Machine) chooseVersionID(bucket *metadatapb.BucketRef, key string, id *blobpb.WriteID) string {
	versionID := bucket.DeriveVersionID(id)
	if versionID == "" && m.checkRemoval(m.findVersion(bucket.GetId(), key, metadatapb.NullVersionID), nil) != nil {
		return (&metadatapb.BucketRef{Versioning: clusterpb.Versioning_VERSIONING_ENABLED}).DeriveVersionID(id)
	}
	return versionID
}

// pushVersion makes version current, whose ID is from chooseVersionID. current is the key's row in tableObject, or nil.
// A null version replaces the previous null version.
func (m *Machine) pushVersion(bucket *metadatapb.BucketState, current, version *metadatapb.Object) {
	if current == nil {
		current = m.findInHistory(bucket.Id, version.Key, currentMarkerID)
	}
	if current != nil && version.VersionId == "" && current.VersionId == "" {
		m.destroyVersion(bucket, current)
	} else {
		if current != nil {
			m.detachVersion(bucket, current)
			current.NoncurrentUnixMs = m.getTime()
			m.attachVersion(bucket, current)
		}
		if version.VersionId == "" {
			if replaced := m.findInHistory(bucket.Id, version.Key, metadatapb.NullVersionID); replaced != nil {
				m.destroyVersion(bucket, replaced)
			}
		}
	}
	version.Index, version.Ordinal, version.NoncurrentUnixMs = m.index, 0, 0
	m.attachVersion(bucket, version)
}

// deleteVersion deletes one version permanently, and promotes the next if it was current. It succeeds for an absent one.
func (m *Machine) deleteVersion(bucket *metadatapb.BucketState, request *metadatapb.DeleteObject) *metadatapb.Outcome {
	version := m.findVersion(bucket.Id, request.Key, request.VersionId)
	if rejection := m.checkCondition(request.Condition, version); rejection != nil || version == nil {
		return rejection
	}
	if request.Expiry != nil && !m.isStillExpired(bucket.Id, version, request.Expiry) {
		return newOutcome(metadatapb.Code_CODE_PRECONDITION_FAILED)
	}
	if rejection := m.checkRemoval(version, request.LockOverride); rejection != nil {
		return rejection
	}
	if m.destroyVersion(bucket, version); version.IsCurrent() {
		// The ordinal skips the tombstones of newer versions, so deleting a key's versions in turn takes linear time.
		for _, promoted := range m.listHistory(bucket.Id, version.Key, version.Ordinal, 1) {
			m.detachVersion(bucket, promoted)
			if m.HasVersion(format.Version4) {
				promoted.FirstIndex = cmp.Or(promoted.FirstIndex, promoted.Index)
			}
			promoted.Index, promoted.NoncurrentUnixMs = m.index, 0
			m.attachVersion(bucket, promoted)
		}
	}
	return newVersionOutcome(version)
}

func (m *Machine) isStillExpired(bucketID uint64, version *metadatapb.Object, expiry *metadatapb.Expiry) bool {
	if version.Ordinal != expiry.Ordinal || version.NoncurrentUnixMs != expiry.NoncurrentUnixMs {
		return false
	}
	if version.IsCurrent() {
		return version.DeleteMarker && len(m.listHistory(bucketID, version.Key, version.Ordinal, 2)) == 1
	}
	if expiry.NewerNoncurrentCount == 0 {
		return true
	}
	var newerCount uint32
	for _, other := range m.listHistory(bucketID, version.Key, math.MaxUint64, int(expiry.NewerNoncurrentCount)+1) {
		if !other.IsCurrent() && other.Ordinal > version.Ordinal {
			newerCount++
		}
	}
	return newerCount >= expiry.NewerNoncurrentCount
}

// countVersion adds version to the bucket's counters if sign is 1, and subtracts it if sign is -1.
func countVersion(bucket *metadatapb.BucketState, version *metadatapb.Object, sign int64) {
	switch size := sign * version.Blob.GetSize(); {
	case version.DeleteMarker:
		bucket.DeleteMarkerCount += sign
	case version.IsCurrent():
		bucket.ObjectCount, bucket.ObjectBytes = bucket.ObjectCount+sign, bucket.ObjectBytes+size
	default:
		bucket.NoncurrentCount, bucket.NoncurrentBytes = bucket.NoncurrentCount+sign, bucket.NoncurrentBytes+size
	}
}

// attachVersion stores version's row and makes it the owner of the copies. A version without an ordinal gets the next.
func (m *Machine) attachVersion(bucket *metadatapb.BucketState, version *metadatapb.Object) {
	putIndexRow := func(versionID string) {
		m.putValue(makeVersionIndexKey(bucket.Id, version.Key, versionID), binary.BigEndian.AppendUint64(nil, version.Ordinal))
	}
	if version.Ordinal == 0 {
		bucket.LastOrdinal++
		version.Ordinal = bucket.LastOrdinal
		putIndexRow(version.FormatVersionID())
	}
	if version.DeleteMarker && version.IsCurrent() {
		putIndexRow(currentMarkerID)
	}
	key := makeVersionKey(bucket.Id, version)
	m.putRow(key, version)
	m.linkCopies(version.Blob.GetCopies(), key)
	countVersion(bucket, version, 1)
}

// detachVersion deletes version's row, and lists a current one in the pins that can read it. attachVersion or destroyVersion follows.
func (m *Machine) detachVersion(bucket *metadatapb.BucketState, version *metadatapb.Object) {
	m.deleteRow(makeVersionKey(bucket.Id, version))
	countVersion(bucket, version, -1)
	if !version.IsCurrent() {
		return
	}
	if m.fenceVersion(bucket.Id, version); version.DeleteMarker {
		m.deleteRow(makeVersionIndexKey(bucket.Id, version.Key, currentMarkerID))
	} else if pinCount := m.addToPins(bucket.Id, version); pinCount > 0 {
		key := makeRetainedKey(version.Blob.Id)
		pinCount += getRow[metadatapb.RetainedVersion](&m.rowReader, key).GetPinCount()
		name := &metadatapb.Object{Key: version.Key, VersionId: version.VersionId}
		m.putRow(key, &metadatapb.RetainedVersion{BucketId: bucket.Id, Object: name, PinCount: pinCount, Kept: true})
	}
}

// destroyVersion removes version from its key, and unlinks its blob or transfers it to the pins that list it.
// It requires that checkRemoval has accepted version.
func (m *Machine) destroyVersion(bucket *metadatapb.BucketState, version *metadatapb.Object) {
	m.detachVersion(bucket, version)
	if version.Ordinal != 0 {
		m.deleteRow(makeVersionIndexKey(bucket.Id, version.Key, version.FormatVersionID()))
	}
	if version.DeleteMarker {
		return
	}
	if retained := getRow[metadatapb.RetainedVersion](&m.rowReader, makeRetainedKey(version.Blob.GetId())); retained != nil {
		m.retainVersion(bucket, version, retained.PinCount)
	} else {
		m.unlinkVersion(bucket.Id, version)
	}
}

// isStillCurrent reports whether current, which may be nil, is the version that a lifecycle rule has seen.
func isStillCurrent(current *metadatapb.Object, expiry *metadatapb.Expiry) bool {
	return current != nil && current.Index == expiry.Index && current.ModifiedUnixMs == expiry.ModifiedUnixMs
}

func (m *Machine) setLifecycleCursor(reference *metadatapb.BucketRef, key string) {
	bucket := m.getBucket(reference.GetId(), true)
	bucket.LifecycleCursor, bucket.LifecycleGeneration = key, reference.GetGeneration()
}
