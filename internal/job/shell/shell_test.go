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
