package shell

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestValidate(t *testing.T) {
	for command, expected := range map[string]string{
		"":                                     "empty",
		" # comment\n":                         "empty",
		"cat |":                                "syntax error: 1:5",
		"echo 'open":                           "syntax error",
		"a\x00b":                               "NUL byte at offset 1",
		"wc -l\r":                              "carriage return",
		"echo ${a[b.c]} |":                     "syntax error",
		"cat\r\n":                              "CRLF",
		strings.Repeat("a", MaxCommandBytes+1): "limit is 65536",
		strings.Repeat("a|b;", 16_000):         "too many statements",
	} {
		require.ErrorContains(t, Validate(command), expected)
	}
	require.NoError(t, Validate("awk '{print $1}' | sort > >(gzip)\n"))
}

func TestExpandPipeline(t *testing.T) {
	command, err := Parse(`TZ=UTC zcat <"$MOBULA_INPUT_FILE" 2>&1 | awk -v "url=${MOBULA_INPUT}" \$1'>2' $MOBULA_JOB_ID 2>&1 >/dev/null`)
	require.NoError(t, err)
	standard := Channels{{Kind: OpenFile}, {Kind: TaskStdout}, {Kind: TaskStderr}}
	require.Equal(t, []Stage{
		{Script: command.script, Arguments: []string{"zcat"}, Assignments: []string{"TZ=UTC"}, Channels: Channels{{Kind: InputFile}, adjacentStage, adjacentStage}},
		{Script: command.script, Offset: 41, Arguments: []string{"awk", "-v", "url=s3://b/$(x) *", "$1>2", "job"}, Channels: Channels{adjacentStage, {Kind: NullDevice}, standard[1]}},
	}, command.ExpandPipeline(Variables{InputFile: "/input/a", Input: "s3://b/$(x) *", Environment: map[string]string{JobIDVariable: "job"}}, standard))
}

func TestComplexCommandsNeedBash(t *testing.T) {
	for _, text := range []string{
		"a; b", "a && b", "a &", "! a", "a |& b", "time a", "(a)", "echo a", "a | true", "a=1", "PATH=. a", "$MOBULA_JOB_ID",
		"a *", "a [b]", "a {b,c}", "a ~", "a $RANDOM", "a $(b)", "a <(b)", `a $'\x41'`, "a $MOBULA_INPUT",
		"a >file", "a <file", "a 3>/dev/null", "a <<<b", "a <<EOF\nb\nEOF",
	} {
		command, err := Parse(text)
		require.NoError(t, err, text)
		require.Nil(t, command.ExpandPipeline(Variables{InputFile: "/input/a", Input: "any *", Environment: map[string]string{JobIDVariable: "job"}}, Channels{{}, {}, {}}), text)
	}
}

func TestParseWrapper(t *testing.T) {
	const header = "#!/bin/sh\n# comment\ncmd=${0##*/}\nusage=\"Usage: $0\nmore\"\ncase $1 in\n--help|-h) echo \"$usage\"; exit;;\nesac\n"
	wrapper := ParseWrapper(header + `exec gzip -cd "$@"`)
	require.Equal(t, []string{"gzip", "-cd", "a b", "-h"}, wrapper.Unwrap([]string{"zcat", "a b", "-h"}))
	require.Nil(t, wrapper.Unwrap([]string{"zcat", "-h"}))

	for _, ending := range []string{
		"", `gzip "$@"`, `exec gzip $@`, `exec gzip "$@" -c`, `exec gzip "$@" 2>/dev/null`, `exec $cmd "$@"`, `exec -a name gzip "$@"`,
		`GZIP=-9 exec gzip "$@"`, "PATH=\"/opt\"\nexec gzip \"$@\"", "x=\"$(date)\"\nexec gzip \"$@\"", "echo warning >&2\nexec gzip \"$@\"",
		"case $1 in -*) exit;; esac\nexec gzip \"$@\"", "case $2 in a) exit;; esac\nexec gzip \"$@\"",
	} {
		require.Nil(t, ParseWrapper(header+ending), ending)
	}
	require.Nil(t, ParseWrapper("#!/bin/zsh\nexec gzip \"$@\""))
}

// No limit applies to the interpreter's memory and time, so it must refuse these by itself. None of them needs a host.
func TestInterpreterBoundsItsWork(t *testing.T) {
	for _, text := range []string{
		"while :; do :; done", "f() { f; }; f", "x=a; while :; do x=$x$x; done", "for a in {1..99999}; do for b in {1..99999}; do :; done; done",
		`x=a; for k in {1..19}; do x=$x$x; done; list=("$x"); for k in {1..14}; do list=("${list[@]}" "${list[@]}"); done; : "${#list[@]}"`,
		"x=a; for k in {1..18}; do x=$x$x; done; : ${x//a*b/c}",
	} {
		command, err := Parse(text)
		require.NoError(t, err)
		require.False(t, command.Interpret(Variables{Environment: map[string]string{"LC_ALL": "C"}}, Channels{{}, {}, {}}, nil, 1<<30), text)
	}
}

func TestTextThatBashRejectsIsNotInterpreted(t *testing.T) {
	for _, text := range []string{"[[ a\n== a ]]", "f() :", "f() ! { :; }", ": || in", "for 1x in; do :; done", "list=(a); : ${list[@ ]}", "a=(b)c=(d)"} {
		command, err := Parse(text)
		require.NoError(t, err, text)
		require.False(t, command.Interpret(Variables{Environment: map[string]string{"LC_ALL": "C"}}, Channels{{}, {}, {}}, nil, 1<<30), text)
	}
}

// failingHost gives every program status 1.
type failingHost struct{ Host }

func (failingHost) FindScript([]string) (*Script, []string) { return nil, nil }

func (failingHost) RunPipeline([]Stage, bool) ([]int, bool) { return []int{1}, true }

// The interpreter bypasses the monitors, which alone can tell damage from other failures.
func TestInterpreterLeavesAFailedDecompressorToBash(t *testing.T) {
	for program, isInterpreted := range map[string]bool{"sort": true, "pigz": false, "pigz-2.8": false, "gzip-shared": false, "/opt/envs/qc/bin/gzip": false} {
		command, err := Parse(program + " -d || true")
		require.NoError(t, err)
		variables := Variables{Environment: map[string]string{"LC_ALL": "C"}}
		require.Equal(t, isInterpreted, command.Interpret(variables, Channels{{}, {}, {}}, failingHost{}, 1<<30), program)
	}
}
