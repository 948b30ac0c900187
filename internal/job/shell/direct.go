package shell

import (
	"regexp"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"
)

// The variables that describe a task. Only these are expanded without bash.
const (
	InputFileVariable = "MOBULA_INPUT_FILE"
	InputVariable     = "MOBULA_INPUT"
	JobIDVariable     = "MOBULA_JOB_ID"
)

// Variables holds the values of the task's variables. An unset one is empty.
type Variables struct {
	InputFile, Input, JobID string
	// HasInputTree is set if $MOBULA_INPUT_DIR is.
	HasInputTree bool
	// InputData is the content of InputFile, if that is in memory.
	InputData []byte
}

// stream says where one of a stage's standard descriptors points.
type stream int

// The first three are the descriptors 0 to 2 that the stage would have without redirections.
const (
	stageStdin stream = iota
	stageStdout
	stageStderr
	nullStream
	// inputStream is $MOBULA_INPUT_FILE, opened again.
	inputStream
)

// Stage is one program of a pipeline.
type Stage struct {
	// Offset is the stage's position in the command, which identifies it.
	Offset int
	// Arguments starts with the program.
	Arguments []string
	// Assignments are NAME=VALUE pairs that override the environment.
	Assignments []string
	Channels    Channels
}

type stageTemplate struct {
	offset      int
	words       []word
	assignments []string
	streams     [3]stream
	// hasExpansion is set if a word has a wordPart.expansion, and hasSubstitution if one runs a command.
	hasExpansion, hasSubstitution bool
}

// newStage returns the stage with this index in a pipeline of stageCount stages that has the standard channels.
func (t *stageTemplate) newStage(arguments []string, standard Channels, index, stageCount int, variables Variables) Stage {
	stage, inherited := Stage{Offset: t.offset, Arguments: arguments, Assignments: t.assignments}, standard.connectStage(index, stageCount)
	for descriptor, source := range t.streams {
		switch source {
		case nullStream:
			stage.Channels[descriptor] = &Channel{Kind: NullDevice}
		case inputStream:
			stage.Channels[descriptor] = variables.OpenInput()
		default:
			stage.Channels[descriptor] = inherited[source]
		}
	}
	return stage
}

// word is the concatenation of its parts.
type word []wordPart

type wordPart struct {
	// text is a literal, or the name of one of Variables.
	text       string
	isVariable bool
	// expansion is any other parameter, a command substitution or arithmetic. Only the interpreter evaluates it.
	expansion syntax.WordPart
	isQuoted  bool
}

func (p wordPart) isExpanded() bool { return p.isVariable || p.expansion != nil }

// builtins are bash's builtins, which differ from the programs of the same name.
var builtins = strings.Fields(`. : [ alias bg bind break builtin caller cd command compgen complete compopt
	continue declare dirs disown echo enable eval exec exit export false fc fg getopts hash help history jobs
	kill let local logout mapfile popd printf pushd pwd read readarray readonly return set shift shopt source
	suspend test times trap true type typeset ulimit umask unalias unset wait`)

// assignableVariables may be set for a directly executed stage: they do not change how bash starts it.
var assignableVariables = []string{"LC_ALL", "LC_COLLATE", "LANG", "TZ", "TMPDIR", "OMP_NUM_THREADS", "REF_PATH"}

