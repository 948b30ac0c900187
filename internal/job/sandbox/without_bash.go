package sandbox

import (
	"fmt"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/fastpath/interpreter"
	"github.com/mobula-store/mobula/internal/job/sandbox/sandboxpb"
)

// runWithoutBash runs a plain pipeline in an image that has no bash, and fails any other task.
func (e *execution) runWithoutBash() error {
	message := "the image has no bash, so the command must be one pipeline of programs, with no builtin, pattern or substitution"
	var pipeline []interpreter.Stage
	if e.request.Shell != nil {
		closeAll(e.shellDescriptors...)
		message = "the image has no bash, which a shell needs"
	} else {
		pipeline = interpreter.ExpandPipeline(e.planner.current.command, e.variables, e.openStandardChannels())
	}
	if stages := e.planner.planStages(pipeline, e.variables.InputFile); stages != nil {
		if e.request.IsInit {
			clear(e.planner.current.executables) // Init changes the working directory's files.
		}
		return e.runStages(stages, false)
	}
	for _, stage := range pipeline {
		if name := stage.Arguments[0]; e.planner.getExecutable(name) == nil {
			message = fmt.Sprintf("%s: the image has no such program, or lacks its interpreter", name)
			break
		}
	}
	const notFoundStatus = 127
	e.stages, e.processes = []stage{{name: "bash"}}, []process{{}}
	e.limitFailure = &sandboxpb.Failure{Code: string(api.NonZeroExit), ExitCode: notFoundStatus, Message: []byte(message)}
	return nil
}
