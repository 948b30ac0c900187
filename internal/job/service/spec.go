package service

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/glob"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/shell"
	"github.com/mobula-store/mobula/internal/job/table"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/rpc"
)

// Bounds of a job's specification.
const (
	maxPhaseCount     = 32
	maxReducerCount   = 1024
	maxSelectorCount  = 10_000
	maxNamedKeyCount  = 2_000_000
	maxBucketCount    = 1000
	maxSidecarCount   = 16
	maxTokenSize      = 256
	maxSuffixSize     = 128
	maxOutputRootSize = 768
)

// input is an INPUT argument, an alternative of one, or a literal input.
type input struct {
	// Key is the literal prefix of all matches, unless the input names one object.
	jobplan.Location
	// selection is nil unless the input is a prefix or a glob.
	selection *glob.Selection
	// isPattern is set for an argument with special characters, which expandPatterns replaces with its alternatives.
	isPattern bool
}

// parsedSpec is a valid specification whose buckets have not been resolved.
type parsedSpec struct {
	plan *jobpb.Plan
	// inputs are in the written order. After expandPatterns, an input's index is its position.
	inputs []input
	assets []asset
	// table is nil without tasks and each.
	table *table.Builder
	// undecidedTitle is nil unless checkTitleInScripts has to read the assets.
	undecidedTitle *undecidedTitle
	// output.bucket is empty for the default.
	output jobplan.Location
	// publish.bucket is empty if the job publishes nothing.
	publish jobplan.Location
}

// maxShownInputCount bounds the inputs that a status repeats.
const maxShownInputCount = 8

func parseSpec(spec *api.JobSpec) (*parsedSpec, error) {
	plan := &jobpb.Plan{Init: spec.Init, AllowPartial: spec.AllowPartial, OutputSuffix: spec.OutputSuffix}
	plan.AllowDamagedInputs = spec.AllowDamagedInputs
	for _, inputs := range [][]string{spec.Inputs, spec.LiteralInputs} {
		plan.ShownInputs = append(plan.ShownInputs, inputs[:min(len(inputs), maxShownInputCount-len(plan.ShownInputs))]...)
	}
	plan.OmittedInputCount = int64(len(spec.Inputs) + len(spec.LiteralInputs) - len(plan.ShownInputs))
	parsed := &parsedSpec{plan: plan}
	var err error
	if plan.Stages, err = parsePhases(spec.Phases); err != nil {
		return nil, err
	}
	if spec.Init != "" {
		if err := validateCommand(spec.Init); err != nil {
			return nil, rpc.Errorf(rpc.Invalid, "init: %w", err)
		}
	}
	if plan.Limits, err = jobplan.ParseLimits(spec.Limits, nil); err != nil {
		return nil, err
	}
	for _, parse := range []func(*api.JobSpec) error{
		parsed.parseControls, parsed.parseJoin, parsed.parseTable, parsed.parseGroups,
		parsed.parseInputs, parsed.parseSidecars, parsed.parseAssets, parsed.parseOutput,
		parsed.parseEnvironment, parsed.parsePublish, parsed.parseSplit, parsed.parseReuse,
	} {
		if err := parse(spec); err != nil {
			return nil, err
		}
	}
	return parsed, nil
}

func parsePhases(phases []api.Phase) ([]*jobpb.Stage, error) {
	if len(phases) == 0 || len(phases) > maxPhaseCount {
		return nil, rpc.Errorf(rpc.Invalid, "a job has 1 to %d map or reduce phases, not %d", maxPhaseCount, len(phases))
	}
	stages := []*jobpb.Stage{{}}
	for index, phase := range phases {
		if err := validateCommand(phase.Command); err != nil {
			return nil, rpc.Errorf(rpc.Invalid, "phase %d: %w", index, err)
		}
		switch {
		case !phase.Type.IsMap() && phase.Type != api.Reduce && phase.Type != api.ReduceFiles:
			return nil, rpc.Errorf(rpc.Invalid, "phase %d: type %q is not map, worker, reduce or reduce-files", index, phase.Type)
		case phase.Type == api.ReduceFiles && phase.ReducerCount > 1:
			return nil, rpc.Errorf(rpc.Invalid, "phase %d: a reduce-files phase has one reducer, because files are not partitioned", index)
		case phase.Type.IsMap() && phase.ReducerCount != 0:
			return nil, rpc.Errorf(rpc.Invalid, "phase %d: a map phase has no reducer count", index)
		case phase.ReducerCount < 0 || phase.ReducerCount > maxReducerCount:
			return nil, rpc.Errorf(rpc.Invalid, "phase %d: reducer count %d is outside 1 to %d", index, phase.ReducerCount, maxReducerCount)
		case !phase.Type.IsMap():
			stages = append(stages, &jobpb.Stage{FirstPhase: uint32(index), ReducerCount: uint32(max(1, phase.ReducerCount)), ReadsFiles: phase.Type == api.ReduceFiles})
		}
		stage := stages[len(stages)-1]
		if phase.Type == api.Worker {
			stage.WorkerIndexes = append(stage.WorkerIndexes, uint32(len(stage.Commands)))
		}
		stage.Commands = append(stage.Commands, phase.Command)
	}
	return stages, nil
}

