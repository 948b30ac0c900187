// Package shell decides how a user's command runs and whether it succeeded.
//
// A command behaves as under plain bash, and every pipeline in it is checked by stage (see StagePassed and
// docs/sandbox.md). Parse yields a script for bash, which is the command with calls of prelude.bash inserted.
// Where the parser reads the command exactly as bash does, it also yields the syntax, which package fastpath may run.
//
// A Checker decides the task's success from the script's records and from its processes, which package trace observes.
//
// A Command is immutable and safe for concurrent use.
package shell

import (
	"errors"
	"fmt"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

const (
	// MaxCommandBytes bounds a command's text. Longer programs belong in an asset.
	MaxCommandBytes = 64 << 10
	// MaxArgumentBytes is the kernel's limit on one argument of execve (MAX_ARG_STRLEN).
	MaxArgumentBytes = 128<<10 - 1
	// maxScriptBytes leaves room for the environment within the limit on all arguments, 2 MiB with an 8 MiB stack.
	maxScriptBytes = 1536 << 10
)

// Command is a parsed command.
type Command struct {
	bashArguments []string
	// preludeSize is the length of the start of the script that depends on no task.
	preludeSize int
	sites       []site
	script      *Script
	pipeline    []*syntax.Stmt
}

// Validate reports why command cannot run: it is empty, too long or not valid bash.
func Validate(command string) error {
	_, err := Parse(command)
	return err
}

// Parse parses a command. It fails exactly when Validate does.
func Parse(command string) (*Command, error) { return ParseWithEnvironment(command, nil) }

// ParseWithEnvironment is Parse for tasks with these NAME=VALUE pairs, which may define functions.
func ParseWithEnvironment(command string, environment []string) (*Command, error) {
	if len(command) > MaxCommandBytes {
		return nil, fmt.Errorf("command has %d bytes, and the limit is %d: pass a script as an asset", len(command), MaxCommandBytes)
	}
	if index := strings.IndexByte(command, 0); index >= 0 {
		return nil, fmt.Errorf("command has a NUL byte at offset %d", index)
	}
	// Bash would take the carriage return for a part of the line's last word. "$(cat FILE)" leaves one at the end.
	if index := strings.Index(command+"\n", "\r\n"); index >= 0 {
		return nil, fmt.Errorf(`command has a carriage return at the end of a line (offset %d), as in a file with CRLF line endings: `+
			`use LF, and $'\r' for a carriage return`, index)
	}
	command = strings.TrimPrefix(command, "\uFEFF")
	// A backslash that ends the text is literal. Quoted, it stays so when the script continues after it.
	if (len(command)-len(strings.TrimRight(command, `\`)))%2 == 1 {
		command += `\`
	}
	parsed, err := parseCommand(command)
	if errors.Is(err, errNestedTooDeeply) {
		return nil, err
	}
	if err != nil {
		return nil, fmt.Errorf("command has a syntax error: %w", err)
	}
	if len(parsed.file.Stmts) == 0 {
		return nil, errors.New("command is empty")
	}
	result, err := buildCommand(parsed, environment)
	if err != nil {
		return nil, err
	}
	if parsed.source == command {
		result.script = newScript(parsed)
	}
	if result.script != nil {
		result.pipeline = findDirectPipeline(result.script)
	}
	return result, nil
}

func buildBashArguments(script string) []string {
	if len(script) <= MaxArgumentBytes {
		return []string{"bash", "-c", script}
	}
	arguments := []string{"bash", "-c", `IFS=; eval "IFS=$' \t\n'; set --; $*"`, "bash"}
	for ; script != ""; script = script[min(len(script), MaxArgumentBytes):] {
		arguments = append(arguments, script[:min(len(script), MaxArgumentBytes)])
	}
	return arguments
}

// BashArguments returns the argument vector that runs the command in bash. The caller must not change it.
func (c *Command) BashArguments() []string { return c.bashArguments }

// FormatSourcingArguments is BashArguments for a script that sources path before the command's first statement, once
// bash has parsed that. It returns nil if the script is too long.
func (c *Command) FormatSourcingArguments(path string) []string {
	script, statement := c.bashArguments[2], "builtin . "+path+` "$_"; `
	if len(c.bashArguments) > 3 || len(script)+len(statement) > MaxArgumentBytes {
		return nil
	}
	return buildBashArguments(script[:c.preludeSize] + statement + script[c.preludeSize:])
}

// GetScript returns nil unless the parser reads the command exactly as bash does.
func (c *Command) GetScript() *Script { return c.script }

// GetPipeline returns the stages of GetScript if that is one pipeline of programs with literal names, and otherwise nil.
func (c *Command) GetPipeline() []*syntax.Stmt { return c.pipeline }

// FlattenPipeline returns the stages of statement, and whether any are joined by |&.
func FlattenPipeline(statement *syntax.Stmt) (stages []*syntax.Stmt, pipesStderr bool) {
	binary, ok := statement.Cmd.(*syntax.BinaryCmd)
	if !ok || binary.Op != syntax.Pipe && binary.Op != syntax.PipeAll {
		return []*syntax.Stmt{statement}, false
	}
	left, leftPipesStderr := FlattenPipeline(binary.X)
	right, rightPipesStderr := FlattenPipeline(binary.Y)
	return append(left, right...), binary.Op == syntax.PipeAll || leftPipesStderr || rightPipesStderr
}

// GetSource returns the text of node.
func GetSource(source string, node syntax.Node) string {
	return source[node.Pos().Offset():node.End().Offset()]
}
