package interpreter

import (
	"slices"
	"strings"

	"github.com/mobula-store/mobula/internal/job/sandbox/taskenv"

	"mvdan.cc/sh/v3/syntax"
)

// Variables holds a task's environment.
type Variables struct {
	// CreateFile, unless nil, gives ExpandPipeline the channel of a redirection, or nil. It must have no effect yet.
	CreateFile func(path string, flags int) *Channel
	// These differ between tasks. An empty one is unset, except for Input.
	InputFile, Input, InputDirectory string
	// IsRow leaves $MOBULA_INPUT_FILE unset. InputFile is then a path that only Assignments give.
	IsRow bool
	// Assignments are the task's own NAME=VALUE pairs.
	Assignments []string
	// Environment has the others.
	Environment map[string]string
	// InputData is the content of InputFile, if that is in memory.
	InputData []byte
}

func (v *Variables) getValue(name string) (value string, isSet bool) {
	switch name {
	case taskenv.InputFileVariable:
		if !v.IsRow {
			value = v.InputFile
		}
	case taskenv.InputVariable:
		return v.Input, true
	case taskenv.InputDirectoryVariable:
		value = v.InputDirectory
	}
	if value != "" {
		return value, true
	}
	for _, assignment := range v.Assignments {
		if assignedName, value, _ := strings.Cut(assignment, "="); assignedName == name {
			return value, true
		}
	}
	value, isSet = v.Environment[name]
	return value, isSet
}

// variable is a scalar, or an array without gaps. values is empty if it is unset, and is never changed in place.
type variable struct {
	values              []string
	isArray, isExported bool
}

var (
	// specialNames and specialPrefixes cover the variables that bash, the prelude or the dynamic linker sets or obeys.
	specialNames = newSet(`CDPATH CHILD_MAX COLUMNS COPROC DIRSTACK EMACS ENV EPOCHREALTIME EPOCHSECONDS EUID EXECIGNORE FCEDIT FIGNORE FUNCNAME FUNCNEST
		GLOBIGNORE GLOBSORT GROUPS HOME HOSTFILE HOSTNAME HOSTTYPE IFS IGNOREEOF INPUTRC INSIDE_EMACS LANG LANGUAGE LINENO LINES MACHTYPE MAPFILE OLDPWD OPTARG OPTERR
		OPTIND OSTYPE PATH PIPESTATUS PPID PS0 PS1 PS2 PS3 PS4 PWD RANDOM REPLY SECONDS SHELL SHELLOPTS SHLVL SRANDOM TIMEFORMAT TMOUT TMPDIR TZ UID
		auto_resume histchars ignoreeof`)
	specialPrefixes = strings.Fields("_ BASH COMP_ COMPREPLY GLIBC_ HIST LC_ LD_ MAIL MALLOC_ POSIX PROMPT_ READLINE_ TERM TEXTDOMAIN")
	// inheritedNames are special, but keep the environment's value.
	inheritedNames = newSet("HOME LANG LC_ALL PATH PWD SHELL TMPDIR TZ")
	// assignableVariables are special, but may be set for one program: they do not change how bash starts it.
	assignableVariables = []string{"LC_ALL", "LC_COLLATE", "LANG", "TZ", "TMPDIR"}
	// startupVariables change how bash runs a command if they are in its environment, or are changed by it.
	startupVariables = newSet("SHELLOPTS POSIXLY_CORRECT EXECIGNORE FUNCNEST IFS SHLVL PPID PWD OLDPWD PS1 PS2 PS4 OPTIND OPTERR LINENO RANDOM SECONDS TMOUT _")
)

func newSet(words string) map[string]bool {
	set := map[string]bool{}
	for word := range strings.FieldsSeq(words) {
		set[word] = true
	}
	return set
}

