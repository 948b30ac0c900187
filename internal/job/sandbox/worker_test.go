package sandbox

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

// scriptedWorker runs the last element of each task's URL as Python code. The output is its process ID, unless the
// code sets another.
const scriptedWorker = `
import gzip, json, mmap, os, subprocess, sys, threading, time
exec(os.environ.get("START", ""))
kept = []
def write(path, text):
    with open(path, "w") as file:
        file.write(text)
for line in sys.stdin:
    task = json.loads(line)
    answer, output, after = {"id": task["id"], "status": 0}, str(os.getpid()), ""
    exec(task["input"].removeprefix("s3://b/"))
    if output is not None:
        write(task["output_file"], output)
    print(json.dumps(answer), flush=True)
    exec(after)
`

const workerCommand = "python3 worker.py"

type testWorker struct {
	testSandbox
	command    string
	startCount int
}

func (f *fixture) newWorker(spec Spec) *testWorker {
	w := &testWorker{command: workerCommand}
	spec.IsWorker = true
	spec.Assets = append(spec.Assets, File{Name: "worker.py", Data: []byte(scriptedWorker)})
	w.testSandbox = f.newSandbox(spec)
	w.requirePrograms("python3")
	return w
}

// runAlone runs code as a task of its own.
func (w *testWorker) runAlone(code string, input File) (result BatchResult) {
	w.Helper()
	var stderr bytes.Buffer
	task := Task{Command: w.command, Input: &input, InputURL: "s3://b/" + code, Stderr: &stderr}
	task.Report, task.FileDirectory = &result.Report, w.fixture.directory
	task.OnWorkerStart = func(time.Duration) { w.startCount++ }
	stdout, failure := w.runTask(task)
	result.Failure, result.Stdout, result.Stderr = failure, []byte(stdout), stderr.Bytes()
	return result
}

// runBatched runs code in a batch, and alone if that yields no result.
func (w *testWorker) runBatched(code string, input File) BatchResult {
	w.Helper()
	results, _, err := w.RunBatch(w.Context(), w.command, []BatchInput{{Name: input.Name, URL: "s3://b/" + code, Data: input.Data}})
	require.NoError(w, err)
	if len(results) == 0 {
		return w.runAlone(code, input)
	}
	return results[0]
}

type workerRun func(w *testWorker, code string, input File) BatchResult

var (
	workerRuns = []workerRun{(*testWorker).runAlone, (*testWorker).runBatched}
	textInput  = File{Name: "a.txt", Data: []byte("text\n")}
)

func (w *testWorker) requireSuccess(run workerRun, code string) string {
	w.Helper()
	result := run(w, code, textInput)
	require.Nil(w, result.Failure, code)
	return string(result.Stdout)
}

func (w *testWorker) getPID(run workerRun) string { return w.requireSuccess(run, "pass") }

func requireFailed(t testing.TB, result BatchResult, code api.TaskErrorCode, message string) {
	t.Helper()
	require.NotNil(t, result.Failure, message)
	require.Equal(t, code, result.Failure.Code, "%+v", result.Failure)
	require.Contains(t, result.Failure.Message, message)
}

