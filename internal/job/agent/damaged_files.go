package agent

import (
	"context"
	"errors"
	"fmt"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/sandbox"
)

// findDamagedFile returns the failure of a task that has left a truncated or corrupt named file, or nil.
// It takes at most the task's timeout. See journal/damaged-inputs.md.
func (e *execution) findDamagedFile() (*jobpb.Failure, error) {
	if e.plan.AllowDamagedInputs {
		return nil, nil
	}
	timeout := e.attempt.getSandboxKey(jobplan.GetLastPhase(e.plan, e.attempt.task.Stage)).limits.Timeout
	ctx, cancel := context.WithTimeout(e.attempt.ctx, timeout)
	defer cancel()
	for _, file := range e.files {
		switch damage, err := sandbox.CheckNamedFile(ctx, file); {
		case errors.Is(err, context.DeadlineExceeded) && e.attempt.ctx.Err() == nil:
			return jobplan.NewFailure(api.Timeout, "the check of the named file %q exceeded the time limit of %v; "+
				"raise --timeout, or use --allow-damaged-inputs", file.Name, timeout), nil
		case err != nil:
			return nil, fmt.Errorf("check the named file %q: %w", file.Name, err)
		case damage != nil:
			return jobplan.NewFailure(api.InvalidOutput, "the named file %q %v; --allow-damaged-inputs keeps it", file.Name, damage), nil
		}
	}
	return nil, nil
}
