package shard

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/consensus"
)

// ingestPhase is the alternative to unpackPhase: a table for the records and one for the result rows of each run.
// It returns the longest ingestion, during which Pebble publishes no other commit.
func (r *testReplica) ingestPhase(directory string, phase PackedPhaseID) (longest time.Duration) {
	options := consensus.NewDatabaseOptions()
	options.EnsureDefaults()
	// The packed batches must be durable before their rows are.
	require.NoError(r.t, r.database.Flush())
	for run, isFull := &r.run, true; isFull; {
		var err error
		isFull, err = run.ReadBatches(r.machine, r.database, phase)
		require.NoError(r.t, err)
		var paths []string
		for len(run.order) > 0 {
			paths = append(paths, filepath.Join(directory, fmt.Sprint(len(paths), ".sst")))
			file, err := vfs.Default.Create(paths[len(paths)-1], vfs.WriteCategoryUnspecified)
			require.NoError(r.t, err)
			writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options.MakeWriterOptions(6, r.database.TableFormat()))
			getRow := func() bufferedRow { return run.buffer.rows[run.order[0]&rowIndexMask] }
			for table := run.buffer.getKey(getRow())[0]; len(run.order) > 0 && run.buffer.getKey(getRow())[0] == table; run.order = run.order[1:] {
				r.machine.filters.addKey(run.buffer.getKey(getRow()))
				if err := writer.Set(run.buffer.getKey(getRow()), run.buffer.getValue(getRow())); err != nil {
					r.t.Fatal(err)
				}
			}
			require.NoError(r.t, writer.Close())
		}
		if start := time.Now(); len(paths) > 0 {
			require.NoError(r.t, r.database.Ingest(r.t.Context(), paths))
			longest = max(longest, time.Since(start))
			require.NoError(r.t, run.CommitChunk(r.database, commitWithoutSync))
		}
	}
	return longest
}

// BenchmarkUnpackBesideWrites compares the two ways of unpacking. A job's results follow 1,000 PUTs of other keys.
func BenchmarkUnpackBesideWrites(b *testing.B) {
	for _, isIngested := range []bool{false, true} {
		b.Run(fmt.Sprint("ingested-", isIngested), func(b *testing.B) {
			w, directory := &batchWriter{testReplica: newReplicaOnDisk(b)}, b.TempDir()
			jobs := make([][][]byte, b.N)
			for index := range jobs {
				for range 1000 {
					put := newPut(w.lastSequence+1, fmt.Sprintf("user/%016x", w.lastSequence*0x9e3779b97f4a7c15))
					jobs[index] = append(jobs[index], encodeMessage(b, w.newCommand(put)))
				}
				jobs[index] = append(jobs[index], w.encodeJobCommands()...)
			}
			var stallTime time.Duration
			start := readCPUTime(b)
			for index, commands := range jobs {
				for number, command := range commands {
					_, err := w.machine.Apply(w.batch, w.lastSequence, command)
					if require.NoError(b, err); number >= 1000 {
						w.commitBatch()
					}
				}
				if isIngested {
					stallTime += w.ingestPhase(directory, w.machine.ListPackedPhases()[0])
				} else if w.unpackAll(); index%4 == 3 {
					require.NoError(b, w.database.Flush())
				}
			}
			resultCount, metrics := float64(b.N*benchmarkInputCount), w.database.Metrics().Total()
			b.ReportMetric(float64((readCPUTime(b)-start).Nanoseconds())/resultCount, "cpu-ns/result")
			b.ReportMetric(float64(metrics.TableBytesFlushed+metrics.TableBytesCompacted)/resultCount, "table-bytes/result")
			b.ReportMetric(stallTime.Seconds()*1000/float64(b.N), "stall-ms/job")
		})
	}
}
