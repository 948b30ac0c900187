package shard

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// maxInputBufferSize bounds one allocation for the inputs of a page.
const maxInputBufferSize = 32 << 10

func (q *queryRun) withPin(request *metadatapb.PinQuery, use func(*metadatapb.Pin)) {
	pin := getRow[metadatapb.Pin](&q.rowReader, makeNameKey(tablePin, request.GetSnapshotId()))
	if pin.GetIndex() == 0 || q.query.MinimumIndex != 0 && pin.Index != q.query.MinimumIndex {
		q.answer.Code = metadatapb.Code_CODE_NO_SUCH_SNAPSHOT
		return
	}
	q.hasBeenRestored = getRow[metadatapb.RecoveryState](&q.rowReader, recoveryKey).GetRestoreCount() > 0
	use(pin)
}

// resolveVersion returns the version of a key that pin sees, given the key's current version and its row in tablePinRetained.
func (q *queryRun) resolveVersion(pin *metadatapb.Pin, bucketID uint64, key string, current *metadatapb.Object, retained *metadatapb.RetainedList) *metadatapb.Object {
	if current != nil && current.Index <= pin.Index {
		return current
	}
	var blobID *blobpb.WriteID
	if retained.GetPinIndex() == pin.Index {
		blobID = retained.BlobIds[len(retained.BlobIds)-1]
	} else if blobID = q.findSuperseded(bucketID, key, pin.Index); blobID == nil {
		return nil
	}
	version := getReferencedRow[metadatapb.RetainedVersion](&q.rowReader, makeRetainedKey(blobID))
	if version.Kept {
		return q.getIndexedVersion(version.BucketId, version.Object.Key, version.Object.FormatVersionID())
	}
	return version.Object
}

// getPinned looks the keys up in their order in the tables, since a job's are often adjacent.
func (q *queryRun) getPinned(pin *metadatapb.Pin, keys []*metadatapb.NamedKey) {
	q.answer.Pinned = make([]*metadatapb.PinnedObject, len(keys))
	indexes := make([]int, len(keys))
	for index, key := range keys {
		indexes[index], q.answer.Pinned[index] = index, &metadatapb.PinnedObject{BucketId: key.Bucket.GetId(), Key: key.Key}
	}
	slices.SortFunc(indexes, func(first, second int) int {
		return cmp.Or(cmp.Compare(keys[first].Bucket.GetId(), keys[second].Bucket.GetId()), cmp.Compare(keys[first].Key, keys[second].Key))
	})
	if len(keys) == 0 {
		return
	}
	// The upper bound keeps a seek from stepping over the deleted objects after the last key.
	namedPrefix, last := makeKey(tablePinKey, pin.Number, ""), q.answer.Pinned[indexes[len(keys)-1]]
	q.withIterator(namedPrefix, computePrefixEnd(namedPrefix), func(named *pebble.Iterator) {
		q.withUnpreparedIterator([]byte{tableObject}, makeKey(tableObject, last.BucketId, last.Key+"\x00"), func(current *pebble.Iterator) {
			objects, selectors := objectSeeker{reader: &q.rowReader, iterator: current}, selectorSet{selectors: pin.Selectors}
			for _, index := range indexes {
				if q.addCost(ScannedRowCost + selectors.takeCost()); q.err != nil {
					return
				}
				pinned := q.answer.Pinned[index]
				rowKey := makePinRowKey(tablePinKey, pin.Number, pinned.BucketId, pinned.Key)
				if !named.Valid() || bytes.Compare(named.Key(), rowKey) < 0 {
					q.seekRow(named, rowKey)
				}
				if named.Valid() && q.namesKey(named, rowKey, pinned.Key) || selectors.isSelected(pin.SidecarRules, pinned.BucketId, pinned.Key) {
					q.resolvePinned(pin, pinned, objects.getObject(makeKey(tableObject, pinned.BucketId, pinned.Key)))
				} else if !keys[index].MayBeUnpinned {
					q.rejectQuery("key %q of bucket %d is not part of snapshot %s", pinned.Key, pinned.BucketId, pin.SnapshotId)
					return
				}
			}
		})
	})
}

