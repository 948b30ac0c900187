package scale

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/metadata/shard"
)

var steadyDuration = flag.Duration("steady-duration", 12*time.Minute, "simulated time of BenchmarkSteadyState")

const (
	steadyWriterID = 1
	// keyLifetimeS is the age at which nine of ten new keys are deleted.
	keyLifetimeS = 30
	// garbageIntervalS is the collector's with 1,200 storage nodes, and flushIntervalS about that of a host's checkpoints.
	garbageIntervalS, flushIntervalS = 30, 15
	batchesPerSecond                 = 5
	reportCount                      = 6
)

// steadyReplica is one replica without Raft, on a simulated clock.
type steadyReplica struct {
	*testing.B
	database        *pebble.DB
	machine         *shard.Machine
	batch           *pebble.Batch
	random          *rand.Rand
	index, sequence uint64
	second          int
}

// BenchmarkSteadyState applies a shard's share of 15,000 PUTs a second to the loaded database, as fast as it can. A
// fifth overwrite a loaded key. It reports the cost of a PUT with its deletion, garbage collection and compactions,
// over time.
func BenchmarkSteadyState(b *testing.B) {
	for b.Loop() {
		r := openSteadyReplica(b)
		reportIntervalS := int(steadyDuration.Seconds()) / reportCount
		for range reportCount {
			startTime, startBytes := r.readCosts()
			for range reportIntervalS {
				r.runSecond()
			}
			for r.database.Metrics().Compact.NumInProgress > 0 {
				time.Sleep(10 * time.Millisecond)
			}
			cpuTime, tableBytes := r.readCosts()
			putCount := reportIntervalS * writeRate
			printResult(fmt.Sprintf("until %d s", r.second), "%d µs and %d table bytes for each PUT",
				int((cpuTime-startTime).Microseconds())/putCount, int(tableBytes-startBytes)/putCount)
		}
		require.NoError(b, r.database.Close())
	}
}

func openSteadyReplica(b *testing.B) *steadyReplica {
	loaded, directory := openLoadedDatabase(b), filepath.Join(b.TempDir(), "replica")
	require.NoError(b, loaded.Checkpoint(directory))
	require.NoError(b, loaded.Close())
	options := consensus.NewDatabaseOptions()
	require.NoError(b, options.Parse(strings.ReplaceAll(*optionOverrides, ",", "\n"), nil))
	options.CacheSize = int64(*cacheBytes)
	database, err := pebble.Open(directory, options)
	require.NoError(b, err)
	r := &steadyReplica{
		B: b, database: database, machine: shard.NewMachine(0), batch: database.NewIndexedBatch(),
		random: rand.New(rand.NewPCG(1, 2)), index: 1,
	}
	r.machine.ShardCount = 16
	require.NoError(b, r.machine.Load(database))
	// The key filter is filled in the first seconds, which is no part of the steady state.
	r.runSecond()
	return r
}

func (r *steadyReplica) readCosts() (cpuTime time.Duration, tableBytes uint64) {
	total := r.database.Metrics().Total()
	return readCPUTime(r.B, unix.RUSAGE_SELF), total.TableBytesFlushed + total.TableBytesCompacted
}

func (r *steadyReplica) getUnixS() int64 { return 1_800_000_000 + int64(r.second) }

func (r *steadyReplica) applyCommand(command *metadatapb.Command) {
	r.index, command.Version = r.index+1, shard.FormatVersion
	encoded, err := command.MarshalVT()
	if err == nil {
		encoded, err = r.machine.Apply(r.batch, r.index, encoded)
	}
	if err != nil || len(encoded) > 0 {
		r.Fatalf("Apply returned reply %q and error %v", encoded, err)
	}
}

