package shell

import (
	"slices"

	"github.com/mobula-store/mobula/internal/job/sandbox/taskenv"
)

// Process is what a Checker knows of one process of a task.
type Process struct {
	parent *Process
	// isCommandShell is set for the main shell and its subshells, which check their own stages.
	isCommandShell bool
	// group holds the parent's children between two of its disabled or ignored records, and nextGroup this process's newest children.
	group, nextGroup *processGroup
	// recentChildren are the last of childCount children. childNumber counts from 1 among the parent's.
	recentChildren          []*Process
	childCount, childNumber int

	hasEnded bool
	status   int
	// name is known only if status is not 0.
	name string
	// hasSearchStatus is set if status only passes on that a grep has found no match.
	hasSearchStatus bool
	// decompressor is set while the process runs one.
	decompressor *decompressorCall
	// mayHaveFoundDamage is set for a decompressor that has failed on compressed data.
	mayHaveFoundDamage bool
	// lastSIGPIPE is that of the last child that has ended with the status of SIGPIPE.
	lastSIGPIPE *sigpipeExit

	// stage is set for a killable job and for a stage without a shell. jobKind and isCompleted are those of a job's records.
	stage       *StageFailure
	jobKind     stageKind
	isCompleted bool

	// isTested is set if the command tests this stage's failure.
	isTested bool
	// testsInput is set if that failure, or the failure of a later stage, may be the answer to a damaged input.
	testsInput bool
	// hasFailedCheck is set if the process has only checked a file, and has failed.
	hasFailedCheck bool
}

type processGroup struct{ isIgnored bool }

func (p *Process) addChild(child *Process) {
	if p.nextGroup == nil {
		p.nextGroup = &processGroup{}
	}
	p.childCount++
	child.parent, child.group, child.childNumber = p, p.nextGroup, p.childCount
	if len(p.recentChildren) == maxRecentChildren {
		p.recentChildren = slices.Delete(p.recentChildren, 0, 1)
	}
	p.recentChildren = append(p.recentChildren, child)
}

// getLastChild returns nil for a process without children.
func (p *Process) getLastChild() *Process {
	if len(p.recentChildren) == 0 {
		return nil
	}
	return p.recentChildren[len(p.recentChildren)-1]
}

func (p *Process) setStatus(status int) {
	last := p.getLastChild()
	relaysSearchStatus := last != nil && last.hasSearchStatus && (status == 1 || status == xargsStatus)
	p.hasEnded, p.status, p.hasSearchStatus = true, status, relaysSearchStatus || status == 1 && IsSearchProgram(p.name)
	if p.recentChildren = nil; last != nil && isLauncher(p.name) {
		p.recentChildren = []*Process{last}
	}
}

// getLaunchedProcess returns the program that timeout or another launcher has run and failed with, or else p.
func (p *Process) getLaunchedProcess() *Process {
	if last := p.getLastChild(); last != nil && last.status == p.status && isLauncher(p.name) {
		return last.getLaunchedProcess()
	}
	return p
}

func (p *Process) getStageFailure() *StageFailure {
	failure := *p.stage
	failure.Status = p.status
	return &failure
}

// testLastStage takes a tested or discarded record of the shell p, and returns the result of test.
func (p *Process) testLastStage(stageCount, status int, isProgram, isDiscarded bool) bool {
	last := p.getLastChild()
	// The stage may have been a builtin or a function.
	if last == nil || !last.hasEnded || last.status != status {
		return false
	}
	last.isTested = last.isTested || isDiscarded
	if !last.test(isProgram) {
		return false
	}
	for _, stage := range p.recentChildren[len(p.recentChildren)-min(max(stageCount, 1), len(p.recentChildren)):] {
		stage.testsInput = true
	}
	return true
}

// test notes that the command tests the status of p. It reports whether that may be the answer to a damaged input.
func (p *Process) test(isProgram bool) bool {
	if p.status == 0 || p.hasSearchStatus {
		return false
	}
	p.isTested = true
	switch program := p.getLaunchedProcess(); {
	case program.mayHaveFoundDamage, program.hasFailedCheck:
		p.testsInput = true
	case p.status == timeoutStatus || p.status >= CannotExecuteStatus && p.status <= taskenv.SignalStatusBase || p.status == SIGPIPEStatus:
	case isProgram && !IsDecompressor(program.name) && !IsSearchProgram(program.name):
		p.testsInput = !isPlainUtility(program.name)
	}
	return p.testsInput
}

// reportsFailureOf reports whether the status of the stage p tells of the failure of a descendant. Status 1 of a script may be any predicate's answer.
func (p *Process) reportsFailureOf(descendant *Process) bool {
	for ancestor := descendant; ancestor != p; ancestor = ancestor.parent {
		if IsSearchProgram(ancestor.parent.name) {
			return false
		}
	}
	return p.status != 0 && p.getLaunchedProcess() == descendant || p.status > 1 && p.status != timeoutStatus && p.status != xargsStatus
}

// isWithinStage reports whether p has run after set +e, or within a process for which matches holds. It looks no further than the nearest shell of the command.
func (p *Process) isWithinStage(matches func(*Process) bool) bool {
	for stage := p; stage != nil && (stage == p || !stage.isCommandShell); stage = stage.parent {
		if stage.group != nil && stage.group.isIgnored || matches(stage) {
			return true
		}
	}
	return false
}

// HasTestedFailure reports whether the command keeps its outcome if p has read a damaged input. Call it after Checker.Finish.
// It holds after set +e, and within a pipeline whose tested failure may come from that input.
func (p *Process) HasTestedFailure() bool {
	return p.isWithinStage(func(stage *Process) bool {
		// A reader that SIGPIPE has ended had no chance to report the damage.
		return stage.testsInput || stage.isTested && stage.status == SIGPIPEStatus
	})
}

// IsDecompressor reports whether p is decoding a compressed format.
func (p *Process) IsDecompressor() bool { return p.decompressor != nil }

// HasFailedToDecode reports whether p has failed as a check of a file, or as a decompressor of compressed data.
func (p *Process) HasFailedToDecode() bool { return p.hasFailedCheck || p.mayHaveFoundDamage }

// OnlyChecksInput reports whether p has only checked a file and has failed.
func (p *Process) OnlyChecksInput() bool { return p.hasFailedCheck }

// plainUtilities neither decompress nor check a file.
var plainUtilities = slices.Concat(nonReaders, predicates,
	[]string{"cat", "head", "tail", "cut", "wc", "cp", "mv", "ln", "rm", "rmdir", "chmod", "stat", "readlink", "realpath"})

func isPlainUtility(program string) bool { return slices.Contains(plainUtilities, program) }

// isLauncher reports whether program runs one other program, and ends with its status.
func isLauncher(program string) bool {
	return slices.Contains(programLaunchers, program) || program == "flock" || program == "setsid"
}
