package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/pflag"
	encodings "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/table"
)

// These start the containers of workbooks.
const (
	zipMagic          = "PK\x03\x04"
	compoundFileMagic = "\xd0\xcf\x11\xe0"
)

// taskFlags name the files and the lists from which a job's tasks derive.
type taskFlags struct {
	tablePath string
	each      []string
}

func (f *jobFlags) addTaskFlags(flags *pflag.FlagSet) {
	flags.Func("tasks", "run one task for each row of the CSV or TSV `FILE`, or of stdin for -, in place of INPUT; "+
		"each column is a variable, and a cell with an s3:// URL is a path", newTextParser(&f.tasks.tablePath))
	flags.StringArrayVar(&f.tasks.each, "each", nil,
		"run one task for each input or row and each value of `NAME=A,B,C`, or of NAME=@FILE with one a line")
	flags.Func("group-by", "run the preceding --reduce or --reduce-files once for each value of the variable `NAME`, "+
		"which is $MOBULA_GROUP", func(text string) error { return f.setGroups(text, "") })
	flags.Func("group-by-key", "as --group-by, for the first capture of `REGEX` in the input's key",
		func(text string) error { return f.setGroups("", text) })
	markRepeatable(flags, "group-by", "group-by-key")
	flags.BoolVar(&f.spec.KeepPaths, "keep-paths", false,
		"present the inputs of --reduce-files under their keys below the pattern's literal directory")
}

func (f *jobFlags) setGroups(variable, keyPattern string) error {
	if variable+keyPattern == "" {
		return errors.New("it is empty")
	}
	for index, phase := range slices.Backward(f.spec.Phases) {
		if phase.Type.IsMap() {
			continue
		}
		if phase.GroupBy+phase.GroupByKey != "" {
			return errors.New("the preceding reduce phase already has groups")
		}
		f.spec.Phases[index].GroupBy, f.spec.Phases[index].GroupByKey = variable, keyPattern
		return nil
	}
	return errors.New("it has to follow a --reduce or --reduce-files")
}

// readInto sets the table and the values of spec.
func (f *taskFlags) readInto(in *invocation, spec *api.JobSpec) (err error) {
	if f.tablePath != "" {
		if spec.Tasks, err = readText(in, f.tablePath); err != nil {
			return err
		} else if spec.Tasks == "" {
			return fmt.Errorf("%s, line 1: the table is empty: it needs a header and at least one row", f.tablePath)
		}
	}
	for _, text := range f.each {
		name, list, hasList := strings.Cut(text, "=")
		each := api.Each{Name: name, Values: strings.Split(list, ",")}
		if path, isFile := strings.CutPrefix(list, "@"); isFile {
			if each.Values, err = readValues(in, name, path); err != nil {
				return err
			}
		} else if !hasList || slices.Contains(each.Values, "") {
			return usageErrorf("--each %.200q is not NAME=A,B,C or NAME=@FILE, or its list or a value is empty", text)
		}
		spec.Each = append(spec.Each, each)
	}
	return nil
}

// readText returns the text of the file at path, or of stdin for "-". A byte order mark selects its encoding.
func readText(in *invocation, path string) (string, error) {
	var content []byte
	var err error
	if path == "-" {
		content, err = io.ReadAll(in.openStdin())
	} else {
		content, err = os.ReadFile(path)
	}
	if err != nil {
		return "", err
	}
	if bytes.HasPrefix(content, []byte(zipMagic)) || bytes.HasPrefix(content, []byte(compoundFileMagic)) {
		return "", fmt.Errorf("%s is a workbook (.xlsx, .xls, .ods) or a ZIP archive, not text; save the sheet as CSV UTF-8", path)
	}
	// The decoder of UTF-8 would replace invalid bytes.
	content, _, err = transform.Bytes(encodings.BOMOverride(transform.Nop), bytes.TrimPrefix(content, []byte("\ufeff")))
	text := string(content)
	if err != nil || utf8.ValidString(text) && !strings.Contains(text, "\x00") {
		return text, err
	}
	lineIndex := slices.IndexFunc(strings.Split(text, "\n"), func(line string) bool {
		return !utf8.ValidString(line) || strings.Contains(line, "\x00")
	})
	return "", fmt.Errorf("%s, line %d: it is not UTF-8 text; save the file as UTF-8", path, lineIndex+1)
}

// readValues returns the lines that are not blank of the file with the values of the variable name.
func readValues(in *invocation, name, path string) (values []string, err error) {
	text, err := readText(in, path)
	if err != nil {
		return nil, err
	}
	for index, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), "\n") {
		if value, err := table.ParseListLine(name, line); err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, index+1, err)
		} else if value != "" {
			values = append(values, value)
		}
	}
	if len(values) == 0 {
		return nil, fmt.Errorf("%s, line 1: the list is empty", path)
	}
	return values, nil
}

// describeResult is describeTask, followed by a group's value, or by a row's input and variables.
func describeResult(result *api.TaskResult) string {
	parts := []string{describeTask(result)}
	if result.Group != nil {
		return parts[0] + ", group " + *result.Group
	}
	if result.Task != "" && result.Input != result.Task {
		parts = append(parts, result.Input)
	}
	for _, name := range slices.Sorted(maps.Keys(result.Variables)) {
		parts = append(parts, fmt.Sprintf("%s=%.200s", name, result.Variables[name]))
	}
	return strings.Join(parts, " ")
}
