package service

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"regexp"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/glob"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/table"
	"github.com/mobula-store/mobula/internal/rpc"
)

const maxGroupPatternSize = 1024

// parseTable makes the distinct URLs of a sheet the job's inputs, which are expanded, authorized and pinned alike.
func (p *parsedSpec) parseTable(spec *api.JobSpec) error {
	switch {
	case spec.Tasks == "" && len(spec.Each) == 0:
		return nil
	case spec.Tasks != "" && len(spec.Inputs)+len(spec.LiteralInputs) > 0:
		return rpc.Errorf(rpc.Invalid, "tasks excludes inputs: put the URLs in a column of the table")
	case !jobplan.HasLeadingMap(p.plan):
		return rpc.Errorf(rpc.Invalid, "tasks and each require a job whose first phase is a map")
	case spec.SplitBytes != 0:
		return rpc.Errorf(rpc.Invalid, "split excludes tasks and each")
	}
	if p.table = table.NewBuilder(spec.Environment); spec.Tasks != "" {
		p.inputs = make([]input, 0, min(table.EstimateURLCount(spec.Tasks), maxNamedKeyCount))
		if err := p.parseSheet(spec); err != nil {
			return rpc.Errorf(rpc.Invalid, "the table of tasks, %w", err)
		}
		p.plan.ShownInputs = []string{p.table.DescribeSheet()}
	}
	for _, each := range spec.Each {
		if err := p.table.AddEach(each); err != nil {
			return rpc.Errorf(rpc.Invalid, "each: %w", err)
		}
	}
	return nil
}

func (p *parsedSpec) parseSheet(spec *api.JobSpec) error {
	if err := p.table.AddSheet(spec.Tasks, p.addInput); err != nil {
		return err
	}
	var commands []string
	isChecked := map[string]bool{}
	for _, phase := range spec.Phases {
		if commands = append(commands, phase.Command); isChecked[phase.GroupBy] || !p.table.HasVariable(phase.GroupBy) {
			continue
		}
		if err := table.CheckGroupColumn(spec.Tasks, phase.GroupBy); err != nil {
			return err
		}
		isChecked[phase.GroupBy] = true
	}
	text := strings.Join(commands, "\n")
	isUndecided, err := table.CheckTitle(spec.Tasks, text)
	if isUndecided {
		p.undecidedTitle = &undecidedTitle{spec.Tasks, text}
	}
	return err
}

// parseGroups follows parseTable.
func (p *parsedSpec) parseGroups(spec *api.JobSpec) error {
	if p.plan.KeepsPaths = spec.KeepPaths; spec.KeepPaths && spec.Phases[0].Type != api.ReduceFiles {
		return rpc.Errorf(rpc.Invalid, "keep-paths requires a job whose first phase is reduce-files; "+
			"a map chooses the paths of its own files in $MOBULA_OUTPUT_DIR")
	}
	var stage uint32
	for index, phase := range spec.Phases {
		if !phase.Type.IsMap() {
			stage++
		}
		if phase.GroupBy+phase.GroupByKey == "" {
			continue
		}
		if err := p.checkGroups(phase, stage); err != nil {
			return rpc.Errorf(rpc.Invalid, "phase %d: %w", index, err)
		}
		p.plan.Stages[stage].GroupVariable, p.plan.Stages[stage].GroupKeyPattern = phase.GroupBy, phase.GroupByKey
	}
	return nil
}

func (p *parsedSpec) checkGroups(phase api.Phase, stage uint32) error {
	pattern, err := regexp.Compile(phase.GroupByKey)
	var problem string
	switch {
	case phase.Type.IsMap():
		problem = "only a reduce or reduce-files phase has groups"
	case phase.GroupBy != "" && phase.GroupByKey != "" || phase.ReducerCount > 1:
		problem = "group-by, group-by-key and reducers exclude each other"
	case stage > 1 && !jobplan.HasGroups(p.plan, stage-1):
		problem = "a phase with groups cannot follow a reduce phase without them"
	case phase.GroupBy != "" && !p.table.HasVariable(phase.GroupBy):
		problem = fmt.Sprintf("group-by %.200q is neither a column of tasks nor a name of each", phase.GroupBy)
	case phase.GroupBy != "":
	case p.table.HasSheet() || stage > 1:
		problem = "group-by-key requires the keys of inputs, which rows of tasks and earlier groups do not have"
	case err != nil:
		return fmt.Errorf("group-by-key: %w", err)
	case pattern.NumSubexp() == 0 || len(phase.GroupByKey) > maxGroupPatternSize:
		problem = fmt.Sprintf("group-by-key %.200q must have a capture in parentheses, and at most %d bytes",
			phase.GroupByKey, maxGroupPatternSize)
	}
	if problem == "" {
		return nil
	}
	return fmt.Errorf("%s", problem)
}

