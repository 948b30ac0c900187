package plan

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/mobula-store/mobula/internal/job/jobpb"
	"github.com/mobula-store/mobula/internal/job/sandbox/taskenv"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	// TaskNamePrefix starts the name of a task of a job with a table.
	TaskNamePrefix = "task-"
	// variablesMarker precedes the variables in a description. They are quoted, and cannot contain it.
	variablesMarker = "\x00variables"
	// maxRowDescriptionSize bounds the variables in the provenance of each output.
	maxRowDescriptionSize = 1024
)

// FormatTaskName returns the name of the task with this number, which has at most width digits.
func FormatTaskName(number, width int) string {
	const padding = TaskNamePrefix + "0000000000"
	digits := strconv.Itoa(number)
	return padding[:len(TaskNamePrefix)+width-len(digits)] + digits
}

// IsSheetRow reports whether the task is a row of --tasks. It then has any number of objects, and none is its stdin.
func IsSheetRow(task *jobpb.Task) bool {
	return task.Stage == 0 && task.Row != nil && task.Row.InputUrl == ""
}

// ListObjects yields the task's input, if it has one, and its sidecars, with their indexes in a row's Paths.
func ListObjects(task *jobpb.Task) iter.Seq2[int, *metadatapb.PinnedObject] {
	return func(yield func(int, *metadatapb.PinnedObject) bool) {
		continues := task.Input == nil || yield(0, task.Input)
		for index := 0; continues && index < len(task.Sidecars); index++ {
			continues = yield(index+1, task.Sidecars[index])
		}
	}
}

// ListVariables returns the NAME=VALUE pairs that the task's commands get in addition to the job's.
func ListVariables(plan *jobpb.Plan, task *jobpb.Task) []string {
	if group := task.Group; group != nil {
		variables := []string{taskenv.GroupVariable + "=" + group.Value}
		if name := plan.Stages[task.Stage].GroupVariable; name != "" {
			variables = append(variables, name+"="+group.Value)
		}
		return variables
	}
	variables, paths := slices.Clone(task.Row.GetVariables()), task.Row.GetPathVariables()
	for index := 0; len(paths) > 0; index++ {
		if name := paths[0][:strings.IndexByte(paths[0], '=')+1]; strings.HasPrefix(variables[index], name) {
			variables[index], paths = paths[0], paths[1:]
		}
	}
	return variables
}

// GetResultRow returns the part of the task's row that its result keeps, or nil.
func GetResultRow(task *jobpb.Task) *jobpb.Row {
	if task.Row == nil {
		return nil
	}
	return &jobpb.Row{Variables: task.Row.Variables, Occurrence: task.Row.Occurrence, InputUrl: task.Row.InputUrl}
}

// DescribeRow returns the row's input and variables, for a provenance. Rows have the same description exactly if those
// are equal, whatever their positions and the order of their columns.
func DescribeRow(row *jobpb.Row) string {
	description := make([]byte, 0, 128)
	for _, assignment := range slices.Sorted(slices.Values(row.Variables)) {
		name, value, _ := strings.Cut(assignment, "=")
		description = strconv.AppendQuote(append(append(append(description, ' '), name...), '='), value)
	}
	if len(description) > maxRowDescriptionSize {
		start := strings.ToValidUTF8(string(description[:maxRowDescriptionSize/2]), "")
		description = fmt.Appendf(nil, "%s... sha256:%x", start, sha256.Sum256(description))
	}
	return row.InputUrl + variablesMarker + string(description)
}

// FormatInput returns the text of a result of DescribeInput. Like a job's environment, the variables are not for every
// reader of an output.
func FormatInput(description string, showsVariables bool) string {
	url, variables, _ := strings.Cut(description, variablesMarker)
	if !showsVariables {
		return url
	}
	return strings.TrimPrefix(url+variables, " ")
}

// DescribeInput names what the task of stage 0 with rowKey has read, in any job. row is that of its result.
func DescribeInput(rowKey []byte, row *jobpb.Row) string {
	if row != nil {
		return DescribeRow(row)
	}
	return ParseInputRowKey(rowKey).String()
}

// IsRowDescription reports whether a result of DescribeInput is that of a row, and not the URL of an input.
func IsRowDescription(description string) bool { return strings.Contains(description, variablesMarker) }

// GetReuseKey returns what a task of stage 0 shares with the one task of another job that is the same task.
func GetReuseKey(rowKey []byte, row *jobpb.Row) string {
	return ComputeTaskKey(DescribeInput(rowKey, row), row.GetOccurrence())
}

// ComputeTaskKey is GetReuseKey for a result of DescribeInput.
func ComputeTaskKey(description string, occurrence uint64) string {
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint64(make([]byte, 0, 256), occurrence), description...))
	return string(digest[:16])
}

// FormatSidecarRule returns the rule as the user writes it.
func FormatSidecarRule(rule *jobpb.SidecarRule) string {
	if rule.OldSuffix == "" && !strings.Contains(rule.NewSuffix, "=") {
		return rule.NewSuffix
	}
	return rule.OldSuffix + "=" + rule.NewSuffix
}

// ListMatchingSidecarKeys returns the keys that those of rules derive which apply to key.
func ListMatchingSidecarKeys(rules []*jobpb.SidecarRule, key string) (keys []string) {
	for index := range rules {
		derived, _ := ListSidecarKeys(rules[index:index+1], key)
		keys = append(keys, derived...)
	}
	return keys
}