func TestWorkerServesTasksWithTheirOwnFilesAndStderr(t *testing.T) {
	t.Parallel()
	w := newFixture(t, Config{}).newWorker(Spec{Init: "echo prepared > init.txt"})
	const code = `print("note", task["id"], file=sys.stderr); kept.append(task)
output = json.dumps([task, open(task["input_file"]).read(), open("init.txt").read(), os.listdir(os.path.dirname(task["input_file"])),
    [path for old in kept[:-1] for path in (old["input_file"], old["output_file"], old["output_directory"]) if os.path.exists(path)]])`
	for index := range 6 {
		input := File{Name: `a "é".txt`, Data: fmt.Append(nil, "content ", index)}
		if index == 4 {
			input = File{Name: input.Name, Path: w.writeBlob(input.Data)}
		}
		result := workerRuns[index%2](w, code, input)
		require.Nil(t, result.Failure)
		var line taskLine
		var content, prepared string
		var listed, stalePaths []string
		require.NoError(t, json.Unmarshal(result.Stdout, &[]any{&line, &content, &prepared, &listed, &stalePaths}))
		require.Equal(t, []any{fmt.Sprint("content ", index), "prepared\n", []string{input.Name}, []string{}},
			[]any{content, prepared, listed, stalePaths})
		require.Equal(t, "note "+line.ID+"\n", string(result.Stderr))
		require.Equal(t, map[string]string{}, line.Variables)
	}
	cutName := File{Name: strings.Repeat("é", 200), Data: textInput.Data}
	for _, run := range workerRuns {
		require.Equal(t, textInput.Data, run(w, `output = open(task["input_file"]).read()`, cutName).Stdout)
	}
	require.Equal(t, 1, w.startCount)
}

func TestShortEncodingOfATaskLineEqualsTheCodecs(t *testing.T) {
	for value := range 256 {
		text := "a" + string([]byte{byte(value)})
		for _, paths := range [][2]string{{text, "b"}, {"b", text + "\u2028"}, {"b", text}} {
			line := taskLine{"1", &paths[0], &paths[1], "/file", "/directory", map[string]string{}}
			expected, expectedErr := line.encodeAnyLine()
			actual, err := line.encode()
			require.NoError(t, errors.Join(expectedErr, err))
			require.Equal(t, string(expected), string(actual))
		}
	}
}

func TestFieldsOfAnAnswerAreCaseSensitive(t *testing.T) {
	reported, violation := parseAnswer([]byte(`{"id":7,"status":0,"Status":"PASS","ID":"sample"}`+"\n"), "7")
	require.Nil(t, violation)
	require.Nil(t, reported)
	reported, _ = parseAnswer([]byte(`{"id":"7","status":1,"Status":0}`+"\n"), "7")
	require.EqualValues(t, 1, reported.GetExitCode())
}

func TestWorkerCannotReachAnotherTaskThroughKeptFiles(t *testing.T) {
	t.Parallel()
	w := newFixture(t, Config{}).newWorker(Spec{})
	for _, run := range workerRuns {
		w.getPID(run)
		w.requireSuccess(run, `old = task; old_input = open(task["input_file"]); os.chdir(task["output_directory"])`)
		result := run(w, `
for path in ("late", old["output_directory"] + "/late", "/output/late", old["output_file"]):
    try: write(path, "late")
    except OSError: pass
os.chdir("/work"); output = old_input.read()`, File{Name: textInput.Name, Data: []byte("other\n")})
		require.Equal(t, "text\n", string(result.Stdout))
		require.Empty(t, result.Report.Files)
	}
}

