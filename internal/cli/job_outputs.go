package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/mobula-store/mobula/api"
)

// printOutputs prints the job's final outputs as they become available, and returns after its end.
func printOutputs(in *invocation, id string, join api.JoinMode) error {
	// A reader such as head may leave early, and the next command of its script still expects the job to have ended.
	brokenPipes := make(chan os.Signal, 1)
	signal.Notify(brokenPipes, syscall.SIGPIPE)
	defer signal.Stop(brokenPipes)
	ctx, cancel := context.WithCancel(in.ctx)
	defer cancel()
	hasEnded, outputErrors := make(chan struct{}), make(chan error, 1)
	go func() {
		if isTerminal(in.stdout) && isTerminal(in.stderr) {
			<-hasEnded // The progress bar would overwrite the outputs.
		}
		outputErrors <- in.client.FollowJobOutputs(ctx, id, join, in.stdout)
	}()
	status, err := waitForJob(in, id)
	if err != nil {
		cancel()
	}
	close(hasEnded)
	outputErr := <-outputErrors
	if err != nil && in.ctx.Err() != nil {
		return fmt.Errorf("outputs of job %s are incomplete: %w", id, err)
	} else if err != nil {
		return err
	}
	if signal.Stop(brokenPipes); errors.Is(outputErr, syscall.EPIPE) {
		_, _ = io.WriteString(in.stdout, "\n") // The runtime now ends the process with SIGPIPE.
	}
	if outputErr != nil {
		return fmt.Errorf("outputs of job %s are incomplete: %w", id, outputErr)
	}
	return reportOutcome(in, status)
}
