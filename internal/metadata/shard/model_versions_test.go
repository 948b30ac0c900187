package shard

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// This file adds versions to the model and the simulation. A key is a list of versions, and the last one is current.

type modelVersion struct {
	id        writeID
	versionID string
	isMarker  bool
}

// setVersions keeps objects and the pins in step with a key's versions.
func (m *model) setVersions(key string, versions []modelVersion) {
	m.versions[key] = versions
	if len(versions) == 0 || versions[len(versions)-1].isMarker {
		m.deleteObject(key)
	} else if current := versions[len(versions)-1].id; current != m.objects[key] {
		m.deleteObject(key)
		m.objects[key] = current
	}
}

func (m *model) listOtherVersions(key, versionID string) []modelVersion {
	return slices.DeleteFunc(slices.Clone(m.versions[key]), func(version modelVersion) bool { return version.versionID == versionID })
}

func (m *model) pushVersion(bucket *metadatapb.BucketRef, key string, version modelVersion) {
	version.versionID = cmp.Or(bucket.DeriveVersionID(&blobpb.WriteID{Shard: testShard, Writer: version.id.writer, Sequence: version.id.sequence}), metadatapb.NullVersionID)
	m.isVersioned = m.isVersioned || bucket.Versioning != clusterpb.Versioning_VERSIONING_NEVER_ENABLED
	if versions := m.listOtherVersions(key, version.versionID); version.isMarker && !m.isVersioned {
		m.setVersions(key, versions)
	} else {
		m.setVersions(key, append(versions, version))
	}
}

func (m *model) deleteVersion(id writeID, bucket *metadatapb.BucketRef, request *metadatapb.DeleteObject) {
	if request.VersionId == "" {
		m.pushVersion(bucket, request.Key, modelVersion{id: id, isMarker: true})
	} else {
		m.setVersions(request.Key, m.listOtherVersions(request.Key, request.VersionId))
	}
}

func (m *model) listVersionBlobs() (blobIDs []writeID) {
	for _, versions := range m.versions {
		for _, version := range versions {
			if !version.isMarker {
				blobIDs = append(blobIDs, version.id)
			}
		}
	}
	return blobIDs
}

// generateVersionOperation sets the mutation's versioning state, and reports whether it has also set the operation.
// It replaces DeletePrefix, which is for buckets without versions.
func (s *simulation) generateVersionOperation(mutation *metadatapb.Mutation, key string, choice int) bool {
	if s.index > 30 {
		mutation.Bucket.Versioning = chooseItem(s, []clusterpb.Versioning{
			clusterpb.Versioning_VERSIONING_ENABLED, clusterpb.Versioning_VERSIONING_ENABLED, clusterpb.Versioning_VERSIONING_ENABLED,
			clusterpb.Versioning_VERSIONING_SUSPENDED, clusterpb.Versioning_VERSIONING_NEVER_ENABLED,
		})
	}
	if isDeletePrefix := choice >= 15 && choice < 18; !isDeletePrefix && (choice < 45 || choice >= 70) {
		return false
	}
	request := &metadatapb.DeleteObject{Key: key, VersionId: metadatapb.NullVersionID}
	if versions := s.model.versions[key]; len(versions) > 0 {
		request.VersionId = chooseRecentItem(s, versions, chooseItem(s, []int{1, 3})).versionID
	}
	mutation.Operation = &metadatapb.Mutation_DeleteObject{DeleteObject: request}
	return true
}

