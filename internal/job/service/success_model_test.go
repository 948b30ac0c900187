package service_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

var (
	modelSeed         = flag.Uint64("model.seed", 1, "first seed of TestVerdictsMatchTheSuccessRule")
	modelCommandCount = flag.Int("model.commands", 12, "number of commands in TestVerdictsMatchTheSuccessRule")
)

// stepScript takes its index. It succeeds, unless the task's input has the name INDEX-FAULT.
const stepScript = `#!/bin/sh
case $MOBULA_INPUT in
*/$1-failure) exit 3;;
*/$1-crash) kill -SEGV $$;;
*/$1-hidden-crash) sh -c 'kill -ABRT $$';;
*/$1-damage) exec awk 'END {exit 3}' "$MOBULA_INPUT_FILE";;
*/$1-hidden-damage) cksum "$MOBULA_INPUT_FILE" >/dev/null;;
esac
exit 0
`

// modelWorker runs the file "command" for each task, and ignores its status.
const modelWorker = `python3 -c '
import json, os, subprocess, sys
for task in map(json.loads, sys.stdin):
    os.environ.update(MOBULA_INPUT=task["input"], MOBULA_INPUT_FILE=task["input_file"])
    subprocess.run(["bash", "command"], stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
    print(json.dumps({"id": task["id"], "status": 0}), flush=True)
'`

var stepFaults = []string{"failure", "crash", "hidden-crash", "damage", "hidden-damage"}

// stepContext is what docs/sandbox.md says of a position in a command.
type stepContext struct {
	isTested, isDiscarded, isAfterSetPlusE bool
	// isIndirect is set if the status reaches its test through a subshell or a function, which does not pass on || true.
	isIndirect bool
}

func (c stepContext) withoutTest() stepContext {
	return stepContext{isAfterSetPlusE: c.isAfterSetPlusE}
}

func (c stepContext) withTest(isDiscarded bool) stepContext {
	return stepContext{isTested: true, isDiscarded: isDiscarded, isAfterSetPlusE: c.isAfterSetPlusE}
}

// allowsFault is the model of the success rule.
func (c stepContext) allowsFault(fault string) bool {
	switch fault {
	case "hidden-crash":
		return c.isAfterSetPlusE || c.isDiscarded && !c.isIndirect
	case "hidden-damage":
		return c.isAfterSetPlusE
	}
	return c.isAfterSetPlusE || c.isTested
}

// modelGenerator builds commands that run each of their steps. Without a fault, each statement has status 0.
type modelGenerator struct {
	*rand.Rand
	definitions []string
	steps       []stepContext
}

func (g *modelGenerator) pickText(choices ...string) string { return choices[g.IntN(len(choices))] }

func (g *modelGenerator) generateStep(context stepContext) string {
	return g.pickText("./step", "./step", "sh step", "$step", "timeout 600 ./step", "env A=1 ./step", "imported", "eval ./step", "command ./step") +
		" " + g.addStepIndex(context) + g.pickText("", "", " >/dev/null", " 2>>log")
}

// generateUnrelatedTest returns a statement that tests or discards something other than a step.
func (g *modelGenerator) generateUnrelatedTest() string {
	return g.pickText("$absent", "eval :", ". /dev/null", "awk 'BEGIN {exit 3}'", "sh -c :", "grep X /dev/null", "false", "gzip -t absent 2>/dev/null") +
		g.pickText(" || true", " || echo failed")
}

// generateCommand returns one pipeline.
func (g *modelGenerator) generateCommand(depth int, context stepContext) string {
	if depth == 0 {
		return g.generateStep(context)
	}
	indirect := context
	indirect.isIndirect = true
	generateList := func(context stepContext) string { return g.generateList(depth-1, context) }
	generateCommand := func(context stepContext) string { return g.generateCommand(depth-1, context) }
	switch untested := context.withoutTest(); g.IntN(26) {
	case 0:
		return "{ " + generateList(context) + "; }" + g.pickText("", " </dev/null")
	case 1:
		return "( " + generateList(indirect) + " )"
	case 2:
		return "if " + generateList(context.withTest(false)) + "; then echo yes; else echo no; fi"
	case 3:
		return "if true; then " + generateList(context) + "; fi"
	case 4:
		return g.pickText("for i in 1", "for ((i = 0; i < 1; i++))") + "; do ( " + generateList(untested) + " ); done"
	case 5:
		return "while " + generateList(context.withTest(false)) + "; do break; done"
	case 6:
		return "case a in a) " + generateList(context) + ";; esac"
	case 7:
		return "x=$(:; " + generateList(indirect) + ")"
	case 8:
		return g.pickText("echo", "$absent echo", "cat <<<") + ` "$( ` + generateList(untested) + ` )"`
	case 9:
		return "cat <( " + generateList(untested) + " )"
	case 10:
		return "{ { " + generateList(untested) + "; } & wait; }"
	case 11:
		return generateCommand(untested) + " | cat"
	case 12:
		return "{ " + generateCommand(untested) + " | awk 'END {exit 1}' || " + g.pickText("true", "echo low") + "; }"
	case 13:
		return "true | { " + generateList(indirect) + "; }"
	case 14:
		return "if ! { " + generateList(context.withTest(false)) + "; }; then echo failed; fi"
	case 15:
		return "( set +e; " + generateList(stepContext{isAfterSetPlusE: true}) + "; true )"
	case 16:
		return "{ true | ./step " + g.addStepIndex(context) + "; }"
	case 17:
		return "x=$(./step " + g.addStepIndex(context) + ")"
	case 18:
		return "( exec ./step " + g.addStepIndex(indirect) + " )"
	case 19:
		prefix, suffix, _ := strings.Cut(g.pickText("[[ @ -eq 0 ]]", "((@ == 0))", "let 1+@", "declare x=@", "echo ${step:@}", "$absent : @", "x=@ y=$(:)"), "@")
		return prefix + "$( { " + generateList(untested) + "; } | wc -c | sed 's/.*/0/')" + suffix
	case 20:
		return "{ cat <<E" + fmt.Sprint(depth) + "\n$(./step " + g.addStepIndex(untested) + ")\nE" + fmt.Sprint(depth) + "\n} 2>&2"
	case 21:
		return "{ : > >( " + generateList(untested) + " ); wait $!; }"
	case 22:
		return "( " + generateList(untested) + "; set +e; sh -c 'exit 3'; set -e )"
	case 23:
		return "until ! { " + generateList(context.withTest(false)) + "; }; do break; done"
	case 24:
		return "{ time " + generateCommand(context) + "; }"
	}
	body := generateList(indirect)
	name := fmt.Sprint("f", len(g.definitions))
	g.definitions = append(g.definitions, name+"() { "+body+"; }\n")
	return name
}

