package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/bench"
)

func newBenchMainJobCommand() *cobra.Command {
	options := bench.MainJobCommands["filter"]
	options.WriteRate = 1500
	command := newBenchJobCommand("job", "Time one command of the main job beside the write mix", &options)
	names := strings.Join(slices.Sorted(maps.Keys(bench.MainJobCommands)), ", ")
	name := command.Flags().String("command", "filter", "one of "+names+"; sets the defaults of --map, --inputs and the sizes")
	command.PreRunE = func(*cobra.Command, []string) error {
		defaults, isKnown := bench.MainJobCommands[*name]
		if !isKnown {
			return usageErrorf("--command is %q, expected one of %s", *name, names)
		}
		options.Kind, options.Encoding = defaults.Kind, defaults.Encoding
		for flag, value := range map[string]any{
			"map": defaults.Command, "inputs": defaults.Count, "xargs-inputs": defaults.XargsInputCount,
			"min-size": defaults.MinSize, "max-size": defaults.MaxSize,
		} {
			if !command.Flags().Changed(flag) {
				if err := command.Flags().Set(flag, fmt.Sprint(value)); err != nil {
					return err
				}
			}
		}
		if options.Kind != bench.CountOnStdout && options.OutputSize > 0 {
			return usageErrorf("--command %s takes no --output-size", *name)
		}
		if options.Kind == bench.HeadInFile && (options.Reduce || len(options.XargsParallelism) > 0) {
			return usageErrorf("--command %s takes neither --reduce nor --xargs; its baseline is stdout", *name)
		}
		if options.Kind == bench.HeadInFile && options.MinSize < defaults.MinSize {
			return usageErrorf("--min-size is %d, expected at least %d", options.MinSize, defaults.MinSize)
		}
		return nil
	}
	return command
}

func newBenchJobCommand(name, summary string, options *bench.JobOptions) *cobra.Command {
	command := newWorkloadCommand(name, summary, func(ctx context.Context, target *bench.Target) (*bench.Report, error) {
		if min(options.Count, options.MinSize) < 1 || options.MaxSize < options.MinSize {
			return nil, usageErrorf("--inputs and --min-size must be positive, and --max-size at least --min-size")
		}
		if options.WriteRate < 0 || options.XargsInputCount < 0 {
			return nil, usageErrorf("--write-rate and --xargs-inputs must be at least 0")
		}
		return target.RunJob(ctx, *options)
	})
	flags := command.Flags()
	flags.IntVar(&options.Count, "inputs", options.Count, "number of inputs")
	flags.IntVar(&options.MinSize, "min-size", options.MinSize, "smallest input in bytes")
	flags.IntVar(&options.MaxSize, "max-size", options.MaxSize, "largest input in bytes")
	flags.StringVar(&options.Command, "map", options.Command, "another command with the same output")
	flags.StringVar(&options.Image, "image", "", "run the job in this image (default: the cluster's default image)")
	flags.StringVar(&options.Prefix, "prefix", "", "add this conda environment to the image, and to the PATH of xargs")
	flags.BoolVar(&options.Reduce, "reduce", false, "sum the counts in a reduce phase")
	flags.IntVar(&options.ReducerCount, "reducers", 1, "with --reduce, first sum in this many reducers")
	flags.IntVar(&options.OutputSize, "output-size", 0, "pad each map output to this many bytes")
	flags.IntVar(&options.RunCount, "runs", 1, "timed jobs; 0 only stores this machine's share of the inputs")
	flags.BoolVar(&options.SkipUpload, "skip-upload", false, "use the inputs that runs with the same --seed have stored")
	flags.Float64Var(&options.WriteRate, "write-rate", options.WriteRate, "writes per second beside the job")
	flags.IntSliceVar(&options.XargsParallelism, "xargs", nil, "also time xargs over local files with these values of -P")
	flags.IntVar(&options.XargsInputCount, "xargs-inputs", options.XargsInputCount,
		"start a process under xargs for at most this many inputs; 0 for all")
	return command
}
