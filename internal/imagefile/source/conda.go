package source

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/mobula-store/mobula/internal/imagefile"
)

// activationScript prints the variables after its arguments have run. Like conda, it ignores their statuses.
const activationScript = `%s for _script; do . "$_script"; done >&2; %s command -p env -0`

// plainCharacters is a class of those that the shell does not interpret.
const plainCharacters = `\w./:+=,@%-`

var (
	plainAssignmentPattern  = regexp.MustCompile(`^[A-Za-z]\w*=[` + plainCharacters + `]*$`)
	identifierPattern       = regexp.MustCompile(`^[A-Za-z_]\w*$`)
	specialCharacterPattern = regexp.MustCompile(`[^` + plainCharacters + `]`)
	// activeNamePattern matches the variables by which the shell, the loader or an interpreter selects code.
	activeNamePattern = regexp.MustCompile(`^(BASH|LD_|PERL|PYTHON|GLIBC_)|(PATH|OPTS?|OPTIONS|LIBS?)$|^ENV$`)
	// shellNamePattern matches the variables that bash sets itself. The image takes those from its base alone.
	shellNamePattern = regexp.MustCompile(`^(_|SHLVL|(OLD)?PWD|E?UID|PPID|GROUPS|S?RANDOM|SECONDS|EPOCH(SECONDS|REALTIME)|LINENO|HISTCMD|FUNCNAME|DIRSTACK|` +
		`PIPESTATUS|IFS|PS[124]|OPT(IND|ERR)|COMP_WORDBREAKS|SHELLOPTS|BASH(OPTS|PID|_VERSION|_VERSINFO|_SUBSHELL|_COMMAND|_ARGV0|_EXECUTION_STRING)?)$`)
)

// taskHomeDirectory replaces the temporary $HOME of the scripts in their values.
const taskHomeDirectory = "/work"

// unsetValue is conda's value for a variable that has been unset.
const unsetValue = "***unset***"

// activateConda adds the variables that `conda activate` would set for prefix.
func (b *Builder) activateConda(ctx context.Context, prefix string) error {
	own := []string{"CONDA_PREFIX=" + prefix}
	if b.SkipsActivation {
		b.setEnvironment(append(b.config.Environment, own...))
		return nil
	}
	variables, err := readCondaVariables(prefix)
	if err != nil {
		return err
	}
	own = append(own, variables...)
	run := activation{prefix: prefix, base: slices.Clone(b.config.Environment), own: own, scripts: listLocalFiles(prefix, "etc/conda/activate.d/*.sh")}
	b.setEnvironment(append(b.config.Environment, own...))
	if len(run.scripts) == 0 {
		return nil
	}
	run.basePath = (&imagefile.Config{Environment: b.config.Environment}).GetSearchPath(imagefile.DefaultPathMarker)
	values, err := run.findValues(ctx)
	assignments := b.config.Environment
	for name, value := range values {
		if value == unsetValue {
			assignments = slices.DeleteFunc(assignments, func(assignment string) bool { return strings.HasPrefix(assignment, name+"=") })
		} else {
			assignments = append(assignments, name+"="+value)
		}
	}
	b.setEnvironment(assignments)
	return err
}

// activation runs the scripts of a prefix. The base is another user's text, and a value such as that of BASH_ENV would run here.
// So the scripts get a plain value as a variable that is not exported while they run, and a marker for any other.
type activation struct {
	prefix, basePath string
	// base and own are assignments.
	base, own, scripts []string
}

// markerDirectory starts each marker. No file can lie below it.
const markerDirectory = os.DevNull + "/mobula-"

func formatOpaqueMarker(name, _ string) string { return markerDirectory + name + "/base" }

// formatSimilarMarker keeps the plain text of value, and puts each element of a search path below markerDirectory.
func formatSimilarMarker(name, value string) string {
	start := markerDirectory + name + "/"
	return start + strings.ReplaceAll(specialCharacterPattern.ReplaceAllString(value, "_"), ":", ":"+start)
}

// formatSpecialMarker has each special character of value once. No text of the base accompanies them, and each precedes markerDirectory.
func formatSpecialMarker(name, value string) string {
	marker := formatOpaqueMarker(name, value)
	for character := range rune(utf8.RuneSelf) {
		if strings.ContainsRune(value, character) && specialCharacterPattern.MatchString(string(character)) {
			marker += string(character) + markerDirectory
		}
	}
	return marker
}

// findValues returns the variables that the scripts set. A marker stands for its value only in a concatenation, so it fails if they depend on the marker's form.
func (a activation) findValues(ctx context.Context) (map[string]string, error) {
	values, markedNames, err := a.runScripts(ctx, formatOpaqueMarker)
	if err != nil || len(markedNames) == 0 {
		return values, err
	}
	similar, _, similarErr := a.runScripts(ctx, formatSimilarMarker)
	special, _, specialErr := a.runScripts(ctx, formatSpecialMarker)
	repeated, _, repeatedErr := a.runScripts(ctx, formatOpaqueMarker) // A value such as the time differs anyway.
	if err := cmp.Or(similarErr, specialErr, repeatedErr); err != nil {
		return nil, err
	}
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(values)), slices.Sorted(maps.Keys(similar)), slices.Sorted(maps.Keys(special))) {
		dependsOnForm := values[name] != similar[name] || values[name] != special[name]
		if strings.Contains(values[name], markerDirectory) || dependsOnForm && values[name] == repeated[name] {
			return nil, fmt.Errorf("a script of etc/conda/activate.d derives %s from the text of one of the base's variables %v, which scripts do not see here; "+
				"set that variable with 'conda env config vars', or give --no-activation", name, markedNames)
		}
	}
	return values, nil
}

