package shard

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkApplyPuts applies one writer's PUTs of new keys, with one Pebble batch for each command.
// A staged write is finalized by the writer's fourth command after it.
func BenchmarkApplyPuts(b *testing.B) {
	const writer, commandsInFlight = 1, 4
	for _, putCount := range []uint64{1, 16} {
		for _, incarnations := range [][]uint64{nil, {1, 1}} {
			b.Run(fmt.Sprint(putCount, "-per-command-staged-", incarnations != nil), func(b *testing.B) {
				var commands [][]byte
				for first := uint64(1); first <= uint64(b.N); first += putCount {
					command := &metadatapb.Command{Version: FormatVersion, Writer: writer, Progress: &metadatapb.Progress{Revision: first, Mark: first + putCount}}
					for sequence := first; sequence < first+putCount; sequence++ {
						command.Progress.OpenDistances = append(command.Progress.OpenDistances, 1+sequence-first)
						put := &metadatapb.PutObject{Object: newObject(writer, sequence, fmt.Sprintf("runs/%016x", sequence*0x9e3779b97f4a7c15)), Incarnations: incarnations}
						command.Mutations = append(command.Mutations, encodeMessage(b, &metadatapb.Mutation{
							Writer: writer, Sequence: sequence, Bucket: &metadatapb.BucketRef{Id: testBucketID, Generation: 1}, Operation: &metadatapb.Mutation_PutObject{PutObject: put},
						}))
						if incarnations != nil && sequence > commandsInFlight*putCount {
							command.Resolutions = append(command.Resolutions, &metadatapb.Resolution{Writer: writer, Sequence: sequence - commandsInFlight*putCount})
						}
					}
					commands = append(commands, encodeMessage(b, command))
				}
				r := newTestReplica(b)
				writeCount, start := 0, readCPUTime(b)
				b.ResetTimer()
				for position, command := range commands {
					reply, err := r.machine.Apply(r.batch, uint64(position+1), command)
					require.True(b, err == nil && len(reply) == 0)
					writeCount += int(r.batch.Count())
					r.commitBatch()
					r.machine.Publish(uint64(position + 1))
				}
				b.ReportMetric(float64((readCPUTime(b)-start).Nanoseconds())/1000/float64(b.N), "cpu-µs/op")
				b.ReportMetric(float64(writeCount)/float64(b.N), "pebble-writes/op")
			})
		}
	}
}
