package cli

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
)

// jobFlags are the flags of run and job submit. Local assets and input lists are resolved into spec later.
type jobFlags struct {
	spec       api.JobSpec
	assets     *[]string
	inputLists []string
	token      string
	dryRun     bool
	asJSON     *bool
}

func addJobFlags(command *cobra.Command) *jobFlags {
	f := &jobFlags{}
	flags := command.Flags()
	flags.SortFlags = false
	// Function flags run in command-line order, which is the order of the phases.
	flags.Func("map", "add a phase that runs `CMD` on each input", func(text string) error { return f.addPhase(api.Map, text) })
	flags.Func("reduce", "add a phase that runs `CMD` on the previous phase's outputs, concatenated", func(text string) error { return f.addPhase(api.Reduce, text) })
	flags.Func("reducers", "run the preceding --reduce as `N` tasks, partitioned by each line's text before the first tab", f.setReducerCount)
	markRepeatable(flags, "map", "reduce", "reducers")
	flags.Func("join", "`MODE` bytes gives a single reducer its pieces exactly; text, the default, adds a newline to text that lacks its last one", f.setJoinMode)
	flags.StringArrayVar(&f.inputLists, "inputs-from", nil, "read one literal object URL per line from `FILE`, or from stdin for -")
	flags.StringVar(&f.spec.Output, "output", "", "store final outputs under `s3://BUCKET/PREFIX/`JOB_ID/ (default: your own bucket)")
	flags.StringVar(&f.spec.OutputSuffix, "output-suffix", "", "append `SUFFIX` to each output's name")
	f.assets = addSandboxFlags(command, &f.spec.Init, &f.spec.Sidecars, &f.spec.Limits)
	flags.BoolVar(&f.spec.AllowPartial, "allow-partial", false, "run reduce phases even though some inputs failed")
	flags.BoolVar(&f.dryRun, "dry-run", false, "print the input count, bytes and missing objects, and run nothing")
	flags.StringVar(&f.token, "token", "", "idempotency `TOKEN`: submissions with the same one start one job")
	f.asJSON = flags.Bool("json", false, "print the dry run or the job ID as JSON")
	command.Args = func(_ *cobra.Command, inputs []string) error { return f.validate(inputs) }
	command.ValidArgsFunction = completeURL
	return f
}

func (f *jobFlags) addPhase(phaseType api.PhaseType, command string) error {
	if strings.TrimSpace(command) == "" {
		return errors.New("the command is empty")
	}
	f.spec.Phases = append(f.spec.Phases, api.Phase{Type: phaseType, Command: command})
	return nil
}

func (f *jobFlags) setReducerCount(text string) error {
	count, err := strconv.Atoi(text)
	if err != nil || count < 1 {
		return errors.New("expected a positive integer")
	}
	for index, phase := range slices.Backward(f.spec.Phases) {
		if phase.Type != api.Reduce {
			continue
		}
		if phase.ReducerCount != 0 {
			return errors.New("the preceding --reduce already has --reducers")
		}
		f.spec.Phases[index].ReducerCount = count
		return nil
	}
	return errors.New("it has to follow a --reduce")
}

func (f *jobFlags) setJoinMode(text string) error {
	if f.spec.Join = api.JoinMode(text); f.spec.Join != api.JoinText && f.spec.Join != api.JoinBytes {
		return errors.New("expected text or bytes")
	}
	return nil
}

func (f *jobFlags) validate(inputs []string) error {
	if len(f.spec.Phases) == 0 && !f.dryRun {
		return usageErrorf("a job needs --map or --reduce")
	}
	if len(inputs) == 0 && len(f.inputLists) == 0 {
		return usageErrorf("a job needs an INPUT or --inputs-from")
	}
	for _, input := range inputs {
		if _, err := parseURL(input); err != nil {
			return usageErrorf("input %w; upload local files first with 'mobula cp'", err)
		}
	}
	if f.spec.Output != "" {
		output, err := parseURL(f.spec.Output)
		if err != nil {
			return usageErrorf("--output %w", err)
		}
		f.spec.Output = output.asPrefix().String()
	}
	return nil
}

// addSandboxFlags adds the flags that jobs and shells share, and returns the values of --asset.
func addSandboxFlags(command *cobra.Command, init *string, sidecars *[]string, limits *api.Limits) *[]string {
	flags := command.Flags()
	assets := flags.StringArray("asset", nil, "present `PATH_OR_URL` read-only in the working directory under its base name")
	flags.StringVar(init, "init", "", "run `CMD` once on each node; every task sees the files that it leaves")
	flags.StringArrayVar(sidecars, "sidecar", nil, "also present KEY+`SUFFIX`, or for OLD=NEW the key with its suffix replaced")
	addLimitFlags(command, limits)
	return assets
}

func addLimitFlags(command *cobra.Command, limits *api.Limits) {
	flags := command.Flags()
	flags.Func("cpu", "give each task `N` cores, such as 0.1 or 4 (default 1)", func(text string) (err error) {
		if limits.CPU, err = strconv.ParseFloat(text, 64); err != nil || !(limits.CPU > 0) || math.IsInf(limits.CPU, 0) {
			return errors.New("expected a positive number")
		}
		return nil
	})
	flags.Func("memory", "limit each task's memory to `SIZE` (default 1GiB)", newSizeParser(&limits.MemoryBytes))
	flags.Func("disk", "limit each task's scratch space to `SIZE` (default 8GiB)", newSizeParser(&limits.DiskBytes))
	flags.Func("timeout", "limit each task's run time to `DURATION` (default 24h)", func(text string) error {
		duration, err := parseDuration(text)
		if err != nil || duration <= 0 {
			return errors.New("expected a positive duration such as 90s, 30m, 12h or 2d")
		}
		limits.TimeoutSeconds = duration.Seconds()
		return nil
	})
}

// parseDuration is time.ParseDuration that also accepts a whole number of 24-hour days, such as 2d.
func parseDuration(text string) (time.Duration, error) {
	if number, ok := strings.CutSuffix(text, "d"); ok {
		dayCount, err := strconv.ParseUint(number, 10, 16)
		return time.Duration(dayCount) * 24 * time.Hour, err
	}
	return time.ParseDuration(text)
}

func newSizeParser(byteCount *int64) func(string) error {
	return func(text string) error {
		size, err := humanize.ParseBytes(text)
		// ParseBytes drops commas, so it would read "1,5GiB" as 15 GiB.
		if err != nil || size == 0 || size > math.MaxInt64 || strings.Contains(text, ",") {
			return errors.New("expected a positive size such as 512MiB or 1.5GiB")
		}
		*byteCount = int64(size)
		return nil
	}
}