func (p *parsedSpec) parseJoin(spec *api.JobSpec) error { return setJoinMode(p.plan, spec.Join) }

// setJoinMode leaves plan as it is if mode is empty.
func setJoinMode(plan *jobpb.Plan, mode api.JoinMode) error {
	switch mode {
	case "":
	case api.JoinBytes, api.JoinText:
		plan.JoinsBytes, plan.JoinsText = mode == api.JoinBytes, mode == api.JoinText
	default:
		return rpc.Errorf(rpc.Invalid, "join %.200q is neither text nor bytes", mode)
	}
	return nil
}

// listPhases is the inverse of parsePhases.
func listPhases(stages []*jobpb.Stage) []api.Phase {
	var phases []api.Phase
	for _, stage := range stages {
		for index, command := range stage.Commands {
			phase := api.Phase{Type: api.Map, Command: command}
			if slices.Contains(stage.WorkerIndexes, uint32(index)) {
				phase.Type = api.Worker
			}
			if index == 0 && stage.ReducerCount > 0 {
				phase.Type, phase.ReducerCount = api.Reduce, int(stage.ReducerCount)
			}
			if index == 0 && stage.ReadsFiles {
				phase.Type = api.ReduceFiles
			}
			if index == 0 {
				phase.GroupBy, phase.GroupByKey = stage.GroupVariable, stage.GroupKeyPattern
			}
			phases = append(phases, phase)
		}
	}
	return phases
}

func validateCommand(command string) error {
	switch {
	case strings.TrimSpace(command) == "":
		return rpc.Errorf(rpc.Invalid, "the command is empty")
	case len(command) > shell.MaxCommandBytes:
		return rpc.Errorf(rpc.Invalid, "the command has %d bytes and the limit is %d; pass a long script as an asset", len(command), shell.MaxCommandBytes)
	}
	return shell.Validate(command)
}

func parseLocation(url string) (jobplan.Location, error) {
	remainder, hasScheme := strings.CutPrefix(url, "s3://")
	bucket, key, _ := strings.Cut(remainder, "/")
	switch {
	case !hasScheme || bucket == "":
		return jobplan.Location{}, rpc.Errorf(rpc.Invalid, "%.200q is not an s3://BUCKET/KEY URL", url)
	case len(key) > metadata.MaxKeyBytes:
		return jobplan.Location{}, rpc.Errorf(rpc.Invalid, "%.200q has a key of %d bytes and the limit is %d", url, len(key), metadata.MaxKeyBytes)
	case !utf8.ValidString(url) || strings.ContainsRune(url, 0):
		return jobplan.Location{}, rpc.Errorf(rpc.Invalid, "%.200q contains a NUL byte or invalid UTF-8", url)
	}
	return jobplan.Location{Bucket: bucket, Key: key}, nil
}

func parseObjectLocation(url string) (jobplan.Location, error) {
	parsed, err := parseLocation(url)
	if err == nil && parsed.Key == "" {
		err = rpc.Errorf(rpc.Invalid, "%q names a bucket, not an object", url)
	}
	return parsed, err
}

func (p *parsedSpec) parseInputs(spec *api.JobSpec) error {
	p.inputs = slices.Grow(p.inputs, len(spec.Inputs)+len(spec.LiteralInputs))
	for _, url := range spec.Inputs {
		if err := p.addInput(url); err != nil {
			return err
		}
	}
	for _, url := range spec.LiteralInputs {
		source, err := parseObjectLocation(url)
		if err != nil {
			return err
		}
		if strings.HasSuffix(source.Key, "/") {
			return rpc.Errorf(rpc.Invalid, "literal input %q is a prefix, not an object", url)
		}
		p.inputs = append(p.inputs, input{Location: source})
	}
	return p.checkInputCounts()
}

