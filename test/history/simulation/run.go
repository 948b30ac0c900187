package simulation

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/mobula-store/mobula/test/history"
	"github.com/mobula-store/mobula/test/history/soak"
)

// VersionedSeedInterval divides the seeds whose bucket is versioned.
const VersionedSeedInterval = 4

// spareFaults move a replica within its site.
var spareFaults = []string{"lose-metadata", "drain-metadata"}

// Options describe the runs of many seeds.
type Options struct {
	// Faults names the faults to draw from. "timed" stands for soak.ListFaults, "events" for soak.ListEventFaults, and "all" for both.
	Faults                              []string
	FaultCount                          int
	BusyWriterCount, LargeJobInputCount int
	RecoveryTimeout                     time.Duration
	// HasDelays gives most seeds syncs that take time, and links that sometimes stall.
	HasDelays bool
	// IsFullRate keeps the clients at full rate between the faults too, with objects of several parts.
	IsFullRate bool
}

// Result summarizes the run of one seed.
type Result struct {
	Seed                                          uint64
	FaultCount, InterruptionCount, OperationCount int
	SimulatedTime                                 time.Duration
	Violations                                    []history.Violation
}

// drawFaults returns FaultCount names, or each once if that is 0. Each occurs once before any repeats.
func (o *Options) drawFaults(random *rand.Rand) (drawn []string) {
	groups := map[string][]string{"timed": soak.ListFaults(), "events": soak.ListEventFaults(), "all": slices.Concat(soak.ListFaults(), soak.ListEventFaults())}
	var names []string
	for _, name := range o.Faults {
		if group, isGroup := groups[name]; isGroup {
			names = append(names, group...)
		} else {
			names = append(names, name)
		}
	}
	count := cmp.Or(o.FaultCount, len(names))
	for len(drawn) < count {
		random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		drawn = append(drawn, names...)
	}
	return drawn[:count]
}

// RecordHistory runs one seed, inside a synctest bubble. The seed also selects the layout and whether the bucket is versioned.
func RecordHistory(ctx context.Context, options Options, seed uint64, directory string, log io.Writer) (*history.History, Result, error) {
	// The bubble must outlast the timeouts of abandoned calls.
	defer time.Sleep(time.Hour)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	random, startTime := rand.New(rand.NewPCG(seed, 2)), time.Now()
	faults := options.drawFaults(random)
	layout := Layout{HasSpares: slices.ContainsFunc(faults, func(name string) bool { return slices.Contains(spareFaults, name) }), ShardCount: 2}
	layout.RackCount = soak.CountRacks(seed)
	if random.IntN(8) == 0 {
		layout.HasSpares, layout.ShardCount = true, 3
	}
	// The rates make the loop paced always, in bursts, and by its default.
	layout.CheckpointBytes, layout.PacedByteRate = 64<<10<<random.IntN(4), []int64{1, 20_000, 0}[random.IntN(3)]
	if options.HasDelays {
		layout.MaxSyncDelay = []time.Duration{0, 1, 4, 30}[random.IntN(4)] * time.Millisecond
		layout.MaxDelaySpike = []time.Duration{0, 30, 150}[random.IntN(3)] * time.Millisecond
	}
	fmt.Fprintf(log, "seed %d: %+v\n", seed, layout)
	cluster, err := NewCluster(ctx, directory, seed, layout)
	if err != nil {
		return nil, Result{}, err
	}
	h, err := soak.Run(ctx, soak.Config{
		Directory: directory, Seed: seed, Faults: faults, GroupCount: 1, IsPaced: !options.IsFullRate, IsVersioned: seed%VersionedSeedInterval == 0, RecoveryTimeout: options.RecoveryTimeout,
		BusyWriterCount: options.BusyWriterCount, LargeJobInputCount: options.LargeJobInputCount,
		StartCluster: cluster.Grow, Dial: cluster.Dial, Log: log,
	})
	if err != nil {
		return nil, Result{}, err
	}
	return h, Result{Seed: seed, FaultCount: len(h.Faults), InterruptionCount: cluster.InterruptionCount, OperationCount: len(h.Operations), SimulatedTime: time.Since(startTime)}, nil
}
