package shell

import (
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/job/sandbox/taskenv"
)

// Process is what a Checker knows of one process of a task.
type Process struct {
	parent *Process
	// isCommandShell is set for the main shell and its subshells, which check their own stages.
	isCommandShell bool
	// group holds the parent's children between two of its disabled or ignored records, and nextGroup this process's newest children.
	group, nextGroup *processGroup
	// lastChild is the newest of childCount children, or nil. childNumber counts from 1 among the parent's.
	lastChild               *Process
	childCount, childNumber int
	// stageChildCount counts the children since the last started record. Only those can belong to a tested stage.
	stageChildCount int

	hasEnded bool
	status   int
	// name is that of the last program that the process has executed. A failure also sets it for a mere fork.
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
	// testsInput is set if that failure may be the answer to a damaged input.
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
	p.stageChildCount++
	child.parent, child.group, child.childNumber, p.lastChild = p, p.nextGroup, p.childCount, child
}

func (p *Process) setStatus(status int) {
	relaysSearchStatus := p.lastChild != nil && p.lastChild.hasSearchStatus && (status == 1 || status == xargsStatus)
	p.hasEnded, p.status, p.hasSearchStatus = true, status, relaysSearchStatus || status == 1 && IsSearchProgram(p.name)
	if !isLauncher(p.name) {
		p.lastChild = nil
	}
}

// getLaunchedProcess returns the program that timeout or another launcher has run and failed with, or else p.
func (p *Process) getLaunchedProcess() *Process {
	if last := p.lastChild; last != nil && last.status == p.status && isLauncher(p.name) {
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
	last := p.lastChild
	// The stage may have been a builtin or a function, which is not forked if it is alone or under lastpipe.
	if p.stageChildCount < max(stageCount, 1) || last == nil || !last.hasEnded || last.status != status {
		return false
	}
	last.isTested = last.isTested || isDiscarded
	return last.test(isProgram)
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
// It holds after set +e, and if p has failed within a stage whose tested failure may come from that input.
func (p *Process) HasTestedFailure() bool {
	hasFailed := p.status != 0 && p.status != SIGPIPEStatus
	return p.isWithinStage(func(stage *Process) bool {
		// A reader that SIGPIPE has ended had no chance to report the damage.
		return stage.testsInput && hasFailed || stage.isTested && stage.status == SIGPIPEStatus && p.status != 0
	})
}

// CopiesInput reports whether p writes to its stdout only bytes that it has read, without interpreting them.
func (p *Process) CopiesInput() bool { return slices.Contains(copyingPrograms, p.name) }

// MayReadStdin is false for a program that leaves its stdin alone, or to the programs that it starts.
func (p *Process) MayReadStdin() bool {
	return !isLauncher(p.name) && !slices.Contains(shellPrograms, p.name) && !slices.Contains(nonReaders, p.name) && !slices.Contains(fileUtilities, p.name)
}

// IsDecompressor reports whether p is decoding a compressed format.
func (p *Process) IsDecompressor() bool { return p.decompressor != nil }

// HasFailedToDecode reports whether p has failed as a check of a file, or as a decompressor of compressed data.
func (p *Process) HasFailedToDecode() bool { return p.hasFailedCheck || p.mayHaveFoundDamage }

// OnlyChecksInput reports whether p has only checked a file and has failed.
func (p *Process) OnlyChecksInput() bool { return p.hasFailedCheck }

var (
	copyingPrograms = strings.Fields("cat dd head mbuffer pv tail tee")
	// fileUtilities act only on the files that their arguments name.
	fileUtilities = strings.Fields("mv ln rm rmdir chmod stat readlink realpath")
	// plainUtilities neither decompress nor check a file.
	plainUtilities = slices.Concat(nonReaders, predicates, copyingPrograms, fileUtilities, []string{"cut", "wc", "cp"})
)

func isPlainUtility(program string) bool { return slices.Contains(plainUtilities, program) }

// isLauncher reports whether program runs one other program, and ends with its status.
func isLauncher(program string) bool {
	return slices.Contains(programLaunchers, program) || program == "flock" || program == "setsid"
}
