package cli

import (
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/mobula-store/mobula/api"
)

// jobFlags are the flags of run and job submit. Local assets and input lists are resolved into spec later.
type jobFlags struct {
	spec       api.JobSpec
	assets     *[]string
	inputLists []string
	tasks      taskFlags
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
	flags.Func("worker", "add a map phase in which one process of `CMD` serves many inputs, each given as a JSON line",
		func(text string) error { return f.addPhase(api.Worker, text) })
	flags.Func("reduce", "add a phase that runs `CMD` on the previous phase's outputs, concatenated", func(text string) error { return f.addPhase(api.Reduce, text) })
	flags.Func("reducers", "run the preceding --reduce as `N` tasks, partitioned by each line's text before the first tab", f.setReducerCount)
	flags.Func("reduce-files", "add a phase that runs `CMD` once over the previous phase's files, or the inputs, in $MOBULA_INPUT_DIR", func(text string) error { return f.addPhase(api.ReduceFiles, text) })
	markRepeatable(flags, "map", "worker", "reduce", "reducers", "reduce-files")
	flags.Func("join", "`MODE` bytes joins a single reducer's pieces, the outputs of --split and the printed outputs exactly; "+
		"text adds a newline to text that lacks its last one (default: text, unless the pieces could be binary)", newJoinParser(&f.spec.Join))
	flags.StringArrayVar(&f.inputLists, "inputs-from", nil, "read one literal object URL per line from `FILE`, or from stdin for -")
	f.addTaskFlags(flags)
	flags.StringVar(&f.spec.Output, "output", "", "store final outputs under `s3://BUCKET/PREFIX/`JOB_ID/ (default: your own bucket)")
	flags.StringVar(&f.spec.OutputSuffix, "output-suffix", "", "append `SUFFIX` to each output's name")
	flags.StringVar(&f.spec.Publish, "publish", "", "store the files of $MOBULA_OUTPUT_DIR under `s3://BUCKET/PREFIX/`, with no job ID")
	flags.BoolVar(&f.spec.Overwrite, "overwrite", false, "let --publish replace objects that this job did not write")
	flags.StringVar(&f.spec.Reuse, "reuse", "", "take the results of job `ID` for unchanged inputs, and run the rest")
	flags.Func("split", "run the leading maps in parallel over pieces of about `SIZE` of each text, gzip or BGZF input", newSizeParser(&f.spec.SplitBytes))
	flags.Func("record-lines", "with --split, cut only between records of `N` lines, and repeat no header", func(text string) (err error) {
		f.spec.RecordLines, err = parseCount(text)
		return err
	})
	flags.StringVar((*string)(&f.spec.SplitFormat), "split-format", "",
		"with --split, keep the records of `FORMAT` whole and repeat its header in every piece: fastq, fasta, csv, tsv, vcf or sam")
	flags.BoolVar(&f.spec.NoHeader, "no-header", false, "with --split-format csv or tsv, declare that the inputs have no header")
	flags.Func("header-lines", "with --split-format csv or tsv, declare that the first `N` lines are the header",
		func(text string) (err error) {
			f.spec.HeaderLines, err = parseCount(text)
			return err
		})
	f.assets = addSandboxFlags(command, &f.spec.Image, &f.spec.Init, &f.spec.Sidecars, &f.spec.Environment, &f.spec.Limits)
	addPhaseSettingFlags(flags, &f.spec)
	addMaximumFlags(flags, &f.spec.MaxTasks, &f.spec.MaxMemoryBytes)
	flags.StringArrayVar(&f.spec.After, "after", nil, "stay queued until job `ID` has succeeded, and pin the inputs then")
	flags.StringVar(&f.spec.Name, "name", "", "label the job with `TEXT`")
	flags.BoolVar(&f.spec.AllowPartial, "allow-partial", false, "run reduce phases even though some inputs failed")
	flags.BoolVar(&f.spec.AllowDamagedInputs, "allow-damaged-inputs", false, allowDamagedInputsUsage)
	flags.BoolVar(&f.dryRun, "dry-run", false, "print the input count, bytes and missing objects, and run nothing")
	flags.StringVar(&f.token, "token", "", "idempotency `TOKEN`: submissions with the same one start one job")
	f.asJSON = flags.Bool("json", false, "print the dry run or the job ID as JSON")
	command.Args = func(_ *cobra.Command, inputs []string) error { return f.validate(inputs) }
	command.ValidArgsFunction = completeURL
	return f
}

const allowDamagedInputsUsage = "do not fail a task that has read a truncated or corrupt compressed file"