var (
	taskVariablePattern = regexp.MustCompile(`^\$(?:(` + taskVariables + `)|\{(` + taskVariables + `)\})$`)
	quotedEscapes       = strings.NewReplacer(`\$`, `$`, "\\`", "`", `\"`, `"`, `\\`, `\`)
)

const taskVariables = InputFileVariable + "|" + InputVariable + "|" + JobIDVariable

// ExpandPipeline returns the stages to execute directly, or nil if the command needs bash for these values.
func (c *Command) ExpandPipeline(variables Variables, standard Channels) []Stage {
	if c.pipeline == nil {
		return nil
	}
	stages := make([]Stage, len(c.pipeline))
	for index, template := range c.pipeline {
		if template.streams[0] == inputStream && !isSingleField(variables.InputFile) {
			return nil
		}
		arguments := make([]string, len(template.words))
		for wordIndex, word := range template.words {
			var ok bool
			if arguments[wordIndex], ok = word.expand(variables.expandPart); !ok {
				return nil
			}
		}
		stages[index] = template.newStage(arguments, standard, index, len(stages), variables)
	}
	return stages
}

// isSingleField reports whether word splitting and pathname expansion leave an unquoted value as it is.
func isSingleField(value string) bool {
	return value != "" && !strings.ContainsAny(value, " \t\n*?[\\(")
}

func (w word) expand(expandPart func(wordPart) string) (string, bool) {
	var result string
	for _, part := range w {
		value := expandPart(part)
		if part.isExpanded() && !part.isQuoted && !isSingleField(value) {
			return "", false
		}
		result += value
	}
	return result, true
}

func (v Variables) expandPart(part wordPart) string {
	switch {
	case !part.isVariable:
		return part.text
	case part.text == InputFileVariable:
		return v.InputFile
	case part.text == InputVariable:
		return v.Input
	case part.text == JobIDVariable:
		return v.JobID
	}
	return ""
}

// compilePipeline returns nil unless the file is one pipeline of external programs with simple words.
func compilePipeline(source string, file *syntax.File) []stageTemplate {
	if len(file.Stmts) != 1 {
		return nil
	}
	templates := compileStages(source, file.Stmts[0])
	if slices.ContainsFunc(templates, func(template stageTemplate) bool { return template.hasExpansion }) {
		return nil
	}
	return templates
}

// compileStages returns nil unless the statement is a pipeline of external programs.
func compileStages(source string, statement *syntax.Stmt) []stageTemplate {
	stages, pipesStderr := flattenPipeline(statement)
	if pipesStderr || statement.Negated || statement.Background || statement.Coprocess {
		return nil
	}
	templates := make([]stageTemplate, len(stages))
	for index, stage := range stages {
		var ok bool
		if templates[index], ok = compileStage(source, stage); !ok {
			return nil
		}
	}
	return templates
}

func compileStage(source string, stage *syntax.Stmt) (template stageTemplate, ok bool) {
	call, ok := stage.Cmd.(*syntax.CallExpr)
	if !ok || stage.Negated || len(call.Args) == 0 {
		return template, false
	}
	for _, assignment := range call.Assigns {
		if assignment.Append || assignment.Index != nil || assignment.Value == nil || !slices.Contains(assignableVariables, assignment.Name.Value) {
			return template, false
		}
		value, ok := compileLiteral(source, assignment.Value)
		if !ok {
			return template, false
		}
		template.assignments = append(template.assignments, assignment.Name.Value+"="+value)
	}
	program, ok := compileLiteral(source, call.Args[0])
	if !ok || program == "" || program[0] == '%' || slices.Contains(builtins, program) {
		return template, false
	}
	for _, argument := range call.Args {
		compiled, ok := compileWord(source, argument)
		if !ok {
			return template, false
		}
		template.words = append(template.words, compiled)
		for _, part := range compiled {
			_, isParameter := part.expansion.(*syntax.ParamExp)
			template.hasExpansion = template.hasExpansion || part.expansion != nil
			template.hasSubstitution = template.hasSubstitution || part.expansion != nil && !isParameter
		}
	}
	template.offset = int(stage.Pos().Offset())
	template.streams = [3]stream{stageStdin, stageStdout, stageStderr}
	for _, redirect := range stage.Redirs {
		if !applyRedirect(source, redirect, &template.streams) {
			return template, false
		}
	}
	return template, true
}

// applyRedirect handles the redirections that cannot fail and create no file.
func applyRedirect(source string, redirect *syntax.Redirect, streams *[3]stream) bool {
	operator := redirect.Op.String()
	if redirect.N != nil {
		operator = redirect.N.Value + operator
	}
	switch operator + strings.Trim(getSource(source, redirect.Word), `"`) {
	case "<$" + InputFileVariable, "<${" + InputFileVariable + "}":
		streams[0] = inputStream
	case "</dev/null":
		streams[0] = nullStream
	case ">/dev/null", "1>/dev/null":
		streams[1] = nullStream
	case "2>/dev/null":
		streams[2] = nullStream
	case "&>/dev/null":
		streams[1], streams[2] = nullStream, nullStream
	case "2>&1":
		streams[2] = streams[1]
	case ">&2", "1>&2":
		streams[1] = streams[2]
	default:
		return false
	}
	return true
}

