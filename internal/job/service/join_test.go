package service_test

import (
	"crypto/md5"
	"fmt"
	"io"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/blob"
)

func testJoin(f *fixture) {
	large := strings.Repeat("é", blob.MaxSmallSize)
	pieces := []struct{ content, addition string }{
		{"1", "\n"}, {"", ""}, {"2\n", ""}, {"\x1f\x8b\x00", ""}, {"caf\xe9", "\n"}, {"\x9c\x03\xf1\x17\xe2", ""}, {"a\r", "\n"},
		{large, "\n"}, {large + "\n", ""}, {"\x00" + large, ""}, {"last", "\n"},
	}
	contents := map[string]string{}
	var text, exact string
	for index, piece := range pieces {
		contents[fmt.Sprintf("in/%02d", index)] = piece.content
		text, exact = text+piece.content+piece.addition, exact+piece.content
	}
	f.putObjects(contents)
	for _, phases := range [][]api.Phase{{reducePhase("md5sum", 1)}, {mapPhase("cat"), reducePhase("md5sum", 1)}} {
		for join, expected := range map[api.JoinMode]string{api.JoinText: text, api.JoinBytes: exact} {
			spec := f.newSpec(phases...)
			spec.Join = join
			require.Equal(f, fmt.Sprintf("%x  -\n", md5.Sum([]byte(expected))), f.runJob(spec), "%v, join %q", phases, join)
		}
		_, results := f.runToEnd(f.newSpec(phases...), api.JobFailed)
		require.Contains(f, results[len(pieces)].Error.Message, "--join text")
	}
	id := f.submitJob(f.newSpec(mapPhase("cat")))
	f.waitForEnd(id, api.JobSucceeded)
	require.ErrorContains(f, f.jobs.WriteOutputs(f.Context(), f.user, id, "", 0, io.Discard), "--join bytes")
	for join, expected := range map[api.JoinMode]string{api.JoinText: text, api.JoinBytes: exact} {
		// The offsets are around a small piece's newline, inside each large piece, and around the end.
		for _, offset := range []int{0, 1, 2, 3, len(large) / 2, len(large) * 3 / 2, len(large) * 5 / 2, len(expected) - 1, len(expected)} {
			var output strings.Builder
			require.NoError(f, f.jobs.WriteOutputs(f.Context(), f.user, id, join, int64(offset), &output))
			require.True(f, expected[offset:] == output.String(), "join %s, offset %d", join, offset)
		}
	}
	sum := reducePhase(`awk '{n += $1} END {print n}'`, 1)
	require.Equal(f, fmt.Sprintln(len(text)), f.runJob(f.newSpec(reducePhase(`printf %d "$(wc -c)"`, 3), sum)))

	spec := f.newSpec(mapPhase("cat"))
	spec.Inputs = []string{f.getURL("in/00")}
	require.Equal(f, "1", f.runJob(spec), "a single output is printed exactly")
	spec.Inputs = append(spec.Inputs, f.getURL("in/10"))
	require.Equal(f, "1\nlast\n", f.runJob(spec))
	spec.Join = api.JoinBytes
	require.Equal(f, "1last", f.runJob(spec))
}

func testStderrOfSuccessfulTasks(f *fixture) {
	f.putNumbers(10)
	id := f.submitJob(f.newSpec(
		mapPhase(`read n; case $n in 00[0-2]) echo "$n" >&2; echo common >&2;; 003) seq 5000 >&2;; esac; echo $n`),
		mapPhase(`if grep -q 000; then printf 'second \xff' >&2; fi`),
		reducePhase("echo common >&2", 1)))
	status, results := f.waitForEnd(id, api.JobSucceeded)
	require.Equal(f, []string{"000\ncommon\nsecond ?", "001\ncommon\n", "", "common\n"},
		[]string{results[0].Stderr, results[1].Stderr, results[4].Stderr, results[10].Stderr})
	require.Len(f, results[3].Stderr, 4096)
	require.Equal(f, &api.StderrSummary{TaskCount: 5, LastLines: []api.StderrLine{
		{Text: "common", TaskCount: 3}, {Text: "5000", TaskCount: 1}, {Text: "second ?", TaskCount: 1},
	}}, status.Stderr)

	status, _ = f.waitForEnd(f.submitJob(f.newSpec(mapPhase("cat"))), api.JobSucceeded)
	require.Nil(f, status.Stderr)
}
