package sandbox

import (
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/mobula-store/mobula/internal/job/shell"
)

const (
	// A shortcut is tried after a run without it that took less than maxShortRunCPUTime.
	maxShortRunCPUTime = 100 * time.Millisecond
	// Each failure within minShortcutUseCount uses multiplies the number of such runs by shortcutBackoffFactor.
	minShortcutUseCount   = 16
	shortcutBackoffFactor = 8
)

// shortcutPolicy decides when to try a persistent process or the interpreter. Either may fail, which costs a rerun.
type shortcutPolicy struct {
	// Both counts start again at each failure.
	shortRunCount, useCount int
	backoff                 int
}

func (p *shortcutPolicy) isDue() bool { return p.shortRunCount > p.backoff }

func (p *shortcutPolicy) recordPlainRun(cpuTime time.Duration) {
	if cpuTime < maxShortRunCPUTime {
		p.shortRunCount++
	}
}

func (p *shortcutPolicy) backOff() {
	backoff := shortcutBackoffFactor * max(p.backoff, 1)
	if p.useCount >= minShortcutUseCount {
		backoff = 0
	}
	*p = shortcutPolicy{backoff: backoff}
}

// taskDirectories hold or lead to the files of a job or a task.
var taskDirectories = []string{workPath, outputPath, inputPath, inputRootPath, temporaryPath, "/var/tmp", "/dev", "/proc"}

// isNodePath reports whether path names a file that the node has installed, and that no task can change.
func isNodePath(path string) bool {
	return filepath.IsAbs(path) && filepath.Clean(path) == path &&
		!slices.ContainsFunc(taskDirectories, func(directory string) bool { return strings.HasPrefix(path+"/", directory+"/") })
}

// interpreterHost implements shell.Host.
type interpreterHost struct {
	*execution
	err error
}

// interpretCommand runs the command without bash. Unless that succeeds, bash runs it again and decides.
func (e *execution) interpretCommand(standard shell.Channels) error {
	plan, host := e.planner.current, &interpreterHost{execution: e}
	e.isProvisional, e.isInterpreted = true, true
	if plan.interpretation.useCount++; !plan.command.Interpret(e.variables, standard, host) {
		e.needsRerun = true
		plan.interpretation.backOff()
	}
	return host.err
}

func (h *interpreterHost) RunPipeline(pipeline []shell.Stage, isStrict bool) (statuses []int, ok bool) {
	// The planner caches what it finds, and an earlier statement may have created or replaced any other program.
	for _, stage := range pipeline {
		locations := stage.Arguments[:1]
		if !strings.Contains(locations[0], "/") {
			locations = strings.Split(h.planner.searchPath, ":")
		}
		if slices.ContainsFunc(locations, func(path string) bool { return !isNodePath(path) }) {
			return nil, false
		}
	}
	stages := h.planner.planStages(pipeline, h.variables.InputFile)
	if stages == nil {
		return nil, false
	}
	h.err = h.runStages(stages, isStrict)
	for _, child := range h.processes {
		statuses = append(statuses, child.status)
	}
	return statuses, h.err == nil && !h.needsRerun && h.limitFailure == nil
}

func (h *interpreterHost) GetOutput() *[]byte { return &h.stdout }

func (h *interpreterHost) HasEnvironmentVariable(name string) bool {
	return slices.ContainsFunc(h.planner.environment, func(entry *byte) bool { return strings.HasPrefix(viewCString(entry), name+"=") })
}
