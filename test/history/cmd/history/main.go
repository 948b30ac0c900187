// Command history records client histories under faults and checks them. See docs/testing.md.
package main

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/test/history"
	"github.com/mobula-store/mobula/test/history/mutation"
)

var errViolation = errors.New("the history violates a promise")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{Use: "history", Short: "Record client histories under faults and check them", SilenceUsage: true}
	root.AddCommand(newRecordCommand(), newRereadCommand(), newCheckCommand(), newSoakCommand(), newSimulateCommand(), newMutantsCommand())
	root.AddCommand(&cobra.Command{
		Use: "build-next FILE", Short: "Build a test release of the next format version", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			path, err := filepath.Abs(arguments[0])
			if err != nil {
				return err
			}
			return mutation.BuildBinary(path, mutation.NextVersionEdits...)
		},
	})
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func checkHistory(h *history.History, options history.Options) error {
	h.WriteCounts(os.Stdout)
	violations := h.FindViolations(options)
	h.WriteSummary(os.Stdout, violations)
	if len(violations) > 0 {
		return errViolation
	}
	return nil
}

func newCheckCommand() *cobra.Command {
	var options history.Options
	command := &cobra.Command{
		Use: "check FILE", Short: "Check a saved history", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			h, err := history.ReadFile(arguments[0])
			if err != nil {
				return err
			}
			options.WithJobs = len(h.Jobs) > 0
			return checkHistory(h, options)
		},
	}
	command.Flags().BoolVar(&options.WithTiming, "timing", false, "also run the checks that depend on speed")
	return command
}
