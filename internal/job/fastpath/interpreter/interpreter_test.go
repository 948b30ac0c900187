package interpreter

import (
	"testing"

	"github.com/mobula-store/mobula/internal/job/sandbox/taskenv"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/job/shell"
)

func TestExpandPipeline(t *testing.T) {
	command, err := shell.Parse(`TZ=UTC zcat <"$MOBULA_INPUT_FILE" 2>&1 | awk -v "url=${MOBULA_INPUT}" \$1'>2' $MOBULA_JOB_ID 2>&1 >/dev/null`)
	require.NoError(t, err)
	standard := Channels{{Kind: OpenFile}, {Kind: TaskStdout}, {Kind: TaskStderr}}
	require.Equal(t, []Stage{
		{Script: command.GetScript(), Arguments: []string{"zcat"}, Assignments: []string{"TZ=UTC"}, Channels: Channels{{Kind: InputFile}, adjacentStage, adjacentStage}},
		{Script: command.GetScript(), Offset: 41, Arguments: []string{"awk", "-v", "url=s3://b/$(x) *", "$1>2", "job"}, Channels: Channels{adjacentStage, {Kind: NullDevice}, standard[1]}},
	}, ExpandPipeline(command, Variables{InputFile: "/input/a", Input: "s3://b/$(x) *", Environment: map[string]string{taskenv.JobIDVariable: "job"}}, standard))
}

func TestComplexCommandsNeedBash(t *testing.T) {
	for _, text := range []string{
		"a; b", "a && b", "a &", "! a", "a |& b", "time a", "(a)", "echo a", "a | true", "a=1", "PATH=. a", "$MOBULA_JOB_ID",
		"a *", "a [b]", "a {b,c}", "a ~", "a $RANDOM", "a $(b)", "a <(b)", `a $'\x41'`, "a $MOBULA_INPUT",
		"a >file", "a <file", "a 3>/dev/null", "a <<<b", "a <<EOF\nb\nEOF",
	} {
		command, err := shell.Parse(text)
		require.NoError(t, err, text)
		require.Nil(t, ExpandPipeline(command, Variables{InputFile: "/input/a", Input: "any *", Environment: map[string]string{taskenv.JobIDVariable: "job"}}, Channels{{}, {}, {}}), text)
	}
}

// No limit applies to the interpreter's memory and time, so it must refuse these by itself. None of them needs a host.
func TestInterpreterBoundsItsWork(t *testing.T) {
	for _, text := range []string{
		"while :; do :; done", "f() { f; }; f", "x=a; while :; do x=$x$x; done", "for a in {1..99999}; do for b in {1..99999}; do :; done; done",
		`x=a; for k in {1..19}; do x=$x$x; done; list=("$x"); for k in {1..14}; do list=("${list[@]}" "${list[@]}"); done; : "${#list[@]}"`,
		"x=a; for k in {1..18}; do x=$x$x; done; : ${x//a*b/c}",
	} {
		command, err := shell.Parse(text)
		require.NoError(t, err)
		require.False(t, Interpret(command, Variables{Environment: map[string]string{"LC_ALL": "C"}}, Channels{{}, {}, {}}, nil, 1<<30), text)
	}
}

func TestTextThatBashRejectsIsNotInterpreted(t *testing.T) {
	for _, text := range []string{"[[ a\n== a ]]", "f() :", "f() ! { :; }", ": || in", "for 1x in; do :; done", "list=(a); : ${list[@ ]}", "a=(b)c=(d)"} {
		command, err := shell.Parse(text)
		require.NoError(t, err, text)
		require.False(t, Interpret(command, Variables{Environment: map[string]string{"LC_ALL": "C"}}, Channels{{}, {}, {}}, nil, 1<<30), text)
	}
}

// failingHost gives every program status 1.
type failingHost struct{ Host }

func (failingHost) FindScript([]string) (*shell.Script, []string) { return nil, nil }

func (failingHost) RunPipeline([]Stage, bool) ([]int, bool) { return []int{1}, true }

// The interpreter may run a filter or a persistent process, whose files nothing observes.
func TestInterpreterLeavesAFailedDecompressorToBash(t *testing.T) {
	for program, isInterpreted := range map[string]bool{"sort": true, "pigz": false, "pigz-2.8": false, "gzip-shared": false, "/opt/envs/qc/bin/gzip": false} {
		command, err := shell.Parse(program + " -d || true")
		require.NoError(t, err)
		variables := Variables{Environment: map[string]string{"LC_ALL": "C"}}
		require.Equal(t, isInterpreted, Interpret(command, variables, Channels{{}, {}, {}}, failingHost{}, 1<<30), program)
	}
}

// FuzzExpandPipeline requires that no text makes the expansion panic. Nothing is executed.
func FuzzExpandPipeline(f *testing.F) {
	f.Add(`A=b zcat <"$MOBULA_INPUT_FILE" 2>&1 | grep -c "${X:-a}" $((1 + 2)) {1..3} >/dev/null`)
	f.Fuzz(func(_ *testing.T, text string) {
		if command, err := shell.Parse(text); err == nil {
			ExpandPipeline(command, Variables{}, Channels{{}, {}, {}})
		}
	})
}
