package cli

import (
	"cmp"
	"context"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/bench"
)

// The object sizes that the write and read workloads can generate.
const minBenchSize, maxBenchSize = 16, 2 << 20

func newBenchCommand() *cobra.Command {
	command := newGroupCommand("bench", "Run verified workloads against a temporary local cluster, or the one of --dir or --site",
		newBenchWriteCommand(), newBenchReadCommand(), newBenchOperationsCommand(), newBenchTransferCommand(), newBenchJobLatencyCommand(),
		newBenchJobBurstCommand(),
		newBenchLongTasksCommand(), newBenchBusyNodeCommand(), newBenchMergeCommand(),
		newBenchMainJobCommand(),
		newBenchJobCommand("large-job", "Time the large-input job", &bench.JobOptions{
			Dataset: bench.Dataset{Count: 16, MinSize: 64 << 20, MaxSize: 1 << 30}, Command: "grep -c " + bench.Motif,
		}))
	command.Example = `  mobula bench job --xargs $(nproc)
  mobula bench job --command python --prefix ~/miniforge3/envs/numpy --xargs $(nproc)
  mobula bench job --write-rate 7500 --site east=http://gateway-1:9000,http://gateway-2:9000 \
    --seed 7 --group first --client-count 2 --client-index 0`
	return command
}

func addLoadFlags(command *cobra.Command, load *bench.Load) {
	flags := command.Flags()
	flags.Float64Var(&load.Rate, "rate", 1000, "requests per second of this machine, open loop; 0 selects a closed loop")
	flags.IntVar(&load.Concurrency, "concurrency", 512, "requests in flight in a closed loop")
	flags.DurationVar(&load.Duration, "duration", 10*time.Second, "measured time")
	flags.DurationVar(&load.Warmup, "warmup", time.Second, "time before the measurement")
}

func checkLoad(load bench.Load, size int) error {
	if load.Rate < 0 || load.Concurrency < 1 {
		return usageErrorf("--rate is %g and --concurrency is %d, expected at least 0 and 1", load.Rate, load.Concurrency)
	}
	if size < minBenchSize || size > maxBenchSize {
		return usageErrorf("--size is %d, expected %d to %d; 'bench transfer' times larger objects", size, minBenchSize, maxBenchSize)
	}
	return nil
}

func newBenchWriteCommand() *cobra.Command {
	var options bench.WriteOptions
	command := newWorkloadCommand("write", "Run the write mix and read every key back", func(ctx context.Context, target *bench.Target) (*bench.Report, error) {
		if err := checkLoad(options.Load, cmp.Or(options.Size, minBenchSize)); err != nil {
			return nil, err
		}
		return target.RunWrites(ctx, options)
	})
	addLoadFlags(command, &options.Load)
	command.Flags().IntVar(&options.Size, "size", 0, "bytes in every object (default: the mix of 4 KiB to 1 MiB)")
	command.Flags().Float64Var(&options.OverwriteFraction, "overwrite-fraction", bench.DefaultOverwriteFraction,
		"share of the writes that replace a key")
	command.Flags().BoolVar(&options.IsVersioned, "versioned", false, "enable the bucket's versioning")
	command.Flags().DurationVar(&options.DeleteAfter, "delete-after", 0, "delete 90% of the keys at this age")
	command.Flags().Float64Var(&options.JobRate, "job-rate", 0, "jobs per second to submit on the hot directory, and cancel once they have their snapshots")
	return command
}

func newBenchReadCommand() *cobra.Command {
	var options bench.ReadOptions
	command := newWorkloadCommand("read", "Time GET, ranged GET, HEAD or LIST", func(ctx context.Context, target *bench.Target) (*bench.Report, error) {
		if err := checkLoad(options.Load, options.Size); err != nil {
			return nil, err
		}
		if options.ObjectCount < 1 {
			return nil, usageErrorf("--objects is %d, expected at least 1", options.ObjectCount)
		}
		return target.RunReads(ctx, options)
	})
	addLoadFlags(command, &options.Load)
	command.Flags().StringVar(&options.Operation, "operation", "get", "get, range, head or list")
	command.Flags().IntVar(&options.ObjectCount, "objects", 10_000, "objects to store first")
	command.Flags().IntVar(&options.Size, "size", 4096, "bytes in every object")
	return command
}

