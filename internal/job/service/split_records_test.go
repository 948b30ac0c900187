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
		spec.SplitBytes, spec.RecordLines = 3<<10, 1
		require.Equal(t, "1000\n", f.runJob(spec), "%d reducers", reducerCount)
	}
	spec := f.newSpec(count)
	spec.SplitBytes, spec.RecordLines = 3<<10, 1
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

func TestSplitWithADeclaredFormat(t *testing.T) {
	t.Parallel()
	running := startCluster(t, 1)
	for name, test := range map[string]func(*fixture){
		"fastq": testSplitOfFASTQ, "headers": testSplitRepeatsTheHeader, "both holders": testSplitOfATableOnBothHolders,
	} {
		t.Run(name, func(t *testing.T) { test(newFixture(t, running)) })
	}
}

func testSplitOfFASTQ(f *fixture) {
	records, bases := generateRecords(500), strings.Repeat("A", 300<<10)
	wrapped := strings.Repeat("@read\nACGTACGT\nACGT\n+\nIIIIIIII\nIII@\n", 500)
	f.putObjects(map[string]string{
		"in/a": records, "in/b.gz": compressText(records), "in/long": "@" + bases + "\n" + bases + "\n+\n" + bases + "\n" + records + "\n",
		"bad/wrapped": wrapped, "bad/later": records + wrapped, "bad/blank": records + "\n" + records, "bad/empty.gz": "",
	})
	spec := f.newSpec(mapPhase(`awk 'NR % 4 == 3 && $0 == "+" {n++} END {print n + 0}'`), reducePhase(sumNumbers, 1))
	spec.SplitBytes, spec.SplitFormat = 5000, api.SplitFASTQ
	require.Equal(f, "1501\n", f.runJob(spec))

	spec.Inputs = []string{f.getURL("bad/")}
	status, results := f.runToEnd(spec, api.JobFailed)
	require.Zero(f, status.SucceededCount)
	for _, result := range results[:status.InputCount] {
		require.Regexp(f, "not FASTQ with four lines|empty.gz is empty", result.Error.Message, result.Input)
	}
	spec.Inputs, spec.SplitFormat, spec.RecordLines = []string{f.getURL("bad/wrapped")}, "", 6
	f.runJob(spec)
}

func testSplitRepeatsTheHeader(f *fixture) {
	vcf := "##fileformat=VCFv4.2\n#CHROM\tS1\n" + strings.Repeat("chr1\t0/1\n", 1000)
	f.putObjects(map[string]string{"in/a": vcf, "in/b.gz": compressText(vcf), "words": "name\n" + strings.Repeat("GATTACA\n", 1000)})
	for _, command := range []string{
		`grep '^#CHROM' "$MOBULA_INPUT_FILE" >header; grep -v '^#' | sed "s/^/$(cut -f2 header) /" | grep -c S1`,
		`lines=$(wc -l) header_lines=2; echo $((lines - header_lines))`,
		`awk -v s=chr1 '$1 == s' | wc -l`,
	} {
		spec := f.newSpec(mapPhase(command), reducePhase(sumNumbers, 1))
		spec.SplitBytes, spec.SplitFormat = 3<<10, api.SplitVCF
		require.Equal(f, "2000\n", f.runJob(spec), command)
	}
	spec := f.newSpec(mapPhase("read; wc -l"))
	spec.Inputs, spec.SplitBytes, spec.SplitFormat = []string{f.getURL("words")}, 4<<10, api.SplitCSV
	f.runToEnd(spec, api.JobFailed) // Nothing shows whether the first word is a header.
	spec.HeaderLines = 1
	status, _ := f.runToEnd(spec, api.JobSucceeded)
	require.Equal(f, "513\n487\n", f.readOutputs(status.ID))
	spec.NoHeader, spec.HeaderLines, spec.Reuse = true, 0, status.ID
	require.Equal(f, "512\n487\n", f.runJob(spec), "a result of another format is not reused")
	spec.NoHeader, spec.HeaderLines = false, 3
	require.Equal(f, "515\n487\n", f.runJob(spec), "a result of another header is not reused")

	compressed := compressText(vcf)
	f.putObjects(map[string]string{"words": compressed[:len(compressed)-1]})
	spec.AllowDamagedInputs = true
	_, results := f.runToEnd(spec, api.JobFailed)
	require.Contains(f, results[0].Error.Message, "--allow-damaged-inputs covers a damaged input only without --split")
}

// The pieces last long enough to fill the slots of the task's node, so the other holder gets some.
func testSplitOfATableOnBothHolders(f *fixture) {
	var rows strings.Builder
	for number := range 60_000 {
		fmt.Fprintf(&rows, "%d,\"low yield\r\n\"\"again\"\"\"\r\n", number)
	}
	const header = "\ufeffid,note\r\n"
	f.putObjects(map[string]string{"in/a.csv": header + rows.String()})
	spec := f.newSpec(mapPhase(`sleep 0.2; read -r header; [[ $header == *id,note* && $(grep -c yield "$MOBULA_INPUT_FILE") == ` +
		`$(grep -c again "$MOBULA_INPUT_FILE") ]] || exit 1; cat`))
	spec.SplitBytes, spec.SplitFormat = 200_000, api.SplitCSV
	require.True(f, rows.String() == f.runJob(spec))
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
	spec.SplitBytes, spec.RecordLines = 3<<10, 1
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
	output := f.runJob(f.newSpec(reducePhase("wc -c", 1)))
	testenv.ExpectBugIf(t, "K12", output != "4\n", "the reducer read %q bytes of the float32 781.035, expected 4", output)
}
