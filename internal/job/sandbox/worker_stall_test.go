package sandbox

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/testenv"
)

const unflushedAnswerTimeout = 15 * time.Second

func TestKnownBugUnflushedAnswerOfAWorkerWithATimerNeverArrives(t *testing.T) {
	t.Parallel()
	w := newFixture(t, Config{}).newWorker(Spec{
		Environment: []string{"START=threading.Thread(target=time.sleep, args=(3600,), daemon=True).start()"},
		Limits:      Limits{Timeout: unflushedAnswerTimeout},
	})
	w.command = `python3 -c "$(sed 's/, flush=True//' worker.py)"`
	failure := w.runAlone("pass", textInput).Failure
	testenv.ExpectBugIf(t, "N845", failure != nil && failure.Code == api.Timeout, "the task has waited for its timeout")
}

func TestTaskThatSleepsBesideTheReaderOfStdinSucceeds(t *testing.T) {
	t.Parallel()
	w := newFixture(t, Config{}).newWorker(Spec{})
	w.command = `python3 -c '
import json, sys, threading, time
def run_task(task):
    time.sleep(8)
    open(task["output_file"], "w").close()
    print(json.dumps({"id": task["id"], "status": 0}), flush=True)
for line in sys.stdin:
    threading.Thread(target=run_task, args=(json.loads(line),), daemon=True).start()'`
	require.Nil(t, w.runAlone("pass", textInput).Failure)
}

func TestTaskThatTheEndOfStdinCancelsSucceeds(t *testing.T) {
	t.Parallel()
	w := newFixture(t, Config{}).newWorker(Spec{})
	w.command = `python3 -c '
import json, sys, threading
shutdown = threading.Event()
def run_task(task):
    is_cancelled = shutdown.wait(8)
    open(task["output_file"], "w").close()
    print(json.dumps({"id": task["id"], "status": int(is_cancelled)}), flush=True)
for line in sys.stdin:
    threading.Thread(target=run_task, args=(json.loads(line),)).start()
shutdown.set()'`
	require.Nil(t, w.runAlone("pass", textInput).Failure)
}

func TestUnflushedAnswerOfAWorkerWithAZombieArrives(t *testing.T) {
	t.Parallel()
	w := newFixture(t, Config{}).newWorker(Spec{Environment: []string{"START=os.fork() or os._exit(0)"}})
	w.command = `python3 -c "$(sed 's/, flush=True//' worker.py)"`
	result := w.runAlone("pass", textInput)
	require.Nil(t, result.Failure)
	require.Contains(t, string(result.Stderr), unflushedAnswerNote)
}

func TestKnownBugUnflushedAnswerOfAnEventLoopNeverArrives(t *testing.T) {
	t.Parallel()
	w := newFixture(t, Config{}).newWorker(Spec{Limits: Limits{Timeout: unflushedAnswerTimeout}})
	w.command = `python3 -c '
import json, select, sys
poller = select.epoll()
poller.register(0, select.EPOLLIN)
while poller.poll() and (line := sys.stdin.readline()):
    task = json.loads(line)
    open(task["output_file"], "w").close()
    print(json.dumps({"id": task["id"], "status": 0}))'`
	failure := w.runAlone("pass", textInput).Failure
	testenv.ExpectBugIf(t, "N1035", failure != nil && failure.Code == api.Timeout, "the task has waited for its timeout")
}

func TestTaskThatSleepsInTheEventLoopOfStdinSucceeds(t *testing.T) {
	t.Parallel()
	w := newFixture(t, Config{}).newWorker(Spec{})
	w.command = `python3 -c '
import asyncio, json, sys
async def run_task(task):
    await asyncio.sleep(8)
    open(task["output_file"], "w").close()
    print(json.dumps({"id": task["id"], "status": 0}), flush=True)
async def main():
    reader = asyncio.StreamReader()
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(reader), sys.stdin)
    while line := await reader.readline():
        running = asyncio.create_task(run_task(json.loads(line)))
asyncio.run(main())'`
	require.Nil(t, w.runAlone("pass", textInput).Failure)
}

func TestTaskThatTheEndOfStdinWouldTruncateIsComplete(t *testing.T) {
	t.Parallel()
	for name, waitForStdin := range map[string]string{"read": "pass", "select": "select.select([0], [], [])"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newFixture(t, Config{}).newWorker(Spec{})
			w.command = `python3 -c '
import json, select, sys, threading
shutdown = threading.Event()
def run_task(task):
    with open(task["output_file"], "w") as output:
        output.write("a\n" if shutdown.wait(8) else "a\nb\n")
    print(json.dumps({"id": task["id"], "status": 0}), flush=True)
for line in sys.stdin:
    threading.Thread(target=run_task, args=(json.loads(line),)).start()
    ` + waitForStdin + `
shutdown.set()'`
			result := w.runAlone("pass", textInput)
			require.Nil(t, result.Failure)
			require.Equal(t, "a\nb\n", string(result.Stdout))
		})
	}
}