func (g *modelGenerator) addStepIndex(context stepContext) string {
	g.steps = append(g.steps, context)
	return strconv.Itoa(len(g.steps) - 1)
}

func (g *modelGenerator) generateList(depth int, context stepContext) string {
	generateCommand := func(context stepContext) string { return g.generateCommand(g.IntN(depth+1), context) }
	switch g.IntN(8) {
	case 0:
		return generateCommand(context.withoutTest()) + "; " + generateCommand(context)
	case 1:
		return generateCommand(context.withoutTest()) + "; " + g.generateUnrelatedTest()
	case 2:
		return g.generateUnrelatedTest() + "; " + generateCommand(context)
	case 3:
		return generateCommand(context.withTest(true)) + " || true"
	case 4:
		return generateCommand(context.withTest(false)) + " || echo failed"
	case 5:
		left := context.withoutTest()
		left.isTested = context.isTested
		return generateCommand(left) + " && " + generateCommand(context)
	}
	return generateCommand(context)
}

// listVerdicts runs a job, and returns the failure of each input by its base name, which is nil for a success.
func (f *fixture) listVerdicts(spec api.JobSpec) map[string]*api.TaskError {
	id := f.submitJob(spec)
	_, err := f.jobs.GetStatus(f.Context(), f.user, id, int(waitTimeout.Milliseconds()))
	require.NoError(f, err)
	verdicts := map[string]*api.TaskError{}
	require.NoError(f, f.jobs.ScanResults(f.Context(), f.user, id, false, func(result *api.TaskResult) error {
		verdicts[path.Base(result.Input)] = result.Error
		return nil
	}))
	return verdicts
}

// Each job has one input without a fault, and one for each fault of each step.
func TestVerdictsMatchTheSuccessRule(t *testing.T) {
	t.Parallel()
	running, truncated := startCluster(t, 1), generateGzip(1000)[:500]
	for index := range uint64(*modelCommandCount) {
		seed := *modelSeed + index
		g := &modelGenerator{Rand: rand.New(rand.NewPCG(seed, 0))}
		body := g.generateList(3, stepContext{}) + "\n" + g.generateList(2, stepContext{})
		body = strings.Join(g.definitions, "") + body
		header := g.pickText("", "", "set -o pipefail; ", "kill -0 $$; ", "trap 'echo end' EXIT; ", "shopt -s lastpipe; ", "set -x; ", "set -E; trap 'echo error >&2' ERR; ")
		if strings.Contains(body, "imported") {
			header += `eval 'imported() { ./step "$1"; }'; `
		}
		command := "step=./step; " + header + body + "\necho end"

		f := newFixture(t, running)
		spec, mode := f.newSpec(mapPhase(command)), []string{"task", "task", "split", "task", "worker", "task"}[seed%6]
		spec.Assets = []api.Asset{{URL: f.getURL("step")}}
		objects, expected := map[string]string{"step": stepScript, "in/intact": "a\nb\n"}, map[string]bool{"intact": true}
		for stepIndex, context := range g.steps {
			for _, fault := range stepFaults {
				name, isDamaged := fmt.Sprint(stepIndex, "-", fault), strings.HasSuffix(fault, "damage")
				if isDamaged && mode == "split" {
					continue // The node decodes that input itself.
				}
				// To its worker, the command is a script whose tests are not seen.
				expected[name] = context.allowsFault(fault) && mode != "worker" || fault == "failure" && mode == "worker"
				if objects["in/"+name] = "a\nb\n"; isDamaged {
					objects["in/"+name] = truncated
				}
			}
		}
		switch mode {
		case "split":
			spec.SplitBytes, spec.RecordLines = 1024, 1
			for name := range expected {
				objects["in/"+name] = strings.Repeat("line\n", 300)
			}
		case "worker":
			objects["command"], spec.Assets = command, append(spec.Assets, api.Asset{URL: f.getURL("command")})
			spec.Phases = []api.Phase{{Type: api.Worker, Command: modelWorker}}
		}
		f.putObjects(objects)
		verdicts := f.listVerdicts(spec)
		require.Len(t, verdicts, len(expected), "seed %d", seed)
		for name, failure := range verdicts {
			assert.Equal(t, expected[name], failure == nil, "seed %d, %s, input %s: %+v\n%s", seed, mode, name, failure, command)
		}
	}
}
