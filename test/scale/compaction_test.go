package scale

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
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

var optionOverrides = flag.String("options", "", "comma-separated lines of a Pebble OPTIONS file that override the product's, such as [Options],mem_table_size=1048576")

func readCPUTime(b *testing.B, who int) time.Duration {
	var usage unix.Rusage
	require.NoError(b, unix.Getrusage(who, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkCompaction grows a shard to -records PUTs, and reports the CPU time of the applier and of everything else for the last third.
// Half of the new keys are random and a fifth of the PUTs overwrite. The applier waits for compactions, as they keep up with a real shard's rate.
func BenchmarkCompaction(b *testing.B) {
	const (
		writerCount, putsPerCommand = 8, 16
		// The host's checkpoint flushes every database at about this interval.
		checkpointPutCount = 48_000
	)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	options := consensus.NewDatabaseOptions()
	require.NoError(b, options.Parse(strings.ReplaceAll(*optionOverrides, ",", "\n"), nil))
	options.CacheSize = int64(*cacheBytes)
	database, err := pebble.Open(b.TempDir(), options)
	require.NoError(b, err)
	defer database.Close()
	machine, random := shard.NewMachine(0), rand.New(rand.NewPCG(1, 2))
	require.NoError(b, machine.Load(database))

	var sequences [writerCount]uint64
	var applierStart, processStart time.Duration
	var tableBytesStart uint64
	countTableBytes := func() uint64 {
		total := database.Metrics().Total()
		return total.TableBytesFlushed + total.TableBytesCompacted
	}
	measuredCount := *recordCount / 3 / putsPerCommand * putsPerCommand
	for first, end := 0, *recordCount/putsPerCommand*putsPerCommand; first < end; first += putsPerCommand {
		if first == end-measuredCount {
			applierStart, processStart, tableBytesStart = readCPUTime(b, unix.RUSAGE_THREAD), readCPUTime(b, unix.RUSAGE_SELF), countTableBytes()
		}
		writer := first / putsPerCommand % writerCount
		command := &metadatapb.Command{Version: shard.FormatVersion, Writer: uint64(writer+1) * 0x9e3779b97f4a7c15, Progress: &metadatapb.Progress{Revision: uint64(first + 1)}}
		for position := range putsPerCommand {
			index := first + position
			if random.IntN(5) == 0 {
				index = random.IntN(index + 1)
			}
			key := formatKey(index)
			if index%2 == 0 {
				key = fmt.Sprintf("incoming/%016x.dat", uint64(index)*0x9e3779b97f4a7c15)
			}
			sequences[writer]++
			id := &blobpb.WriteID{Writer: command.Writer, Sequence: sequences[writer]}
			put := &metadatapb.Mutation_PutObject{PutObject: &metadatapb.PutObject{Object: makeObject(key, id)}}
			encoded, err := (&metadatapb.Mutation{Writer: id.Writer, Sequence: id.Sequence, Bucket: makeBucket(0), Operation: put}).MarshalVT()
			require.NoError(b, err)
			command.Mutations = append(command.Mutations, encoded)
			command.Progress.OpenDistances = append(command.Progress.OpenDistances, uint64(position+1))
		}
		command.Progress.Mark = sequences[writer] + 1
		require.NoError(b, applyCommand(database, machine, command))
		if first%checkpointPutCount == 0 {
			require.NoError(b, database.Flush())
		}
		for first%(256*putsPerCommand) == 0 && database.Metrics().Compact.NumInProgress > 0 {
			time.Sleep(20 * time.Millisecond)
		}
	}
	applierTime := readCPUTime(b, unix.RUSAGE_THREAD) - applierStart
	backgroundTime := readCPUTime(b, unix.RUSAGE_SELF) - processStart - applierTime
	b.ReportMetric(float64(applierTime.Microseconds())/float64(measuredCount), "apply-µs/put")
	b.ReportMetric(float64(backgroundTime.Microseconds())/float64(measuredCount), "background-µs/put")
	b.ReportMetric(float64(countTableBytes()-tableBytesStart)/float64(measuredCount), "table-bytes/put")
	b.ReportMetric(float64(database.Metrics().Total().TablesSize)/float64(*recordCount), "disk-bytes/put")
}
