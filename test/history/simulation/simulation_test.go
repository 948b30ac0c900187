package simulation

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/wait"
	"github.com/mobula-store/mobula/test/history"
	"github.com/mobula-store/mobula/test/history/soak"
)

var (
	firstSeed          = flag.Uint64("seed", 1, "the first run's seed")
	runCount           = flag.Uint64("runs", 1, "number of runs, with consecutive seeds")
	faultNames         = flag.String("faults", "job-burst,gateway-burst,kill-all,isolate-site,roll-back-metadata,empty-storage,pause-site,overlap", "faults to draw from, separated by commas, or all")
	faultCount         = flag.Int("fault-count", 0, "faults in each run (default each once)")
	busyWriterCount    = flag.Int("busy-writers", 0, "further writers at one gateway of each site; about 80 make it batch copies")
	largeJobInputCount = flag.Int("large-jobs", 0, "also run jobs of up to this many inputs")
)

func listFaults() []string {
	if *faultNames != "all" {
		return strings.Split(*faultNames, ",")
	}
	// These flip bits in real files.
	return slices.DeleteFunc(soak.ListFaults(), func(name string) bool { return strings.HasPrefix(name, "flip-") || strings.HasPrefix(name, "overlap-") })
}

func TestPromisesHoldInSimulation(t *testing.T) {
	wait.ReadBootClock = func() time.Duration { return time.Duration(time.Now().UnixNano()) }
	for seed := *firstSeed; seed < *firstSeed+*runCount; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
			directory, err := os.MkdirTemp("", "mobula-simulation-")
			require.NoError(t, err)
			var h *history.History
			synctest.Test(t, func(t *testing.T) { h = recordHistory(t, directory, seed) })
			// Pebble pools objects with channels, which belong to one bubble. Two collections empty a sync.Pool.
			runtime.GC()
			runtime.GC()
			violations := h.FindViolations(history.Options{WithJobs: true, WithTiming: true})
			h.WriteVerdict(t.Output(), violations)
			if len(violations) > 0 {
				require.NoError(t, h.WriteFile(filepath.Join(directory, "history.json.gz")))
				t.Fatalf("%d violations; the history and the logs are in %s", len(violations), directory)
			}
			require.NoError(t, os.RemoveAll(directory))
		})
	}
}

func recordHistory(t *testing.T, directory string, seed uint64) *history.History {
	// The bubble must outlast the timeouts of abandoned calls.
	defer time.Sleep(time.Hour)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	cluster, err := NewCluster(ctx, directory, seed)
	require.NoError(t, err)
	h, err := soak.Run(ctx, soak.Config{
		Directory: directory, Seed: seed, Faults: listFaults(), FaultCount: *faultCount, GroupCount: 1, IsVersioned: seed%4 == 0,
		BusyWriterCount: *busyWriterCount, LargeJobInputCount: *largeJobInputCount,
		StartCluster: cluster.Grow, Dial: cluster.Dial, Log: t.Output(),
	})
	require.NoError(t, err)
	return h
}
