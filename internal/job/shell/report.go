package shell

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"
	"syscall"
)

const (
	// ReportPath is the file in which the script records stages that did not pass. See Command.Judge.
	ReportPath = "/dev/shm/.mobula-failed-stage"
	// runMarkerPath and a shell's process ID name the file of addRunMarker.
	runMarkerPath = ReportPath + "-run-"

	// SignalStatusBase plus a signal's number is the status of a process that the signal ended.
	SignalStatusBase = 128
	sigpipeStatus    = SignalStatusBase + int(syscall.SIGPIPE)

	// endSite has no stages. It marks the record with which the main shell says that it reached its end with a non-zero status.
	endSite = 0
	// The other records that name no stage are about a background job that the command may kill. Their index is its process ID.
	// jobSite has the job's site for a status, and its stageKind for a name.
	jobSite = -1
	// jobEndSite is from a subshell that reached its end with a non-zero status, or from _mb_launch.
	jobEndSite = -2
	// jobStatusSite is from the process that reaped the job.
	jobStatusSite = -3
)

// searchPrograms exit 1 to report that nothing matched.
var searchPrograms = strings.Fields(`grep egrep fgrep zgrep zegrep zfgrep bzgrep bzegrep bzfgrep
	xzgrep xzegrep xzfgrep zstdgrep zstdegrep zstdfgrep rg`)

// StagePassed judges one stage by its status as bash reports it. _mb_judge in prelude.bash states the same rule.
func StagePassed(program string, status int) bool {
	return status == 0 || status == sigpipeStatus || status == 1 && slices.Contains(searchPrograms, path.Base(program))
}

// StageFailure identifies a stage that did not pass.
type StageFailure struct {
	Program    string
	Index      int
	StageCount int
	Status     int
	// HasDamagedInput is set for a decompressor or a library whose status a script may have hidden.
	HasDamagedInput bool
	// precedesAnd is that of the siteStage.
	precedesAnd bool
}

func (f StageFailure) String() string {
	if f.HasDamagedInput {
		return f.Program + " found its input truncated or corrupt"
	}
	if f.StageCount == 1 {
		return f.Program + " " + DescribeStatus(f.Status) + f.formatRemedy()
	}
	return fmt.Sprintf("%s (stage %d of %d) %s", f.Program, f.Index+1, f.StageCount, DescribeStatus(f.Status)) + f.formatRemedy()
}

// formatRemedy returns how to accept a status that may be no failure, or "".
func (f StageFailure) formatRemedy() string {
	switch {
	case f.Status == sigpipeStatus:
		return "; if that is harmless, write '{ PROGRAM || [ $? = 141 ]; }'"
	case f.Status == 1 && f.precedesAnd:
		return "; if that is an answer, write 'if A; then B; fi' for 'A && B'"
	}
	return ""
}

// DescribeStatus returns a predicate such as "exited with status 2".
func DescribeStatus(status int) string {
	const lastStandardSignal = 31
	if signal := status - SignalStatusBase; signal > 0 && signal <= lastStandardSignal {
		return fmt.Sprintf("exited with status %d (signal: %v)", status, syscall.Signal(signal))
	}
	return fmt.Sprintf("exited with status %d", status)
}

// site is a pipeline or a subshell of the command. Records refer to it by its index.
type site []siteStage

type siteStage struct {
	name string
	// start and end are offsets in the command.
	start, end uint
	// position is the index and the stage count in a pipeline that has another site, or zero.
	position [2]int
	// precedesAnd is set for a program on the left of && that may be a predicate, but is not known as one.
	precedesAnd bool
}

// FormatOrphanStatus returns the record that the runner appends to the report for a process that outlived its shell.
func FormatOrphanStatus(pid, status int) string {
	return fmt.Sprintf("%d %d %d\x00", jobStatusSite, pid, status)
}

// killableJob is what the report says of a background job.
type killableJob struct {
	siteIndex int
	kind      string
	hasEnded  bool
}

// hasPassed states the rule of _mb_reap.
func (j killableJob) hasPassed(status int) bool {
	return j.kind == "" || j.hasEnded && (status == 1 || j.kind != string(launchedStage)) ||
		status == 0 || status > SignalStatusBase && status < 200 || status == 1 && j.kind == string(searchStage)
}

// Judge returns the first stage that did not pass, or nil. report is the content of ReportPath, which the
// task controls, and status is bash's. For a bash that still runs, pass 0: a failure found then is final.
func (c *Command) Judge(report string, status int) *StageFailure {
	var first *StageFailure
	var firstStage siteStage
	endStatus, jobs := 0, map[int]killableJob{}
	for record := range strings.SplitSeq(report, "\x00") {
		var siteIndex int
		var failure StageFailure
		if _, err := fmt.Sscan(record, &siteIndex, &failure.Index, &failure.Status); err != nil {
			continue
		}
		var name string
		if fields := strings.SplitN(record, " ", 4); len(fields) == 4 {
			name = fields[3]
		}
		switch job := jobs[failure.Index]; siteIndex {
		case endSite:
			endStatus = failure.Status
		case jobSite:
			jobs[failure.Index] = killableJob{siteIndex: failure.Status, kind: name, hasEnded: job.hasEnded}
		case jobEndSite:
			jobs[failure.Index] = killableJob{hasEnded: true}
		case jobStatusSite:
			if delete(jobs, failure.Index); !job.hasPassed(failure.Status) {
				siteIndex, failure.Index = job.siteIndex, 0
			}
		}
		if siteIndex < 0 || siteIndex >= len(c.sites) || failure.Index < 0 || failure.Index >= len(c.sites[siteIndex]) {
			continue
		}
		stages := c.sites[siteIndex]
		stage := stages[failure.Index]
		// A pipeline is judged after the shell code in its later stages, which may have failed on this stage's output.
		if first != nil && (firstStage.start < stage.end || firstStage.end > stages[len(stages)-1].end) {
			continue
		}
		if failure.Program, failure.StageCount = cmp.Or(name, stage.name), len(stages); stage.position[1] > 0 {
			failure.Index, failure.StageCount = stage.position[0], stage.position[1]
		}
		failure.precedesAnd = stage.precedesAnd
		first, firstStage = &failure, stage
	}
	if first == nil && status != 0 && status != endStatus {
		return &StageFailure{Program: "command", StageCount: 1, Status: status}
	}
	return first
}
