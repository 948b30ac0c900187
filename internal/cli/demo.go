package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/bench"
	"github.com/mobula-store/mobula/internal/devcluster"
)

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{Use: "demo", Short: "Start a local cluster, store sample data, run a job, print the result and stop", Args: cobra.NoArgs}
	inputCount := command.Flags().Uint("inputs", 1000, "FASTQ files to store")
	command.RunE = func(command *cobra.Command, _ []string) error {
		config := bench.Config{Seed: 1, ClientCount: 1, Progress: command.ErrOrStderr()}
		return withLocalTarget(command, devcluster.Options{}, config, func(target *bench.Target) error {
			return target.RunDemo(command.Context(), int(*inputCount), command.OutOrStdout())
		})
	}
	return command
}

// withLocalTarget runs use against a temporary local cluster.
func withLocalTarget(command *cobra.Command, options devcluster.Options, config bench.Config, use func(*bench.Target) error) error {
	fmt.Fprintln(command.ErrOrStderr(), "Starting a local cluster: east, west and a witness")
	return devcluster.WithTemporaryCluster(command.Context(), options, func(status *devcluster.Status) error {
		config.Endpoints, config.AccessKey, config.SecretKey = status.Endpoints, status.AccessKey, status.SecretKey
		return withTarget(command, config, use)
	})
}

func withTarget(command *cobra.Command, config bench.Config, use func(*bench.Target) error) error {
	target, err := bench.Connect(command.Context(), config)
	if err != nil {
		return err
	}
	defer target.Close()
	return use(target)
}
