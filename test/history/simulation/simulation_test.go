package simulation

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/wait"
	"github.com/mobula-store/mobula/test/history"
)

var (
	firstSeed          = flag.Uint64("seed", 1, "the first run's seed")
	runCount           = flag.Uint64("runs", 4, "number of runs, with consecutive seeds")
	faultNames         = flag.String("faults", "all", "faults to draw from, separated by commas; or timed, events or all")
	faultCount         = flag.Int("fault-count", 12, "faults in each run; 0 is each once")
	busyWriterCount    = flag.Int("busy-writers", 0, "further writers at one gateway of each site; 100 make it batch copies and commands")
	largeJobInputCount = flag.Int("large-jobs", 0, "also run jobs of up to this many inputs")
	recoveryTimeout    = flag.Duration("recovery-timeout", 2*time.Minute, "how long, in simulated time, the cluster may take to serve again or to heal")
	hasDelays          = flag.Bool("delays", false, "let syncs take time and links stall; a sync.Mutex that is held across a sync then stops the run")
	isFullRate         = flag.Bool("full-rate", false, "keep the clients at full rate between the faults too, which takes about four times the CPU time")
	stallTimeout       = flag.Duration("stall-timeout", 0, "print all stacks and exit once the simulated clock has stood still for this long")
	printsResults      = flag.Bool("results", false, "print each run's Result as a line of JSON")
)

func TestMain(m *testing.M) {
	wait.ReadBootClock = func() time.Duration { return time.Duration(time.Now().UnixNano()) }
	// The default spends a quarter of a run in the collector.
	debug.SetGCPercent(500)
	m.Run()
}

func TestPromisesHoldInSimulation(t *testing.T) {
	// Only one goroutine runs at most simulated instants, and further threads would only spin.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	options := Options{
		Faults: strings.Split(*faultNames, ","), FaultCount: *faultCount, BusyWriterCount: *busyWriterCount, LargeJobInputCount: *largeJobInputCount,
		RecoveryTimeout: *recoveryTimeout, HasDelays: *hasDelays, IsFullRate: *isFullRate,
	}
	for seed := *firstSeed; seed < *firstSeed+*runCount; seed++ {
		t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) { runSeed(t, options, seed) })
	}
}

func runSeed(t *testing.T, options Options, seed uint64) {
	directory, err := os.MkdirTemp("", "mobula-simulation-")
	require.NoError(t, err)
	var h *history.History
	var result Result
	runInBubble(t, func(t *testing.T) { h, result, err = RecordHistory(t.Context(), options, seed, directory, t.Output()) })
	require.NoError(t, err)
	result.Violations = h.FindViolations(history.Options{WithJobs: true, WithTiming: true})
	h.WriteSummary(t.Output(), result.Violations)
	if *printsResults {
		require.NoError(t, json.NewEncoder(os.Stdout).Encode(result))
	}
	if len(result.Violations) > 0 {
		require.NoError(t, h.WriteFile(filepath.Join(directory, "history.json.gz")))
		t.Fatalf("%d violations; the history and the logs are in %s", len(result.Violations), directory)
	}
	require.NoError(t, os.RemoveAll(directory))
}

// runInBubble is synctest.Test with the watchdog of -stall-timeout.
func runInBubble(t *testing.T, run func(*testing.T)) {
	var simulatedSeconds atomic.Int64
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		for previous := int64(-1); *stallTimeout > 0 && wait.Sleep(ctx, *stallTimeout) == nil; previous = simulatedSeconds.Load() {
			if simulatedSeconds.Load() == previous {
				debug.SetTraceback("all")
				panic("the simulated clock has stopped; look for a goroutine in the bubble that is not durably blocked")
			}
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		go func() {
			for wait.Sleep(t.Context(), time.Second) == nil {
				simulatedSeconds.Add(1)
			}
		}()
		run(t)
	})
	// Pebble pools objects with channels, which belong to one bubble. Two collections empty a sync.Pool.
	runtime.GC()
	runtime.GC()
}
