package fastpath

import (
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/fastpath/interpreter"
	"github.com/mobula-store/mobula/internal/job/sandbox"
)

func (e *execution) allowsPersistence(stage stage) bool {
	return stage.history != nil && e.AllowsRerun()
}

// runProcesses runs adjacent stages together. input and output stand for the stages before and after them.
func (e *execution) runProcesses(stages []stage, input, output *interpreter.Channel) error {
	if e.moveFilesToDisk(); e.NeedsRerun() {
		return nil
	}
	if err := e.PrepareProcesses(); err != nil {
		return err
	}
	if !e.isInterpreted {
		e.releaseInterpreterMemory()
	}
	connections := stageConnections{execution: e, captureStart: e.GetStdoutSize()}
	previous := input
	for index, stage := range stages {
		next := output
		var link [2]int
		if index < len(stages)-1 {
			if err := unix.Pipe2(link[:], unix.O_CLOEXEC); err != nil {
				return err
			}
			next = &interpreter.Channel{Kind: interpreter.OpenFile, Descriptor: link[1]}
		}
		descriptors, err := connections.openDescriptors(stage.channels.Resolve(previous, next), stage.substitutions)
		if err == nil {
			err = e.startStage(stage, descriptors)
		}
		if err != nil {
			return err
		}
		if previous != nil && previous.Kind == interpreter.OpenFile {
			unix.Close(previous.Descriptor)
		}
		if next != output {
			unix.Close(link[1])
			previous = &interpreter.Channel{Kind: interpreter.OpenFile, Descriptor: link[0]}
		}
	}
	var err error
	if e.exits, err = e.Wait(e.exits); err != nil {
		return err
	}
	for index, exit := range e.exits[len(e.exits)-len(stages):] {
		if !exit.IsResident && e.allowsPersistence(stages[index]) {
			stages[index].history.recordPlainRun(exit.CPUTime)
		}
	}
	return connections.finish()
}

func (e *execution) startStage(stage stage, descriptors []int) error {
	if e.allowsPersistence(stage) && stage.history.process.Start(e.Execution, stage.Stage, stage.program, descriptors) {
		stage.history.useCount++
		return nil
	}
	return e.Start(stage.Stage, stage.program, descriptors)
}

// prepareProcess creates the stage's persistent process if one is due. No task may be running.
func (h *stageHistory) prepareProcess(runner *sandbox.Runner, call sandbox.Program) {
	if !h.process.IsAlive() && h.isDue() && !h.process.Create(runner, call, h.backOff) {
		h.backOff()
	}
}