func TestWorkerFailureEndsOnlyItsTask(t *testing.T) {
	cases := []struct {
		code        string
		errorCode   api.TaskErrorCode
		message     string
		keepsWorker bool
	}{
		{`answer.update(status=3, message="bad sample")`, api.NonZeroExit, "status 3: bad sample", true},
		{`print("hello")`, api.NonZeroExit, `printed "hello"`, false},
		{`print()`, api.NonZeroExit, "printed", false},
		{`answer["id"] = "1"`, api.NonZeroExit, "printed", false},
		{`del answer["status"]`, api.NonZeroExit, "printed", false},
		{`print(json.dumps(answer))`, api.NonZeroExit, "two answers", false},
		{`sys.stdout.write("x" * 3000000); time.sleep(60)`, api.NonZeroExit, "printed", false},
		{`sys.exit(0)`, api.NonZeroExit, "without answering", false},
		{`raise KeyError`, api.NonZeroExit, "status 1", false},
		{`os.abort()`, api.NonZeroExit, "signal: aborted", false},
		{`subprocess.run(["sh", "-c", "kill -SEGV $$"])`, api.NonZeroExit, "sh crashed", false},
		{`kept.append(subprocess.Popen(["sh", "-c", "kill -SEGV $$"], stdout=-1)); kept[-1].stdout.read()`,
			api.NonZeroExit, "sh crashed", false},
		{`kept.append(open(task["output_file"], "w"))`, api.InvalidOutput, "output_file is still open", false},
		{`kept.append(open(task["output_directory"] + "/f", "w"))`, api.InvalidOutput, `"f" in output_directory is still`, false},
		{`kept.append(subprocess.Popen(["sleep", "60"], stdout=open(task["output_file"], "w")))`,
			api.InvalidOutput, "still open", false},
		{`output = None; write(task["output_file"] + ".npy", "x")`, api.InvalidOutput, `".npy" added`, false},
		{`output = None; os.symlink("/proc/self/maps", task["output_file"])`, api.InvalidOutput, "no readable regular", false},
		{`os.mkfifo(task["output_directory"] + "/f")`, api.InvalidOutput, "no readable regular", false},
		{`kept.append(b"x" * (400 << 20)); time.sleep(60)`, api.MemoryLimitExceeded, "memory limit", false},
		{`output = "x" * (30 << 20)`, api.DiskLimitExceeded, "disk limit", false},
		{`write("/tmp/f", "x" * (30 << 20))`, api.DiskLimitExceeded, "disk limit", false},
	}
	runInBothModes(t, func(f *fixture) {
		w := f.newWorker(Spec{Limits: Limits{MemoryBytes: 200 << 20, DiskBytes: 20 << 20}})
		for _, run := range workerRuns {
			for _, c := range cases {
				pid := w.getPID(run)
				result := run(w, `print("mine", file=sys.stderr); `+c.code, textInput)
				require.NotNil(f, result.Failure, c.code)
				requireFailed(f, result, c.errorCode, c.message)
				require.True(f, strings.HasPrefix(result.Failure.Stderr, "mine\n"), c.code)
				require.False(f, result.Report.IsStartFailure, c.code)
				require.Equal(f, c.keepsWorker, pid == w.getPID(run), c.code)
			}
		}
	})
}

func TestWorkerTaskIsNotFailedByAnEarlierOne(t *testing.T) {
	runInBothModes(t, func(f *fixture) {
		w := f.newWorker(Spec{Limits: Limits{MemoryBytes: 200 << 20, DiskBytes: 20 << 20}})
		for _, run := range workerRuns {
			for _, after := range []string{"print(1, flush=True)", "sys.exit(0)", "os.abort()"} {
				// The task itself fails if a crash precedes the read of its answer.
				run(w, fmt.Sprintf(`after = "time.sleep(0.05); %s"`, after), textInput)
				w.getPID(run)
			}
			pid := w.getPID(run)
			w.requireSuccess(run, `os.write(1, (json.dumps(answer) + "\nfinished\n").encode()); time.sleep(60)`)
			require.NotEqual(f, pid, w.getPID(run))
			for range 3 {
				w.requireSuccess(run, `kept.append(b"x" * (120 << 20))`)
				w.requireSuccess(run, `write("/tmp/" + task["id"], "x" * (12 << 20))`)
			}
		}
	})
}

func TestWorkerStartAndEachTaskHaveTheirOwnTimeLimit(t *testing.T) {
	t.Parallel()
	w := newFixture(t, Config{}).newWorker(Spec{
		Limits: Limits{Timeout: 4 * time.Second}, Environment: []string{"START=time.sleep(2.1)"},
	})
	for range 2 {
		w.requireSuccess((*testWorker).runAlone, "time.sleep(2.1)")
	}
	require.Equal(t, 1, w.startCount)
	requireFailed(t, w.runBatched("time.sleep(600)", textInput), api.Timeout, "time limit")
}