func compileLiteral(source string, node *syntax.Word) (string, bool) {
	compiled, ok := compileWord(source, node)
	if !ok || slices.ContainsFunc(compiled, wordPart.isExpanded) {
		return "", false
	}
	return compiled.expand(Variables{}.expandPart)
}

func compileWord(source string, node *syntax.Word) (word, bool) {
	if strings.Contains(getSource(source, node), "\\\n") {
		return nil, false
	}
	return compileParts(source, node.Parts, false)
}

func compileParts(source string, parts []syntax.WordPart, isQuoted bool) (compiled word, ok bool) {
	for _, part := range parts {
		switch part := part.(type) {
		case *syntax.Lit:
			text := quotedEscapes.Replace(part.Value)
			if !isQuoted {
				if text, ok = unescapeUnquoted(part.Value); !ok {
					return nil, false
				}
			}
			compiled = append(compiled, wordPart{text: text})
		case *syntax.SglQuoted:
			if part.Dollar {
				return nil, false
			}
			compiled = append(compiled, wordPart{text: part.Value})
		case *syntax.DblQuoted:
			inner, ok := compileParts(source, part.Parts, true)
			if !ok || part.Dollar {
				return nil, false
			}
			// Even an empty pair of quotes keeps the word from vanishing.
			compiled = append(append(compiled, inner...), wordPart{})
		case *syntax.ParamExp:
			if match := taskVariablePattern.FindStringSubmatch(getSource(source, part)); match != nil {
				compiled = append(compiled, wordPart{text: match[1] + match[2], isVariable: true, isQuoted: isQuoted})
			} else {
				compiled = append(compiled, wordPart{expansion: part, isQuoted: isQuoted})
			}
		case *syntax.CmdSubst, *syntax.ArithmExp:
			compiled = append(compiled, wordPart{expansion: part, isQuoted: isQuoted})
		default:
			return nil, false
		}
	}
	return compiled, true
}

// unescapeUnquoted removes backslashes. It refuses text that pathname, brace or tilde expansion could change.
func unescapeUnquoted(text string) (string, bool) {
	var result strings.Builder
	for index := 0; index < len(text); index++ {
		if strings.IndexByte("*?[{$", text[index]) >= 0 || text[index] == '~' && (index == 0 || text[index-1] == '=' || text[index-1] == ':') {
			return "", false
		}
		if text[index] == '\\' {
			if index++; index == len(text) {
				return "", false
			}
		}
		result.WriteByte(text[index])
	}
	return result.String(), true
}

// AffectsBash reports whether the environment's NAME=VALUE changes how bash runs a simple pipeline, or is changed by bash.
func AffectsBash(assignment string) bool {
	name, value, _ := strings.Cut(assignment, "=")
	if name == "PATH" {
		return slices.Contains(strings.Split(value, ":"), "") || strings.Contains(value, "~")
	}
	return strings.HasPrefix(name, "BASH") || slices.Contains(bashVariables, name)
}

var bashVariables = strings.Fields("SHELLOPTS POSIXLY_CORRECT EXECIGNORE IFS SHLVL PWD OLDPWD PS1 PS2 PS4 OPTIND OPTERR LINENO RANDOM SECONDS _")
