package shard

import (
	"slices"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

func findCopy(copies []*blobpb.Copy, target *blobpb.Copy) int {
	return slices.IndexFunc(copies, func(blobCopy *blobpb.Copy) bool {
		return blobCopy.Node == target.Node && blobpb.IsSameWrite(blobCopy.Id, target.Id)
	})
}

func hasAllCopies(copies, expected []*blobpb.Copy) bool {
	return !slices.ContainsFunc(expected, func(known *blobpb.Copy) bool { return findCopy(copies, known) < 0 })
}

func hasCopyOnNode(copies []*blobpb.Copy, node uint32) bool {
	return slices.ContainsFunc(copies, func(blobCopy *blobpb.Copy) bool { return blobCopy.Node == node })
}

func (m *Machine) linkCopies(copies []*blobpb.Copy, ownerKey []byte) {
	for _, blobCopy := range copies {
		m.putValue(makeCopyKey(tableCopy, blobCopy), ownerKey)
	}
}

func (m *Machine) unlinkCopies(copies []*blobpb.Copy) {
	m.forgetCopies(copies)
	m.queueGarbage(copies)
}

// forgetCopies makes orphans of copies.
func (m *Machine) forgetCopies(copies []*blobpb.Copy) {
	for _, blobCopy := range copies {
		m.deleteRow(makeCopyKey(tableCopy, blobCopy))
	}
}

// decodeOwner decodes a row that owns a blob. The record's Blob is part of the returned row.
func (r *rowReader) decodeOwner(key, value []byte) (*metadatapb.BlobRecord, row) {
	record := &metadatapb.BlobRecord{BucketId: parseNumber(key)}
	switch key[0] {
	case tableObject:
		object := decodeRow[metadatapb.Object](r, key, value)
		record.Kind, record.Key, record.Blob = metadatapb.OwnerKind_OWNER_KIND_OBJECT, object.Key, object.Blob
		record.VersionId = object.VersionId
		return record, object
	case tableHistory:
		object := decodeRow[metadatapb.Object](r, key, value)
		record.Kind, record.Key, record.Blob = metadatapb.OwnerKind_OWNER_KIND_NONCURRENT_VERSION, object.Key, object.Blob
		record.VersionId = object.FormatVersionID()
		return record, object
	case tablePart:
		part := decodeRow[metadatapb.Part](r, key, value)
		record.Kind, record.PartNumber, record.Blob = metadatapb.OwnerKind_OWNER_KIND_PART, part.Number, part.Blob
		record.Key, record.UploadId = parseUploadKey(key)
		return record, part
	case tableBackupBlob:
		stored := decodeRow[metadatapb.BlobRecord](r, key, value)
		return stored, stored
	default:
		version := decodeRow[metadatapb.RetainedVersion](r, key, value)
		record.Kind, record.BucketId = metadatapb.OwnerKind_OWNER_KIND_RETAINED_VERSION, version.BucketId
		record.Key, record.Blob = version.Object.GetKey(), version.Object.GetBlob()
		return record, version
	}
}

// getOwner follows a value of the copy index.
func (r *rowReader) getOwner(ownerKey []byte) (record *metadatapb.BlobRecord, owner row) {
	if !r.visitValue(ownerKey, func(value []byte) { record, owner = r.decodeOwner(ownerKey, value) }) {
		r.recordError(rpc.Errorf(rpc.Corrupt, "row %q, which owns an indexed copy, is absent or unreadable", ownerKey))
		return &metadatapb.BlobRecord{}, nil
	}
	return record, owner
}

// changeCopy finds the blob through the copy index, because a version may have become a retained one since the proposer read it.
func (m *Machine) changeCopy(request *metadatapb.ChangeCopy, added []*blobpb.Copy) *metadatapb.Outcome {
	if write := m.pending.findStaged(request.Blob.GetId().GetWriter(), request.Blob.GetId().GetSequence()); write != nil && !write.Executed {
		return m.changeStagedCopy(write, request, added)
	}
	for _, knownCopy := range request.Blob.GetCopies() {
		ownerKey, found := m.getValue(makeCopyKey(tableCopy, knownCopy))
		if !found {
			continue
		}
		record, owner := m.getOwner(ownerKey)
		copies, valid := planCopies(record.Blob, request, added)
		if !valid {
			break
		}
		record.Blob.Copies = copies
		m.putRow(ownerKey, owner)
		m.linkCopies(added, ownerKey)
		if request.Remove != nil {
			m.unlinkCopies([]*blobpb.Copy{request.Remove})
		}
		return nil
	}
	return newOutcome(metadatapb.Code_CODE_BLOB_CHANGED)
}

// planCopies returns the copies that stored has after request, if its conditions hold.
func planCopies(stored *blobpb.Blob, request *metadatapb.ChangeCopy, added []*blobpb.Copy) (copies []*blobpb.Copy, valid bool) {
	if stored == nil || !blobpb.IsSameWrite(stored.Id, request.Blob.Id) {
		return nil, false
	}
	// Without this check, two planners could each remove the copy that the other intends to keep.
	if len(added) == 0 && !hasAllCopies(stored.Copies, request.Blob.Copies) {
		return nil, false
	}
	copies = slices.Clone(stored.Copies)
	if request.Remove != nil {
		position := findCopy(copies, request.Remove)
		if position < 0 {
			return nil, false
		}
		copies = slices.Delete(copies, position, position+1)
	}
	if len(added) > 0 && hasCopyOnNode(copies, request.AddNode) {
		return nil, false
	}
	copies = append(copies, added...)
	return copies, len(copies) > 0
}