func TestWorkerThatCannotStart(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	for command, message := range map[string]string{
		"no-such-program":                  "status 127",
		"python3 -c 'import no_such_name'": "status 1",
		"echo banner; " + workerCommand:    `printed "banner"`,
		"true":                             "without answering",
		"sleep 60":                         "time limit",
	} {
		w := f.newWorker(Spec{Limits: Limits{Timeout: 3 * time.Second}})
		w.command = command
		result := w.runAlone("pass", textInput)
		require.Contains(t, result.Failure.Message, message)
		require.True(t, result.Report.IsStartFailure, command)
		require.False(t, w.HasWorker())
	}
}

func TestWorkerCommandForms(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	const shellLoop = `while read -r line; do cp "$(jq -r .input_file <<<"$line")" "$(jq -r .output_file <<<"$line")"
		echo "{\"id\": $(jq -r .id <<<"$line"), \"status\": 0}"; done`
	for _, command := range []string{"cat | " + workerCommand + " | cat", "cd /tmp && exec python3 ~/worker.py", shellLoop} {
		w := f.newWorker(Spec{})
		w.requirePrograms("jq")
		w.command = command
		for _, run := range append(workerRuns, workerRuns...) {
			// The line exceeds the capacity of the pipe.
			require.Equal(t, "text\n", w.requireSuccess(run, `output = open(task["input_file"]).read() #`+strings.Repeat("x", 9000)))
		}
		require.Equal(t, 1, w.startCount, command)
	}
}

func TestWorkerThatDoesNotFlushGetsTheEndOfStdin(t *testing.T) {
	t.Parallel()
	w := newFixture(t, Config{}).newWorker(Spec{})
	w.command = `python3 -c "$(sed 's/, flush=True//' worker.py)"`
	for _, run := range workerRuns {
		result := run(w, `output = "done"`, textInput)
		require.Nil(t, result.Failure)
		require.Equal(t, []string{"done", unflushedAnswerNote}, []string{string(result.Stdout), string(result.Stderr)})
	}
}

func TestWorkerOutputsOfAnySize(t *testing.T) {
	t.Parallel()
	w := newFixture(t, Config{}).newWorker(Spec{Limits: Limits{MemoryBytes: 64 << 20}})
	for _, run := range workerRuns {
		require.Empty(t, w.requireSuccess(run, "output = None"))
		for _, count := range []int{1, 20, 100 << 4} {
			code := fmt.Sprintf(`output = None
with open(task["output_file"] + ".part", "w") as file:
    for _ in range(%d): file.write("x" * 65536)
os.replace(file.name, task["output_file"])`, count)
			require.Equal(t, count<<16, strings.Count(w.requireSuccess(run, code), "x"))
		}
		const writeFiles = `d = task["output_directory"]; os.makedirs(d + "/a/b"); write(d + "/a/b/c", "deep"); write(d + "/e", "")`
		for code, expected := range map[string]map[string]string{
			writeFiles: {"a/b/c": "deep", "e": ""},
			writeFiles + `; os.symlink(d + "/a/b/c", d + "/a/l"); os.symlink(task["input_file"], d + "/i")`: {
				"a/b/c": "deep", "e": "", "a/l": "deep", "i": "text\n",
			},
			`write(task["output_directory"] + "/large", "x" * (2 << 20))`: {"large": strings.Repeat("x", 2<<20)},
		} {
			result, files := run(w, code, textInput), map[string]string{}
			require.Nil(t, result.Failure)
			for _, file := range result.Report.Files {
				if file.Path != "" {
					file.Data, _ = os.ReadFile(file.Path)
				}
				files[file.Name] = string(file.Data)
			}
			require.Equal(t, expected, files)
		}
		require.Empty(t, run(w, `write(task["output_directory"] + "/f", "x"); answer["status"] = 1`, textInput).Report.Files)
		require.Empty(t, run(w, "pass", textInput).Report.Files)
	}
}