// checkVersions compares a paged listing and a lookup of each version with the model.
func (s *simulation) checkVersions() {
	bucket := &metadatapb.BucketRef{Id: testBucketID, Generation: 1 << 30, Versioning: clusterpb.Versioning_VERSIONING_ENABLED}
	keys := &metadatapb.ListObjects{Bucket: bucket, Prefix: simulatedKeys[0][:s.index%3], Delimiter: []string{"", "/"}[s.index%2]}
	var expected, actual []string
	var markerCount int64
	for _, key := range simulatedKeys {
		for position, version := range slices.Backward(s.model.versions[key]) {
			isCurrent := position == len(s.model.versions[key])-1
			if s.checkLookup(bucket, key, version.versionID, version); isCurrent {
				s.checkLookup(bucket, key, "", version)
			}
			if version.isMarker {
				markerCount++
			}
			rest, hasPrefix := strings.CutPrefix(key, keys.Prefix)
			if head, _, isGrouped := strings.Cut(rest, "/"); hasPrefix && isGrouped && keys.Delimiter != "" {
				expected = append(expected, keys.Prefix+head+"/")
			} else if hasPrefix {
				expected = append(expected, fmt.Sprint(key, version.versionID, version.isMarker, isCurrent))
			}
		}
	}
	query := &metadatapb.Query{Limit: uint32(1 + s.index%5), Operation: &metadatapb.Query_ListVersions{ListVersions: &metadatapb.ListVersions{Keys: keys}}}
	for _, page := range s.steady.runQuery(query) {
		for _, version := range page.Objects {
			if version.Blob == nil && !version.DeleteMarker {
				actual = append(actual, version.Key)
			} else {
				actual = append(actual, fmt.Sprint(version.Key, version.FormatVersionID(), version.DeleteMarker, version.IsCurrent()))
			}
		}
	}
	require.Equal(s.t, slices.Compact(expected), actual, "listing %v", keys)
	state := getRow[metadatapb.BucketState](&rowReader{reader: s.steady.database}, makeKey(tableBucket, testBucketID, ""))
	require.Equal(s.t, markerCount, state.GetDeleteMarkerCount())
	require.EqualValues(s.t, len(s.model.listVersionBlobs()), state.GetObjectCount()+state.GetNoncurrentCount())
}

func (s *simulation) checkLookup(bucket *metadatapb.BucketRef, key, versionID string, expected modelVersion) {
	named := []*metadatapb.NamedKey{{Bucket: bucket, Key: key, VersionId: versionID}}
	lookup := s.steady.runQuery(&metadatapb.Query{Operation: &metadatapb.Query_GetObjects{GetObjects: &metadatapb.KeyList{Keys: named}}})[0].Lookups[0]
	require.Equal(s.t, expected.isMarker, lookup.Code == metadatapb.Code_CODE_DELETE_MARKER)
	require.Equal(s.t, expected.versionID, lookup.Object.FormatVersionID())
	if !expected.isMarker {
		require.Equal(s.t, expected.id, convertWriteID(lookup.Object.GetBlob().GetId()))
	}
}

// versionedWriter applies one mutation at a time to a bucket with versioning enabled.
type versionedWriter struct {
	*testReplica
	bucket   *metadatapb.BucketRef
	sequence uint64
	unixMs   int64
}

func newVersionedWriter(t testing.TB) *versionedWriter {
	return &versionedWriter{testReplica: newTestReplica(t), bucket: &metadatapb.BucketRef{Id: testBucketID, Generation: 1, Versioning: clusterpb.Versioning_VERSIONING_ENABLED}}
}

func (w *versionedWriter) sendMutation(mutation *metadatapb.Mutation) metadatapb.Code {
	w.sequence++
	mutation.Writer, mutation.Sequence, mutation.Bucket = 1, w.sequence, w.bucket
	progress := &metadatapb.Progress{Revision: w.sequence, Mark: w.sequence + 1, OpenDistances: []uint64{1}}
	command := &metadatapb.Command{Version: FormatVersion, Writer: 1, UnixMs: w.unixMs, Progress: progress, Mutations: [][]byte{encodeMessage(w.t, mutation)}}
	return w.applyCommand(w.sequence, command)[0].GetCode()
}

func (w *versionedWriter) putVersion(key string) {
	w.sendMutation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_PutObject{PutObject: &metadatapb.PutObject{Object: newObject(1, w.sequence+1, key)}}})
}

func (w *versionedWriter) sendDeletion(versionID string, expiry *metadatapb.Expiry) metadatapb.Code {
	return w.sendMutation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_DeleteObject{DeleteObject: &metadatapb.DeleteObject{Key: "key", VersionId: versionID, Expiry: expiry}}})
}

