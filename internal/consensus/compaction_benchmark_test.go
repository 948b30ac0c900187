package consensus

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// tableCountingFS counts the tables that are being written, which is the number of running flushes and compactions.
type tableCountingFS struct {
	vfs.FS
	openCount atomic.Int64
}

type countedFile struct {
	vfs.File
	fs *tableCountingFS
}

func (fs *tableCountingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, tableSuffix) {
		return file, err
	}
	fs.openCount.Add(1)
	return countedFile{file, fs}, nil
}

func (f countedFile) Close() error {
	f.fs.openCount.Add(-1)
	return f.File.Close()
}

// BenchmarkCompactionLatency loads one host of 8 single-voter groups evenly, so that only the host's own work delays a
// proposal. It also reports the latency by the number of tables in progress. Run it on 4 cores, with -benchtime 1x.
func BenchmarkCompactionLatency(b *testing.B) {
	const groupCount, rate, seconds, manyTables = 8, 60_000, 30, 4
	c, fs := newTestCluster(b, []string{"east-1"}), &tableCountingFS{FS: vfs.Default}
	host, err := OpenHost(Config{
		FS: fs, Directory: b.TempDir(), Transport: c.AddNode("east-1", "east"), DataSites: func() []string { return []string{"east"} }, Logger: newTestLogger("east-1"),
	})
	require.NoError(b, err)
	defer host.Close()
	var groups []*Group
	for id := range GroupID(groupCount) {
		group, err := host.StartGroup(GroupConfig{ID: id, InitialVoters: c.initialVoters, StateMachine: recordMachine{}})
		require.NoError(b, err)
		_, err = group.Propose(b.Context(), buildRecordCommand(), AllSites)
		require.NoError(b, err)
		groups = append(groups, group)
	}
	latencies, isCrowded := make([]time.Duration, rate*seconds), make([]bool, rate*seconds)
	startTime := time.Now()
	var requests sync.WaitGroup
	for i := range latencies {
		scheduled := startTime.Add(time.Duration(i) * time.Second / rate)
		time.Sleep(time.Until(scheduled))
		isCrowded[i] = fs.openCount.Load() >= manyTables
		requests.Go(func() {
			if _, err := groups[i%groupCount].Propose(b.Context(), buildRecordCommand(), AllSites); err != nil {
				b.Error(err)
			}
			latencies[i] = time.Since(scheduled)
		})
	}
	requests.Wait()
	byCrowding := map[bool][]time.Duration{}
	for i, latency := range latencies {
		byCrowding[isCrowded[i]] = append(byCrowding[isCrowded[i]], latency)
	}
	b.ReportMetric(100*float64(len(byCrowding[true]))/float64(len(latencies)), "many-tables-%")
	if slices.Contains(isCrowded, true) {
		reportLatencies(b, "many-tables", byCrowding[true])
		reportLatencies(b, "few-tables", byCrowding[false])
	}
	reportLatencies(b, "all", latencies)
}