// resolvePinned sets the version of pinned that pin sees, given its current one.
func (q *queryRun) resolvePinned(pin *metadatapb.Pin, pinned *metadatapb.PinnedObject, current *metadatapb.Object) {
	var retained *metadatapb.RetainedList
	if current == nil || current.Index > pin.Index {
		rowKey := makePinRowKey(tablePinRetained, pin.Number, pinned.BucketId, pinned.Key)
		retained = getRow[metadatapb.RetainedList](&q.rowReader, rowKey)
	}
	pinned.Object = q.resolveVersion(pin, pinned.BucketId, pinned.Key, current, retained)
	pinned.IsLatestWrite = q.isLatestWrite(pinned.Object)
}

// isLatestWrite is valid during withPin. A restore releases all pins, so it precedes this one.
func (q *queryRun) isLatestWrite(version *metadatapb.Object) bool {
	return version != nil && version.FirstIndex == 0 && !q.hasBeenRestored
}

func (q *queryRun) scanPin(pin *metadatapb.Pin) {
	scan := pinScan{queryRun: q, pin: pin, ranges: mergeSelectors(listInputSelectors(pin.Selectors))}
	if scope := q.query.GetScanPin().WriterScope; scope != nil {
		scan.scanWriters(makeKey(tableObject, scope.Bucket.GetId(), scope.Key))
		return
	}
	if scope := q.query.GetScanPin().LookupScope; scope != nil {
		scan.ranges = mergeSelectors(slices.DeleteFunc(slices.Clone(pin.Selectors), func(selector *metadatapb.Selector) bool {
			return !selector.LookupOnly || selector.Bucket.Id != scope.Bucket.GetId() || selector.Prefix != scope.Key
		}))
	} else {
		scan.withNamedKeys = true
	}
	scan.visitPage(nil, func(pinned *metadatapb.PinnedObject) {
		if scan.isHidden {
			q.answer.HiddenCount++
		} else if pinned != nil {
			encoded := scan.encodeInput(pinned)
			q.answer.EncodedPinned = append(q.answer.EncodedPinned, encoded)
			q.countRow(len(encoded))
		}
	})
}

// encodeInput returns the encoding of the visited entry as StripForTask leaves it.
func (s *pinScan) encodeInput(pinned *metadatapb.PinnedObject) []byte {
	if pinned.Object != &s.current.Indexes {
		encoded, err := pinned.StripForTask().MarshalVT()
		s.recordError(err)
		return encoded
	}
	if size := s.current.MeasurePinned(pinned); cap(s.inputBuffer) < size {
		s.inputBuffer = make([]byte, 0, max(size, min(s.pageSize, maxInputBufferSize)))
	}
	encoded := s.current.AppendPinned(s.inputBuffer, pinned)
	s.inputBuffer = encoded[len(encoded):]
	return slices.Clip(encoded)
}

// scanWriters answers with one selected object under prefix, a prefix of tableObject, for each job that wrote any in the page.
func (s *pinScan) scanWriters(prefix []byte) {
	s.withAttributes = true
	isListed := map[string]bool{"": true}
	s.visitPage(prefix, func(pinned *metadatapb.PinnedObject) {
		if jobID := pinned.GetObject().GetAttributes().GetProvenance().GetJobId(); !isListed[jobID] {
			isListed[jobID] = true
			s.answer.JobOutputs = append(s.answer.JobOutputs, &metadatapb.JobOutput{JobId: jobID, Key: pinned.Key})
			s.countRow(len(jobID) + len(pinned.Key))
		}
	})
}

// visitPage is visitKeys for the candidates of the query's page whose keys in tableObject start with prefix.
func (s *pinScan) visitPage(prefix []byte, visit func(*metadatapb.PinnedObject)) {
	examinedCount, isExhausted := 0, s.startPageBudget(maxPageCost)
	s.visitKeys(selectLaterKey(prefix, s.query.Cursor), func(key []byte, pinned *metadatapb.PinnedObject) bool {
		if !bytes.HasPrefix(key, prefix) {
			return false
		}
		if examinedCount++; s.isPageFull() || examinedCount > 1 && isExhausted() {
			s.answer.Cursor = bytes.Clone(key)
			return false
		}
		visit(pinned)
		return true
	})
}

// selectorRange is a prefix of tableObject and the selectors that lie within it, sorted by position.
type selectorRange struct {
	prefix []byte
	*selectorSet
}