// The output of a task after short ones lies in memory. At the limit the kernel kills the largest process, which is the runner.
func TestWorkerOutputAboveTheMemoryLimitFollowsShortTasks(t *testing.T) {
	runInBothModes(t, func(f *fixture) {
		w := f.newWorker(Spec{Limits: Limits{MemoryBytes: 64 << 20}})
		const code = `output = None
if "/disk/" not in task["output_file"] or not kept:
    with open(task["output_file"], "w") as file:
        for _ in range(2048): file.write("x" * 65536)`
		// After a predecessor that was slow by chance, the same worker finds the output on disk and writes nothing.
		var output string
		for deadline := time.Now().Add(5 * time.Minute); output == "" && time.Now().Before(deadline); {
			w.requireSuccess((*testWorker).runAlone, "kept.append(1)")
			output = w.requireSuccess((*testWorker).runAlone, code)
		}
		require.Equal(f, 128<<20, len(output))
	})
}

func TestWorkerReportsEachTasksPeakMemory(t *testing.T) {
	t.Parallel()
	w := newFixture(t, Config{}).newWorker(Spec{})
	require.Greater(t, w.runAlone(`len(b"x" * (200 << 20))`, textInput).Report.PeakMemoryBytes, int64(200<<20))
	require.Less(t, w.runAlone("pass", textInput).Report.PeakMemoryBytes, int64(100<<20))
}

func TestWorkerDamagedInputsAreEachTasksOwn(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	small, large := compressBytes(generateReads(1, 100)), compressBytes(generateReads(2, 100_000))
	const (
		readAll   = `open(task["input_file"], "rb").read()`
		leaveOpen = `kept.append(open(task["input_file"], "rb")); kept[-1].read()`
		readStart = `open(task["input_file"], "rb").read(10)`
	)
	for _, run := range workerRuns {
		w := f.newWorker(Spec{})
		w.getPID(run)
		for _, code := range []string{readAll, leaveOpen, `subprocess.run(["md5sum", task["input_file"]], stdout=-3)`} {
			for _, data := range [][]byte{small, large} {
				requireFailed(t, run(w, code, File{Name: "a.gz", Data: data[:len(data)-9]}), api.NonZeroExit, "truncated or corrupt")
				require.Nil(t, run(w, code, File{Name: "a.gz", Data: data}).Failure)
				require.Nil(t, run(w, "pass", File{Name: "a.gz", Data: data[:len(data)-9]}).Failure)
			}
		}
		require.Nil(t, run(w, readStart, File{Name: "a.gz", Data: large[:len(large)-9]}).Failure)
		require.Equal(t, 2, w.startCount)
		requireFailed(t, run(w, readAll, File{Name: "empty.gz"}), api.NonZeroExit, "no header")
	}
	w := f.newWorker(Spec{AllowsDamagedInputs: true})
	require.Nil(t, w.runAlone(readAll, File{Name: "a.gz", Data: small[:50]}).Failure)
}

func TestWorkerThatHasReadADamagedAssetServesNoOtherTask(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	assets := []File{{Name: "model.gz", Data: compressBytes(generateReads(1, 100))[:500]}}
	const load = `model = open("model.gz", "rb"); model.read()`
	w := f.newWorker(Spec{Assets: assets, Environment: []string{"START=" + load}})
	for _, run := range workerRuns {
		result := run(w, "pass", textInput)
		requireFailed(t, result, api.NonZeroExit, "/work/model.gz")
		require.True(t, result.Report.IsStartFailure)
	}
	w = f.newWorker(Spec{Assets: assets})
	for _, code := range []string{load, load + `; answer["status"] = 1`} {
		w.getPID((*testWorker).runAlone)
		result := w.runAlone(code, textInput)
		require.NotNil(t, result.Failure)
		require.False(t, result.Report.IsStartFailure)
		require.False(t, w.HasWorker())
	}
}
