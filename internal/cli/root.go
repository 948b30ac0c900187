// Package cli implements the commands, one file each.
//
// Results go to the command's stdout and progress to its stderr. A command returns a usageErrorf
// error for exit status 2, an exitError for another status, and any other error for status 1.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
)

// Exit statuses.
const (
	exitSuccess   = 0
	exitFailure   = 1
	exitUsage     = 2
	exitJobFailed = 3
)

func newRootCommand() *cobra.Command {
	root := newGroupCommand("mobula", "Store objects in two sites and run shell commands where they are stored")
	root.SilenceUsage, root.SilenceErrors = true, true
	root.SetFlagErrorFunc(func(_ *cobra.Command, err error) error { return usageErrorf("%w", err) })
	root.AddCommand(
		// One line for each command.
		newInitCommand(),
		newNodeCommand(),
		newMakeBucketCommand(),
		newRemoveBucketCommand(),
		newCopyCommand(),
		newPutCommand(),
		newMoveCommand(),
		newSyncCommand(),
		newListCommand(),
		newCatCommand(),
		newStatCommand(),
		newUsageCommand(), newDiskUsageCommand(),
		newRemoveCommand(),
		newVersioningCommand(),
		newLockCommand(),
		newRestoreCommand(),
		newRunCommand(),
		newJobCommand(),
		newShellCommand(),
		newImageCommand(),
		newAdminCommand(),
		newDevCommand(),
		newDemoCommand(),
		newBenchCommand(),
		newVersionCommand(),
	)
	return root
}

// Run executes the command line and returns the exit status. The first SIGINT
// or SIGTERM cancels the command's context, and a second one ends the process.
func Run(arguments []string) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)
	return Execute(ctx, arguments, os.Stdin, os.Stdout, os.Stderr)
}

// Execute is Run with the given context and streams.
func Execute(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(append([]string{}, arguments...)) // Cobra replaces nil with os.Args.
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	// Cobra validates arguments and flags before RunE, so every earlier error is a usage error.
	started := false
	wrapRunFunctions(root, func() { started = true })
	command, err := rejectRepeatedFlags(root, arguments)
	if err == nil {
		command, err = root.ExecuteContextC(ctx)
	}
	if err == nil {
		return exitSuccess
	}
	status := exitFailure
	if exit, ok := errors.AsType[*exitError](err); ok {
		status = exit.status
	} else if !started {
		status = exitUsage
	}
	fmt.Fprintln(stderr, "mobula:", escapeLines(err.Error()))
	if status == exitUsage {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
	}
	return status
}

func wrapRunFunctions(command *cobra.Command, onStart func()) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			onStart()
			return run(command, arguments)
		}
	}
	for _, child := range command.Commands() {
		wrapRunFunctions(child, onStart)
	}
}

// newGroupCommand returns a command that only has subcommands. An unknown subcommand is a usage error.
func newGroupCommand(name, summary string, children ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:                        name,
		Short:                      summary,
		Args:                       cobra.ArbitraryArgs,
		SuggestionsMinimumDistance: 2,
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return command.Help()
			}
			if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
				return usageErrorf("unknown command %q; did you mean \"%s\"?", arguments[0], strings.Join(suggestions, `" or "`))
			}
			return usageErrorf("unknown command %q", arguments[0])
		},
	}
	group.AddCommand(children...)
	return group
}

// exitError is an error with an exit status.
type exitError struct {
	status int
	err    error
}

func (e *exitError) Error() string { return e.err.Error() }

func (e *exitError) Unwrap() error { return e.err }

// usageErrorf returns an error that ends the process with exitUsage.
func usageErrorf(format string, arguments ...any) error {
	return &exitError{status: exitUsage, err: fmt.Errorf(format, arguments...)}
}
