package service_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/job/service"
	"github.com/mobula-store/mobula/internal/rpc"
)

// writeTwoFiles leaves NAME.a and index/NAME.b with the input's bytes and one random number, which it also prints.
const writeTwoFiles = `cd "$MOBULA_OUTPUT_DIR"; n=${MOBULA_INPUT##*/}; mkdir index; cat >$n.a; echo $SRANDOM | tee -a $n.a; cp $n.a index/$n.b`

func (f *fixture) readObject(url string) string {
	source := f.getObject(strings.TrimPrefix(url, f.getURL(""))).Blob
	if source.GetSize() == 0 {
		return ""
	}
	reader, err := f.objects.Blobs.OpenReader(f.Context(), source, 0, source.Size)
	require.NoError(f, err)
	defer reader.Close()
	data, err := io.ReadAll(reader)
	require.NoError(f, err)
	return string(data)
}

// requireFilesOfOneAttempt checks the results of writeTwoFiles over putNumbers.
func (f *fixture) requireFilesOfOneAttempt(results []*api.TaskResult) {
	for _, result := range results {
		require.Len(f, result.Files, 2, result.Input)
		for _, url := range result.Files {
			require.Equal(f, jobplan.GetFileName(result.Input)+"\n"+f.readObject(result.Output), f.readObject(url), url)
		}
	}
}

func (f *fixture) newPublishingSpec(phases ...api.Phase) api.JobSpec {
	spec := f.newSpec(phases...)
	spec.Publish = f.getURL("published/")
	return spec
}

func (f *fixture) runToEnd(spec api.JobSpec, expected api.JobState) (*api.JobStatus, []*api.TaskResult) {
	return f.waitForEnd(f.submitJob(spec), expected)
}

func reduceFilesPhase(command string) api.Phase {
	return api.Phase{Type: api.ReduceFiles, Command: command}
}

func listErrorCodes(results []*api.TaskResult) (codes []api.TaskErrorCode) {
	for _, result := range results {
		if result.Error != nil {
			codes = append(codes, result.Error.Code)
		}
	}
	return codes
}

func TestPipelines(t *testing.T) {
	t.Parallel()
	running := startCluster(t, 2)
	for name, test := range map[string]func(*fixture){
		"files below the output key": testFilesBelowOutputKey, "publish": testPublish, "conflicts": testConflicts, "competing jobs": testCompetingJobs,
		"reduce files": testReduceFiles, "reuse": testReuse, "reuse with files": testReuseWithFiles, "asset directory": testAssetDirectory,
		"split": testSplit, "split failures": testSplitFailures, "logs": testLogs, "refusals": testPipelineRefusals,
		"intermediates within the quota": testIntermediatesStayWithinTheQuota,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newFixture(t, running))
		})
	}
}

func testFilesBelowOutputKey(f *fixture) {
	f.putNumbers(3)
	_, results := f.runToEnd(f.newSpec(mapPhase(writeTwoFiles)), api.JobSucceeded)
	f.requireFilesOfOneAttempt(results)
	require.Equal(f, []string{results[0].Output + "/000.a", results[0].Output + "/index/000.b"}, results[0].Files)
	require.Positive(f, results[0].Seconds)
	require.Positive(f, results[0].PeakMemoryBytes)

	status, _ := f.runToEnd(f.newSpec(mapPhase("cat >result")), api.JobSucceeded)
	require.Contains(f, status.Stderr.LastLines[0].Text, "left files only in its working directory")
	_, results = f.runToEnd(f.newSpec(mapPhase(`touch $MOBULA_OUTPUT_DIR/$'\xff'`)), api.JobFailed)
	require.Equal(f, api.InvalidOutput, results[0].Error.Code)

	f.putObjects(map[string]string{"in/000/a": "nested"})
	_, results = f.runToEnd(f.newSpec(mapPhase(`cat; touch $MOBULA_OUTPUT_DIR/a`)), api.JobFailed)
	require.Equal(f, []api.TaskErrorCode{api.OutputConflict}, listErrorCodes(results))
	require.Equal(f, "nested", f.readObject(results[1].Output))
}

