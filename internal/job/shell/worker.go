package shell

import "time"

// HasExitingProcess reports whether a process is about to end with a non-zero status.
func (c *Checker) HasExitingProcess() bool {
	for _, process := range c.processes {
		if process.status != 0 {
			return true
		}
	}
	return false
}

// FinishTask is Finish for one task of a command that runs on. What it has found does not count for the next task.
func (c *Checker) FinishTask(deadline time.Time) *StageFailure {
	failure := c.Finish(deadline, 0)
	c.findings = nil
	return failure
}