// runScripts returns the variables that the scripts set, with each marker replaced or as unsetValue, and the variables that had one.
func (a activation) runScripts(ctx context.Context, formatMarker func(name, value string) string) (values map[string]string, markedNames []string, _ error) {
	home, err := os.MkdirTemp("", "mobula-activation-")
	if err != nil {
		return nil, nil, err
	}
	defer os.RemoveAll(home)
	environment := append(slices.Clone(a.own), "HOME="+home, "PATH="+a.prefix+"/bin:"+systemPath)
	replacements := []string{home, taskHomeDirectory}
	var declarations, exports string
	for _, assignment := range a.base {
		switch name, value, _ := strings.Cut(assignment, "="); {
		case shellNamePattern.MatchString(name), slices.ContainsFunc(environment, func(other string) bool { return strings.HasPrefix(other, name+"=") }):
		case plainAssignmentPattern.MatchString(assignment) && (value == "" || !activeNamePattern.MatchString(name)):
			declarations, exports = declarations+"declare "+assignment+"\n", exports+"export "+name+"\n"
		default:
			marker := formatMarker(name, value)
			environment, replacements, markedNames = append(environment, name+"="+marker), append(replacements, marker, value), append(markedNames, name)
		}
	}
	command := exec.CommandContext(ctx, "bash", append([]string{"-c", fmt.Sprintf(activationScript, declarations, exports), "bash"}, a.scripts...)...)
	var stderr bytes.Buffer
	command.Dir, command.Env, command.Stderr = home, environment, &stderr
	output, err := command.Output()
	if err != nil || len(output) == 0 {
		return nil, nil, errors.Join(fmt.Errorf("a script of etc/conda/activate.d has ended the shell: %.1000q", &stderr), err)
	}
	values, replacer := map[string]string{}, strings.NewReplacer(replacements...)
	for _, assignment := range slices.Concat(a.base, a.own) {
		if name, _, _ := strings.Cut(assignment, "="); canBeUnset(name) {
			values[name] = unsetValue
		}
	}
	for assignment := range strings.SplitSeq(strings.TrimSuffix(string(output), "\x00"), "\x00") {
		name, value, _ := strings.Cut(assignment, "=")
		delete(values, name)
		if slices.Contains(environment, assignment) || shellNamePattern.MatchString(name) {
			continue
		}
		if name == "PATH" {
			if err := checkLeadingDirectories(a.prefix, value); err != nil {
				return nil, nil, err
			}
			value = strings.Replace(value, a.prefix+"/bin:"+systemPath, a.basePath, 1)
		}
		values[name] = replacer.Replace(value)
	}
	return values, markedNames, nil
}

// canBeUnset reports whether only a script's unset keeps bash from exporting the variable, and whether a task can do without it.
func canBeUnset(name string) bool {
	isBashName := shellNamePattern.MatchString(name) || strings.HasPrefix(name, "BASH_") && name != "BASH_ENV"
	return identifierPattern.MatchString(name) && !isBashName && name != "PATH"
}

// checkLeadingDirectories fails if searchPath selects another program than a task's PATH, which starts with the prefix's bin.
func checkLeadingDirectories(prefix, searchPath string) error {
	for directory := range strings.SplitSeq(searchPath, ":") {
		if filepath.Clean(directory) == prefix+"/bin" {
			break
		}
		for _, program := range listLocalFiles(directory, "*") {
			other := filepath.Join(prefix, "bin", filepath.Base(program))
			target, _ := resolveLocalPath(program)
			if otherTarget, exists := resolveLocalPath(other); exists && otherTarget != target {
				return fmt.Errorf("a script puts %s before %s in PATH, and a task would run the latter; remove one of them", program, other)
			}
		}
	}
	return nil
}

func listLocalFiles(directory, pattern string) (paths []string) {
	names, _ := fs.Glob(os.DirFS(directory), pattern) // The pattern is valid.
	for _, name := range names {
		paths = append(paths, filepath.Join(directory, name))
	}
	return paths
}

// readCondaVariables returns the variables of packages, and then those of `conda env config vars`.
func readCondaVariables(prefix string) (assignments []string, err error) {
	var state struct {
		Variables map[string]string `json:"env_vars"`
	}
	statePaths := listLocalFiles(prefix, "conda-meta/state")
	for _, path := range append(listLocalFiles(prefix, "etc/conda/env_vars.d/*"), statePaths...) {
		document := any(&state.Variables)
		if slices.Contains(statePaths, path) {
			document = &state
		}
		content, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(content, document)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	for name, value := range state.Variables {
		if value != unsetValue {
			assignments = append(assignments, name+"="+value)
		}
	}
	return assignments, nil
}
