package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/test/history"
	"github.com/mobula-store/mobula/test/history/mutation"
	"github.com/mobula-store/mobula/test/history/simulation"
	"github.com/mobula-store/mobula/test/history/soak"
)

const (
	maxSimulatedRunCount = 40
	// Run N on processes has N times faultsPerRun faults.
	maxProcessRunCount = 4
	faultsPerRun       = 3
	// mutantRecoveryTimeout is short, because a mutant that has lost data never recovers.
	mutantRecoveryTimeout = 15 * time.Second
	// mutantRunTimeout skips a seed in which a mutant floods the simulated network.
	mutantRunTimeout = 40 * time.Second
)

func newMutantsCommand() *cobra.Command {
	var parallelCount int
	var usesProcesses bool
	var names []string
	for _, mutant := range mutation.Mutants {
		names = append(names, mutant.Name)
	}
	command := &cobra.Command{
		Use:   "mutants [NAME...]",
		Short: "Remove one safeguard at a time, and require that the expected check fails",
		Long:  "Mutants: " + strings.Join(names, ", "),
		Args:  cobra.OnlyValidArgs, ValidArgs: names,
		RunE: func(command *cobra.Command, selected []string) error {
			var runs errgroup.Group
			runs.SetLimit(max(parallelCount, 1))
			for _, mutant := range mutation.Mutants {
				if len(selected) == 0 && (!usesProcesses || len(mutant.Faults) > 0) || slices.Contains(selected, mutant.Name) {
					runs.Go(func() error {
						err := detectMutant(command.Context(), mutant, usesProcesses)
						if err != nil {
							fmt.Printf("NOT DETECTED %s: %v\n", mutant.Name, err)
						}
						return err
					})
				}
			}
			return runs.Wait()
		},
	}
	command.Flags().IntVar(&parallelCount, "parallel", 1, "number of clusters at a time")
	command.Flags().BoolVar(&usesProcesses, "processes", false, "use clusters of real processes, not the simulation; skips the mutants that have no fault for them")
	return command
}

// mutantRun runs one cluster with a mutant. runNumber starts at 1.
type mutantRun func(ctx context.Context, runNumber int) ([]history.Violation, error)

func detectMutant(ctx context.Context, mutant mutation.Mutant, usesProcesses bool) error {
	if mutant.Tests.Path != "" {
		name, err := mutation.FindFailingTest(ctx, mutant.Tests, mutant.Edits...)
		if err == nil {
			fmt.Printf("DETECTED %s by %s in %s\n", mutant.Name, name, mutant.Tests.Path)
		}
		return err
	}
	directory, err := os.MkdirTemp("", "mobula-mutant-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	prepare, maxRunCount := prepareSimulation, maxSimulatedRunCount
	if usesProcesses || mutant.NeedsProcesses {
		prepare, maxRunCount = prepareProcesses, maxProcessRunCount
	}
	run, err := prepare(mutant, directory)
	if err != nil {
		return err
	}
	var others []history.Check
	for runNumber := 1; runNumber <= maxRunCount; runNumber++ {
		violations, err := run(ctx, runNumber)
		if err != nil {
			return err
		}
		for _, violation := range violations {
			if slices.Contains(mutant.Checks, violation.Check) {
				fmt.Printf("DETECTED %s in run %d, by %s: %.200s\n", mutant.Name, runNumber, violation.Check, strings.Join(strings.Fields(violation.Detail), " "))
				return nil
			}
			others = append(others, violation.Check)
		}
	}
	slices.Sort(others)
	return fmt.Errorf("none of %q failed in %d runs; other failed checks: %q", mutant.Checks, maxRunCount, slices.Compact(others))
}

func prepareProcesses(mutant mutation.Mutant, directory string) (mutantRun, error) {
	if len(mutant.Faults) == 0 {
		return nil, errors.New("only the simulation has its faults")
	}
	config := soak.Config{Binary: filepath.Join(directory, "mobula"), Faults: mutant.Faults, GroupCount: 4, RecoveryTimeout: mutantRecoveryTimeout, Log: io.Discard}
	config.IsVersioned = slices.Contains(mutant.Checks, history.CheckVersions)
	return func(ctx context.Context, runNumber int) ([]history.Violation, error) {
		config.Seed, config.FaultCount, config.Directory = uint64(runNumber), runNumber*faultsPerRun, filepath.Join(directory, fmt.Sprint(runNumber))
		h, err := soak.Run(ctx, config)
		if err != nil {
			return nil, err
		}
		return h.FindViolations(history.Options{WithJobs: true}), nil
	}, mutation.BuildBinary(config.Binary, mutant.Edits...)
}

func prepareSimulation(mutant mutation.Mutant, directory string) (mutantRun, error) {
	faults := mutant.EventFaults
	if len(faults) == 0 {
		faults = mutant.Faults
	}
	s := simulator{directory, []string{"-faults", strings.Join(faults, ","), "-fault-count", "8", "-recovery-timeout", mutantRecoveryTimeout.String(), "-test.timeout", mutantRunTimeout.String()}}
	return func(ctx context.Context, runNumber int) ([]history.Violation, error) {
		seed := uint64(runNumber)
		if slices.Contains(mutant.Checks, history.CheckVersions) {
			seed *= simulation.VersionedSeedInterval
		}
		results, _, err := s.runSeeds(ctx, seed, 1)
		if err != nil {
			return nil, err
		}
		return results[0].Violations, nil
	}, mutation.BuildSimulation(s.getBinaryPath(), mutant.Edits...)
}