func isSpecialName(name string) bool {
	if name == "" || name[0] >= 'a' {
		return specialNames[name]
	}
	return specialNames[name] || slices.ContainsFunc(specialPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// AffectsBash reports whether the environment's NAME=VALUE changes how bash runs a command, or is changed by bash.
func AffectsBash(assignment string) bool {
	name, value, _ := strings.Cut(assignment, "=")
	if name == "PATH" {
		return slices.Contains(strings.Split(value, ":"), "") || strings.Contains(value, "~")
	}
	return strings.HasPrefix(name, "BASH") || startupVariables[name]
}

func (i *interpreter) getVariable(name string) variable {
	if assigned, isAssigned := i.variables[name]; isAssigned {
		return assigned
	}
	value, isSet := i.task.getValue(name)
	if i.require(syntax.ValidName(name) && (!isSpecialName(name) || isSet && inheritedNames[name])); !isSet {
		return variable{}
	}
	return variable{values: []string{value}, isExported: true}
}

func (i *interpreter) setVariable(name string, value variable) {
	i.require(!i.isRedirecting)
	if previous := i.getVariable(name); isSpecialName(name) {
		i.require(!value.isArray && slices.Equal(value.values, previous.values))
	} else if value.isExported = value.isExported || previous.isExported; i.require(!value.isExported || !value.isArray && len(value.values) > 0) {
		i.variables = setEntry(i.variables, name, value)
	}
}

func (i *interpreter) setScalar(name, value string) {
	i.require(!i.variables[name].isArray)
	i.setVariable(name, variable{values: []string{value}})
}

// listExported returns NAME=VALUE for each variable in which a program's environment differs from the task's.
func (i *interpreter) listExported() (assignments []string) {
	for name, value := range i.variables {
		if value.isExported {
			assignments = append(assignments, name+"="+value.values[0])
		}
	}
	slices.Sort(assignments)
	return assignments
}

// assignVariables returns the status of the last substitution.
func (i *interpreter) assignVariables(assignments []*syntax.Assign, isTested bool) int {
	i.substitutionStatus = 0
	for _, assignment := range assignments {
		if !i.require(assignment.Index == nil) {
			break
		}
		name := assignment.Name.Value
		if assignment.Array != nil {
			i.assignArray(assignment)
			continue
		}
		var text string
		if substitution := findSoleSubstitution(assignment.Value); substitution != nil && len(assignments) == 1 {
			text = i.checkExpansion(i.substituteCommand(substitution, isTested))
		} else {
			text = i.expandText(assignment.Value)
		}
		if assignment.Append {
			text = i.checkExpansion(strings.Join(i.getVariable(name).values, "") + text)
		}
		i.setScalar(name, text)
	}
	return i.substitutionStatus
}

// findSoleSubstitution returns nil unless word is $(...), with or without quotes.
func findSoleSubstitution(word *syntax.Word) *syntax.CmdSubst {
	if word == nil {
		return nil
	}
	substitution, _ := getSolePart(word).(*syntax.CmdSubst)
	return substitution
}

// getSolePart returns nil unless word is one part, with or without double quotes.
func getSolePart(word *syntax.Word) syntax.WordPart {
	parts := word.Parts
	if quoted, isQuoted := parts[0].(*syntax.DblQuoted); isQuoted && len(parts) == 1 && !quoted.Dollar {
		parts = quoted.Parts
	}
	if len(parts) != 1 {
		return nil
	}
	return parts[0]
}

func (i *interpreter) assignArray(assignment *syntax.Assign) {
	// Bash takes list=(a)b for a scalar.
	rest := i.script.Source[assignment.End().Offset():]
	i.require(rest == "" || strings.IndexByte(" \t\n;&|)", rest[0]) >= 0)
	var values []string
	for _, element := range assignment.Array.Elems {
		if i.require(element.Index == nil) {
			values = i.appendFields(values, element.Value)
		}
	}
	if assignment.Append {
		values = slices.Concat(i.getVariable(assignment.Name.Value).values, values)
	}
	i.addWork(len(values))
	i.setVariable(assignment.Name.Value, variable{values: values, isArray: true})
}

// declareVariables runs local and export without options. Their values are all expanded before the first is assigned.
func (i *interpreter) declareVariables(clause *syntax.DeclClause) {
	isLocal := clause.Variant.Value == "local"
	i.require(len(clause.Args) > 0 && (isLocal && i.call != nil || clause.Variant.Value == "export"))
	values := make([][]string, len(clause.Args))
	for index, argument := range clause.Args {
		if i.require(argument.Name != nil && argument.Index == nil && argument.Array == nil && !argument.Append) && !argument.Naked {
			values[index] = []string{i.expandText(argument.Value)}
		}
	}
	for index := 0; index < len(values) && !i.needsBash; index++ {
		name := clause.Args[index].Name.Value
		previous := i.getVariable(name)
		if _, isDeclared := i.call.getShadowed(name); isLocal && !isDeclared {
			i.require(!previous.isExported && !isSpecialName(name))
			i.call.shadowed, previous = setEntry(i.call.shadowed, name, previous), variable{}
		}
		if i.require(!previous.isArray); values[index] == nil {
			values[index] = previous.values
		}
		i.setVariable(name, variable{values: values[index], isExported: !isLocal})
	}
}

// getShadowed accepts a nil call.
func (c *functionCall) getShadowed(name string) (value variable, isDeclared bool) {
	if c != nil {
		value, isDeclared = c.shadowed[name]
	}
	return value, isDeclared
}
