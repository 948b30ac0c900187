package source

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/imagefile"
)

// activationScript prints the variables after its arguments have run. Like conda, it ignores their statuses.
const activationScript = `%s for _script; do . "$_script"; done >&2; %s command -p env -0`

var (
	plainAssignmentPattern = regexp.MustCompile(`^[A-Za-z]\w*=[\w./:+=,@%-]*$`)
	// activeNamePattern matches the variables by which the shell, the loader or an interpreter selects code.
	activeNamePattern = regexp.MustCompile(`^(BASH|LD_|PERL|PYTHON|GLIBC_)|(PATH|OPTS?|OPTIONS|LIBS?)$|^(ENV|HOME|IFS|PS4)$`)
)

// taskHomeDirectory replaces the temporary $HOME of the scripts in their values.
const taskHomeDirectory = "/work"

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
	// The base is another user's text, and a value such as that of BASH_ENV would run here. So the scripts get a plain
	// value as a variable that is not exported while they run, and a marker for any other.
	var markers, replacements []string
	var declarations, exports string
	for _, assignment := range b.config.Environment {
		name, value, _ := strings.Cut(assignment, "=")
		isOwn := slices.ContainsFunc(own, func(other string) bool { return strings.HasPrefix(other, name+"=") })
		if plainAssignmentPattern.MatchString(assignment) && !activeNamePattern.MatchString(name) && !isOwn {
			declarations, exports = declarations+"declare "+assignment+"\n", exports+"export "+name+"\n"
			continue
		}
		marker := "/dev/null/" + name + "/base"
		markers, replacements = append(markers, name+"="+marker), append(replacements, marker, value)
	}
	b.setEnvironment(append(b.config.Environment, own...))
	scripts := listLocalFiles(prefix, "etc/conda/activate.d/*.sh")
	if len(scripts) == 0 {
		return nil
	}
	home, err := os.MkdirTemp("", "mobula-activation-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(home)
	command := exec.CommandContext(ctx, "bash", append([]string{"-c", fmt.Sprintf(activationScript, declarations, exports), "bash"}, scripts...)...)
	command.Dir, command.Env = home, slices.Concat(markers, own, []string{"HOME=" + home, "PATH=" + prefix + "/bin:" + systemPath})
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	if err != nil || len(output) == 0 {
		return errors.Join(fmt.Errorf("a script of etc/conda/activate.d has ended the shell: %.1000q", &stderr), err)
	}
	basePath := (&imagefile.Config{Environment: b.config.Environment}).GetSearchPath(imagefile.DefaultPathMarker)
	assignments, replacer := b.config.Environment, strings.NewReplacer(append(replacements, home, taskHomeDirectory)...)
	for assignment := range strings.SplitSeq(strings.TrimSuffix(string(output), "\x00"), "\x00") {
		name, _, _ := strings.Cut(assignment, "=")
		if slices.Contains(command.Env, assignment) || slices.Contains([]string{"_", "SHLVL", "PWD", "OLDPWD"}, name) {
			continue
		}
		if name == "PATH" {
			if err := checkLeadingDirectories(prefix, strings.TrimPrefix(assignment, "PATH=")); err != nil {
				return err
			}
			assignment = strings.Replace(assignment, prefix+"/bin:"+systemPath, basePath, 1)
		}
		assignments = append(assignments, replacer.Replace(assignment))
	}
	b.setEnvironment(assignments)
	return nil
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
	const unsetValue = "***unset***"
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