func testPublish(f *fixture) {
	f.putNumbers(3)
	large := `head -c 3M /dev/zero >$MOBULA_OUTPUT_DIR/large; : >$MOBULA_OUTPUT_DIR/empty`
	spec := f.newPublishingSpec(mapPhase(writeTwoFiles+"; [ $n != 001 ]"), reducePhase(large, 1))
	spec.AllowPartial, spec.Environment = true, []string{"A=b"}
	status, _ := f.runToEnd(spec, api.JobFailed)
	require.Equal(f, []string{"published/000.a", "published/002.a", "published/empty", "published/index/000.b", "published/index/002.b", "published/large"},
		f.listKeys(f.bucket, "published/"))
	require.Len(f, f.readObject("published/large"), 3<<20)

	require.NoError(f, f.jobs.RemoveJob(f.Context(), f.user, status.ID))
	published, provenance := f.getObject("published/002.a"), api.Provenance{}
	require.NoError(f, f.jobs.CompleteProvenance(f.Context(), published.Attributes.Provenance, &provenance))
	require.Equal(f, []any{large, []string{"A=b"}, int64(1 << 30)}, []any{provenance.Commands[1], provenance.Environment, provenance.Limits.MemoryBytes})
	inputURL, inputVersion := published.DescribeInput()
	require.Equal(f, []string{f.getURL("in/002"), f.getObject("in/002").FormatVersion()}, []string{inputURL, inputVersion})
	require.False(f, f.hasIntermediates(status.ID))
}

func testConflicts(f *fixture) {
	f.putNumbers(6)
	f.putObjects(map[string]string{"published/index/001.b": "earlier"})
	spec := f.newPublishingSpec(mapPhase(writeTwoFiles))
	status, results := f.runToEnd(spec, api.JobFailed)
	require.Equal(f, []api.TaskErrorCode{api.OutputConflict}, listErrorCodes(results))
	require.Equal(f, "earlier", f.readObject("published/index/001.b"))
	require.Empty(f, f.listKeys(f.bucket, "published/001"))
	require.False(f, f.hasIntermediates(status.ID))

	// A retry keeps the published files of the other inputs.
	require.NoError(f, f.objects.DeleteObject(f.Context(), f.bucket, "published/index/001.b", nil))
	id, err := f.jobs.RetryJob(f.Context(), f.user, status.ID, &api.RetryRequest{})
	require.NoError(f, err)
	status, results = f.waitForEnd(id, api.JobSucceeded)
	require.EqualValues(f, 5, status.ReusedCount)
	f.requireFilesOfOneAttempt(results)

	spec.Overwrite = true
	_, results = f.runToEnd(spec, api.JobSucceeded)
	f.requireFilesOfOneAttempt(results)

	spec.Phases = []api.Phase{mapPhase(`tee $MOBULA_OUTPUT_DIR/same $MOBULA_OUTPUT_DIR/same-too`)}
	status, _ = f.runToEnd(spec, api.JobFailed)
	require.EqualValues(f, 1, status.SucceededCount)
	require.Equal(f, f.readOutputs(status.ID)+f.readOutputs(status.ID), f.readObject("published/same")+f.readObject("published/same-too"))
}

func testCompetingJobs(f *fixture) {
	const inputCount = 12
	f.putNumbers(inputCount)
	spec := f.newPublishingSpec(mapPhase(writeTwoFiles))
	var winners []*api.TaskResult
	for _, id := range []string{f.submitJob(spec), f.submitJob(spec), f.submitJob(spec)} {
		status := f.waitForStatus(id, func(status *api.JobStatus) bool { return status.State != api.JobRunning })
		_, results := f.waitForEnd(id, status.State)
		for _, result := range results {
			if result.Error == nil {
				winners = append(winners, result)
			} else {
				require.Equal(f, api.OutputConflict, result.Error.Code)
			}
		}
	}
	require.Len(f, winners, inputCount)
	f.requireFilesOfOneAttempt(winners)
}

