package agent

import (
	"bytes"
	"context"
	"io"

	"github.com/mobula-store/mobula/internal/job"
)

// Simulator stands in for a task's programs where no process can run, as under testing/synctest.
// inputURL is empty for a reducer.
type Simulator func(ctx context.Context, inputURL string, stdin io.Reader, stdout io.Writer) error

func (e *execution) simulateStage(output io.Writer) error {
	task, simulate := &e.attempt.task, e.agent.config.Simulator
	if task.Stage > 0 {
		stdin := e.startReduceInput()
		return simulate(e.ctx, "", stdin, output)
	}
	var input bytes.Buffer
	if err := job.CopyExtent(e.ctx, e.agent.config.Objects, job.NewPinnedExtent(e.plan, task.Input), &input); err != nil {
		return err
	}
	return simulate(e.ctx, job.FormatURL(e.plan, task.Input.BucketId, task.Input.Key), &input, output)
}
