package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// newUnlinkedBatch returns the file "a" with sequence 1 of a node's writer, which is its only open one.
func (s *reservationScenario) newUnlinkedBatch() *metadatapb.FileBatch {
	const writer, node = 777, 9
	id, batch := &blobpb.WriteID{Shard: s.machine.shard, Writer: writer, Sequence: 1}, newFileBatch("a")
	batch.Files[0].Id = metadatapb.FormatFileID(id)
	batch.Files[0].Blob = &blobpb.Blob{Id: id, Size: 5, Copies: []*blobpb.Copy{{Node: node, Id: id}, {Node: node + 1, Id: id}}}
	progress := &metadatapb.Progress{Revision: 1, Mark: 2, OpenDistances: []uint64{1}}
	batch.Writers = []*metadatapb.WriterReport{{Shard: id.Shard, Writer: writer, Node: node, Progress: progress}}
	return batch
}

func (s *reservationScenario) releaseFiles(batch *metadatapb.FileBatch, deletesStagedObjects bool) {
	batch.DeletesStagedObjects = deletesStagedObjects
	require.Nil(s.t, s.applyOperation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_ReleaseFiles{ReleaseFiles: batch}}))
}

func TestReservationStagesAnUnlinkedFileOnce(t *testing.T) {
	s := newReservationScenario(t)
	for range 2 {
		require.Nil(t, s.reserveFiles(s.newUnlinkedBatch()))
		require.Nil(t, s.reserveFiles(s.newUnlinkedBatch()))
		s.releaseFiles(s.newUnlinkedBatch(), false)
	}
	batch := s.newUnlinkedBatch()
	batch.Writers[0].Progress = &metadatapb.Progress{Revision: 2, Mark: 2}
	require.Nil(t, s.reserveFiles(batch), "the staged object outlasts its ticket")
	require.Nil(t, s.applyOperation(&metadatapb.Mutation{Operation: &metadatapb.Mutation_LinkFiles{LinkFiles: batch}}))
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
	for name, change := range map[string]func(*metadatapb.FileBatch){
		"closed ticket":           func(b *metadatapb.FileBatch) { b.Writers[0].Progress.OpenDistances = nil },
		"lost writer":             func(b *metadatapb.FileBatch) { b.Writers[0].Progress.Registered = true },
		"no report":               func(b *metadatapb.FileBatch) { b.Writers = nil },
		"another shard's report":  func(b *metadatapb.FileBatch) { b.Writers[0].Shard++ },
		"another file's ID":       func(b *metadatapb.FileBatch) { b.Files[0].Id = "other" },
		"another ticket's copy":   func(b *metadatapb.FileBatch) { b.Files[0].Blob.Copies[0].Id = &blobpb.WriteID{} },
		"fewer copies than asked": func(b *metadatapb.FileBatch) { b.MinCopyCount = 4 },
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
