package shard

import (
	"crypto/md5"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// BenchmarkApplyChurn applies one shard's share of 15,000 staged PUTs a second to a database with the product's options.
// Every fifth replaces an object, and all have invocation IDs, as those of SDKs do.
// 90% of the objects are deleted after 30 s, and their garbage is collected each second. An operation is one PUT with all
// that follows from it, compactions included. -benchtime 280000x is five minutes of that load.
func BenchmarkApplyChurn(b *testing.B) {
	const (
		putsPerSecond, lifetimePutCount = 940, 30 * 940
		writerCount, putsPerCommand     = 6, 2
		batchesPerSecond                = 5
		// A staged write is finalized by its writer's commandsInFlight-th command after it.
		commandsInFlight = 6
		// The host's checkpoint flushes every database at about this interval.
		checkpointPutCount = 15 * putsPerSecond
	)
	options := consensus.NewDatabaseOptions()
	options.CacheSize, options.Logger = 93<<20, silentLogger{pebble.DefaultLogger}
	database, err := pebble.Open(b.TempDir(), options)
	require.NoError(b, err)
	defer func() { require.NoError(b, database.Close()) }()
	r := &testReplica{t: b, database: database, batch: database.NewIndexedBatch()}
	r.restartMachine()

	var index uint64
	var clockS int64
	random := rand.New(rand.NewPCG(1, 2))
	var sequences [writerCount + 2]uint64
	var staged [writerCount + 2][]uint64
	applyMutations := func(writer uint64, mutations []*metadatapb.Mutation) {
		index++
		command := &metadatapb.Command{Version: FormatVersion, Writer: writer, Progress: &metadatapb.Progress{Revision: index}}
		for ; isStaged(mutations[0]) && len(staged[writer]) > (commandsInFlight-1)*putsPerCommand; staged[writer] = staged[writer][1:] {
			command.Resolutions = append(command.Resolutions, &metadatapb.Resolution{Writer: writer, Sequence: staged[writer][0]})
		}
		for position, mutation := range mutations {
			sequences[writer]++
			mutation.Writer, mutation.Sequence, mutation.Bucket = writer, sequences[writer], &metadatapb.BucketRef{Id: testBucketID, Generation: 1}
			if mutation.GetAcknowledgeGarbage() == nil {
				mutation.Attempt = &metadatapb.Attempt{
					InvocationId: random.Uint64(), Number: 1, SignedUnixS: startUnixS + clockS, DeadlineMs: math.MaxInt64,
				}
			}
			if isStaged(mutation) {
				staged[writer] = append(staged[writer], mutation.Sequence)
			}
			command.Mutations = append(command.Mutations, encodeMessage(b, mutation))
			command.Progress.OpenDistances = append(command.Progress.OpenDistances, uint64(position+1))
		}
		command.Progress.Mark = sequences[writer] + 1
		if reply, err := r.machine.Apply(r.batch, index, encodeMessage(b, command)); err != nil || len(reply) > 0 {
			b.Fatalf("Apply returned reply %q and error %v", reply, err)
		}
	}
	formatKey := func(number int) string { return fmt.Sprintf("runs/%016x", uint64(number)*0x9e3779b97f4a7c15) }

	start := readCPUTime(b)
	rowCount := 0
	var puts, deletes []*metadatapb.Mutation
	for number := range b.N {
		writer := uint64(1 + number/putsPerCommand%writerCount)
		key := formatKey(number)
		if number%5 == 4 {
			key = formatKey(number - random.IntN(min(number, lifetimePutCount/2)))
		}
		object := newObject(writer, sequences[writer]+uint64(len(puts))+1, key)
		digest := md5.Sum([]byte(object.Key))
		object.Md5, object.Blob.Copies[0].Node, object.Blob.Copies[1].Node = digest[:], uint32(1+number%3), uint32(4+number%3)
		put := &metadatapb.PutObject{Object: object, Incarnations: []uint64{1, 1}}
		if puts = append(puts, &metadatapb.Mutation{Operation: &metadatapb.Mutation_PutObject{PutObject: put}}); len(puts) == putsPerCommand {
			applyMutations(writer, puts)
			puts = nil
		}
		if number >= lifetimePutCount && number%10 != 0 {
			request := &metadatapb.DeleteObject{Key: formatKey(number - lifetimePutCount)}
			if deletes = append(deletes, &metadatapb.Mutation{Operation: &metadatapb.Mutation_DeleteObject{DeleteObject: request}}); len(deletes) == 32 {
				applyMutations(writerCount+1, deletes)
				deletes = nil
			}
		}
		if number%(putsPerSecond/batchesPerSecond) == 0 {
			require.NoError(b, r.machine.FinishBatch(r.batch))
			rowCount += int(r.batch.Count())
			r.commitBatch()
			r.machine.Publish(index)
			for filter, cursor := r.machine.GetPublished().IncompleteFilter, []byte{}; filter != nil && cursor != nil; {
				cursor, err = FillKeyFilter(database, filter, cursor)
				require.NoError(b, err)
			}
		}
		if number%putsPerSecond == 0 {
			index, clockS = index+1, clockS+1
			clock := &metadatapb.ClockReading{TimeMs: clockS * 1000, UnixS: startUnixS + clockS}
			_, err := r.machine.Apply(r.batch, index, encodeMessage(b, &metadatapb.Command{Version: FormatVersion, Clock: clock}))
			require.NoError(b, err)
			nodes := &metadatapb.NodeList{Nodes: []uint32{1, 2, 3, 4, 5, 6}}
			answer, _, err := r.machine.RunQuery(b.Context(), database, &metadatapb.Query{Operation: &metadatapb.Query_ScanGarbage{ScanGarbage: nodes}})
			require.NoError(b, err)
			request := &metadatapb.CopyList{Copies: answer.Copies}
			applyMutations(writerCount+1, []*metadatapb.Mutation{{Operation: &metadatapb.Mutation_AcknowledgeGarbage{AcknowledgeGarbage: request}}})
		}
		if number%checkpointPutCount == 0 {
			require.NoError(b, database.Flush())
		}
	}
	b.ReportMetric(float64((readCPUTime(b)-start).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(rowCount)/float64(b.N), "rows/op")
	total := database.Metrics().Total()
	b.ReportMetric(float64(total.TableBytesFlushed+total.TableBytesCompacted)/float64(b.N), "table-bytes/op")
}
