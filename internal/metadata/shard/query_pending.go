package shard

import (
	"bytes"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

// IsAdvisory reports whether query's answer is safe without the pending writes, and only more useful with them.
func IsAdvisory(query *metadatapb.Query) bool {
	return query.GetScanGarbage() != nil || query.GetScanTable() == metadatapb.Table_TABLE_BUCKETS
}

// FindBlockers returns the pending writes up to horizon that could change answer. Unless there are none, the query must
// run again after they have executed. pending was published before answer was read. A batch of lookups without a
// minimum index has no blockers: its affected lookups get CODE_DEFERRED instead. A lookup whose decisive write isConfirmed gets that write's record.
func FindBlockers(database *pebble.DB, query *metadatapb.Query, answer *metadatapb.Answer, pending []*Pending, horizon uint64, isConfirmed func(WriteKey) bool) ([]*Pending, error) {
	if len(pending) == 0 || answer.Code != metadatapb.Code_CODE_OK {
		return nil, nil
	}
	search := blockerSearch{queryRun{rowReader: rowReader{reader: database}, query: query, answer: answer}, pending, horizon, isConfirmed}
	blockers := search.dispatchSearch()
	return blockers, search.err
}

// AddStagedCopies adds the staged writes among blockers to a page of ScanCopies, because they may have been confirmed.
// The other blockers are unconfirmed, and are checked against the topology fence when they execute.
func AddStagedCopies(query *metadatapb.Query, answer *metadatapb.Answer, blockers []*Pending) {
	for _, write := range blockers {
		for _, blobCopy := range write.Blob.GetCopies() {
			if write.Incarnations != nil && blobCopy.Node == query.GetScanCopies() {
				record := &metadatapb.BlobRecord{Kind: metadatapb.OwnerKind_OWNER_KIND_OBJECT, BucketId: write.BucketID, Key: write.Key, Blob: write.Blob, Copy: blobCopy}
				answer.Blobs = append(answer.Blobs, proto.CloneOf(record))
			}
		}
	}
	compareCopies := func(first, second *metadatapb.BlobRecord) int {
		return bytes.Compare(makeCopyKey(tableCopy, first.Copy), makeCopyKey(tableCopy, second.Copy))
	}
	// A write that has executed since it was published is in the page already, and that record is the current one.
	slices.SortStableFunc(answer.Blobs, compareCopies)
	answer.Blobs = slices.CompactFunc(answer.Blobs, func(first, second *metadatapb.BlobRecord) bool { return compareCopies(first, second) == 0 })
}

// AddStagedBytes adds the sizes of the staged writes among blockers to a page of bucket counters. They may
// have been confirmed, and so count against a quota. The versions that they replace count until they execute.
func AddStagedBytes(query *metadatapb.Query, answer *metadatapb.Answer, blockers []*Pending) {
	page := blockerSearch{queryRun: queryRun{query: query, answer: answer}}
	for _, write := range blockers {
		if query.GetScanTable() != metadatapb.Table_TABLE_BUCKETS || write.Incarnations == nil || !page.isBetweenCursors(makeKey(tableBucket, write.BucketID, "")) {
			continue
		}
		index := slices.IndexFunc(answer.Buckets, func(bucket *metadatapb.BucketState) bool { return bucket.Id == write.BucketID })
		if index < 0 {
			index, answer.Buckets = len(answer.Buckets), append(answer.Buckets, &metadatapb.BucketState{Id: write.BucketID})
		}
		answer.Buckets[index].ObjectBytes += write.Blob.Size
		answer.Buckets[index].StagedBytes += write.Blob.Size
	}
}

type blockerSearch struct {
	queryRun
	pending     []*Pending
	horizon     uint64
	isConfirmed func(WriteKey) bool
}

func (s *blockerSearch) selectWrites(isAffected func(*Pending) bool) (writes []*Pending) {
	for _, write := range s.pending {
		if write.ArrivalIndex <= s.horizon && !write.Executed && isAffected(write) {
			writes = append(writes, write)
		}
	}
	return writes
}

func (s *blockerSearch) dispatchSearch() []*Pending {
	switch operation := s.query.Operation.(type) {
	case *metadatapb.Query_GetObjects:
		return s.searchLookups(operation.GetObjects.Keys)
	case *metadatapb.Query_ListObjects:
		return s.searchListing(operation.ListObjects)
	case *metadatapb.Query_ListVersions:
		keys := operation.ListVersions.Keys
		return s.selectWrites(func(write *Pending) bool {
			return write.BucketID == keys.GetBucket().GetId() && strings.HasPrefix(write.Key, keys.GetPrefix()) && write.Key >= keys.GetStartAfter()
		})
	case *metadatapb.Query_ScanPin:
		return s.searchPin(operation.ScanPin, s.isInPage)
	case *metadatapb.Query_GetPinned:
		return s.searchPin(operation.GetPinned, func(write *Pending) bool { return slices.ContainsFunc(operation.GetPinned.Keys, write.hasKey) })
	case *metadatapb.Query_MatchSelectors:
		hasUnmatched := slices.Contains(s.answer.Matched, false)
		return s.searchPin(operation.MatchSelectors, func(write *Pending) bool { return hasUnmatched || write.Blob == nil })
	case *metadatapb.Query_ScanResults:
		outputKeys := make(map[objectKey]bool, len(s.answer.Results))
		for _, result := range s.answer.Results {
			if operation.ScanResults.WithOutputs && result.OutputBlobId != nil {
				outputKeys[objectKey{result.OutputBucketId, result.OutputKey}] = true
			}
		}
		return s.selectWrites(func(write *Pending) bool { return outputKeys[objectKey{write.BucketID, write.Key}] })
	case *metadatapb.Query_SumPublications:
		return s.selectWrites(func(write *Pending) bool {
			return write.Object.GetAttributes().GetProvenance().GetJobId() == operation.SumPublications
		})
	case *metadatapb.Query_ScanCopies:
		return s.selectWrites(func(write *Pending) bool {
			return slices.ContainsFunc(write.Blob.GetCopies(), func(blobCopy *blobpb.Copy) bool {
				return blobCopy.Node == operation.ScanCopies && s.isBetweenCursors(makeCopyKey(tableCopy, blobCopy))
			})
		})
	case *metadatapb.Query_WaitForMutation:
		id := WriteKey{operation.WaitForMutation.GetWriter(), operation.WaitForMutation.GetSequence()}
		// A hold can pass a mutation on to its key's queue after horizon.
		return slices.DeleteFunc(slices.Clone(s.pending), func(write *Pending) bool {
			return write.ID != id || write.Incarnations != nil && write.Index != 0
		})
	}
	return s.selectWrites(func(*Pending) bool {
		return IsAdvisory(s.query) || s.query.GetScanTable() == metadatapb.Table_TABLE_BLOBS
	})
}

func (p *Pending) hasKey(named *metadatapb.NamedKey) bool {
	return p.Key == named.Key && p.BucketID == named.Bucket.GetId()
}

func (s *blockerSearch) searchLookups(keys []*metadatapb.NamedKey) (blockers []*Pending) {
	for position, named := range keys {
		writes := s.selectWrites(func(write *Pending) bool { return write.hasKey(named) })
		switch decisive := selectDecisiveWrite(named, writes); {
		case len(writes) == 0 || s.answer.Lookups[position].Code == metadatapb.Code_CODE_STALE_BUCKET:
		case decisive != nil && s.isConfirmed(decisive.ID):
			s.answer.Lookups[position] = &metadatapb.Lookup{Object: decisive.Object}
		case s.query.MinimumIndex != 0:
			blockers = append(blockers, writes...)
		default:
			s.answer.Lookups[position] = &metadatapb.Lookup{Code: metadatapb.Code_CODE_DEFERRED}
		}
	}
	return blockers
}

// selectDecisiveWrite returns the last of a key's pending writes if it is staged, or nil.
// If it is confirmed, it is the key's version, whatever becomes of the others.
func selectDecisiveWrite(named *metadatapb.NamedKey, writes []*Pending) *Pending {
	isHeld := func(write *Pending) bool { return write.Index == 0 }
	if len(writes) == 0 || named.VersionId != "" || writes[len(writes)-1].Object == nil || slices.ContainsFunc(writes, isHeld) {
		return nil
	}
	return writes[len(writes)-1]
}

// FindDecisiveWrite returns the one of blockers whose confirmation would answer query, or nil.
func FindDecisiveWrite(query *metadatapb.Query, blockers []*Pending) *Pending {
	if keys := query.GetGetObjects().GetKeys(); len(keys) == 1 {
		return selectDecisiveWrite(keys[0], blockers)
	}
	return nil
}

// FindWriterNode returns the node of a writer, or 0 if its row is absent or unreadable.
func FindWriterNode(database pebble.Reader, writer uint64) rpc.NodeID {
	return rpc.NodeID(getRow[metadatapb.Writer](&rowReader{reader: database}, makeKey(tableWriter, writer, "")).GetNode())
}

// isInPage reports whether write's key lies between the cursors of a scan over tableObject.
func (s *blockerSearch) isInPage(write *Pending) bool {
	return s.isBetweenCursors(makeKey(tableObject, write.BucketID, write.Key))
}

func (s *blockerSearch) isBetweenCursors(key []byte) bool {
	return bytes.Compare(key, s.query.Cursor) >= 0 && (s.answer.Cursor == nil || bytes.Compare(key, s.answer.Cursor) < 0)
}

func (s *blockerSearch) searchListing(request *metadatapb.ListObjects) []*Pending {
	return s.selectWrites(func(write *Pending) bool {
		rest, hasPrefix := strings.CutPrefix(write.Key, request.Prefix)
		if !hasPrefix || write.BucketID != request.Bucket.GetId() || write.Key <= request.StartAfter || !s.isInPage(write) {
			return false
		}
		offset := strings.Index(rest, request.Delimiter)
		if request.Delimiter == "" || offset < 0 || write.Blob == nil {
			return true
		}
		// A new version cannot change a common prefix that is already listed.
		commonPrefix := write.Key[:len(request.Prefix)+offset+len(request.Delimiter)]
		_, isListed := slices.BinarySearchFunc(s.answer.Objects, commonPrefix, func(object *metadatapb.Object, key string) int {
			return strings.Compare(object.Key, key)
		})
		return !isListed
	})
}

// searchPin selects by the index at which a write takes effect, so a write that the pin has held is no blocker.
func (s *blockerSearch) searchPin(request *metadatapb.PinQuery, isAffected func(*Pending) bool) (blockers []*Pending) {
	s.withPin(request, func(pin *metadatapb.Pin) {
		blockers = s.selectWrites(func(write *Pending) bool {
			return write.Index != 0 && write.Index <= pin.Index && isAffected(write) && s.isPinned(pin, write.BucketID, write.Key)
		})
	})
	return blockers
}

// collectPendingCopies returns the keys in tableCopy of the copies that staged writes can still link.
func (q *queryRun) collectPendingCopies() map[string]bool {
	keys := map[string]bool{}
	q.scanPrefix([]byte{tablePending}, func(key, value []byte) {
		for _, write := range decodeRow[metadatapb.PendingList](&q.rowReader, key, value).Writes {
			if isStaged(write.Mutation) && !write.Executed {
				for _, blobCopy := range write.Mutation.GetPutObject().Object.GetBlob().GetCopies() {
					keys[string(makeCopyKey(tableCopy, blobCopy))] = true
				}
			}
		}
	})
	return keys
}
