package cli

import (
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/spf13/pflag"

	"github.com/mobula-store/mobula/api"
)

// limitFlags are the flags of a job's limits. Each has a counterpart for one phase.
var limitFlags = []struct {
	name, usage, placeholder string
	parse                    func(limits *api.Limits, text string) error
}{
	{"cpu", "give each task `N` cores, such as 0.1 or 4 (default 1)", "N", parseCPU},
	{"memory", "limit each task's memory to `SIZE` (default 1GiB)", "SIZE", func(limits *api.Limits, text string) error {
		return newSizeParser(&limits.MemoryBytes)(text)
	}},
	{"disk", "limit each task's scratch space to `SIZE` (default 8GiB)", "SIZE", func(limits *api.Limits, text string) error {
		return newSizeParser(&limits.DiskBytes)(text)
	}},
	{"timeout", "limit each task's run time to `DURATION` (default 24h)", "DURATION", parseTimeout},
}

func parseCPU(limits *api.Limits, text string) (err error) {
	if limits.CPU, err = strconv.ParseFloat(text, 64); err != nil || !(limits.CPU > 0) || math.IsInf(limits.CPU, 0) {
		return errors.New("expected a positive number")
	}
	return nil
}

func parseTimeout(limits *api.Limits, text string) error {
	duration, err := api.ParseDuration(text)
	if err != nil || duration <= 0 {
		return errors.New("expected a positive duration such as 90s, 30m, 12h or 2d")
	}
	limits.TimeoutSeconds = duration.Seconds()
	return nil
}

func addLimitFlags(flags *pflag.FlagSet, limits *api.Limits) {
	for _, limit := range limitFlags {
		flags.Func(limit.name, limit.usage, func(text string) error { return limit.parse(limits, text) })
	}
}

// addMaximumFlags adds the flags that submissions and retries share.
func addMaximumFlags(flags *pflag.FlagSet, maxTaskCount *int, maxMemoryBytes *int64) {
	flags.Func("max-memory", "run a task that exceeds its memory again with twice as much, up to `SIZE`",
		newSizeParser(maxMemoryBytes))
	flags.Func("max-tasks", "run at most `N` of the job's tasks at once", func(text string) (err error) {
		*maxTaskCount, err = parseCount(text)
		return err
	})
}

// addPhaseSettingFlags adds the flags that apply to the last phase that spec has when they are parsed.
func addPhaseSettingFlags(flags *pflag.FlagSet, spec *api.JobSpec) {
	addFlag := func(name, placeholder string, parse func(*api.Phase, string) error) {
		lastPhaseCount := 0
		usage := fmt.Sprintf("replace --%s with `%s` in the preceding phase", name, placeholder)
		flags.Func("phase-"+name, usage, func(text string) error {
			switch len(spec.Phases) {
			case 0:
				return errors.New("it has to follow the phase that it applies to")
			case lastPhaseCount:
				return errors.New("the preceding phase already has it")
			}
			lastPhaseCount = len(spec.Phases)
			return parse(&spec.Phases[lastPhaseCount-1], text)
		})
		markRepeatable(flags, "phase-"+name)
	}
	for _, limit := range limitFlags {
		addFlag(limit.name, limit.placeholder, func(phase *api.Phase, text string) error { return limit.parse(&phase.Limits, text) })
	}
	addFlag("image", "IMAGE", func(phase *api.Phase, text string) error { return newTextParser(&phase.Image)(text) })
}

// newTextParser rejects empty text, so that an unset variable does not select the default.
func newTextParser(value *string) func(string) error {
	return func(text string) error {
		if *value = text; text == "" {
			return errors.New("the value is empty")
		}
		return nil
	}
}