func (w *versionedWriter) expireVersion(version *metadatapb.Object, newerCount uint32) metadatapb.Code {
	return w.sendDeletion(version.VersionId, &metadatapb.Expiry{Ordinal: version.Ordinal, NoncurrentUnixMs: version.NoncurrentUnixMs, NewerNoncurrentCount: newerCount})
}

func (w *versionedWriter) getHistory() []*metadatapb.Object {
	w.commitBatch()
	return (&rowReader{reader: w.database}).listHistory(testBucketID, "key", math.MaxUint64, 100)
}

func TestExpiryIsConditionalOnTheVersionAsItWasRead(t *testing.T) {
	const rejected = metadatapb.Code_CODE_PRECONDITION_FAILED
	w := newVersionedWriter(t)
	w.sendMutation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_SetClock{SetClock: 5000}})
	w.putVersion("key")
	w.putVersion("key")
	w.sendDeletion("", nil)
	history := w.getHistory()
	marker, newer, older := history[0], history[1], history[2]
	require.EqualValues(t, 5000, older.NoncurrentUnixMs, "the writer's clock is behind the shard's")
	require.Equal(t, rejected, w.expireVersion(marker, 0), "versions remain behind the marker")
	require.Equal(t, rejected, w.expireVersion(older, 2), "the current marker is not a noncurrent version")

	w.sendDeletion(marker.VersionId, nil)
	require.Equal(t, rejected, w.expireVersion(newer, 0), "the version is current again")
	require.Equal(t, rejected, w.expireVersion(older, 1), "the newer version is no longer noncurrent")
	w.unixMs = 6000
	w.sendDeletion("", nil)
	require.Equal(t, rejected, w.expireVersion(newer, 0), "the version became noncurrent later")

	require.Zero(t, w.expireVersion(older, 1))
	require.Zero(t, w.expireVersion(w.getHistory()[1], 0))
	require.Zero(t, w.expireVersion(w.getHistory()[0], 0))
	require.Empty(t, w.dumpRows(tableHistory, tableVersionIndex))
}

func TestBlobScanFindsVersionsThatMoveBetweenPages(t *testing.T) {
	w := newVersionedWriter(t)
	w.putVersion("a")
	w.putVersion("key")
	w.sendDeletion("", nil)
	for pageCount := 1; pageCount < 4; pageCount++ {
		query, keys := &metadatapb.Query{Limit: 1, Operation: &metadatapb.Query_ScanTable{ScanTable: metadatapb.Table_TABLE_BLOBS}}, map[string]bool{}
		for page := 0; page == 0 || query.Cursor != nil; page++ {
			if marker := w.getHistory(); page == pageCount && len(marker) > 0 {
				w.sendDeletion(marker[0].VersionId, nil)
			} else if page == pageCount {
				w.sendDeletion("", nil)
			}
			w.commitBatch()
			answer, _, err := w.machine.RunQuery(t.Context(), w.database, query)
			require.NoError(t, err)
			for _, record := range answer.Blobs {
				keys[record.Key] = true
			}
			query.Cursor = answer.Cursor
		}
		require.Equal(t, map[string]bool{"a": true, "key": true}, keys, "change after %d pages", pageCount)
	}
}

// BenchmarkListingBesideHotKey lists 1,000 keys, of which one has many versions.
func BenchmarkListingBesideHotKey(b *testing.B) {
	for _, versionCount := range []int{1, 1_000_000} {
		b.Run(fmt.Sprint(versionCount), func(b *testing.B) {
			w := newVersionedWriter(b)
			for index := range 999 + versionCount {
				if w.putVersion(fmt.Sprint("key-", min(index, 999))); index%100 == 0 {
					w.commitBatch()
				}
			}
			for b.Loop() {
				pages := w.runQuery(&metadatapb.Query{Operation: &metadatapb.Query_ListObjects{ListObjects: &metadatapb.ListObjects{Bucket: w.bucket}}})
				require.Len(b, pages[0].Objects, 1000)
			}
		})
	}
}
