package service_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/testenv"
)

const sumNumbers = `awk '{n += $1} END {print n + 0}'`

func TestJoinsNeverMergeRecords(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putObjects(map[string]string{"in/a": strings.Repeat("1234567\n", 1000)})
	count := mapPhase(`printf %d "$(wc -l)"`)
	for _, reducerCount := range []int{1, 3} {
		spec := f.newSpec(count, reducePhase(sumNumbers, reducerCount), reducePhase(sumNumbers, 1))
		spec.SplitBytes = 3 << 10
		require.Equal(t, "1000\n", f.runJob(spec), "%d reducers", reducerCount)
	}
	spec := f.newSpec(count)
	spec.SplitBytes = 3 << 10
	status, _ := f.runToEnd(spec, api.JobSucceeded)
	require.Equal(t, "385\n384\n231", f.readOutputs(status.ID))
	spec.Join, spec.Reuse = api.JoinBytes, status.ID
	require.Equal(t, "385384231", f.runJob(spec))
	spec.Join, spec.Phases = "", []api.Phase{mapPhase("gzip"), reducePhase("zcat | wc -l", 1)}
	require.Equal(t, "1000\n", f.runJob(spec))

	contents := map[string]string{}
	for index, mark := range []string{"\xb5", "\x1b[31m", "\f", "\x01", "\x02", "\x85\x1c", "é\x14"} {
		contents[fmt.Sprint("text/", index)] = "1 sample" + mark
	}
	f.putObjects(contents)
	for _, reducerCount := range []int{1, 2} {
		spec := f.newSpec(reducePhase(sumNumbers, reducerCount), reducePhase(sumNumbers, 1))
		spec.Inputs = []string{f.getURL("text/")}
		require.Equal(t, fmt.Sprintln(len(contents)), f.runJob(spec), "%d reducers", reducerCount)
	}
}

func TestSplitNeverCutsFASTQByDefault(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	records, bases := generateRecords(500), strings.Repeat("A", 300<<10)
	wrapped := strings.Repeat("@read\nACGTACGT\nACGT\n+\nIIIIIIII\nIII@\n", 500)
	f.putObjects(map[string]string{
		"in/a": records, "in/b.gz": compressText(records), "in/long": "@" + bases + "\n" + bases + "\n+\n" + bases + "\n" + records + "\n",
		"in/mentions": strings.Repeat("@name\nsome text\n", 2000),
		"bad/wrapped": wrapped, "bad/later": records + wrapped, "bad/blank": records + "\n" + records, "bad/first": "\n" + records, "bad/empty.gz": "",
	})
	spec := f.newSpec(mapPhase(`awk 'NR % 4 == 3 && $0 == "+" {n++} END {print n + 0}'`), reducePhase(sumNumbers, 1))
	spec.SplitBytes = 5000
	require.Equal(t, "1501\n", f.runJob(spec))

	spec.Inputs = []string{f.getURL("bad/")}
	status, results := f.runToEnd(spec, api.JobFailed)
	require.Zero(t, status.SucceededCount)
	for _, result := range results[:status.InputCount] {
		require.Regexp(t, "--record-lines|empty.gz is empty", result.Error.Message, result.Input)
	}
	spec.Inputs, spec.RecordLines = []string{f.getURL("bad/wrapped")}, 6
	f.runJob(spec)
}

func TestSplitKeepsInterleavedMatesTogether(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	pairs := strings.Repeat("@read/1\nACGT\n+\nIIII\n@read/2\nACGT\n+\nIIII\n", 1000)
	f.putObjects(map[string]string{"in/a": pairs, "in/b.gz": compressText(pairs)})
	spec := f.newSpec(mapPhase(`awk 'NR % 8 == 5 && $0 == "@read/2"' | wc -l`), reducePhase(sumNumbers, 1))
	spec.SplitBytes = 5010
	require.Equal(t, "2000\n", f.runJob(spec))
}

