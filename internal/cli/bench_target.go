package cli

import (
	"context"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/bench"
	"github.com/mobula-store/mobula/internal/devcluster"
)

// benchGCPercent keeps the client's own garbage collection out of the percentiles.
const benchGCPercent = 800

type workload func(ctx context.Context, target *bench.Target) (*bench.Report, error)

// newWorkloadCommand returns a command with the flags that choose a cluster and a report format.
func newWorkloadCommand(name, summary string, run workload) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs}
	flags := command.Flags()
	var config bench.Config
	sites := flags.StringArray("site", nil, "NAME=URL[,URL...]: a site's gateways; may repeat. The keys come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	directory := flags.String("dir", "", "use the running local cluster in this directory")
	flags.Uint64Var(&config.Seed, "seed", 0, "determines the bucket and the data set (default random)")
	flags.IntVar(&config.ClientIndex, "client-index", 0, "this machine's index among the client machines")
	flags.IntVar(&config.ClientCount, "client-count", 1, "number of client machines")
	flags.StringVar(&config.Group, "group", "", "a new name for this run: its client machines start together and combine their reports, and the first submits the jobs")
	flags.DurationVar(&config.Interval, "interval", 0, "also report each period of this length, from the start of the warmup")
	flags.BoolVar(&config.DisableRetries, "no-retries", false, "count each failed attempt of the write mix as an error, such as 503 SlowDown")
	flags.BoolVar(&config.ReportsCosts, "costs", false, "report the cluster's CPU time, calls, syncs and packets for each write or task; a job's include the writes beside it")
	startTime := flags.Int64("start-at", 0, "Unix time at which the measured part begins")
	asJSON, getOptions := addJSONFlag(command), addDevOptionFlags(command)
	command.MarkFlagsMutuallyExclusive("site", "dir")

	command.RunE = func(command *cobra.Command, _ []string) error {
		if config.ClientIndex < 0 || config.ClientIndex >= config.ClientCount || config.ClientCount > 1 && config.Seed == 0 {
			return usageErrorf("--client-index must be below --client-count, and several client machines need the same --seed")
		}
		if config.Seed == 0 {
			config.Seed = uint64(rand.Uint32())
		}
		config.StartTime, config.Progress = time.Unix(*startTime, 0), command.ErrOrStderr()
		debug.SetGCPercent(benchGCPercent)
		runAndPrint := func(target *bench.Target) error {
			report, err := run(command.Context(), target)
			if err == nil && config.Group != "" {
				report, err = target.MergeGroupReports(command.Context(), report)
			}
			if err != nil {
				return err
			}
			return printReport(command, report, *asJSON)
		}
		var err error
		switch {
		case len(*sites) > 0:
			err = setSiteEndpoints(&config, *sites)
		case *directory != "":
			err = setLocalEndpoints(&config, *directory)
		default:
			options, err := getOptions()
			if err != nil {
				return err
			}
			return withLocalTarget(command, options, config, runAndPrint)
		}
		if err != nil {
			return err
		}
		return withTarget(command, config, runAndPrint)
	}
	return command
}

func setSiteEndpoints(config *bench.Config, sites []string) error {
	config.Endpoints, config.CABundle = map[string][]string{}, os.Getenv("AWS_CA_BUNDLE")
	config.AccessKey, config.SecretKey = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	for _, site := range sites {
		name, endpoints, found := strings.Cut(site, "=")
		if !found {
			return usageErrorf("--site is %q, expected NAME=URL[,URL...]", site)
		}
		config.Endpoints[name] = append(config.Endpoints[name], strings.Split(endpoints, ",")...)
	}
	return nil
}

func setLocalEndpoints(config *bench.Config, directory string) error {
	cluster, err := devcluster.Open(directory)
	if err != nil {
		return err
	}
	status, err := cluster.GetStatus()
	if err == nil {
		config.Endpoints, config.AccessKey, config.SecretKey = status.Endpoints, status.AccessKey, status.SecretKey
		config.CABundle = status.CABundle
	}
	return err
}

func printReport(command *cobra.Command, report *bench.Report, asJSON bool) error {
	if asJSON {
		return printJSON(command.OutOrStdout(), report)
	}
	report.WriteText(command.OutOrStdout())
	return nil
}
