package shell

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/mobula-store/mobula/internal/job/sandbox/taskenv"

	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/job/sandbox/trace"
)

const (
	// mainSite has no stages. It stands for the main shell, and for a job that the command may kill.
	mainSite = 0

	// maxFindings bounds the findings that the command has not tested yet. One more fails the task.
	maxFindings = 1 << 14

	// timeoutStatus is that of timeout, and xargsStatus that of xargs after any failure of its program.
	timeoutStatus, xargsStatus = 124, 123
)

// crashSignals include those of the resource limits, which a task may inherit from its node.
var crashSignals = []unix.Signal{unix.SIGSEGV, unix.SIGBUS, unix.SIGABRT, unix.SIGILL, unix.SIGFPE, unix.SIGXFSZ, unix.SIGXCPU}

// refusalSignal ends a program that the sandbox does not run. No test excuses it, because the command would take another branch than elsewhere.
const refusalSignal = unix.SIGSYS

// Checker decides whether one run of a command has succeeded. It implements trace.Observer.
// The caller must add all records that have been written before it passes on an event.
type Checker struct {
	// AllowsDamagedInputs turns off the rule on decompressors.
	AllowsDamagedInputs bool

	command *Command
	// processes are those that have not ended, and jobs the killable ones that have not ended with status 0.
	processes, jobs map[int]*Process
	// root stands for the caller, whose children are bash or the stages of a pipeline.
	root     *Process
	findings []finding

	// failure is the first stage that the script has reported, and failedStage its position in the command.
	failure     *StageFailure
	failedStage siteStage
	// finalStatus is that with which the main shell has reached its end.
	finalStatus      int
	hasTestedFailure bool
}

type findingKind int

const (
	crashFinding findingKind = iota
	damageFinding
	jobFinding
	// A stoppedFinding is a stage with the status of SIGPIPE that may be an incomplete script.
	stoppedFinding
)

// finding is an observation that fails the task unless the command accepts it.
type finding struct {
	kind    findingKind
	process *Process
	// failure is nil for a stoppedFinding until the script reports that it checks the stage.
	failure *StageFailure
	// output is that of a stoppedFinding. Its reader may still stop by itself until deadline.
	output   *trace.Output
	deadline time.Time
	// files, if there are any, decide whether a damageFinding holds.
	files []sourceFile
}

// NewChecker returns a checker for one run of command.
func NewChecker(command *Command) *Checker {
	return &Checker{command: command, processes: map[int]*Process{}, jobs: map[int]*Process{}, root: &Process{isCommandShell: true}}
}

// AddShell adds the bash that runs Command.BashArguments.
func (c *Checker) AddShell(pid int) {
	c.processes[pid] = &Process{parent: c.root, isCommandShell: true}
}

// AddStage adds a program that runs without a shell, as stage index of stageCount.
func (c *Checker) AddStage(pid int, name string, index, stageCount int) {
	c.processes[pid] = &Process{parent: c.root, stage: &StageFailure{Program: name, Index: index, StageCount: stageCount}}
}

// GetProcess returns a process that has not ended, or nil. The result stays valid after its end.
func (c *Checker) GetProcess(pid int) *Process { return c.processes[pid] }

// HasTestedFailure reports whether Process.HasTestedFailure holds for any process.
func (c *Checker) HasTestedFailure() bool { return c.hasTestedFailure }

// AddFork implements trace.Observer.
func (c *Checker) AddFork(parentPID, pid int) {
	child := &Process{parent: c.root}
	if parent := c.processes[parentPID]; parent != nil {
		parent.addChild(child)
	}
	c.processes[pid] = child
}

// InspectStart implements trace.Observer.
func (c *Checker) InspectStart(pid int, starting trace.Process) {
	if process := c.processes[pid]; process != nil {
		process.decompressor.close()
		process.name = starting.ReadName()
		process.decompressor = newDecompressorCall(process.name, starting)
	}
}

// InspectFailure implements trace.Observer.
func (c *Checker) InspectFailure(pid int, exiting trace.Process, status unix.WaitStatus) {
	process := c.processes[pid]
	if process == nil || process.isCommandShell {
		return
	}
	process.name, process.status = exiting.ReadName(), taskenv.GetStatus(status)
	if process.status == SIGPIPEStatus {
		c.inspectSIGPIPE(process, exiting, status.Signaled())
	} else if status.Exited() {
		c.inspectReader(process, exiting)
	}
}