// recordSelections takes what a prefix or a pattern selects. Its first alternative has firstPosition.
func (p *parsedSpec) recordSelections(argument jobplan.Location, firstPosition int, selections []glob.Selection) {
	literal := selections[0].Prefix
	for index := 1; index < len(selections); index++ {
		literal = literal[:countCommonBytes(literal, selections[index].Prefix)]
	}
	if len(selections) > 1 {
		literal = literal[:countCommonBytes(literal, argument.Key)] // That ends at the first brace.
	}
	directorySize := strings.LastIndexByte(literal, '/') + 1
	if p.table.HasSheet() {
		p.table.AddPattern(argument.String(), directorySize, selections)
	} else if p.plan.KeepsPaths {
		p.plan.PathRoots = append(p.plan.PathRoots, &jobpb.PathRoot{
			FirstPosition: uint32(firstPosition), EndPosition: uint32(firstPosition + len(selections)),
			DirectorySize: uint32(directorySize),
		})
	}
}

func countCommonBytes[Text string | []byte](first string, second Text) (count int) {
	for count < min(len(first), len(second)) && first[count] == second[count] {
		count++
	}
	return count
}

// adaptToSheet makes the prefixes and globs of a sheet's cells the job's INPUT arguments, and all that its scan finds.
func (r *resolvedSpec) adaptToSheet() {
	for _, selector := range r.selectors {
		r.arguments = append(r.arguments, jobplan.Location{Bucket: selector.Bucket, Key: selector.selection.Text}.String())
	}
	for _, key := range r.snapshot.Keys {
		key.LookupOnly, key.Position = true, 0
	}
}

// startTableStore adds the job's table, if it has one, to the plan and to the keys of its snapshot.
// The caller calls deleteKey once that is pinned, or has failed.
func (s *Service) startTableStore(ctx context.Context, resolved *resolvedSpec) (deleteKey func()) {
	if resolved.table == nil {
		return func() {}
	}
	if resolved.snapshot.IsTransient {
		resolved.plan.Table = &jobpb.TableLocation{} // The table stays in memory.
		return func() {}
	}
	key, waitForWrite := resolved.table.StartStore(ctx, s.objects, resolved.plan)
	resolved.snapshot.Keys, resolved.snapshot.WaitForWrites = append(resolved.snapshot.Keys, key), waitForWrite
	return func() {
		_ = waitForWrite() // The snapshot has reported the error.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), job.RequestTimeout)
		defer cancel()
		_ = table.DeleteKey(ctx, s.objects, key.Key) // After an error table.SweepKeys deletes it.
	}
}

// computeSpecDigest is computeRequestDigest, without the cost of encoding a sheet.
func computeSpecDigest(spec api.JobSpec) ([]byte, error) {
	if spec.Tasks != "" {
		spec.Tasks = fmt.Sprintf("%x", sha256.Sum256([]byte(spec.Tasks)))
	}
	return computeRequestDigest(&spec)
}

// describeRow sets the fields of result that a job with a table or groups has.
func describeRow(result *api.TaskResult, body *jobpb.Result) {
	if result.Group = body.Group; body.Row == nil || body.Group != nil {
		return
	}
	result.Input, result.Variables = cmp.Or(body.Row.InputUrl, result.Task), map[string]string{}
	for _, assignment := range body.Row.Variables {
		name, value, _ := strings.Cut(assignment, "=")
		result.Variables[name] = value
	}
}