func TestSplitRefusesAHeaderByDefault(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	rows := strings.Repeat("1234567\n", 1000)
	f.putObjects(map[string]string{
		"bad/a": "header\n" + rows, "bad/b.gz": compressText("header\n" + rows), "bad/c.csv.gz": compressText("name\nword\n" + rows),
		"bad/vcf": "##fileformat=VCFv4.2\n" + rows, "bad/sam": "@HD\tVN:1.6\n@SQ\tSN:1\n" + rows,
		"in/one-piece.csv": "header\n1\n", "in/one-piece.gz": compressText("header\n1\n"),
	})
	spec := f.newSpec(mapPhase("read; wc -l"), reducePhase(sumNumbers, 1))
	spec.SplitBytes = 3 << 10
	require.Equal(t, "2\n", f.runJob(spec))
	spec.Inputs = []string{f.getURL("bad/")}
	status, results := f.runToEnd(spec, api.JobFailed)
	require.Zero(t, status.SucceededCount)
	for _, result := range results[:status.InputCount] {
		require.Contains(t, result.Error.Message, "header, which only the first piece would get", result.Input)
	}
	spec.Phases[0] = mapPhase("grep -c ^1")
	require.Equal(t, "5000\n", f.runJob(spec))
	spec.RecordLines, spec.Phases[0] = 1, mapPhase("bash -c 'grep -c ^1'")
	require.Equal(t, "5000\n", f.runJob(spec))

	f.putObjects(map[string]string{"numbers.tsv": rows})
	spec.RecordLines, spec.Inputs = 0, []string{f.getURL("numbers.tsv")}
	require.Equal(t, "1000\n", f.runJob(spec))
	spec.Phases[0] = mapPhase("tail -n +2 | wc -l")
	f.runToEnd(spec, api.JobFailed)
}

func TestKnownBugSplitMissesAHeaderThatLooksLikeARow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putObjects(map[string]string{"in/a": "name\n" + strings.Repeat("GATTACA\n", 1000)})
	spec := f.newSpec(mapPhase("read; wc -l"), reducePhase(sumNumbers, 1))
	spec.SplitBytes = 3 << 10
	var violation error
	if output := f.runJob(spec); output != "1000\n" {
		violation = fmt.Errorf("a map that skips the header counted %q rows, expected 1000", output)
	}
	testenv.ExpectBug(t, "K17", violation)
}

func TestKnownBugSplitMissesAnIndirectUseOfTheHeader(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putObjects(map[string]string{"in/a": "##fileformat=VCFv4.2\n#CHROM\tS1\n" + strings.Repeat("chr1\t0/1\n", 1000)})
	for _, command := range []string{
		`grep '^#CHROM' "$MOBULA_INPUT_FILE" >header; grep -v '^#' | sed "s/^/$(cut -f2 header) /" | grep -c S1`,
		`lines=$(wc -l) header_lines=2; echo $((lines - header_lines))`,
	} {
		spec := f.newSpec(mapPhase(command), reducePhase(sumNumbers, 1))
		require.Equal(t, "1000\n", f.runJob(spec), command)
		spec.SplitBytes = 3 << 10
		var violation error
		if output := f.runJob(spec); output != "1000\n" {
			violation = fmt.Errorf("%s counted %q rows, expected 1000", command, output)
		}
		testenv.ExpectBug(t, "K17", violation)
	}
}

func TestJoinRefusesPiecesThatCouldBeBinary(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	// Each object is one float32.
	f.putObjects(map[string]string{"pi/a": "\xdb\x0f\x49\x40", "mixed/a": "ABCD", "mixed/b": "\x00\x00\x80\x3f", "in/a": strings.Repeat("1234567\n", 1000)})
	spec := f.newSpec(reducePhase("wc -c", 1))
	for prefix, size := range map[string]int{"pi/": 4, "mixed/": 8} {
		spec.Inputs, spec.Join = []string{f.getURL(prefix)}, ""
		_, results := f.runToEnd(spec, api.JobFailed)
		require.Contains(t, results[len(results)-1].Error.Message, "--join bytes")
		spec.Join = api.JoinBytes
		require.Equal(t, fmt.Sprintln(size), f.runJob(spec))
		spec.Join = api.JoinText
		require.Equal(t, fmt.Sprintln(size+1), f.runJob(spec))
	}
	spec = f.newSpec(mapPhase(`printf '\xdb\x0f\x49\x40'`))
	spec.SplitBytes = 3 << 10
	_, results := f.runToEnd(spec, api.JobFailed)
	require.Contains(t, results[0].Error.Message, "--join bytes")
	spec.SplitBytes = 1 << 20
	require.Equal(t, "\xdb\x0f\x49\x40", f.runJob(spec), "one piece has no join")
	require.Equal(t, "4\n", f.runJob(f.newSpec(mapPhase(`printf 'Zo\xeb'`), reducePhase("wc -c", 1))))
}

func TestKnownBugBinaryThatLooksLikeTextGainsANewline(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	f.putObjects(map[string]string{"in/a": "ABCD"})
	var violation error
	if output := f.runJob(f.newSpec(reducePhase("wc -c", 1))); output != "4\n" {
		violation = fmt.Errorf("the reducer read %q bytes of the float32 781.035, expected 4", output)
	}
	testenv.ExpectBug(t, "K12", violation)
}
