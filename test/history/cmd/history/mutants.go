package main

import (
	"context"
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
	"github.com/mobula-store/mobula/test/history/soak"
)

const (
	// Run N of a mutant has N times faultsPerRun faults.
	maxRunsPerMutant = 4
	faultsPerRun     = 3
	// mutantRecoveryTimeout is short, because a mutant that has lost data never recovers.
	mutantRecoveryTimeout = 15 * time.Second
)

func newMutantsCommand() *cobra.Command {
	var parallelCount int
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
				if len(selected) == 0 || slices.Contains(selected, mutant.Name) {
					runs.Go(func() error {
						err := detectMutant(command.Context(), mutant)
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
	return command
}

func detectMutant(ctx context.Context, mutant mutation.Mutant) error {
	directory, err := os.MkdirTemp("", "mobula-mutant-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	config := soak.Config{Binary: filepath.Join(directory, "mobula"), Faults: mutant.Faults, GroupCount: 4, RecoveryTimeout: mutantRecoveryTimeout, Log: io.Discard}
	config.IsVersioned = slices.Contains(mutant.Checks, history.CheckVersions)
	if err := mutation.BuildBinary(config.Binary, mutant.Edits...); err != nil {
		return err
	}
	var others []history.Check
	for runNumber := 1; runNumber <= maxRunsPerMutant; runNumber++ {
		config.Seed, config.FaultCount, config.Directory = uint64(runNumber), runNumber*faultsPerRun, filepath.Join(directory, fmt.Sprint(runNumber))
		h, err := soak.Run(ctx, config)
		if err != nil {
			return err
		}
		for _, violation := range h.FindViolations(history.Options{WithJobs: true}) {
			if slices.Contains(mutant.Checks, violation.Check) {
				fmt.Printf("DETECTED %s in run %d, by %s: %s\n", mutant.Name, runNumber, violation.Check, violation.Detail)
				return nil
			}
			others = append(others, violation.Check)
		}
	}
	slices.Sort(others)
	return fmt.Errorf("none of %q failed in %d runs; other failed checks: %q", mutant.Checks, maxRunsPerMutant, slices.Compact(others))
}