// AddExit implements trace.Observer.
func (c *Checker) AddExit(pid int, status unix.WaitStatus) {
	process := c.processes[pid]
	if process == nil {
		return
	}
	delete(c.processes, pid)
	process.decompressor.close()
	process.decompressor = nil
	process.setStatus(taskenv.GetStatus(status))
	if isRefused := status.Signal() == refusalSignal; isRefused || slices.Contains(crashSignals, status.Signal()) {
		failure := &StageFailure{Program: cmp.Or(process.name, "bash"), StageCount: 1, Status: process.status, HasCrashed: true}
		if isRefused {
			c.failure = cmp.Or(c.failure, failure)
		} else {
			c.addFinding(finding{kind: crashFinding, process: process, failure: failure})
		}
	}
	if c.jobs[pid] == process {
		c.checkJob(pid, process)
	}
	c.removeAcceptedFindings()
}

func (c *Checker) addFinding(found finding) {
	if found.kind == jobFinding && len(c.findings) < maxFindings {
		// A stage's own status is reported before what was found within it.
		c.findings = slices.Insert(c.findings, 0, found)
	} else if len(c.findings) < maxFindings {
		c.findings = append(c.findings, found)
	} else if found.close(); c.failure == nil {
		c.failure = cmp.Or(found.failure, &StageFailure{Program: found.process.name, StageCount: 1, Status: found.process.status})
	}
}

// checkJob takes a killable job that has ended. The command may have killed it, so every signal passes here.
func (c *Checker) checkJob(pid int, job *Process) {
	const lastSignalStatus = 192
	switch status := job.status; {
	case status == 0:
		delete(c.jobs, pid)
	case status > taskenv.SignalStatusBase && status <= lastSignalStatus:
		c.setStoppedStage(func(process *Process) *StageFailure {
			if process == job {
				return job.getStageFailure()
			}
			return nil
		})
	case job.jobKind == subshellStage && job.isCompleted:
	case status == 1 && (job.jobKind == searchStage || job.isCompleted):
	default:
		c.addFinding(finding{kind: jobFinding, process: job, failure: job.getStageFailure()})
	}
}

// AddRecord takes a record from taskenv.ReportPath, which the task controls. It has the form KIND PID SITE INDEX STATUS NAME, where PID is the writer's:
//
//	failed     the stage INDEX of SITE has not passed
//	refused    the writer replaces the program NAME, and may have inherited an ignored or blocked refusalSignal
//	finished   the main shell has reached its end, so its STATUS has been checked
//	entered    the writer is a subshell of the command
//	started    the writer is about to run a pipeline for which it may write tested or discarded
//	tested     the command tests STATUS, that of the last of INDEX stages, whose stageKind is NAME
//	discarded  the same for the left side of || true, also with status 0
//	sigpipe    a stage of SITE has the status of SIGPIPE
//	disabled   the writer is about to run set +e
//	ignored    set +e has held for the writer's children since its last disabled or ignored record
//	job        the process INDEX is a killable job at SITE, whose stageKind is NAME
//	completed  the writer is such a job, and has reached its end or _mb_launch
//	waited     the command tests the status of the job INDEX, or for 0 ignores those of all the writer's jobs
func (c *Checker) AddRecord(record string) {
	var kind string
	var pid, siteIndex, index, status int
	_, err := fmt.Sscan(record, &kind, &pid, &siteIndex, &index, &status)
	fields, writer := strings.SplitN(record, " ", 6), c.processes[pid]
	if err != nil || len(fields) < 6 || siteIndex < 0 || siteIndex >= len(c.command.sites) {
		return
	}
	if writer == nil {
		writer = &Process{}
	}
	switch name, stages := fields[5], c.command.sites[siteIndex]; kind {
	case "failed":
		c.addFailedStage(stages, index, status, name)
	case "refused":
		c.failure = cmp.Or(c.failure, &StageFailure{Program: name, StageCount: 1, Status: taskenv.SignalStatusBase + int(refusalSignal), HasCrashed: true})
	case "finished":
		c.finalStatus = status
	case "entered":
		writer.isCommandShell = true
	case "started":
		writer.stageChildCount = 0
	case "tested", "discarded":
		c.hasTestedFailure = writer.testLastStage(index, status, name == string(programStage), kind == "discarded") || c.hasTestedFailure
	case "sigpipe":
		c.setStoppedStage(func(process *Process) *StageFailure {
			if process.parent != writer || process.jobKind != 0 || len(stages) == 0 {
				return nil
			}
			return stages.newFailure(max(0, len(stages)-1-writer.childCount+process.childNumber), SIGPIPEStatus, "")
		})
	case "disabled":
		writer.nextGroup = nil
	case "ignored":
		if writer.nextGroup != nil {
			writer.nextGroup.isIgnored, writer.nextGroup, c.hasTestedFailure = true, nil, true
		}
	case "job":
		c.addJob(index, writer.lastChild, stages, name)
	case "completed":
		writer.isCompleted = true
	case "waited":
		c.testJobs(writer, index)
	}
	c.removeAcceptedFindings()
}