// mergeSelectors returns disjoint ranges in order.
func mergeSelectors(selectors []*metadatapb.Selector) []selectorRange {
	var ranges, merged []selectorRange
	for _, selector := range selectors {
		ranges = append(ranges, selectorRange{makeKey(tableObject, selector.Bucket.Id, selector.Prefix), &selectorSet{selectors: []*metadatapb.Selector{selector}}})
	}
	slices.SortFunc(ranges, func(first, second selectorRange) int { return bytes.Compare(first.prefix, second.prefix) })
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && bytes.HasPrefix(next.prefix, merged[last].prefix) {
			merged[last].selectors = append(merged[last].selectors, next.selectors...)
		} else {
			merged = append(merged, next)
		}
	}
	for _, current := range merged {
		slices.SortFunc(current.selectors, func(first, second *metadatapb.Selector) int {
			return cmp.Compare(first.Position, second.Position)
		})
	}
	return merged
}

// pinScan merges four tables by object key: current objects, superseded versions, and the pin's retained lists and named keys.
type pinScan struct {
	*queryRun
	pin           *metadatapb.Pin
	ranges        []selectorRange
	withNamedKeys bool
	// withAttributes decodes each current version. Otherwise an entry's Object may be current.Indexes.
	withAttributes bool

	objects, superseded, retained, named *pebble.Iterator
	// supersededKey is the key in tableObject at which superseded is, or nil.
	supersededKey []byte

	// inputBuffer is empty, and its capacity takes the next encoded inputs.
	inputBuffer []byte

	// These hold the entry that is being visited.
	current metadatapb.StrippedObject
	entry   metadatapb.PinnedObject
	// isHidden is set for an object that is not in the snapshot only because of a leading dot.
	isHidden bool
}

// visitKeys visits each candidate from cursor on, by its key in tableObject, until
// visit returns false. pinned is nil for a candidate that is not in the snapshot, and valid only during the call.
func (s *pinScan) visitKeys(cursor []byte, visit func(key []byte, pinned *metadatapb.PinnedObject) bool) {
	retainedPrefix, namedPrefix := makeKey(tablePinRetained, s.pin.Number, ""), makeKey(tablePinKey, s.pin.Number, "")
	s.withUnpreparedIterator([]byte{tableObject}, []byte{tableObject + 1}, func(objects *pebble.Iterator) {
		s.withIterator(retainedPrefix, computePrefixEnd(retainedPrefix), func(retained *pebble.Iterator) {
			s.withIterator(namedPrefix, computePrefixEnd(namedPrefix), func(named *pebble.Iterator) {
				s.withTableIterator(tableSuperseded, func(superseded *pebble.Iterator) {
					s.objects, s.superseded, s.retained, s.named = objects, superseded, retained, named
					cursor = selectLaterKey([]byte{tableObject}, cursor)
					if s.withNamedKeys {
						s.seekRow(named, slices.Concat(namedPrefix, cursor[1:]))
					}
					s.visitRanges(cursor, visit)
				})
			})
		})
	})
}

// visitRanges alternates between the named keys before a range, which need a seek each, and the range.
func (s *pinScan) visitRanges(cursor []byte, visit func([]byte, *metadatapb.PinnedObject) bool) {
	for _, current := range s.ranges {
		lower, upper := selectLaterKey(current.prefix, cursor), computePrefixEnd(current.prefix)
		if bytes.Compare(lower, upper) < 0 && (!s.visitNamedKeys(lower, visit) || !s.visitRange(lower, upper, current.selectorSet, visit)) {
			return
		}
	}
	s.visitNamedKeys([]byte{tableObject + 1}, visit)
}

func (s *pinScan) visitNamedKeys(upper []byte, visit func([]byte, *metadatapb.PinnedObject) bool) bool {
	for s.named.Valid() && s.err == nil {
		key := append([]byte{tableObject}, s.named.Key()[numberKeySize:]...)
		if bytes.Compare(key, upper) >= 0 {
			break
		}
		s.seekTables(key)
		if !s.prepareRead(key, nil) || !visit(key, s.consumeKey(key, &selectorSet{})) {
			return false
		}
	}
	return s.err == nil
}

