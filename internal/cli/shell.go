package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

// shellCloseTimeout bounds the request that ends a shell. Its node ends a shell without a client anyway.
const shellCloseTimeout = 2 * time.Second

func newShellCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "shell [flags] s3://BUCKET/KEY",
		Short: "Open a shell in a task sandbox beside an object",
		Long: `Open bash in the sandbox of a map task, on a node that holds the object. The object is the
read-only file $MOBULA_INPUT_FILE. Nothing is stored, and the exit status is the shell's.
If stdin or stdout is not a terminal, the shell has pipes and reads its commands from stdin.`,
		Example: `  mobula shell --sidecar .bai s3://runs/a.bam
  echo 'zcat "$MOBULA_INPUT_FILE" | head -4' | mobula shell s3://runs/a.fq.gz`,
		Args:              validateURLs(cobra.ExactArgs(1), parseObjectURL),
		ValidArgsFunction: completeURL,
	}
	var spec api.ShellSpec
	flags := command.Flags()
	flags.StringVarP(&spec.Command, "command", "c", "", "run `CMD` instead of reading commands from stdin")
	flags.StringVar(&spec.Job, "job", "", "use the image, assets, sidecars, --init, --env and limits of job `ID`, unless other flags override them")
	assets := addSandboxFlags(command, &spec.Image, &spec.Init, &spec.Sidecars, &spec.Environment, &spec.Limits)
	command.RunE = runWithClient(func(in *invocation) (err error) {
		spec.Input = in.arguments[0]
		if spec.Assets, err = resolveAssets(in, *assets, false); err != nil {
			return err
		}
		failure, err := runShell(in, &spec)
		switch {
		case err != nil || failure == nil:
			return err
		case failure.Code == api.NonZeroExit:
			return &exitError{status: cmp.Or(failure.ExitCode, exitFailure), err: describeShellFailure(failure)}
		}
		return fmt.Errorf("%s: %w", failure.Code, describeShellFailure(failure))
	})
	return command
}

// describeShellFailure includes the stderr of a failed --init, which has not been shown.
func describeShellFailure(failure *api.TaskError) error {
	if failure.Stderr == "" {
		return errors.New(failure.Message)
	}
	return fmt.Errorf("%s\n%s", failure.Message, failure.Stderr)
}

// getTerminal returns the descriptor of stdin if stdin and stdout are terminals.
func getTerminal(in *invocation) (descriptor int, isTerminal bool) {
	stdin, isStdinFile := in.stdin.(*os.File)
	stdout, isStdoutFile := in.stdout.(*os.File)
	if !isStdinFile || !isStdoutFile {
		return 0, false
	}
	return int(stdin.Fd()), term.IsTerminal(int(stdin.Fd())) && term.IsTerminal(int(stdout.Fd()))
}

func getWindowSize(terminal int) api.WindowSize {
	columnCount, rowCount, _ := term.GetSize(terminal) // Zero counts leave the size unchanged.
	return api.WindowSize{RowCount: uint16(rowCount), ColumnCount: uint16(columnCount)}
}

func runShell(in *invocation, spec *api.ShellSpec) (*api.TaskError, error) {
	ctx, stop := signal.NotifyContext(in.ctx, syscall.SIGHUP)
	defer stop()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	terminal, isTerminal := getTerminal(in)
	resizes := make(chan os.Signal, 1)
	if isTerminal {
		signal.Notify(resizes, syscall.SIGWINCH)
		defer signal.Stop(resizes)
		spec.TerminalType, spec.Window = cmp.Or(os.Getenv("TERM"), "xterm"), getWindowSize(terminal)
	}
	shell, err := in.client.OpenShell(ctx, spec)
	if err != nil {
		return nil, err
	}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shellCloseTimeout)
		defer cancel()
		_ = shell.Close(ctx)
	}()
	if isTerminal {
		fmt.Fprintf(in.stderr, "%s is $MOBULA_INPUT_FILE, on node %s\n", escapeText(spec.Input), shell.Node)
		state, err := term.MakeRaw(terminal)
		if err != nil {
			return nil, err
		}
		defer term.Restore(terminal, state) //nolint:errcheck // It fails only if the terminal is gone.
		go forwardResizes(ctx, shell, terminal, resizes)
	}
	go func() {
		if err := shell.CopyInput(ctx, in.openStdin()); err != nil {
			cancel(fmt.Errorf("send stdin: %w", err))
		}
	}()
	return shell.CopyOutput(ctx, in.stdout, in.stderr)
}

func forwardResizes(ctx context.Context, shell *client.Shell, terminal int, resizes <-chan os.Signal) {
	for {
		select {
		case <-resizes:
			_ = shell.Resize(ctx, getWindowSize(terminal)) // CopyOutput reports a lost shell.
		case <-ctx.Done():
			return
		}
	}
}
