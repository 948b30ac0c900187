package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/test/history"
	"github.com/mobula-store/mobula/test/history/mutation"
	"github.com/mobula-store/mobula/test/history/soak"
)

// outputMutex keeps the reports of parallel runs apart.
var outputMutex sync.Mutex

func newSoakCommand() *cobra.Command {
	config, options := soak.Config{Log: os.Stdout}, history.Options{WithJobs: true}
	var runCount, parallelCount int
	command := &cobra.Command{
		Use:   "soak",
		Short: "Run local clusters under seeded random faults and check their histories",
		Long: "A failed run keeps its history and the nodes' logs and data.\n\nFaults: " +
			strings.Join(soak.ListFaults(), ", ") + ", and without --binary " + soak.UpgradeFault,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory, err := os.MkdirTemp("", "mobula-soak-")
			if err != nil {
				return err
			}
			defer os.Remove(directory) // It is not empty after a failed run.
			if config.Binary == "" {
				config.Binary = filepath.Join(directory, "mobula")
				defer os.Remove(config.Binary)
				if err := mutation.BuildBinary(config.Binary); err != nil {
					return err
				}
				if len(config.Faults) == 0 || slices.Contains(config.Faults, soak.UpgradeFault) {
					config.NextBinary = filepath.Join(directory, "mobula-next")
					defer os.Remove(config.NextBinary)
					if err := mutation.BuildBinary(config.NextBinary, mutation.NextVersionEdits...); err != nil {
						return err
					}
				}
			}
			var runs errgroup.Group
			runs.SetLimit(max(parallelCount, 1))
			for index := range uint64(runCount) {
				config := config
				config.Seed += index
				config.Directory = filepath.Join(directory, fmt.Sprint("seed-", config.Seed))
				runs.Go(func() error { return runSoak(command.Context(), config, options) })
			}
			return runs.Wait()
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&config.Seed, "seed", uint64(time.Now().Unix()), "seed of the first run")
	flags.IntVar(&runCount, "runs", 1, "number of runs, with consecutive seeds")
	flags.IntVar(&parallelCount, "parallel", 1, "number of clusters at a time")
	flags.StringSliceVar(&config.Faults, "faults", nil, "faults to draw from (default: all)")
	flags.IntVar(&config.FaultCount, "fault-count", 0, "faults in each run (default: each once)")
	flags.IntVar(&config.GroupCount, "groups", 4, "groups of 11 clients")
	flags.IntVar(&config.BusyWriterCount, "busy-writers", 0, "further writers at one gateway of each site; about 40 make it batch copies")
	flags.IntVar(&config.LargeJobInputCount, "large-jobs", 0, "also run jobs of up to this many inputs")
	flags.DurationVar(&config.RecoveryTimeout, "recovery-timeout", time.Minute, "how long the cluster may take to serve again or to heal")
	flags.StringVar(&config.Binary, "binary", "", "mobula executable (default: a build in which a killed node loses its unsynced writes)")
	flags.StringArrayVar(&config.NodeArguments, "node-argument", nil, "an argument for every node, such as --no-cgroups; may repeat")
	flags.BoolVar(&config.IsVersioned, "versioning", false, "use a versioned bucket, and compare its versions with the writes")
	flags.BoolVar(&options.WithTiming, "timing", false, "also run the checks that depend on speed")
	return command
}

func runSoak(ctx context.Context, config soak.Config, options history.Options) error {
	h, err := soak.Run(ctx, config)
	outputMutex.Lock()
	defer outputMutex.Unlock()
	if err != nil {
		fmt.Printf("FAIL: seed %d: %v\n", config.Seed, err)
		return err
	}
	if err := checkHistory(h, options); err != nil {
		fmt.Printf("the history and the logs are in %s\n", config.Directory)
		return errors.Join(err, h.WriteFile(filepath.Join(config.Directory, "history.json.gz")))
	}
	return os.RemoveAll(config.Directory)
}