func (r *steadyReplica) applyMutation(mutation *metadatapb.Mutation) {
	r.sequence++
	if mutation.Writer, mutation.Sequence = steadyWriterID, r.sequence; mutation.Bucket != nil {
		mutation.Attempt = &metadatapb.Attempt{
			InvocationId: r.random.Uint64(), Number: 1, SignedUnixS: r.getUnixS(), DeadlineMs: math.MaxInt64,
		}
	}
	encoded, err := mutation.MarshalVT()
	require.NoError(r, err)
	progress := &metadatapb.Progress{Revision: r.sequence, Mark: r.sequence + 1, OpenDistances: []uint64{1}}
	r.applyCommand(&metadatapb.Command{Writer: steadyWriterID, Progress: progress, Mutations: [][]byte{encoded}})
}

// applyWrite applies PUT number, and deletes the key of the one that was keyLifetimeS earlier.
func (r *steadyReplica) applyWrite(number int) {
	loadedCount, bucket := *recordCount/loaderCount, makeBucket(number/10%loaderCount)
	keyIndex := loadedCount + number
	if number%5 == 0 {
		keyIndex = r.random.IntN(loadedCount)
	}
	object := makeObject(formatKey(keyIndex), &blobpb.WriteID{Writer: steadyWriterID, Sequence: r.sequence + 1})
	put := &metadatapb.Mutation_PutObject{PutObject: &metadatapb.PutObject{Object: object}}
	r.applyMutation(&metadatapb.Mutation{Bucket: bucket, Operation: put})
	if old := number - keyLifetimeS*writeRate; old > writeRate && old%5 != 0 && r.random.IntN(10) > 0 {
		request := &metadatapb.DeleteObject{Key: formatKey(loadedCount + old)}
		deletion := &metadatapb.Mutation_DeleteObject{DeleteObject: request}
		r.applyMutation(&metadatapb.Mutation{Bucket: makeBucket(old / 10 % loaderCount), Operation: deletion})
	}
}

func (r *steadyReplica) commitBatch() {
	require.NoError(r, r.machine.FinishBatch(r.batch))
	require.NoError(r, r.batch.Commit(pebble.NoSync))
	require.NoError(r, r.batch.Close())
	r.batch = r.database.NewIndexedBatch()
	r.machine.Publish(r.index)
	for filter, cursor := r.machine.GetPublished().IncompleteFilter, []byte{}; filter != nil && cursor != nil; {
		var err error
		cursor, err = shard.FillKeyFilter(r.database, filter, cursor)
		require.NoError(r, err)
	}
}

func (r *steadyReplica) runSecond() {
	r.second++
	clock := &metadatapb.ClockReading{TimeMs: int64(r.second) * 1000, UnixS: r.getUnixS()}
	r.applyCommand(&metadatapb.Command{Clock: clock})
	for offset := range writeRate {
		if r.applyWrite(r.second*writeRate + offset); (offset+1)%(writeRate/batchesPerSecond) == 0 {
			r.commitBatch()
		}
	}
	if r.second%garbageIntervalS == 0 {
		r.collectGarbage()
	}
	if r.second%flushIntervalS == 0 {
		require.NoError(r, r.database.Flush())
	}
}

func (r *steadyReplica) collectGarbage() {
	nodes := &metadatapb.NodeList{Nodes: slices.Sorted(slices.Values(storageNodes[:]))}
	query := &metadatapb.Query{Operation: &metadatapb.Query_ScanGarbage{ScanGarbage: nodes}}
	for hasMore := true; hasMore; hasMore = query.Cursor != nil {
		answer, _, err := r.machine.RunQuery(r.Context(), r.database, query)
		require.NoError(r, err)
		for chunk := range slices.Chunk(answer.Copies, 1024) {
			acknowledgement := &metadatapb.Mutation_AcknowledgeGarbage{AcknowledgeGarbage: &metadatapb.CopyList{Copies: chunk}}
			r.applyMutation(&metadatapb.Mutation{Operation: acknowledgement})
			r.commitBatch()
		}
		query.Cursor = answer.Cursor
	}
}
