package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// newUnlinkedBatch returns the file "a" with sequence 1 of a node's writer, which is its only open one.
func (s *reservationScenario) newUnlinkedBatch() *testFileBatch {
	const writer, node = 777, 9
	id, batch := &blobpb.WriteID{Shard: s.machine.shard, Writer: writer, Sequence: 1}, newFileBatch("a")
	batch.Files[0].Id = metadatapb.FormatFileID(id)
	batch.Files[0].Blob = &blobpb.Blob{Id: id, Size: 5, Copies: []*blobpb.Copy{{Node: node, Id: id}, {Node: node + 1, Id: id}}}
	progress := &metadatapb.Progress{Revision: 1, Mark: 2, OpenDistances: []uint64{1}}
	batch.Writers = []*metadatapb.WriterReport{{Shard: id.Shard, Writer: writer, Node: node, Progress: progress}}
	return batch
}

func (s *reservationScenario) releaseFiles(batch *testFileBatch, deletesStagedObjects bool) {
	batch.DeletesStagedObjects = deletesStagedObjects
	require.Nil(s.t, s.applyOperation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_ReleaseFiles{ReleaseFiles: batch.encodeFiles()}}))
}

func TestUnlinkedFileCanBeReservedAgainUntilItsLink(t *testing.T) {
	s := newReservationScenario(t)
	for range 2 {
		require.Nil(t, s.reserveFiles(s.newUnlinkedBatch()))
		require.Nil(t, s.reserveFiles(s.newUnlinkedBatch()))
		s.releaseFiles(s.newUnlinkedBatch(), false)
	}
	batch := s.newUnlinkedBatch()
	require.Nil(t, s.reserveFiles(batch))
	require.Nil(t, s.applyOperation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_LinkFiles{LinkFiles: batch.encodeFiles()}}))
	s.releaseFiles(s.newUnlinkedBatch(), true)
	require.Len(t, s.findObject("a").Blob.Copies, 2)
	require.EqualValues(t, 1, s.machine.getBucket(testBucketID, false).ObjectCount)
	require.Empty(t, s.listGarbage())
}

func TestDiscardedFileCannotBeReserved(t *testing.T) {
	for _, isReserved := range []bool{false, true} {
		s := newReservationScenario(t)
		if isReserved {
			require.Nil(t, s.reserveFiles(s.newUnlinkedBatch()))
		}
		s.releaseFiles(s.newUnlinkedBatch(), true)
		require.Len(t, s.listGarbage(), 2)
		require.Equal(t, metadatapb.Code_CODE_NO_SUCH_KEY, s.reserveFiles(s.newUnlinkedBatch()).ResultCodes[0])
		require.Empty(t, s.dumpRows(tableCopy, tableCopy))
	}
}

func TestReservationRefusesAFileWhoseCopiesMayBeCollected(t *testing.T) {
	for name, change := range map[string]func(*testFileBatch){
		"closed ticket":           func(b *testFileBatch) { b.Writers[0].Progress.OpenDistances = nil },
		"lost writer":             func(b *testFileBatch) { b.Writers[0].Progress.Registered = true },
		"no report":               func(b *testFileBatch) { b.Writers = nil },
		"another shard's report":  func(b *testFileBatch) { b.Writers[0].Shard++ },
		"another file's ID":       func(b *testFileBatch) { b.Files[0].Id = "other" },
		"another ticket's copy":   func(b *testFileBatch) { b.Files[0].Blob.Copies[0].Id = &blobpb.WriteID{} },
		"fewer copies than asked": func(b *testFileBatch) { b.MinCopyCount = 4 },
	} {
		s := newReservationScenario(t)
		batch := s.newUnlinkedBatch()
		change(batch)
		require.Equal(t, []metadatapb.Code{metadatapb.Code_CODE_NO_SUCH_KEY}, s.reserveFiles(batch).GetResultCodes(), name)
		require.Empty(t, s.dumpRows(tableCopy, tableCopy), name)
	}
}

func TestReservationRefusesCopiesOfAnOlderPlacement(t *testing.T) {
	s := newReservationScenario(t)
	s.applyOperation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_FencePlacement{FencePlacement: 3}})
	batch := s.newUnlinkedBatch()
	require.Equal(t, []metadatapb.Code{metadatapb.Code_CODE_STALE_PLACEMENT}, s.reserveFiles(batch).GetResultCodes())
	batch.Files[0].PlacementEpoch = 3
	require.Nil(t, s.reserveFiles(batch))
}

// Each of these events would otherwise let maintenance delete or overlook the copies of a committed result's file.
func TestReservedFileIsStagedBeforeItsProtectionEnds(t *testing.T) {
	for name, newEvent := range map[string]func(*testFileBatch) *metadatapb.Mutation{
		"closed ticket": func(batch *testFileBatch) *metadatapb.Mutation {
			batch.Files, batch.Writers[0].Progress = nil, &metadatapb.Progress{Revision: 2, Mark: 2}
			return &metadatapb.Mutation{Operation: &metadatapb.Mutation_ReleaseFiles{ReleaseFiles: batch.encodeFiles()}}
		},
		"expired writer": func(batch *testFileBatch) *metadatapb.Mutation {
			return &metadatapb.Mutation{Operation: &metadatapb.Mutation_ExpireWriter{ExpireWriter: batch.Writers[0].Writer}}
		},
		"placement fence": func(*testFileBatch) *metadatapb.Mutation {
			return &metadatapb.Mutation{Operation: &metadatapb.Mutation_FencePlacement{FencePlacement: 3}}
		},
	} {
		s := newReservationScenario(t)
		require.Nil(t, s.reserveFiles(s.newUnlinkedBatch()))
		require.Empty(t, s.dumpRows(tableCopy, tableCopy))
		s.applyOperation(newEvent(s.newUnlinkedBatch()))
		require.Len(t, s.dumpRows(tableCopy, tableCopy), 2, name)
		require.Nil(t, s.reserveFiles(s.newUnlinkedBatch()), name)
		for range 2 {
			link := &metadatapb.Mutation_LinkFiles{LinkFiles: s.newUnlinkedBatch().encodeFiles()}
			require.Nil(t, s.applyOperation(&metadatapb.Mutation{Operation: link}), name)
		}
		require.Len(t, s.dumpRows(tableObject, tableObject), 1, name)
		require.Len(t, s.findObject("a").Blob.Copies, 2, name)
		require.Empty(t, s.dumpRows(tableReservation, tableReservation), name)
		id := s.newUnlinkedBatch().Files[0].Id
		require.Equal(t, checksum.Compute([]byte(id)), s.machine.getJobState("job", false).PublicationSum, name)
	}
}