func testReduceFiles(f *fixture) {
	const listFiles = `cd "$MOBULA_INPUT_DIR"; find . -type f -printf '%P %s\n' | sort; cat`
	f.putObjects(map[string]string{"in/a.vcf": "1", "in/a.vcf.csi": "22", "in/sub/b.vcf": strings.Repeat("x", 2<<20), "in/sub/b.vcf.csi": ""})
	spec := f.newSpec(reduceFilesPhase(listFiles))
	spec.Inputs, spec.Sidecars = []string{f.getURL("in/**/*.vcf")}, []string{".csi"}
	require.Equal(f, "a.vcf 1\na.vcf.csi 2\nb.vcf 2097152\nb.vcf.csi 0\n", f.runJob(spec))

	spec.Phases = []api.Phase{mapPhase(`mkdir $MOBULA_OUTPUT_DIR/d; cp $MOBULA_INPUT_FILE $MOBULA_OUTPUT_DIR/d; echo printed`), reduceFilesPhase(listFiles)}
	status, _ := f.runToEnd(spec, api.JobSucceeded)
	require.Equal(f, "d/a.vcf 1\nd/b.vcf 2097152\nprinted\nprinted\n", f.readOutputs(status.ID))
	require.Len(f, f.listKeys(f.bucket, "out/"+status.ID), 1)

	f.putObjects(map[string]string{"in/sub/a.vcf": "", "in/sub/a.vcf.csi": ""})
	for _, phases := range [][]api.Phase{spec.Phases, spec.Phases[1:]} {
		spec.Phases = phases
		_, results := f.runToEnd(spec, api.JobFailed)
		require.Equal(f, []api.TaskErrorCode{api.OutputConflict}, listErrorCodes(results))
		require.Contains(f, results[len(results)-1].Error.Message, "a.vcf")
	}
}

func testReuse(f *fixture) {
	f.putObjects(map[string]string{"in/a": "a", "in/b": "b", "in/c": "c", "in/a.i": "", "in/b.i": "", "in/c.i": "", "asset": "1"})
	// The outputs are too large for their rows, and a reduce phase consumes them.
	spec := f.newSpec(mapPhase("echo $(cat) $SRANDOM $(seq 200)"), reducePhase("cut -d' ' -f1,2", 1))
	spec.Inputs, spec.Sidecars, spec.Assets = []string{f.getURL("in/?")}, []string{".i"}, []api.Asset{{URL: f.getURL("asset")}}
	first, _ := f.runToEnd(spec, api.JobSucceeded)
	f.waitUntil("the job is cleaned up", func() bool { return f.getRecord(first.ID).CleanedUp })
	f.putObjects(map[string]string{"in/b": "b", "in/c.i": "", "in/d": "d", "in/d.i": "", "asset": "1"})
	spec.Reuse, spec.Limits.CPU = first.ID, 0.5
	second, results := f.runToEnd(spec, api.JobSucceeded)
	require.Equal(f, []any{int64(1), true}, []any{second.ReusedCount, results[0].Reused})
	before, after := strings.Split(f.readOutputs(first.ID), "\n"), strings.Split(f.readOutputs(second.ID), "\n")
	require.Equal(f, before[0], after[0])
	require.NotEqual(f, before[1], after[1])

	spec.Reuse = second.ID
	for index, change := range []func(*api.JobSpec){
		func(*api.JobSpec) {},
		func(spec *api.JobSpec) { spec.Init = "true" },
		func(spec *api.JobSpec) { spec.Environment = []string{"A=b"} },
		func(spec *api.JobSpec) { spec.Sidecars = nil },
		func(spec *api.JobSpec) { spec.Phases = []api.Phase{mapPhase("cat")} },
		func(*api.JobSpec) { f.putObjects(map[string]string{"asset": "2"}) },
	} {
		changed := spec
		change(&changed)
		status, _ := f.runToEnd(changed, api.JobSucceeded)
		require.Equal(f, index == 0, status.ReusedCount == 4, index)
		require.Equal(f, index > 0, status.ReusedCount == 0, index)
	}

	sweep := func(now time.Time) {
		require.NoError(f, service.SweepIntermediates(f.Context(), f.objects.Metadata, now, func(id string) bool { return id == first.ID }))
	}
	sweep(time.Now())
	require.True(f, f.hasIntermediates(first.ID))
	sweep(time.Now().Add(8 * 24 * time.Hour))
	require.False(f, f.hasIntermediates(first.ID))

	other := newFixture(f.T, f.cluster)
	other.putNumbers(1)
	foreign := other.newSpec(mapPhase("cat"))
	foreign.Reuse = first.ID
	_, err := f.jobs.SubmitJob(f.Context(), other.user, &api.SubmitRequest{Spec: foreign})
	require.Equal(f, rpc.Absent, rpc.GetCode(err))
}