func (f *jobFlags) addPhase(phaseType api.PhaseType, command string) error {
	if strings.TrimSpace(command) == "" {
		return errors.New("the command is empty")
	}
	f.spec.Phases = append(f.spec.Phases, api.Phase{Type: phaseType, Command: command})
	return nil
}

func parseCount(text string) (int, error) {
	count, err := strconv.Atoi(text)
	if err != nil || count < 1 {
		return 0, errors.New("expected a positive integer")
	}
	return count, nil
}

func (f *jobFlags) setReducerCount(text string) error {
	count, err := parseCount(text)
	if err != nil {
		return err
	}
	for index, phase := range slices.Backward(f.spec.Phases) {
		if phase.Type.IsMap() {
			continue
		}
		if phase.Type == api.ReduceFiles {
			return errors.New("--reduce-files has one task, because files are not partitioned")
		}
		if phase.ReducerCount != 0 {
			return errors.New("the preceding --reduce already has --reducers")
		}
		f.spec.Phases[index].ReducerCount = count
		return nil
	}
	return errors.New("it has to follow a --reduce")
}

func newJoinParser(mode *api.JoinMode) func(string) error {
	return func(text string) error {
		if *mode = api.JoinMode(text); *mode != api.JoinText && *mode != api.JoinBytes {
			return errors.New("expected text or bytes")
		}
		return nil
	}
}

func (f *jobFlags) validate(inputs []string) error {
	if len(f.spec.Phases) == 0 && !f.dryRun {
		return usageErrorf("a job needs --map or --reduce, or --reduce-files")
	}
	if hasInputs := len(inputs)+len(f.inputLists) > 0; !hasInputs && f.tasks.tablePath == "" {
		return usageErrorf("a job needs an INPUT or --inputs-from, or --tasks")
	} else if hasInputs && f.tasks.tablePath != "" {
		return usageErrorf("--tasks excludes INPUT and --inputs-from; put the URLs in a column of the table")
	}
	for _, input := range inputs {
		if _, err := parseURL(input); err != nil {
			return usageErrorf("input %w; upload local files first with 'mobula cp'", err)
		}
	}
	for name, url := range map[string]*string{"output": &f.spec.Output, "publish": &f.spec.Publish} {
		if *url == "" {
			continue
		}
		prefix, err := parseURL(*url)
		if err != nil {
			return usageErrorf("--%s %w", name, err)
		}
		*url = prefix.asPrefix().String()
	}
	return f.validateCombination()
}

func (f *jobFlags) validateCombination() error {
	spec := &f.spec
	startsWithReduce := len(spec.Phases) > 0 && !spec.Phases[0].Type.IsMap()
	switch {
	case spec.Overwrite && spec.Publish == "":
		return usageErrorf("--overwrite requires --publish")
	case spec.RecordLines > 0 && spec.SplitBytes == 0:
		return usageErrorf("--record-lines requires --split")
	case spec.SplitFormat != "" && spec.SplitBytes == 0:
		return usageErrorf("--split-format requires --split")
	case spec.SplitBytes > 0 && len(spec.Sidecars) > 0:
		return usageErrorf("--split excludes --sidecar: an index or a mate file does not match a piece of its input")
	case spec.SplitBytes > 0 && startsWithReduce:
		return usageErrorf("--split requires a job whose first phase is a --map")
	case spec.SplitBytes > 0 && (spec.RecordLines == 0) == (spec.SplitFormat == ""):
		return usageErrorf("--split requires either --record-lines N, or --split-format with fastq, fasta, csv, tsv, vcf or sam")
	case spec.Reuse != "" && startsWithReduce:
		return usageErrorf("--reuse requires a job whose first phase is a --map, because reduce phases always run")
	}
	return nil
}

// addSandboxFlags adds the flags that jobs and shells share, and returns the values of --asset.
func addSandboxFlags(command *cobra.Command, image, init *string, sidecars, environment *[]string, limits *api.Limits) *[]string {
	flags := command.Flags()
	flags.Func("image", "run in the image `NAME[@sha256:DIGEST]`, or on the host (default: the cluster's default image)",
		newTextParser(image))
	assets := flags.StringArray("asset", nil, "present the file or directory `PATH_OR_URL` read-only in the working directory under its last name")
	flags.StringVar(init, "init", "", "run `CMD` once for the job; every task sees the files that it leaves")
	flags.StringArrayVar(sidecars, "sidecar", nil, "also present KEY+`SUFFIX`, or for OLD=NEW the key with its suffix replaced")
	flags.StringArrayVar(environment, "env", nil, "set `NAME=VALUE` in every task")
	addLimitFlags(flags, limits)
	return assets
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
