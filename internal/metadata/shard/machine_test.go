package shard

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/rpc"
)

const testWriter = 1

// newCommand numbers mutations from firstSequence, and closes all earlier sequences.
func newCommand(t testing.TB, firstSequence uint64, mutations ...*metadatapb.Mutation) *metadatapb.Command {
	mark := firstSequence + uint64(len(mutations))
	command := &metadatapb.Command{Version: FormatVersion, Writer: testWriter, Progress: &metadatapb.Progress{Revision: mark, Mark: mark}}
	for position, mutation := range mutations {
		mutation.Writer, mutation.Sequence = testWriter, firstSequence+uint64(position)
		if mutation.Bucket == nil {
			mutation.Bucket = &metadatapb.BucketRef{Id: testBucketID, Generation: 1}
		}
		command.Mutations = append(command.Mutations, encodeMessage(t, mutation))
		command.Progress.OpenDistances = append(command.Progress.OpenDistances, uint64(position+1))
	}
	return command
}

func newPut(sequence uint64, key string) *metadatapb.Mutation {
	return &metadatapb.Mutation{Operation: &metadatapb.Mutation_PutObject{PutObject: &metadatapb.PutObject{Object: newObject(testWriter, sequence, key)}}}
}

func TestCompletionExpires(t *testing.T) {
	r := newTestReplica(t)
	r.applyCommand(1, newCommand(t, 1,
		&metadatapb.Mutation{Operation: &metadatapb.Mutation_CreateUpload{CreateUpload: &metadatapb.Upload{Key: "key", Id: "upload"}}},
		&metadatapb.Mutation{Operation: &metadatapb.Mutation_CompleteUpload{CompleteUpload: &metadatapb.CompleteUpload{UploadId: "upload", Object: newObject(testWriter, 2, "key")}}},
	))
	r.restartMachine()
	heartbeat := newCommand(t, 3)
	heartbeat.UnixMs = CompletionLifetime.Milliseconds()
	r.applyCommand(2, heartbeat)
	require.Len(t, r.dumpRows(tableCompletion, tableCompletionExpiry), 2)
	heartbeat.UnixMs++
	r.applyCommand(3, heartbeat)
	require.Empty(t, r.dumpRows(tableCompletion, tableCompletionExpiry))
	require.Len(t, r.dumpRows(tableObject, tableObject), 1)
}

func TestMalformedMutationsChangeNothing(t *testing.T) {
	r := newTestReplica(t)
	command := newCommand(t, 1,
		&metadatapb.Mutation{},
		&metadatapb.Mutation{Operation: &metadatapb.Mutation_PutObject{PutObject: &metadatapb.PutObject{}}},
		&metadatapb.Mutation{Operation: &metadatapb.Mutation_PutPart{PutPart: &metadatapb.PutPart{}}},
		&metadatapb.Mutation{Operation: &metadatapb.Mutation_CommitResult{CommitResult: &metadatapb.CommitResult{}}},
		&metadatapb.Mutation{Operation: &metadatapb.Mutation_BeginHold{BeginHold: &metadatapb.BeginHold{Selectors: []*metadatapb.Selector{{}}}}},
		newPut(99, "blob of another ticket"),
	)
	command.Mutations = append(command.Mutations, []byte{0xff})
	for position, outcome := range r.applyCommand(1, command) {
		require.Equal(t, metadatapb.Code_CODE_INVALID, outcome.GetCode(), "mutation %d", position)
	}
	require.Len(t, r.dumpRows('a', 'z'), 2, "the header and the writer")
}

func TestDamagedRowIsNotAbsent(t *testing.T) {
	r := newTestReplica(t)
	require.NoError(t, r.database.Set(makeKey(tableObject, testBucketID, "key"), []byte{0xff}, pebble.NoSync))
	bucket := &metadatapb.BucketRef{Id: testBucketID, Generation: 1}
	for _, query := range []*metadatapb.Query{
		{Operation: &metadatapb.Query_GetObjects{GetObjects: &metadatapb.KeyList{Keys: []*metadatapb.NamedKey{{Bucket: bucket, Key: "key"}}}}},
		{Operation: &metadatapb.Query_ListObjects{ListObjects: &metadatapb.ListObjects{Bucket: bucket}}},
		{Operation: &metadatapb.Query_ScanTable{ScanTable: metadatapb.Table_TABLE_BLOBS}},
	} {
		_, _, err := r.machine.RunQuery(t.Context(), r.database, query)
		require.Equal(t, rpc.Corrupt, rpc.GetCode(err), "query %v", query)
	}
	_, err := r.machine.Apply(r.batch, 1, encodeMessage(t, newCommand(t, 1, newPut(1, "key"))))
	require.Equal(t, rpc.Corrupt, rpc.GetCode(err))
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	r := newTestReplica(t)
	_, err := r.machine.Apply(r.batch, 1, encodeMessage(t, &metadatapb.Command{Version: FormatVersion + 1}))
	require.ErrorContains(t, err, fmt.Sprint("version ", FormatVersion+1))
	require.NoError(t, r.database.Set([]byte{tableHeader}, encodeMessage(t, &metadatapb.Header{FormatVersion: FormatVersion + 1}), pebble.NoSync))
	require.ErrorContains(t, r.machine.Load(r.database), fmt.Sprint("format version ", FormatVersion+1))
}

// BenchmarkApplyPut reports the time for one new object, including its share of the commit.
func BenchmarkApplyPut(b *testing.B) {
	for _, commandSize := range []int{1, 16, 256} {
		b.Run(fmt.Sprint(commandSize, "-per-command"), func(b *testing.B) {
			r := newTestReplica(b)
			var commands [][]byte
			for first := 1; first <= b.N; first += commandSize {
				var mutations []*metadatapb.Mutation
				for sequence := uint64(first); len(mutations) < commandSize; sequence++ {
					mutations = append(mutations, newPut(sequence, fmt.Sprintf("runs/2027/sample-%016x.vcf", sequence*0x9e3779b97f4a7c15)))
				}
				commands = append(commands, encodeMessage(b, newCommand(b, uint64(first), mutations...)))
			}
			b.ReportAllocs()
			b.ResetTimer()
			for position, command := range commands {
				if reply, err := r.machine.Apply(r.batch, uint64(position+1), command); err != nil || len(reply) > 0 {
					b.Fatalf("reply %q, error %v", reply, err)
				}
				r.commitBatch()
			}
		})
	}
}