func testReuseWithFiles(f *fixture) {
	f.putNumbers(2)
	spec := f.newPublishingSpec(mapPhase(writeTwoFiles))
	status, _ := f.runToEnd(spec, api.JobSucceeded)
	version := f.getObject("published/000.a").FormatVersion()
	rerun := func(reusedCount int64) {
		var results []*api.TaskResult
		spec.Reuse = status.ID
		status, results = f.runToEnd(spec, api.JobSucceeded)
		require.Equal(f, reusedCount, status.ReusedCount)
		f.requireFilesOfOneAttempt(results)
	}
	f.putObjects(map[string]string{"in/002": "002\n"})
	rerun(2)
	require.Equal(f, version, f.getObject("published/000.a").FormatVersion())
	f.putObjects(map[string]string{"published/index/001.b": "changed"})
	spec.Publish = ""
	rerun(2)
	spec.Publish = f.getURL("elsewhere/")
	rerun(3)
}

func testAssetDirectory(f *fixture) {
	f.putObjects(map[string]string{"in/a": "", "ref/38/a": "1", "ref/38/b/c": "2", "ref/38/marker/": "", "ref/38x": "3", "bad/a": "", "bad/a.b": "", "bad/a/b": ""})
	spec := f.newSpec(mapPhase(`grep -r . 38 unpacked | sort; echo "$A"`))
	spec.Assets, spec.Init, spec.Environment = []api.Asset{{URL: f.getURL("ref/38/")}}, "cat 38/a >unpacked", []string{"A=x y"}
	status, _ := f.runToEnd(spec, api.JobSucceeded)
	require.Equal(f, "38/a:1\n38/b/c:2\nunpacked:1\nx y\n", f.readOutputs(status.ID))

	shellSpec := &api.ShellSpec{Input: f.getURL("in/a"), Job: status.ID, Command: `cat unpacked 38/b/c; echo "$A"`}
	shell, err := f.jobs.OpenShell(f.Context(), f.user, shellSpec)
	require.NoError(f, err)
	var stdout []byte
	for output := new(api.ShellOutput); !output.HasEnded; stdout = append(stdout, output.Stdout...) {
		output, err = f.jobs.ReadShell(f.Context(), f.user, shell.ID, output.Offset)
		require.NoError(f, err)
	}
	require.Equal(f, "12x y\n", string(stdout))
	f.putObjects(map[string]string{"ref/38/new": ""})
	_, err = f.jobs.OpenShell(f.Context(), f.user, shellSpec)
	require.ErrorContains(f, err, "has changed since job")

	for prefix, expected := range map[string]string{"bad/": "cannot be the path of a file", "none/": "matches no object", "ref/38": "ends in a slash"} {
		spec.Assets = []api.Asset{{URL: f.getURL(prefix)}}
		_, err := f.jobs.SubmitJob(f.Context(), f.user, &api.SubmitRequest{Spec: spec})
		require.ErrorContains(f, err, expected)
	}
}

func compressText(text string) string {
	var compressed bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&compressed, gzip.BestSpeed)
	_, _ = io.WriteString(writer, text)
	writer.Close()
	return compressed.String()
}

func generateRecords(count int) string {
	var records strings.Builder
	for index := range count {
		fmt.Fprintf(&records, "@%d\n%s\n+\n%s\n", index, strings.Repeat("A", index%47), strings.Repeat("@", index%47))
	}
	return records.String()
}

func testSplit(f *fixture) {
	records := generateRecords(100_000)
	f.putObjects(map[string]string{"in/a.fq": records, "in/b.fq.gz": compressText(records), "in/empty": ""})
	// The pieces' outputs are too large to travel in a reply.
	spec := f.newSpec(mapPhase(`echo piece ${MOBULA_INPUT_FILE##*.} >&2; paste - - - -`), mapPhase(`tr '\t' '\n'`))
	spec.SplitBytes, spec.RecordLines = 1100<<10, 4
	status, results := f.runToEnd(spec, api.JobSucceeded)
	require.True(f, records+records == f.readOutputs(status.ID))
	for _, result := range results[:2] {
		require.Equal(f, strings.Repeat("piece fq\n", 6), result.Stderr)
	}
	require.Contains(f, results[2].Stderr, "piece")

	spec = f.newSpec(mapPhase(`read -r first; touch $MOBULA_OUTPUT_DIR/$first; echo $first`), reducePhase("wc -l", 2))
	spec.Inputs, spec.SplitBytes, spec.RecordLines = []string{f.getURL("in/a.fq")}, 512<<10, 4
	_, results = f.runToEnd(spec, api.JobSucceeded)
	require.Len(f, results[0].Files, len(records)/(512<<10)+1)
}

