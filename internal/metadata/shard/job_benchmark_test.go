package shard

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// benchmarkInputCount is one of 16 shards' part of 200,000 inputs.
const benchmarkInputCount = 12_500

func newReplicaOnDisk(b *testing.B) *testReplica {
	options := consensus.NewDatabaseOptions()
	options.CacheSize, options.Logger = 93<<20, silentLogger{pebble.DefaultLogger}
	database, err := pebble.Open(b.TempDir(), options)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, database.Close()) })
	r := &testReplica{t: b, database: database, batch: database.NewIndexedBatch()}
	r.restartMachine()
	r.machine.filters.current = newKeyFilter(1 << 23)
	return r
}

// measureCPUTime adds to total the CPU time of run on its own thread.
func measureCPUTime(b *testing.B, total *time.Duration, run func()) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var start, end unix.Timespec
	require.NoError(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start))
	run()
	require.NoError(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end))
	*total += time.Duration(end.Nano() - start.Nano())
}

func (w *batchWriter) encodeJobCommands() (commands [][]byte) {
	jobID, numbers := fmt.Sprintf("%020x", rand.Uint64()), rand.Perm(benchmarkInputCount)
	commands = append(commands, encodeMessage(w.t, w.newCommand(&metadatapb.Mutation{Operation: &metadatapb.Mutation_OpenJob{OpenJob: jobID}})))
	slices.SortStableFunc(numbers, func(first, second int) int { return first/4096 - second/4096 })
	for chunk := range slices.Chunk(numbers, 256) {
		mutation := newBatch(slices.Sorted(slices.Values(chunk))...)
		mutation.GetCommitBatch().JobId, mutation.GetCommitBatch().Naming.KeyPrefix = jobID, "out/"+jobID+"/"
		commands = append(commands, encodeMessage(w.t, w.newCommand(mutation)))
	}
	return commands
}

// BenchmarkApplyJob applies a job's results in batches of 256, which finish in order apart from a window of 4,096.
// It reports the CPU time for a result until the last reply, of the unpacking, and of flushes, compactions and Go's collector.
func BenchmarkApplyJob(b *testing.B) {
	for _, minPackedCount := range []int{math.MaxInt, defaultMinPackedResultCount} {
		b.Run(fmt.Sprint("packed-", minPackedCount < math.MaxInt), func(b *testing.B) {
			w := &batchWriter{testReplica: newReplicaOnDisk(b)}
			w.machine.minPackedResultCount = minPackedCount
			w.runJobBenchmark(b, "result", w.encodeJobCommands)
		})
	}
}

// runJobBenchmark applies b.N jobs of benchmarkInputCount items.
func (w *batchWriter) runJobBenchmark(b *testing.B, item string, encodeCommands func() [][]byte) {
	jobs := make([][][]byte, b.N)
	for index := range jobs {
		jobs[index] = encodeCommands()
	}
	var applyTime, unpackTime time.Duration
	start := readCPUTime(b)
	for index, commands := range jobs {
		measureCPUTime(b, &applyTime, func() {
			for _, command := range commands {
				reply, err := w.machine.Apply(w.batch, w.lastSequence, command)
				require.True(b, err == nil && len(reply) == 0)
				w.commitBatch()
			}
		})
		measureCPUTime(b, &unpackTime, w.unpackAll)
		if index%4 == 3 || index == b.N-1 {
			require.NoError(b, w.database.Flush())
		}
	}
	otherTime := readCPUTime(b) - start - applyTime - unpackTime
	for unit, total := range map[string]time.Duration{"apply-ns/": applyTime, "unpack-ns/": unpackTime, "other-ns/": otherTime} {
		b.ReportMetric(float64(total.Nanoseconds())/float64(b.N*benchmarkInputCount), unit+item)
	}
}

// BenchmarkListInputs reads and encodes the pages of a pin's objects, which lie in tables.
func BenchmarkListInputs(b *testing.B) {
	for _, pattern := range []string{"", "runs/**", "runs/*/*/*.fastq.gz"} {
		w := &logWriter{testReplica: newReplicaOnDisk(b)}
		for range benchmarkInputCount / 100 {
			w.applyEntry(100, func(_ int, sequence uint64) *metadatapb.Mutation {
				put := newPut(sequence, fmt.Sprintf("runs/2027/flowcell-0042/sample-%09d.fastq.gz", sequence))
				put.GetPutObject().Object.Attributes = &metadatapb.Attributes{Headers: []*metadatapb.Pair{{Name: "content-type", Value: "application/gzip"}}}
				return put
			})
		}
		bucket := &metadatapb.BucketRef{Id: testBucketID, Generation: 1}
		w.pinSelectors("pin", &metadatapb.Selector{Bucket: bucket, Prefix: "runs/", Glob: pattern, Rules: &metadatapb.MatchRules{}})
		w.commitBatch()
		require.NoError(b, w.database.Flush())
		b.Run(fmt.Sprintf("glob-%q", pattern), func(b *testing.B) {
			var total time.Duration
			for b.Loop() {
				measureCPUTime(b, &total, func() {
					scan := &metadatapb.Query_ScanPin{ScanPin: &metadatapb.PinQuery{SnapshotId: "pin"}}
					for _, page := range w.runQuery(&metadatapb.Query{Limit: 1024, Operation: scan}) {
						encodeMessage(b, page)
					}
				})
			}
			b.ReportMetric(float64(total.Nanoseconds())/float64(b.N*benchmarkInputCount), "cpu-ns/input")
		})
	}
}
