package service_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

// workerPhase runs the Python statement setup once, and body for each task. body has text, and may set output.
func workerPhase(setup, body string) api.Phase {
	return api.Phase{Type: api.Worker, Command: `python3 -c '
import json, os, sys, time, uuid
from pathlib import Path
worker_id = uuid.uuid4().hex
` + setup + `
for line in sys.stdin:
    task = json.loads(line)
    output = text = Path(task["input_file"] or "/dev/null").read_text()
    variables = task["variables"]
    ` + body + `
    Path(task["output_file"]).write_text(output)
    print(json.dumps({"id": task["id"], "status": 0}), flush=True)
'`}
}

func countDistinctLines(text string) int {
	lines := map[string]bool{}
	for line := range strings.Lines(text) {
		lines[line] = true
	}
	return len(lines)
}

// putLines stores count inputs that have their own index many times, and returns their concatenation.
func (f *fixture) putLines(count int) string {
	contents, all := map[string]string{}, ""
	for index := range count {
		text := strings.Repeat(fmt.Sprintln(index), 400)
		contents[fmt.Sprintf("in/%04d", index)], all = text, all+text
	}
	f.putObjects(contents)
	return all
}

func TestWorkers(t *testing.T) {
	t.Parallel()
	running := startCluster(t, 1)
	tests := map[string]func(f *fixture){
		"a failure is its task's own, also in a batch": func(f *fixture) {
			f.putLines(600)
			spec := f.newSpec(workerPhase("", `print(task["input"], file=sys.stderr); index = int(text.split()[0])
    if index % 200 == 100: os.abort()
    if index % 200 == 150: print("stray")
    Path(task["output_directory"], "f").write_text(text)`))
			status, results := f.runToEnd(spec, api.JobFailed)
			var expected string
			for index, result := range results {
				if index%200 == 100 || index%200 == 150 {
					require.Equal(f, result.Input+"\n", result.Error.Stderr)
					continue
				}
				require.Equal(f, []any{result.Input + "\n", 1}, []any{result.Stderr, len(result.Files)}, "%+v", result.Error)
				expected += strings.Repeat(fmt.Sprintln(index), 400)
			}
			require.Equal(f, expected, f.readOutputs(status.ID))
			require.Equal(f, spec.Phases, status.Phases)
		},
		"few workers start, and none serves two jobs": func(f *fixture) {
			f.putLines(200)
			spec := f.newSpec(workerPhase("time.sleep(2)", `output = worker_id + "\n"`))
			first, second := f.runJob(spec), f.runJob(spec)
			require.Less(f, countDistinctLines(first), 50)
			require.Equal(f, countDistinctLines(first)+countDistinctLines(second), countDistinctLines(first+second))
		},
		"a worker that cannot start is given up": func(f *fixture) {
			f.putLines(200)
			_, results := f.runToEnd(f.newSpec(workerPhase(`sys.exit("no model in " + worker_id)`, "pass")), api.JobFailed)
			var stderr string
			for _, result := range results {
				require.Contains(f, result.Error.Message, "before the worker had read a task")
				stderr += result.Error.Stderr
			}
			require.Equal(f, 200, strings.Count(stderr, "no model"))
			require.Less(f, countDistinctLines(stderr), 100)
		},
		"among other phases, with an asset, init and a sidecar": func(f *fixture) {
			f.putObjects(map[string]string{"in/a": "a", "in/b": "b", "in/a.x": "1", "in/b.x": "2", "asset": "+"})
			spec := f.newSpec(
				workerPhase(`prefix = Path("asset").read_text() + Path("made").read_text()`,
					`output = prefix + text + Path(task["input_file"] + ".x").read_text() + "\n"`),
				mapPhase("tr a-z A-Z"), workerPhase("", "output = text * 2"),
				reducePhase("sort -r", 1), workerPhase("", `output = text.replace("\n", ",")`))
			spec.Inputs, spec.Sidecars, spec.Init = []string{f.getURL("in/?")}, []string{".x"}, "printf = > made"
			spec.Assets = []api.Asset{{URL: f.getURL("asset")}}
			require.Equal(f, "+=B2,+=B2,+=A1,+=A1,", f.runJob(spec))
		},
		"large and split inputs": func(f *fixture) {
			large := strings.Repeat("0123456789abcde\n", 1<<18)
			f.putObjects(map[string]string{"in/large": large, "in/empty": ""})
			spec := f.newSpec(workerPhase("", "pass"))
			require.True(f, large == f.runJob(spec))
			spec.SplitBytes, spec.RecordLines = 1<<18, 1
			require.True(f, large == f.runJob(spec))
		},
		"rows and values": func(f *fixture) {
			f.putObjects(map[string]string{"a/x": "first", "b/x": "second"})
			// A cache by path is right only if no two tasks have the same one.
			spec := f.newTableSpec("file,note\n@a/x,/input/note\n@b/x,\"é \"\"\"\n", workerPhase("cache = {}",
				`path = variables["file"]; content = cache.setdefault(path, Path(path).read_text())
    output = " ".join([content, variables["note"], variables["k"], str(task["input_file"])]) + "\n"`))
			spec.Each, spec.MaxTasks = []api.Each{{Name: "k", Values: []string{"1", "2"}}}, 1
			require.Equal(f, "first /input/note 1 None\nfirst /input/note 2 None\nsecond é \" 1 None\nsecond é \" 2 None\n",
				f.runJob(spec))
		},
		"retry with another limit": func(f *fixture) {
			expected := f.putLines(3)
			spec := f.newSpec(workerPhase("", `time.sleep(1)`))
			spec.Limits.TimeoutSeconds = 0.5
			failed, _ := f.runToEnd(spec, api.JobFailed)
			id, err := f.jobs.RetryJob(f.Context(), f.user, failed.ID, &api.RetryRequest{Limits: api.Limits{TimeoutSeconds: 600}})
			require.NoError(f, err)
			f.waitForEnd(id, api.JobSucceeded)
			require.Equal(f, expected, f.readOutputs(id))
		},
		"reuse, and more memory": func(f *fixture) {
			expected := f.putLines(3)
			spec := f.newSpec(workerPhase(`model = b"x" * (100 << 20); time.sleep(0.3)`, "pass"))
			spec.Limits.MemoryBytes, spec.MaxMemoryBytes = 64<<20, 256<<20
			first, _ := f.runToEnd(spec, api.JobSucceeded)
			spec.Reuse = first.ID
			second, _ := f.runToEnd(spec, api.JobSucceeded)
			require.Equal(f, []any{int64(3), expected}, []any{second.ReusedCount, f.readOutputs(second.ID)})
			// As a map, the same command reads its input as task lines.
			spec.Phases[0].Type = api.Map
			third, _ := f.runToEnd(spec, api.JobFailed)
			require.Zero(f, third.ReusedCount)
		},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newFixture(t, running))
		})
	}
}
