package shard

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// ResolveRestoredWrites decides the staged writes of a backup, before any replica runs on it. Their writers may have confirmed
// them, and a probe proves nothing any more: the copies may have been moved or collected since. So they are finalized, and
// repair completes their copies. One that would delete a version, which only format version 2 stages, is left to a resolver.
func ResolveRestoredWrites(shardID uint32, batch *pebble.Batch) error {
	m := NewMachine(shardID)
	if err := m.Load(batch); err != nil {
		return err
	}
	m.batch, m.unixMs = batch, time.Now().UnixMilli()
	m.resolveRestoredWrites()
	m.pending.assignSlot()
	return m.FinishBatch(batch)
}

func (m *Machine) resolveRestoredWrites() {
	m.restartExpiries()
	for _, write := range slices.Clone(m.pending.writes) {
		resolution := &metadatapb.Resolution{Writer: write.Mutation.Writer, Sequence: write.Mutation.Sequence}
		switch {
		case !isStaged(write.Mutation) || write.Finalized:
			continue
		case write.Index == 0: // A held write has not been confirmed.
			resolution.Verdict = metadatapb.Verdict_VERDICT_ABORT
		case m.hasReplaceableVersion(write.key) && write.Mutation.Bucket.GetVersioning() != clusterpb.Versioning_VERSIONING_ENABLED:
			continue
		default:
			resolution.Verdict = metadatapb.Verdict_VERDICT_FINALIZE_UNVERIFIED
		}
		m.resolveStaged(resolution)
	}
}

// AmendActiveJobs stores each active job of a backup as amend leaves it.
func AmendActiveJobs(shardID uint32, batch *pebble.Batch, amend func(*metadatapb.Job) error) error {
	m := NewMachine(shardID)
	if err := m.Load(batch); err != nil {
		return err
	}
	m.batch, m.AmendJob = batch, amend
	m.amendActiveJobs()
	return m.FinishBatch(batch)
}

func (m *Machine) amendActiveJobs() {
	var keys [][]byte
	m.scanPrefix([]byte{tableActiveJob}, func(key, _ []byte) { keys = append(keys, makeNameKey(tableJob, string(key[1:]))) })
	for _, key := range keys {
		if job := getRow[metadatapb.Job](&m.rowReader, key); job != nil {
			m.recordError(m.AmendJob(job))
			m.putRow(key, job)
		}
	}
}

// EncodeRestoreCommand returns the command that does to an old replica what AmendActiveJobs and ResolveRestoredWrites do to a backup.
func EncodeRestoreCommand() ([]byte, error) {
	return (&metadatapb.Command{Version: FormatVersion, UnixMs: time.Now().UnixMilli(), Restored: true}).MarshalVT()
}