// addInput adds an INPUT argument, or a cell of a table.
func (p *parsedSpec) addInput(url string) error {
	source, err := parseLocation(url)
	switch {
	case err != nil:
		return err
	case p.table.HasSheet() && !strings.Contains(url[len(table.URLScheme):], "/"):
		return rpc.Errorf(rpc.Invalid, "%.200q has no key; end the URL of a whole bucket with a slash", url)
	case len(p.inputs) > maxNamedKeyCount+maxSelectorCount:
		return p.checkInputCounts()
	case glob.IsPattern(source.Key):
		p.inputs = append(p.inputs, input{Location: source, isPattern: true})
	default:
		p.inputs = append(p.inputs, newInput(source.Bucket, glob.Selection{Prefix: source.Key, Text: source.Key}))
	}
	return nil
}

func newInput(bucket string, selection glob.Selection) input {
	parsed := input{Location: jobplan.Location{Bucket: bucket, Key: selection.Prefix}}
	if !selection.IsKey() {
		parsed.selection = new(selection)
	}
	return parsed
}

func (p *parsedSpec) checkInputCounts() error {
	selectorCount := 0
	for _, source := range p.inputs {
		// The special characters of a cell are often those of a stored key.
		if source.isPattern && !p.table.HasSheet() || source.selection != nil {
			selectorCount++
		}
	}
	switch keyCount := len(p.inputs) - selectorCount; {
	case len(p.inputs) == 0 && !p.table.HasSheet():
		return rpc.Errorf(rpc.Invalid, "the job has no inputs")
	case selectorCount > maxSelectorCount:
		return rpc.Errorf(rpc.Invalid, "the job has %d prefixes and globs and the limit is %d", selectorCount, maxSelectorCount)
	case keyCount > maxNamedKeyCount:
		return rpc.Errorf(rpc.Invalid, "the job names %d objects and the limit is %d", keyCount, maxNamedKeyCount)
	}
	return nil
}

func (p *parsedSpec) parseSidecars(spec *api.JobSpec) error {
	if len(spec.Sidecars) > maxSidecarCount {
		return rpc.Errorf(rpc.Invalid, "the job has %d sidecars and the limit is %d", len(spec.Sidecars), maxSidecarCount)
	}
	if len(spec.Sidecars) > 0 && !jobplan.HasLeadingMap(p.plan) && !jobplan.IsReadAsFiles(p.plan, 0) {
		return rpc.Errorf(rpc.Invalid, "sidecars require a job whose first phase is a map or reduce-files")
	}
	seen := map[string]bool{}
	for _, sidecar := range spec.Sidecars {
		oldSuffix, newSuffix, isReplacement := strings.Cut(sidecar, "=")
		if !isReplacement {
			oldSuffix, newSuffix = "", sidecar
		}
		switch {
		case oldSuffix == newSuffix:
			return rpc.Errorf(rpc.Invalid, "sidecar %q names the input itself", sidecar)
		case !isValidSuffix(oldSuffix) || !isValidSuffix(newSuffix):
			return rpc.Errorf(rpc.Invalid, "sidecar %.200q: a suffix has at most %d bytes and no slash or NUL", sidecar, maxSuffixSize)
		case seen[sidecar]:
			return rpc.Errorf(rpc.Invalid, "sidecar %q is given twice", sidecar)
		}
		seen[sidecar] = true
		p.plan.Sidecars = append(p.plan.Sidecars, &jobpb.SidecarRule{OldSuffix: oldSuffix, NewSuffix: newSuffix})
	}
	return nil
}

func isValidSuffix(suffix string) bool {
	return len(suffix) <= maxSuffixSize && !strings.ContainsAny(suffix, "/\x00") && utf8.ValidString(suffix)
}

func (p *parsedSpec) parseOutput(spec *api.JobSpec) (err error) {
	if !isValidSuffix(spec.OutputSuffix) {
		return rpc.Errorf(rpc.Invalid, "output suffix %.200q: a suffix has at most %d bytes and no slash or NUL", spec.OutputSuffix, maxSuffixSize)
	}
	if spec.Output == "" {
		p.plan.OutputPrefix = "jobs/"
		return nil
	}
	p.output, err = parsePrefix("output", spec.Output)
	p.plan.OutputPrefix = p.output.Key
	return err
}