func (c *Checker) addFailedStage(stages site, index, status int, name string) {
	if index < 0 || index >= len(stages) {
		return
	}
	// A pipeline is checked after the shell code in its later stages, which may have failed on this stage's output.
	isInLaterStage := c.failedStage.start >= stages[index].end && c.failedStage.end <= stages[len(stages)-1].end
	if c.failure == nil || isInLaterStage {
		c.failure, c.failedStage = stages.newFailure(index, status, name), stages[index]
	}
}

func (c *Checker) addJob(pid int, job *Process, stages site, kind string) {
	if job == nil || len(stages) == 0 || len(kind) != 1 {
		return
	}
	job.stage, job.jobKind, c.jobs[pid] = stages.newFailure(0, 0, ""), stageKind(kind[0]), job
	if job.hasEnded {
		c.checkJob(pid, job)
	}
}

// testJobs takes the writer and the INDEX of a waited record.
func (c *Checker) testJobs(shell *Process, pid int) {
	if job := c.jobs[pid]; job != nil && (job.jobKind != searchStage && job.jobKind != launchedStage || job.status == timeoutStatus) {
		c.hasTestedFailure = job.test(job.jobKind == programStage) || c.hasTestedFailure
	}
	for jobPID, job := range c.jobs {
		if pid == 0 && job.parent == shell {
			job.group, c.hasTestedFailure = &processGroup{isIgnored: true}, true
			delete(c.jobs, jobPID)
		}
	}
}

// setStoppedStage gives each stoppedFinding that has no failure yet the result of getFailure.
func (c *Checker) setStoppedStage(getFailure func(*Process) *StageFailure) {
	for index := range c.findings {
		if found := &c.findings[index]; found.failure == nil {
			found.failure = getFailure(found.process)
		}
	}
}

func (c *Checker) removeAcceptedFindings() {
	c.findings = slices.DeleteFunc(c.findings, func(found finding) bool {
		isAccepted := found.isAccepted()
		if isAccepted || found.output != nil && time.Now().After(found.deadline) {
			found.close()
		}
		return isAccepted
	})
}

func (f finding) close() {
	if f.output != nil {
		f.output.Close()
	}
	for _, source := range f.files {
		source.file.Close()
	}
}

// isAccepted reports whether the command tests or ignores the stage within which the finding's process has run.
func (f finding) isAccepted() bool {
	switch {
	case f.output != nil && f.output.IsBroken():
		return true
	case f.kind == damageFinding:
		return f.process.isWithinStage(func(stage *Process) bool { return stage.isTested && stage.reportsFailureOf(f.process) })
	}
	return f.process.isWithinStage(func(stage *Process) bool { return stage.isTested })
}

// Poll returns a failure that is already final, or nil. Call it at short intervals while the command runs.
func (c *Checker) Poll() *StageFailure {
	c.removeAcceptedFindings()
	return c.failure
}

// Finish returns why the command has failed, or nil. All its processes have ended, and status is that of bash, or 0 without one.
// A decompressor's file that has not been decoded by deadline counts as damaged.
func (c *Checker) Finish(deadline time.Time, status int) *StageFailure {
	c.removeAcceptedFindings()
	failure := c.failure
	for _, found := range c.findings {
		mayBeDamaged := func(source sourceFile) bool { return source.mayBeDamaged(deadline) }
		if failure == nil && (len(found.files) == 0 || slices.ContainsFunc(found.files, mayBeDamaged)) {
			failure = found.failure
		}
		found.close()
	}
	if failure == nil && status != 0 && status != c.finalStatus {
		return &StageFailure{Program: "command", StageCount: 1, Status: status}
	}
	return failure
}