func newBenchOperationsCommand() *cobra.Command {
	var options bench.OperationOptions
	command := newWorkloadCommand("operations", "Time each kind of request, one after another", func(ctx context.Context, target *bench.Target) (*bench.Report, error) {
		if options.DirectoryCount < 1 || options.KeyCount < options.DirectoryCount {
			return nil, usageErrorf("--directories is %d, expected 1 to --keys (%d)", options.DirectoryCount, options.KeyCount)
		}
		return target.RunOperations(ctx, options)
	})
	command.Flags().IntVar(&options.KeyCount, "keys", 100_000, "keys to store for the listings")
	command.Flags().IntVar(&options.DirectoryCount, "directories", 1000, "directories that hold those keys")
	return command
}

func newBenchTransferCommand() *cobra.Command {
	var size uint64
	command := newWorkloadCommand("transfer", "Upload one large object in one site and download it in the other", func(ctx context.Context, target *bench.Target) (*bench.Report, error) {
		return target.RunTransfer(ctx, int64(size))
	})
	command.Flags().Uint64Var(&size, "size", 2<<30, "bytes in the object")
	return command
}

func newBenchJobBurstCommand() *cobra.Command {
	var userCount, inputCount uint
	run := func(ctx context.Context, target *bench.Target) (*bench.Report, error) {
		return target.RunJobBurst(ctx, bench.JobBurstOptions{UserCount: int(userCount), InputCount: int(inputCount)})
	}
	command := newWorkloadCommand("job-burst", "Time the small jobs of many users who submit at once; needs an administrator's key", run)
	command.Flags().UintVar(&userCount, "users", 400, "users, each with one job")
	command.Flags().UintVar(&inputCount, "inputs", 10, "inputs of each job")
	return command
}

func newBenchJobLatencyCommand() *cobra.Command {
	var inputCount, runCount, backgroundInputCount uint
	command := newWorkloadCommand("job-latency", "Time small jobs, optionally behind another user's large one", func(ctx context.Context, target *bench.Target) (*bench.Report, error) {
		return target.RunJobLatency(ctx, bench.JobLatencyOptions{InputCount: int(inputCount), RunCount: int(runCount), BackgroundInputCount: int(backgroundInputCount)})
	})
	command.Flags().UintVar(&inputCount, "inputs", 10, "inputs of each job")
	command.Flags().UintVar(&runCount, "runs", 20, "timed jobs")
	command.Flags().UintVar(&backgroundInputCount, "background-inputs", 0, "100 ms tasks in another user's job; needs an administrator's key")
	return command
}

func newBenchLongTasksCommand() *cobra.Command {
	var options bench.LongTaskOptions
	command := newWorkloadCommand("long-tasks", "Count the long tasks of many users that run at once", func(ctx context.Context, target *bench.Target) (*bench.Report, error) {
		if options.UserCount < 1 || options.TasksPerUser < 1 {
			return nil, usageErrorf("--users and --tasks must be positive")
		}
		return target.RunLongTasks(ctx, options)
	})
	command.Flags().IntVar(&options.UserCount, "users", 400, "new users, each with one job; needs an administrator's key")
	command.Flags().IntVar(&options.TasksPerUser, "tasks", 20, "tasks of each user")
	command.Flags().DurationVar(&options.Duration, "duration", 30*time.Second, "duration of each task")
	return command
}

func newBenchBusyNodeCommand() *cobra.Command {
	var options bench.BusyNodeOptions
	command := newWorkloadCommand("busy-node", "Time reads and writes while busy tasks are aimed at one node", func(ctx context.Context, target *bench.Target) (*bench.Report, error) {
		if options.TaskCount < 1 {
			return nil, usageErrorf("--tasks is %d, expected at least 1", options.TaskCount)
		}
		if err := checkLoad(options.Load, minBenchSize); err != nil {
			return nil, err
		}
		return target.RunBusyNode(ctx, options)
	})
	addLoadFlags(command, &options.Load)
	command.Flags().IntVar(&options.TaskCount, "tasks", 300, "tasks whose inputs lie on one pair of nodes; each has two busy processes")
	command.Flags().Float64Var(&options.CPU, "cpu", 0.025, "CPU limit of each task")
	command.Flags().StringVar(&options.KillCommand, "kill", "", "after the timing, run this bash command to kill the node named $NODE, and time the tasks' restart")
	return command
}

func newBenchMergeCommand() *cobra.Command {
	command := &cobra.Command{Use: "merge REPORT.json...", Short: "Combine the JSON reports of several client machines", Args: cobra.MinimumNArgs(1)}
	asJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, paths []string) error {
		reports := make([][]byte, len(paths))
		for index, path := range paths {
			var err error
			if reports[index], err = os.ReadFile(path); err != nil {
				return err
			}
		}
		merged, err := bench.MergeReports(reports)
		if err != nil {
			return err
		}
		return printReport(command, merged, *asJSON)
	}
	return command
}