func testSplitFailures(f *fixture) {
	records := generateRecords(5000)
	compressed := compressText(records)
	f.putObjects(map[string]string{"in/a": records, "in/b.gz": compressed[:len(compressed)-5], "in/c": "BAM\x01\x00"})
	spec := f.newSpec(mapPhase(`awk '/^@4000$/ && ENVIRON["MOBULA_INPUT"] ~ /a$/ { exit 7 }'`))
	spec.SplitBytes, spec.SplitFormat = 32<<10, api.SplitFASTQ
	_, results := f.runToEnd(spec, api.JobFailed)
	require.Equal(f, []api.TaskErrorCode{api.NonZeroExit, api.InputUnavailable, api.InputUnavailable}, listErrorCodes(results))
	require.Regexp(f, "^piece 7: awk exited with status 7", results[0].Error.Message)
	require.Contains(f, results[1].Error.Message, "truncated")
}

func testLogs(f *fixture) {
	f.putNumbers(2)
	id := f.submitJob(f.newSpec(mapPhase("cat >&2; sleep 1000")))
	f.waitUntil("the running task has a log", func() bool {
		logs, err := f.jobs.GetLogs(f.Context(), f.user, id, f.getURL("in/001"), false)
		require.NoError(f, err)
		return len(logs.Logs) == 1 && string(logs.Logs[0].Data) == "001\n" && logs.Logs[0].Input == f.getURL("in/001")
	})
	_, err := f.jobs.GetLogs(f.Context(), newFixture(f.T, f.cluster).user, id, "", false)
	require.Equal(f, rpc.Absent, rpc.GetCode(err))
	require.NoError(f, f.jobs.CancelJob(f.Context(), f.user, id))
}

func testPipelineRefusals(f *fixture) {
	f.putNumbers(1)
	foreign := newFixture(f.T, f.cluster).getURL("")
	for expected, change := range map[string]func(*api.JobSpec){
		"overwrite requires publish":  func(spec *api.JobSpec) { spec.Overwrite = true },
		"record-lines requires split": func(spec *api.JobSpec) { spec.RecordLines = 4 },
		"split excludes sidecars":     func(spec *api.JobSpec) { spec.SplitBytes, spec.RecordLines, spec.Sidecars = 1<<20, 1, []string{".bai"} },
		"below the minimum":           func(spec *api.JobSpec) { spec.SplitBytes, spec.RecordLines = 1, 1 },
		"split requires either":       func(spec *api.JobSpec) { spec.SplitBytes = 1 << 20 },
		"either record-lines":         func(spec *api.JobSpec) { spec.SplitBytes, spec.RecordLines, spec.SplitFormat = 1<<20, 1, api.SplitVCF },
		"is not fastq":                func(spec *api.JobSpec) { spec.SplitBytes, spec.SplitFormat = 1<<20, "bam" },
		"no-header requires":          func(spec *api.JobSpec) { spec.SplitBytes, spec.SplitFormat, spec.NoHeader = 1<<20, api.SplitVCF, true },
		"header-lines requires":       func(spec *api.JobSpec) { spec.SplitBytes, spec.SplitFormat, spec.HeaderLines = 1<<20, api.SplitVCF, 1 },
		"header-lines -1":             func(spec *api.JobSpec) { spec.SplitBytes, spec.SplitFormat, spec.HeaderLines = 1<<20, api.SplitCSV, -1 },
		"split requires a job": func(spec *api.JobSpec) {
			spec.SplitBytes, spec.RecordLines, spec.Phases = 1<<20, 1, []api.Phase{reducePhase("cat", 1)}
		},
		"reuse requires":       func(spec *api.JobSpec) { spec.Reuse, spec.Phases = "a", []api.Phase{reducePhase("cat", 1)} },
		"does not exist":       func(spec *api.JobSpec) { spec.Reuse = "a" },
		"has one reducer":      func(spec *api.JobSpec) { spec.Phases[0].Type, spec.Phases[0].ReducerCount = api.ReduceFiles, 2 },
		"is not NAME=VALUE":    func(spec *api.JobSpec) { spec.Environment = []string{"A"} },
		"two values":           func(spec *api.JobSpec) { spec.Environment = []string{"A=1", "A=2"} },
		"is set for each task": func(spec *api.JobSpec) { spec.Environment = []string{"MOBULA_INPUT=a"} },
		"write":                func(spec *api.JobSpec) { spec.Publish = foreign },
	} {
		spec := f.newSpec(mapPhase("cat"))
		change(&spec)
		_, err := f.jobs.SubmitJob(f.Context(), f.user, &api.SubmitRequest{Spec: spec})
		require.ErrorContains(f, err, expected)
	}
}
