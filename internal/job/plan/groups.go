package plan

import (
	"regexp"
	"slices"
	"sort"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

// HasGroups reports whether the stage, which need not exist, has one task for each group.
func HasGroups(plan *jobpb.Plan, stage uint32) bool {
	return int(stage) < len(plan.Stages) && plan.Stages[stage].GroupVariable+plan.Stages[stage].GroupKeyPattern != ""
}

// Grouping assigns the tasks of one stage to the groups of the next.
type Grouping struct {
	variablePrefix string
	keyPattern     *regexp.Regexp
}

// NewGrouping returns the grouping of a stage with groups.
func NewGrouping(stage *jobpb.Stage) (grouping Grouping, err error) {
	if stage.GroupKeyPattern == "" {
		return Grouping{variablePrefix: stage.GroupVariable + "="}, nil
	}
	grouping.keyPattern, err = regexp.Compile(stage.GroupKeyPattern)
	return grouping, err
}

// FindGroup returns the group of the task with rowKey, whose result has row. A task may belong to none.
func (g Grouping) FindGroup(rowKey []byte, row *jobpb.Row) (value string, isFound bool) {
	switch {
	case g.keyPattern != nil && row == nil:
		return g.matchKey(ParseInputRowKey(rowKey).Key)
	case g.keyPattern != nil:
		_, key, _ := strings.Cut(strings.TrimPrefix(row.InputUrl, "s3://"), "/")
		return g.matchKey(key)
	}
	for _, assignment := range row.GetVariables() {
		if value, isFound = strings.CutPrefix(assignment, g.variablePrefix); isFound {
			return value, true
		}
	}
	return "", false
}

func (g Grouping) matchKey(key string) (value string, isMatch bool) {
	bounds := g.keyPattern.FindStringSubmatchIndex(key)
	if bounds == nil || bounds[2] < 0 {
		return "", false
	}
	value = key[bounds[2]:bounds[3]]
	return value, !strings.Contains(value, "\x00")
}

// failUngroupedInputs fails the tasks of stage 0 whose keys select no group of the next stage.
func failUngroupedInputs(plan *jobpb.Plan, tasks []*jobpb.Task) error {
	if !hasGroupKeyPattern(plan) {
		return nil
	}
	grouping, err := NewGrouping(plan.Stages[1])
	if err != nil {
		return err
	}
	for _, task := range tasks {
		if _, isMatch := grouping.matchKey(task.Input.Key); !isMatch && task.Failure == nil {
			task.Failure = NewFailure(api.InputNotFound, "the key %q does not match --group-by-key %s",
				task.Input.Key, plan.Stages[1].GroupKeyPattern)
		}
	}
	return nil
}

// KeepSharedVariables returns those of shared that are among variables too. It overwrites shared.
func KeepSharedVariables(shared, variables []string) []string {
	return slices.DeleteFunc(shared, func(assignment string) bool { return !slices.Contains(variables, assignment) })
}

// GetInputPath returns the path below $MOBULA_INPUT_DIR of key, which is the input with rowKey or its sidecar.
func GetInputPath(plan *jobpb.Plan, rowKey []byte, key string) string {
	position, _ := metadatapb.CutTaskPosition(rowKey)
	roots := plan.PathRoots
	index := sort.Search(len(roots), func(index int) bool { return position < roots[index].EndPosition })
	if index == len(roots) || position < roots[index].FirstPosition {
		return GetFileName(key)
	}
	return key[roots[index].DirectorySize:]
}

func hasGroupKeyPattern(plan *jobpb.Plan) bool {
	return len(plan.Stages) > 1 && plan.Stages[1].GroupKeyPattern != ""
}
