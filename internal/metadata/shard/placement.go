package shard

import (
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// fencePlacement makes the shard reject new copies, and removals of surplus ones, that were planned under an earlier epoch.
func (m *Machine) fencePlacement(epoch uint64) {
	if epoch > m.header.PlacementEpoch {
		m.stageFiles(func(WriteKey) bool { return true })
		m.header.PlacementEpoch = epoch
		m.putRow([]byte{tableHeader}, m.header)
	}
}

func (m *Machine) isPlacementFenced(mutation *metadatapb.Mutation) bool {
	return mutation.PlacementEpoch < m.header.PlacementEpoch && (len(m.getNewCopies(mutation)) > 0 || mutation.GetChangeCopy() != nil)
}

// GetNewBlob returns the blob that mutation asks to link, or nil.
func GetNewBlob(mutation *metadatapb.Mutation) *blobpb.Blob {
	blob, _ := getNewBlob(mutation)
	return blob
}
