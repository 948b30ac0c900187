package source

import (
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/expand"
	"mvdan.cc/sh/v3/syntax"

	"github.com/mobula-store/mobula/internal/imagefile"
)

// apptainerDirectory has the scripts that set the ENV of an Apptainer or Singularity image.
const apptainerDirectory = "/.singularity.d/env"

// apptainerOwnScripts are the same in every image, and serve only Apptainer's runtime.
var apptainerOwnScripts = []string{"01-base.sh", "94-appsbase.sh", "95-apps.sh", "99-base.sh", "99-runtimevars.sh"}

// addApptainerEnvironment evaluates the scripts of apptainerDirectory, and refuses one that does more than assign variables.
func (b *Builder) addApptainerEnvironment() error {
	variables := append([]string{"PATH=" + imagefile.DefaultPathMarker, "HOME=" + taskHomeDirectory, "PWD=" + taskHomeDirectory}, b.config.Environment...)
	exported := b.config.Environment
	for _, name := range b.files.ListNames(apptainerDirectory) {
		if !strings.HasSuffix(name, ".sh") || slices.Contains(apptainerOwnScripts, name) {
			continue
		}
		script, err := b.parseScript(path.Join(apptainerDirectory, name))
		if err != nil {
			return err
		}
		for _, statement := range script.Stmts {
			assignments, isExport := listAssignments(statement)
			isPlain := len(assignments) > 0
			for _, assignment := range assignments {
				environment := expand.ListEnviron(variables...)
				if isPlain = isPlain && isPlainAssignment(assignment); !isPlain {
					break
				}
				name, value := assignment.Name.Value, environment.Get(assignment.Name.Value).String()
				if !assignment.Naked {
					value, err = expand.Literal(&expand.Config{Env: environment}, assignment.Value)
				}
				isPlain, variables = err == nil, append(variables, name+"="+value)
				if isExport || name == "PATH" || expand.ListEnviron(exported...).Get(name).IsSet() {
					exported = append(exported, name+"="+value)
					isPlain = isPlain && (name == "PATH" || !strings.Contains(value, imagefile.DefaultPathMarker))
				}
			}
			if !isPlain {
				return fmt.Errorf("line %d of %s does more than assign variables, so the image's Apptainer environment is unknown; write it as lines of export NAME=\"VALUE\"",
					statement.Pos().Line(), script.Name)
			}
		}
	}
	b.setEnvironment(exported)
	return nil
}

func (b *Builder) parseScript(name string) (*syntax.File, error) {
	file, err := b.files.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return syntax.NewParser().Parse(io.LimitReader(file, maxDocumentBytes), name)
}

// isPlainAssignment excludes an unquoted backslash or tilde, which expand.Literal does not treat as a shell does.
func isPlainAssignment(assignment *syntax.Assign) bool {
	isPlain := assignment.Name != nil && assignment.Array == nil && assignment.Index == nil && !assignment.Append
	syntax.Walk(assignment, func(node syntax.Node) bool {
		if literal, isLiteral := node.(*syntax.Lit); isLiteral && strings.ContainsAny(literal.Value, `\~`) {
			isPlain = false
		}
		_, isQuoted := node.(*syntax.DblQuoted)
		return !isQuoted
	})
	return isPlain
}

// listAssignments returns nothing unless statement is an export or consists of assignments.
func listAssignments(statement *syntax.Stmt) (assignments []*syntax.Assign, isExport bool) {
	switch command := statement.Cmd.(type) {
	case *syntax.DeclClause:
		if command.Variant.Value == "export" {
			return command.Args, true
		}
	case *syntax.CallExpr:
		if len(command.Args) == 0 {
			return command.Assigns, false
		}
	}
	return nil, false
}
