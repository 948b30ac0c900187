package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/test/history"
	"github.com/mobula-store/mobula/test/history/mutation"
	"github.com/mobula-store/mobula/test/history/simulation"
)

// seedsPerProcess share the start of a process and the page faults of its heap.
const seedsPerProcess = 3

// checkRealTime is violated by a process that exceeds its -test.timeout, as in a storm of messages.
const checkRealTime history.Check = "real-time"

var panicPattern = regexp.MustCompile(`(?m)^(panic|fatal error): .*`)

// simulator runs the test binary of package simulation, because only a test can start a synctest bubble.
type simulator struct {
	// directory holds the binary, and the output, history and logs of each failed run.
	directory string
	arguments []string
}

func (s simulator) getBinaryPath() string { return filepath.Join(s.directory, "simulation.test") }

// runSeeds runs consecutive seeds in one process. If that ends early, the last result has its panic as a violation.
func (s simulator) runSeeds(ctx context.Context, firstSeed uint64, count int) (results []simulation.Result, cpuTime time.Duration, err error) {
	arguments := []string{
		"-test.run", "TestPromisesHoldInSimulation", "-test.timeout", "20m", "-results", "-delays", "-stall-timeout", "1m",
		"-seed", fmt.Sprint(firstSeed), "-runs", fmt.Sprint(count),
	}
	process := exec.CommandContext(ctx, s.getBinaryPath(), append(arguments, s.arguments...)...)
	process.Env = append(os.Environ(), "TMPDIR="+s.directory)
	output, err := process.CombinedOutput()
	if _, hasExited := errors.AsType[*exec.ExitError](err); err != nil && !hasExited || ctx.Err() != nil {
		return nil, 0, errors.Join(err, ctx.Err())
	}
	for line := range bytes.Lines(output) {
		var result simulation.Result
		if bytes.HasPrefix(line, []byte("{")) && json.Unmarshal(line, &result) == nil {
			results = append(results, result)
		}
	}
	if len(results) < count {
		crash := panicPattern.Find(output)
		if crash == nil {
			return nil, 0, fmt.Errorf("the simulation ran %d of %d seeds: %w\n%s", len(results), count, err, output)
		}
		violation := history.Violation{Check: history.CheckAvailability, Detail: string(crash)}
		if bytes.HasPrefix(crash, []byte("panic: test timed out")) {
			violation.Check = checkRealTime
		}
		results = append(results, simulation.Result{Seed: firstSeed + uint64(len(results)), Violations: []history.Violation{violation}})
	}
	if err != nil {
		err = os.WriteFile(s.getOutputPath(firstSeed), output, 0o600)
	}
	return results, process.ProcessState.UserTime() + process.ProcessState.SystemTime(), err
}

func (s simulator) getOutputPath(firstSeed uint64) string {
	return filepath.Join(s.directory, fmt.Sprint("output-", firstSeed, ".txt"))
}

// simulationTotals sums the results of all seeds. It is guarded by outputMutex.
type simulationTotals struct {
	simulation.Result
	runCount, failureCount int
	cpuTime                time.Duration
}

func (t *simulationTotals) addResults(results []simulation.Result, cpuTime time.Duration, outputPath string) {
	outputMutex.Lock()
	defer outputMutex.Unlock()
	t.runCount, t.cpuTime = t.runCount+len(results), t.cpuTime+cpuTime
	for _, result := range results {
		t.FaultCount, t.InterruptionCount = t.FaultCount+result.FaultCount, t.InterruptionCount+result.InterruptionCount
		t.OperationCount, t.SimulatedTime = t.OperationCount+result.OperationCount, t.SimulatedTime+result.SimulatedTime
		if len(result.Violations) > 0 {
			t.failureCount++
			fmt.Printf("FAIL: seed %d, %s: %.300s\n  see %s\n", result.Seed, result.Violations[0].Check, result.Violations[0].Detail, outputPath)
		}
	}
}

func (t *simulationTotals) printSummary() {
	fmt.Printf("%d of %d seeds failed: %d faults with %d kills, pauses and cuts, %d operations, %v of simulated time\n",
		t.failureCount, t.runCount, t.FaultCount, t.InterruptionCount, t.OperationCount, t.SimulatedTime.Round(time.Second))
	minutes := t.cpuTime.Minutes()
	fmt.Printf("in each minute of one core: %.1f seeds, %.0f faults, %.0f kills, pauses and cuts\n",
		float64(t.runCount)/minutes, float64(t.FaultCount)/minutes, float64(t.InterruptionCount)/minutes)
}

func newSimulateCommand() *cobra.Command {
	var firstSeed uint64
	var parallelCount int
	var duration time.Duration
	command := &cobra.Command{
		Use:   "simulate [-- TEST_FLAG...]",
		Short: "Run seeds of the simulation on all cores",
		Long:  "The flags after -- go to the test in test/history/simulation, such as -faults events. A failed run keeps its history and logs.",
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, err := os.MkdirTemp("", "mobula-simulate-")
			if err != nil {
				return err
			}
			defer os.Remove(directory) // It is not empty after a failed run.
			s := simulator{directory, slices.Clone(arguments)}
			defer os.Remove(s.getBinaryPath())
			if err := mutation.BuildSimulation(s.getBinaryPath()); err != nil {
				return err
			}
			var totals simulationTotals
			var startedCount atomic.Uint64
			workers, ctx := errgroup.WithContext(command.Context())
			for deadline := time.Now().Add(duration); parallelCount > 0; parallelCount-- {
				workers.Go(func() error {
					for time.Now().Before(deadline) {
						seed := firstSeed + startedCount.Add(seedsPerProcess) - seedsPerProcess
						results, cpuTime, err := s.runSeeds(ctx, seed, seedsPerProcess)
						if err != nil {
							return err
						}
						totals.addResults(results, cpuTime, s.getOutputPath(seed))
					}
					return nil
				})
			}
			if err = workers.Wait(); totals.runCount > 0 {
				totals.printSummary()
			}
			if err == nil && totals.failureCount > 0 {
				err = errViolation
			}
			return err
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&firstSeed, "seed", uint64(time.Now().Unix()), "first seed")
	flags.IntVar(&parallelCount, "parallel", runtime.GOMAXPROCS(0), "number of processes, each of which uses one core")
	flags.DurationVar(&duration, "duration", time.Minute, "time after which no further process starts")
	return command
}
