// Package soak records a history on a local cluster of real processes under seeded random faults.
//
// Faults follow one another, and the cluster has recovered before the next begins, so it never
// loses more than it tolerates. The seed fixes the faults and their targets, but not the timing.
package soak

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/internal/wait"
	"github.com/mobula-store/mobula/test/history"
)

const (
	// defaultRecoveryTimeout bounds waits for a state that must come. It is no speed assertion.
	defaultRecoveryTimeout = 2 * time.Minute
	// collectionInterval separates the forced garbage collections that run beside the faults.
	collectionInterval  = 3 * time.Second
	maxStorageNodeCount = 5
)

var (
	dataSites = []string{devcluster.East, devcluster.West}
	allSites  = []string{devcluster.East, devcluster.West, devcluster.Witness}
	// nodeArguments make repair, replica moves and scrubbing race with the nodes that return, and compare the replicas often.
	nodeArguments = []string{"--repair-delay", "2s", "--replica-rebuild-delay", "3s", "--scrub-interval", "30s", "--state-hash-interval", "4s"}
	// crashPattern finds a crash or a divergent replica, which a restart or a rebuild would hide.
	crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*|state hash at index .*`)
)

// Config describes a run.
type Config struct {
	// Directory receives the cluster, and Binary is its executable.
	Directory, Binary string
	// NextBinary is a build with mutation.NextVersionEdits, which UpgradeFault needs.
	NextBinary string
	// IsNextBinaryUnedited means that NextBinary lacks those edits, because Binary is an earlier release.
	IsNextBinaryUnedited bool
	Seed                 uint64
	// Faults names the faults to draw from; the default is all. Each occurs once before any repeats.
	Faults []string
	// FaultCount is the number of faults. The default is the length of Faults.
	FaultCount      int
	GroupCount      int
	RecoveryTimeout time.Duration
	Log             io.Writer
	// NodeArguments are appended to each "mobula node" command.
	NodeArguments []string
	// BusyWriterCount adds that many writers at one gateway of each site, and LargeJobInputCount adds jobs of that size.
	BusyWriterCount, LargeJobInputCount int
	// IsPaced runs the clients at full rate only around the start and the end of each fault.
	IsPaced bool
	// IsVersioned enables versioning in the bucket, and adds one with Object Lock.
	IsVersioned bool
	// StartCluster starts the cluster, or grows it to this many storage nodes in each data site. The default starts processes.
	// The faults of ListEventFaults need a cluster that is an Interceptor.
	StartCluster func(ctx context.Context, storageNodeCount int) (Cluster, error)
	// Dial, if set, opens the clients' connections.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

type run struct {
	Config
	ctx      context.Context
	random   *rand.Rand
	cluster  Cluster
	nodes    []devcluster.NodeStatus
	gateways []history.Gateway
	recorder *history.Recorder
	workload *history.Workload
	// storageNodeCount is for each data site.
	storageNodeCount int
	// fault is the one in progress.
	fault history.Fault
}

// Run returns the history of a run. A cluster that does not recover is part of the history, and no error.
func Run(ctx context.Context, config Config) (_ *history.History, err error) {
	if len(config.Faults) == 0 {
		if config.Faults = ListFaults(); config.NextBinary != "" {
			config.Faults = append(config.Faults, UpgradeFault)
		}
	}
	for _, name := range config.Faults {
		if name == UpgradeFault && config.NextBinary != "" {
			continue
		}
		if faults[name] == nil && (eventFaults[name] == nil || config.StartCluster == nil) {
			return nil, fmt.Errorf("fault is %q, expected one of %q", name, ListFaults())
		}
	}
	if config.FaultCount == 0 {
		config.FaultCount = len(config.Faults)
	}
	if config.RecoveryTimeout == 0 {
		config.RecoveryTimeout = defaultRecoveryTimeout
	}
	r := &run{Config: config, ctx: ctx, random: rand.New(rand.NewPCG(config.Seed, 0))}
	if r.StartCluster == nil {
		r.StartCluster = r.startProcesses
	}
	defer func() {
		if r.cluster != nil {
			err = errors.Join(err, r.cluster.Kill(context.Background(), allSites...), r.cluster.Down(context.Background()))
		}
	}()
	status, err := r.growCluster()
	if err != nil {
		return nil, err
	}
	for _, site := range dataSites {
		for _, url := range status.Endpoints[site] {
			r.gateways = append(r.gateways, history.Gateway{Site: site, URL: url})
		}
	}
	if r.recorder, err = history.NewRecorder(ctx, history.Target{Gateways: r.gateways, AccessKey: status.AccessKey, SecretKey: status.SecretKey, Dial: config.Dial}, config.Seed); err != nil {
		return nil, err
	}
	if _, err := r.recorder.Failover.SetSetting(ctx, api.DefaultImageSetting, api.HostImage); err != nil {
		return nil, err
	}
	if config.IsVersioned {
		if err := r.recorder.EnableVersioning(ctx); err != nil {
			return nil, err
		}
		if err := r.recorder.EnableLocks(ctx); err != nil {
			return nil, err
		}
	}
	if !r.runLoad() || !r.runStep("settling", r.verifyFinalState) {
		// A cluster that does not recover may also have lost data.
		r.recorder.RunPass(ctx, "after a stall", devcluster.East, r.RecoveryTimeout)
	}
	if config.IsVersioned {
		r.runStep("a listing of the versions", func() error { return r.waitUntil(r.recorder.RecordVersions) })
		r.runStep("a read of the locks", func() error { return r.waitUntil(r.recorder.RecordLocks) })
	}
	r.runStep("a search of the logs", r.findCrashes)
	return r.recorder.Close(), ctx.Err()
}

// growCluster starts the cluster, or adds a storage node to each data site.
func (r *run) growCluster() (*devcluster.Status, error) {
	r.storageNodeCount = min(max(r.storageNodeCount+1, devcluster.DefaultStorageNodes), maxStorageNodeCount)
	cluster, err := r.StartCluster(r.ctx, r.storageNodeCount)
	if err != nil {
		return nil, err
	}
	r.cluster = cluster
	status, err := cluster.GetStatus()
	if err == nil {
		r.nodes = status.Nodes
	}
	return status, err
}

// ListFaults returns the names of the faults that any cluster supports.
func ListFaults() []string { return slices.Sorted(maps.Keys(faults)) }

// runLoad injects the faults under load, and reports whether the cluster recovered from each.
func (r *run) runLoad() (hasRecovered bool) {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	r.workload = r.recorder.StartWorkload(ctx, history.WorkloadConfig{
		GroupCount: r.GroupCount, WithJobs: true, WithImages: r.Dial == nil, IsPaced: r.IsPaced,
	})
	defer r.workload.Stop()
	if r.LargeJobInputCount > 0 && !r.runStep("the upload of inputs", func() error { return r.workload.StartLargeJobs(r.LargeJobInputCount) }) {
		return false
	}
	r.workload.StartBusyWriters(r.BusyWriterCount)
	collections := make(chan struct{})
	go func() {
		defer close(collections)
		for ; ctx.Err() == nil; wait.Pause(ctx, collectionInterval) {
			_, _ = r.recorder.Failover.CollectGarbage(ctx) // A fault may prevent it. verifyFinalState requires one.
		}
	}()
	defer func() { cancel(); <-collections }()

	var pending []string
	for range r.FaultCount {
		if len(pending) == 0 {
			pending = slices.Clone(r.Faults)
			r.random.Shuffle(len(pending), func(i, j int) { pending[i], pending[j] = pending[j], pending[i] })
		}
		r.sleepBetween(200*time.Millisecond, 1500*time.Millisecond)
		name := pending[0]
		if pending = pending[1:]; !r.runStep(name, func() error { return r.runFault(name) }) {
			return false
		}
	}
	// Check reports a coverage that stays thin.
	_ = r.waitUntil(func(context.Context) error {
		if !r.recorder.HasCoverage(true) {
			r.workload.StartBurst(burstTail, history.AllClients)
			return errors.New("the traffic is too thin")
		}
		return nil
	})
	defer time.AfterFunc(r.RecoveryTimeout, cancel).Stop()
	r.workload.Stop()
	return true
}

// runStep records a fault, or a step without one if it fails.
func (r *run) runStep(name string, step func() error) (succeeded bool) {
	now := r.recorder.ReadClock()
	r.fault = history.Fault{Description: name, Begin: now, Start: now, End: now}
	err := step()
	if r.fault.Recovered = r.recorder.ReadClock(); err != nil {
		r.fault.Stall = err.Error()
	}
	if slices.Contains(r.Faults, name) || err != nil {
		r.recorder.AddFault(r.fault)
		fmt.Fprintf(r.Log, "seed %d: %6.1f to %6.1f s, recovered at %6.1f s: %s %s\n", r.Seed, r.fault.Start.Seconds(), r.fault.End.Seconds(), r.fault.Recovered.Seconds(), r.fault.Description, r.fault.Stall)
	}
	return err == nil
}

func (r *run) runFault(name string) error {
	inject := faults[name]
	if name == UpgradeFault {
		inject = (*run).upgradeCluster
	} else if inject == nil {
		inject = eventFaults[name]
	}
	if err := inject(r); err != nil {
		return err
	}
	return r.waitForRecovery()
}

func (r *run) waitUntil(check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(r.ctx, r.RecoveryTimeout)
	defer cancel()
	return history.RetryUntilSuccess(ctx, func() error { return check(ctx) })
}

func (r *run) waitForService(readGateways, writeGateways []int) error {
	ctx, cancel := context.WithTimeout(r.ctx, r.RecoveryTimeout)
	defer cancel()
	if err := r.workload.ProbeService(ctx, readGateways, writeGateways); err != nil {
		return fmt.Errorf("no service within %v: %w", r.RecoveryTimeout, err)
	}
	return nil
}

func (r *run) waitForRecovery() error {
	err := r.cluster.WaitUntilReady(r.ctx)
	if gateways := r.recorder.ListGateways(dataSites...); err == nil {
		err = r.waitForService(gateways, gateways)
	}
	if err == nil {
		err = r.waitForStatus(checkRedundancy)
	}
	if err != nil {
		return fmt.Errorf("after its end: %w", err)
	}
	return nil
}

// waitForCopies waits until every record has its intact copies.
func (r *run) waitForCopies() error { return r.waitUntil(r.checkCopies) }

func (r *run) checkCopies(ctx context.Context) error {
	var example *api.FsckProblem
	summary, err := r.recorder.Failover.CheckCopies(ctx, true, func(problem *api.FsckProblem) error {
		example = problem
		return nil
	})
	if err == nil && summary.CountProblems() > 0 {
		err = fmt.Errorf("fsck found %d problems, such as %+v", summary.CountProblems(), example)
	}
	return err
}

func (r *run) collectGarbage() error {
	return r.waitUntil(func(ctx context.Context) error {
		report, err := r.recorder.Failover.CollectGarbage(ctx)
		if err == nil && len(report.SkippedNodes) > 0 {
			err = fmt.Errorf("garbage collection skipped %q", report.SkippedNodes)
		}
		return err
	})
}

// verifyFinalState collects all garbage, restarts every node, and reads each site's copies with the other site down.
func (r *run) verifyFinalState() error {
	err := r.collectGarbage()
	if err != nil {
		return err
	}
	err = errors.Join(r.cluster.Kill(r.ctx, allSites...), r.cluster.Start(r.ctx, allSites...))
	for _, site := range dataSites {
		if err != nil {
			return err
		}
		if err = r.waitForRecovery(); err != nil {
			return err
		}
		other := getOtherSite(site)
		if err = r.cluster.Kill(r.ctx, other); err == nil {
			r.recorder.RunPass(r.ctx, other+" down", site, r.RecoveryTimeout)
			err = r.cluster.Start(r.ctx, other)
		}
	}
	if err == nil {
		err = r.cluster.WaitUntilReady(r.ctx)
	}
	if err == nil {
		err = r.waitForCopies()
	}
	return err
}

func (r *run) findCrashes() error {
	for _, node := range r.nodes {
		text, err := os.ReadFile(node.Log)
		if err != nil {
			return err
		}
		if line := crashPattern.Find(text); line != nil {
			return fmt.Errorf("the log of %s has: %s", node.Name, line)
		}
	}
	return nil
}
