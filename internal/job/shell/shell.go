// Package shell decides how a user's command runs and whether it succeeded.
//
// A command behaves as under bash -e -o pipefail, except that each stage of a top-level pipeline
// is evaluated separately (see StagePassed). Parse yields two equivalent forms: a script for bash,
// and, if the command is one simple pipeline, stages that can be executed without a shell.
// Whatever this package cannot reproduce exactly is left to bash.
//
// A Command is immutable and safe for concurrent use. The package does no I/O.
package shell

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"syscall"

	"mvdan.cc/sh/v3/syntax"
)

const (
	// MaxCommandBytes bounds a command's text. Longer programs belong in an asset.
	MaxCommandBytes = 64 << 10
	// maxScriptBytes is the kernel's limit on one argument of execve (MAX_ARG_STRLEN).
	maxScriptBytes = 128<<10 - 1

	// SignalStatusBase plus a signal's number is the status of a process that the signal ended.
	SignalStatusBase = 128
	sigpipeStatus    = SignalStatusBase + int(syscall.SIGPIPE)
)

// searchPrograms exit 1 to report that nothing matched.
var searchPrograms = []string{"grep", "egrep", "fgrep", "zgrep", "rg"}

// Command is a parsed command.
type Command struct {
	script string
	// pipeline is nil if the command needs bash.
	pipeline []stageTemplate
}

// Validate reports why command cannot run: it is empty, too long or not valid bash.
func Validate(command string) error {
	_, err := Parse(command)
	return err
}

// Parse parses a command. It fails exactly when Validate does.
func Parse(command string) (*Command, error) {
	if len(command) > MaxCommandBytes {
		return nil, fmt.Errorf("command has %d bytes, and the limit is %d: pass a script as an asset", len(command), MaxCommandBytes)
	}
	if index := strings.IndexByte(command, 0); index >= 0 {
		return nil, fmt.Errorf("command has a NUL byte at offset %d", index)
	}
	// The parser takes CRLF for a line end and bash does not, so they would run different commands.
	if index := strings.Index(command, "\r\n"); index >= 0 {
		return nil, fmt.Errorf(`command has a CRLF line ending at offset %d: use LF, and $'\r' for a carriage return`, index)
	}
	// A backslash that ends the text is literal. Quoted, it stays so when the script continues after it.
	if (len(command)-len(strings.TrimRight(command, `\`)))%2 == 1 {
		command += `\`
	}
	file, err := parseFile(command)
	if err != nil {
		return nil, fmt.Errorf("command has a syntax error: %w", err)
	}
	if len(file.Stmts) == 0 {
		return nil, errors.New("command is empty")
	}
	script := buildScript(command, file)
	if len(script) > maxScriptBytes {
		return nil, fmt.Errorf("command has too many statements (%d): pass a script as an asset", len(file.Stmts))
	}
	return &Command{script: script, pipeline: compilePipeline(command, file)}, nil
}

func parseFile(text string) (*syntax.File, error) {
	return syntax.NewParser(syntax.Variant(syntax.LangBash)).Parse(strings.NewReader(text), "")
}

// BashArguments returns the argument vector that runs the command in bash.
func (c *Command) BashArguments() []string {
	return []string{"bash", "-e", "-o", "pipefail", "-c", c.script}
}

// StagePassed evaluates one stage of a top-level pipeline by its status as bash reports it.
// The prelude in script.go states the same rule in bash.
func StagePassed(program string, status int, isLast bool) bool {
	return status == 0 ||
		status == 1 && slices.Contains(searchPrograms, path.Base(program)) ||
		status == sigpipeStatus && !isLast
}

// StageFailure identifies the first stage of a pipeline that did not pass.
type StageFailure struct {
	Program    string
	Index      int
	StageCount int
	Status     int
}

func (f StageFailure) String() string {
	if f.StageCount == 1 {
		return f.Program + " " + DescribeStatus(f.Status)
	}
	return fmt.Sprintf("%s (stage %d of %d) %s", f.Program, f.Index+1, f.StageCount, DescribeStatus(f.Status))
}

// DescribeStatus returns a predicate such as "exited with status 2".
func DescribeStatus(status int) string {
	const lastStandardSignal = 31
	if signal := status - SignalStatusBase; signal > 0 && signal <= lastStandardSignal {
		return fmt.Sprintf("exited with status %d (signal: %v)", status, syscall.Signal(signal))
	}
	return fmt.Sprintf("exited with status %d", status)
}

// flattenPipeline returns the stages of statement, and whether any are joined by |&.
func flattenPipeline(statement *syntax.Stmt) (stages []*syntax.Stmt, pipesStderr bool) {
	binary, ok := statement.Cmd.(*syntax.BinaryCmd)
	if !ok || binary.Op != syntax.Pipe && binary.Op != syntax.PipeAll {
		return []*syntax.Stmt{statement}, false
	}
	left, leftPipesStderr := flattenPipeline(binary.X)
	right, rightPipesStderr := flattenPipeline(binary.Y)
	return append(left, right...), binary.Op == syntax.PipeAll || leftPipesStderr || rightPipesStderr
}

func getSource(source string, node syntax.Node) string {
	return source[node.Pos().Offset():node.End().Offset()]
}
