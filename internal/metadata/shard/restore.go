package shard

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// ResolveRestoredWrites decides the staged writes of a backup, before any replica runs on it. Their writers may have confirmed
// them, and a probe proves nothing any more: the copies may have been moved or collected since. So they are finalized, and
// repair completes their copies. One that would replace a version, which only format version 2 stages, is left to a resolver.
func ResolveRestoredWrites(shardID uint32, batch *pebble.Batch) error {
	m := NewMachine(shardID)
	if err := m.Load(batch); err != nil {
		return err
	}
	m.batch, m.unixMs = batch, time.Now().UnixMilli()
	for _, write := range slices.Clone(m.pending.writes) {
		resolution := &metadatapb.Resolution{Writer: write.Mutation.Writer, Sequence: write.Mutation.Sequence}
		switch {
		case !isStaged(write.Mutation) || write.Finalized:
			continue
		case write.Index == 0: // A held write has not been confirmed.
			resolution.Verdict = metadatapb.Verdict_VERDICT_ABORT
		case m.hasReplaceableVersion(write.key):
			continue
		default:
			resolution.Verdict = metadatapb.Verdict_VERDICT_FINALIZE_UNVERIFIED
		}
		m.resolveStaged(resolution)
	}
	m.pending.assignSlot()
	return m.FinishBatch(batch)
}
