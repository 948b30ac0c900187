package shell

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/mobula-store/mobula/internal/job/sandbox/taskenv"
)

const (
	// SIGPIPEStatus passes for any stage but a script.
	SIGPIPEStatus = taskenv.SignalStatusBase + int(syscall.SIGPIPE)
	// CannotExecuteStatus is the lowest of a program for which bash has its own message.
	CannotExecuteStatus = 126
)

// searchPrograms exit 1 to report that nothing matched.
var searchPrograms = strings.Fields(`grep egrep fgrep zgrep zegrep zfgrep bzgrep bzegrep bzfgrep
	xzgrep xzegrep xzfgrep zstdgrep zstdegrep zstdfgrep rg`)

// StagePassed checks one stage by its status as bash reports it. _mb_check in prelude.bash states the same rule.
func StagePassed(program string, status int) bool {
	return status == 0 || status == SIGPIPEStatus || status == 1 && IsSearchProgram(program)
}

// IsSearchProgram reports whether program is a grep, which exits 1 if nothing matches.
func IsSearchProgram(program string) bool { return slices.Contains(searchPrograms, path.Base(program)) }

// StageFailure identifies a stage that did not pass.
type StageFailure struct {
	Program    string
	Index      int
	StageCount int
	Status     int
	// HasDamagedInput is set for a decompressor whose status a script may have hidden.
	HasDamagedInput bool
	// HasCrashed is set for a process at any depth that one of crashSignals has ended.
	HasCrashed bool
	// precedesAnd is that of the siteStage.
	precedesAnd bool
}

func (f StageFailure) String() string {
	if f.HasDamagedInput {
		return f.Program + " found its input truncated or corrupt"
	}
	if f.HasCrashed {
		return fmt.Sprintf("%s crashed (signal: %v)", f.Program, syscall.Signal(f.Status-taskenv.SignalStatusBase))
	}
	if f.StageCount == 1 {
		return f.Program + " " + DescribeStatus(f.Status) + f.formatRemedy()
	}
	return fmt.Sprintf("%s (stage %d of %d) %s", f.Program, f.Index+1, f.StageCount, DescribeStatus(f.Status)) + f.formatRemedy()
}

// formatRemedy returns how to accept a status that may be no failure, or "".
func (f StageFailure) formatRemedy() string {
	switch {
	case f.Status == SIGPIPEStatus:
		return "; if that is harmless, write '{ PROGRAM || [ $? = 141 ]; }'"
	case f.Status == 1 && f.precedesAnd:
		return "; if that is an answer, write 'if A; then B; fi' for 'A && B'"
	}
	return ""
}

// DescribeStatus returns a predicate such as "exited with status 2".
func DescribeStatus(status int) string {
	const lastStandardSignal = 31
	if signal := status - taskenv.SignalStatusBase; signal > 0 && signal <= lastStandardSignal {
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

// newFailure returns the failure of the stage with this index. name, unless it is empty, is the program that bash has run there.
func (s site) newFailure(index, status int, name string) *StageFailure {
	stage := s[index]
	failure := &StageFailure{Program: cmp.Or(name, stage.name), Index: index, StageCount: len(s), Status: status, precedesAnd: stage.precedesAnd}
	if stage.position[1] > 0 {
		failure.Index, failure.StageCount = stage.position[0], stage.position[1]
	}
	return failure
}