func (s *pinScan) visitRange(lower, upper []byte, selectors *selectorSet, visit func([]byte, *metadatapb.PinnedObject) bool) bool {
	s.prepareRead(lower, upper)
	s.seekTables(lower)
	s.seekSuperseded(makeKey(tableSuperseded, parseNumber(lower), escapeString(string(lower[numberKeySize:]))))
	var key []byte
	for s.err == nil {
		key = append(key[:0], upper...)
		if s.objects.Valid() && bytes.Compare(s.objects.Key(), key) < 0 {
			key = append(key[:0], s.objects.Key()...)
		}
		if s.supersededKey != nil && bytes.Compare(s.supersededKey, key) < 0 {
			key = append(key[:0], s.supersededKey...)
		}
		for _, iterator := range [...]*pebble.Iterator{s.retained, s.named} {
			if iterator.Valid() && (key[0] != tableObject || bytes.Compare(iterator.Key()[numberKeySize:], key[1:]) < 0) {
				key = append(append(key[:0], tableObject), iterator.Key()[numberKeySize:]...)
			}
		}
		if bytes.Equal(key, upper) {
			return true
		}
		if !visit(key, s.consumeKey(key, selectors)) {
			break
		}
	}
	return false
}

func (s *pinScan) seekTables(key []byte) {
	s.seekRow(s.objects, key)
	s.seekRow(s.retained, makeKey(tablePinRetained, s.pin.Number, string(key[1:])))
}

func (s *pinScan) seekSuperseded(rowKey []byte) {
	if s.supersededKey = nil; s.seekRow(s.superseded, rowKey) {
		bucketID, key, _ := parseSupersededKey(s.superseded.Key())
		s.supersededKey = makeKey(tableObject, bucketID, key)
	}
}

// consumeKey advances the iterators that are at key, and returns the key's entry in the snapshot or nil.
func (s *pinScan) consumeKey(key []byte, selectors *selectorSet) *metadatapb.PinnedObject {
	bucketID, name := parseNumber(key), string(key[numberKeySize:])
	match := selectors.matchKey(bucketID, name)
	s.addCost(ScannedRowCost + selectors.takeCost())
	namedPosition, isNamed := s.consumeNamedKey(key)
	if isNamed && (!match.isSelected || namedPosition < match.position) {
		match = selectorMatch{isSelected: true, position: namedPosition}
	}
	isCandidate := match.isSelected || match.isHidden
	var current *metadatapb.Object
	if s.objects.Valid() && bytes.Equal(s.objects.Key(), key) {
		if isCandidate {
			current = s.decodeCurrent(key)
		}
		s.objects.Next()
	}
	var retained *metadatapb.RetainedList
	if s.retained.Valid() && bytes.Equal(s.retained.Key()[numberKeySize:], key[1:]) {
		retained = decodeRow[metadatapb.RetainedList](&s.rowReader, key, s.getIteratorValue(s.retained))
		s.retained.Next()
	}
	if bytes.Equal(s.supersededKey, key) {
		s.seekSuperseded(computePrefixEnd(makeSupersededPrefix(bucketID, name)))
	}
	if s.isHidden = false; !isCandidate {
		return nil
	}
	object := s.resolveVersion(s.pin, bucketID, name, current, retained)
	isDirectoryMarker := strings.HasSuffix(name, "/") && object.GetBlob().GetSize() == 0
	if (object == nil || isDirectoryMarker) && !isNamed {
		return nil
	}
	if s.isHidden = match.isHidden; s.isHidden {
		return nil
	}
	s.entry = metadatapb.PinnedObject{BucketId: bucketID, Key: name, Object: object, Position: match.position, IsLatestWrite: s.isLatestWrite(object)}
	return &s.entry
}

// consumeNamedKey advances the iterator of the named keys if it is at key, and reports whether key is named for the scan.
func (s *pinScan) consumeNamedKey(key []byte) (position uint32, isNamed bool) {
	if !s.named.Valid() || !bytes.Equal(s.named.Key()[numberKeySize:], key[1:]) {
		return 0, false
	}
	encoded, isNamed := bytes.CutPrefix(s.getIteratorValue(s.named), []byte{namedForScan})
	decoded, _ := binary.Uvarint(encoded)
	s.named.Next()
	return uint32(decoded), isNamed
}

// decodeCurrent decodes the row at which the iterator of the current objects is.
func (s *pinScan) decodeCurrent(key []byte) *metadatapb.Object {
	// The size tells a directory marker from an input.
	if s.withAttributes || key[len(key)-1] == '/' {
		return decodeRow[metadatapb.Object](&s.rowReader, key, s.getIteratorValue(s.objects))
	}
	s.recordDecodeError(key, s.current.SetObject(s.getIteratorValue(s.objects)))
	return &s.current.Indexes
}
