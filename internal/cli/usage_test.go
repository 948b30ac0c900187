package cli

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

func TestUsageErrors(t *testing.T) {
	t.Setenv("MOBULA_ENDPOINTS", "invalid")
	for line, expected := range map[string]string{
		"jobs":                      `did you mean "job"`,
		"job stats x":               `did you mean "status"`,
		"job errors x":              `did you mean "results"`,
		"job wait":                  "accepts 1 arg",
		"ls --absent":               "unknown flag",
		"ls runs":                   "s3://BUCKET",
		"mb s3://b/k":               "has a key",
		"cat s3://b":                "names a bucket",
		"rm s3://b/p/":              "use -r",
		"cp a b":                    "neither",
		"cp - s3://b/p/":            "needs a whole key",
		"cp s3://b/p/ .":            "use -r",
		"cp -r s3://b/p s3://b/p/q": "is inside source",
		"cp s3://b/p/k s3://b/p/":   "are both",
		"cp s3://b/k S3://b/l":      "for a local path",
		"run --map cat --memory 1GiB s3://b/ --memory=2GiB": "--memory is given twice",
		"dev status --dir a --dir b":                        "--dir is given twice",
		"ls -r --recursive=false":                           "--recursive is given twice",
		"run s3://b/":                                       "needs --map or --reduce",
		"run --map cat":                                     "needs an INPUT",
		"run --map cat a.txt":                               "upload local files",
		"run --reducers 2 --reduce cat":                     "follow a --reduce",
		"run --map cat --overwrite s3://b/":                 "requires --publish",
		"run --map cat --record-lines 4 s3://b/":            "requires --split",
		"run --map cat --split 1MB s3://b/":                 "requires either --record-lines",
		"run --reduce-files ls --reducers 2":                "has one task",
		"run --reduce cat --reducers 0":                     "positive integer",
		"run --map cat --cpu NaN s3://b/":                   "positive number",
		"run --map cat --memory 1,5GiB":                     "positive size",
		"job retry --timeout 5 x":                           "positive duration",
		"run --map cat --output o/ s3://b/":                 "--output",
	} {
		assert.Contains(t, requireFailure(t, exitUsage, strings.Fields(line)...), expected, line)
	}
}

func TestJobFlagsKeepPhaseOrder(t *testing.T) {
	command := &cobra.Command{}
	flags := addJobFlags(command)
	require.NoError(t, command.ParseFlags(strings.Fields(
		"--reduce a --reducers 3 --map b --map c,d --reduce e --cpu 0.1 --memory 128MiB --disk 2GB --timeout 90s --sidecar .a,b --sidecar 1=2")))
	assert.Equal(t, api.JobSpec{
		Phases: []api.Phase{
			{Type: api.Reduce, Command: "a", ReducerCount: 3}, {Type: api.Map, Command: "b"}, {Type: api.Map, Command: "c,d"}, {Type: api.Reduce, Command: "e"},
		},
		Sidecars: []string{".a,b", "1=2"},
		Limits:   api.Limits{CPU: 0.1, MemoryBytes: 128 << 20, DiskBytes: 2e9, TimeoutSeconds: 90},
	}, flags.spec)
}

func TestParseDurationAcceptsDays(t *testing.T) {
	duration, err := api.ParseDuration("2d")
	require.NoError(t, err)
	assert.Equal(t, 48*time.Hour, duration)
	for _, text := range []string{"d", "-1d", "1h2d", "999999d"} {
		_, err = api.ParseDuration(text)
		assert.Error(t, err, text)
	}
}

func TestParseInputList(t *testing.T) {
	for name, text := range map[string]string{
		"plain":          "s3://b/a *\ns3://b/c\n",
		"Windows":        "\ufeffs3://b/a *\r\n\r\n \t\r\ns3://b/c",
		"concatenated":   "\ufeffs3://b/a *\n\ufeff  s3://b/c\n",
		"UTF-16":         "\xff\xfe" + strings.Join(strings.Split("s3://b/a *\r\ns3://b/c\r\n", ""), "\x00") + "\x00",
		"final CR alone": "s3://b/a *\r\ns3://b/c\r",
	} {
		urls, err := parseInputList(strings.NewReader(text), name, io.Discard)
		require.NoError(t, err)
		assert.Equal(t, []string{"s3://b/a *", "s3://b/c"}, urls, name)
	}
	for text, expected := range map[string]string{
		"s3://b/a\n\nsample\n":                  `list, line 3: "sample" is not of the form`,
		"s3://b/a\rs3://b/c\r":                  "carriage return",
		"s3://b/caf\xe9\n":                      "not UTF-8",
		"\r\n":                                  "lists no input",
		"s3://b/" + strings.Repeat("a", 70_000): "line 1",
	} {
		_, err := parseInputList(strings.NewReader(text), "list", io.Discard)
		assert.ErrorContains(t, err, expected)
	}
	var warnings bytes.Buffer
	urls, err := parseInputList(strings.NewReader("s3://b/a \n"), "list", &warnings)
	require.NoError(t, err)
	assert.Equal(t, []string{"s3://b/a "}, urls)
	assert.Contains(t, warnings.String(), "ends in white space")
}

func TestEscapeText(t *testing.T) {
	assert.Equal(t, `é 日本 "\x1b[2J\n\t\r\u009b\u202e\xff`, escapeText("é 日本 \"\x1b[2J\n\t\r\u009b\u202e\xff"))
	assert.Equal(t, "a\n\tb\\a", escapeLines("a\n\tb\a"))
}

func TestFailureSummaryGroupsByCause(t *testing.T) {
	summary := failureSummary{}
	require.NoError(t, summary.add(&api.TaskResult{Input: "s3://b/slow", Error: &api.TaskError{Code: api.Timeout, Message: "exceeded 1s"}}))
	for _, key := range "abcdefg" {
		failure := &api.TaskError{Code: api.NonZeroExit, ExitCode: 2, Message: "zcat failed", Stderr: "bad\x1b[0m\nmagic\n"}
		require.NoError(t, summary.add(&api.TaskResult{Input: "s3://b/" + string(key), Error: failure}))
	}
	var output bytes.Buffer
	summary.print(&output)
	assert.Equal(t, `7 failed with NonZeroExit, exit code 2:
  s3://b/a
    zcat failed
    | bad\x1b[0m
    | magic
  s3://b/b
  s3://b/c
  s3://b/d
  s3://b/e
  and 2 more
1 failed with Timeout:
  s3://b/slow
    exceeded 1s
`, output.String())
}
