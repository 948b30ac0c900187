package shard

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/format"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	testShard    = 3
	testBucketID = 9
)

// testReplica drives a Machine as package consensus does.
type testReplica struct {
	t        testing.TB
	database *pebble.DB
	machine  *Machine
	batch    *pebble.Batch
	run      UnpackedRun
}

type silentLogger struct{ pebble.Logger }

func (silentLogger) Infof(string, ...any) {}

func newTestReplica(t testing.TB) *testReplica {
	database, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, MemTableSize: 32 << 20, Logger: silentLogger{pebble.DefaultLogger}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, database.Close()) })
	r := &testReplica{t: t, database: database, batch: database.NewIndexedBatch()}
	r.restartMachine()
	return r
}

func (r *testReplica) commitBatch() {
	if r.machine != nil {
		require.NoError(r.t, r.machine.FinishBatch(r.batch))
	}
	require.NoError(r.t, r.batch.Commit(pebble.NoSync))
	require.NoError(r.t, r.batch.Close())
	if r.batch = r.database.NewIndexedBatch(); r.machine != nil {
		r.machine.packed.publishBatches()
	}
}

func commitWithoutSync(batch *pebble.Batch) error { return batch.Commit(pebble.NoSync) }

// unpackPhase unpacks the committed batches of phase as a query does.
func (r *testReplica) unpackPhase(phase PackedPhaseID) {
	run := &r.run
	for isFull := true; isFull; {
		var err error
		isFull, err = run.ReadBatches(r.machine, r.database, phase)
		for require.NoError(r.t, err); !run.IsEmpty(); {
			require.NoError(r.t, run.CommitChunk(r.database, commitWithoutSync))
		}
	}
}

func (r *testReplica) restartMachine() {
	r.commitBatch()
	r.machine = NewMachine(testShard)
	require.NoError(r.t, r.machine.Load(r.database))
}

// applyCommand returns one outcome for each mutation.
func (r *testReplica) applyCommand(index uint64, command *metadatapb.Command) []*metadatapb.Outcome {
	encoded, err := r.machine.Apply(r.batch, index, encodeMessage(r.t, command))
	require.NoError(r.t, err)
	var reply metadatapb.Reply
	require.NoError(r.t, reply.UnmarshalVT(encoded))
	outcomes := make([]*metadatapb.Outcome, len(command.Mutations))
	for offset, position := range reply.Positions {
		outcomes[position] = reply.Outcomes[offset]
	}
	return outcomes
}

// runQuery returns all pages of query.
func (r *testReplica) runQuery(query *metadatapb.Query) (pages []*metadatapb.Answer) {
	r.commitBatch()
	for query.Shard = testShard; len(pages) == 0 || query.Cursor != nil; {
		answer, _, err := r.machine.RunQuery(r.t.Context(), r.database, query)
		if packed, isPacked := errors.AsType[*PackedResultsError](err); isPacked {
			r.unpackPhase(packed.Phase)
			continue
		}
		require.NoError(r.t, err)
		pages, query.Cursor = append(pages, answer), answer.Cursor
	}
	return pages
}

func (r *testReplica) unpackAll() {
	r.commitBatch()
	for _, phase := range r.machine.ListPackedPhases() {
		r.unpackPhase(phase)
	}
}

// dumpRows returns the rows of a range of tables, without packed batches.
func (r *testReplica) dumpRows(lower, upper byte) map[string]string {
	r.unpackAll()
	rows, reader := map[string]string{}, rowReader{reader: r.database}
	reader.scanRange([]byte{lower}, []byte{upper + 1}, func(key, value []byte) bool {
		rows[string(key)] = string(value)
		return true
	})
	require.NoError(r.t, reader.err)
	return rows
}

func encodeMessage(t testing.TB, message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	require.NoError(t, err)
	return encoded
}

func newObject(writer, sequence uint64, key string) *metadatapb.Object {
	id := &blobpb.WriteID{Shard: testShard, Writer: writer, Sequence: sequence}
	return &metadatapb.Object{Key: key, Md5: make([]byte, 16), Blob: &blobpb.Blob{Id: id, Size: 10, Copies: []*blobpb.Copy{{Node: 1, Id: id}, {Node: 2, Id: id}}}}
}

// runCleanup does the leader's cleanup, and returns the number of its commands. Each is delivered twice.
func (r *testReplica) runCleanup(index uint64) (commandCount int) {
	for cursor := []byte{}; cursor != nil; {
		r.commitBatch()
		rowKeys, next, err := FindObsoleteRows(r.database, cursor)
		require.NoError(r.t, err)
		if cursor = next; len(rowKeys) > 0 {
			commandCount++
			r.applyCommand(index, &metadatapb.Command{Version: format.Current, ObsoleteRows: rowKeys})
			r.applyCommand(index, &metadatapb.Command{Version: format.Current, ObsoleteRows: rowKeys})
		}
	}
	return commandCount
}
