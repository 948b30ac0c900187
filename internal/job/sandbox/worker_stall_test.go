package sandbox

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnflushedAnswerOfAWorkerWithATimerArrives(t *testing.T) {
	t.Parallel()
	w := newFixture(t, Config{}).newWorker(Spec{
		Environment: []string{"START=threading.Thread(target=time.sleep, args=(3600,), daemon=True).start()"},
	})
	w.command = `python3 -c "$(sed 's/, flush=True//' worker.py)"`
	result := w.runAlone("pass", textInput)
	require.Nil(t, result.Failure)
	require.Contains(t, string(result.Stderr), unflushedAnswerNote)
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

func TestUnflushedAnswerOfAnEventLoopArrives(t *testing.T) {
	t.Parallel()
	// The timeout wakes each loop far more often than minIdleDuration.
	for _, selector := range []string{"EpollSelector", "PollSelector", "SelectSelector"} {
		t.Run(selector, func(t *testing.T) {
			t.Parallel()
			w := newFixture(t, Config{}).newWorker(Spec{})
			w.command = `python3 -c '
import json, os, selectors, sys
selector = selectors.` + selector + `()
selector.register(os.pipe()[0], selectors.EVENT_READ)
selector.register(os.dup2(0, 70), selectors.EVENT_READ)
while True:
    if selector.select(1):
        task = json.loads(sys.stdin.readline() or sys.exit())
        open(task["output_file"], "w").close()
        print(json.dumps({"id": task["id"], "status": 0}))'`
			result := w.runAlone("pass", textInput)
			require.Nil(t, result.Failure)
			require.Contains(t, string(result.Stderr), unflushedAnswerNote)
		})
	}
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

func TestWorkerWithATimerIsStalledOnlyWhileItIsIdle(t *testing.T) {
	var detector stallDetector
	now, calls := time.Now(), blockedCalls{stdinReads: "read", hasTimer: true}
	isStalledAfter := func(duration time.Duration) bool {
		now = now.Add(duration)
		return detector.recordCalls(calls, now)
	}
	require.False(t, isStalledAfter(0))
	require.False(t, isStalledAfter(minIdleDuration/2))
	calls.cpuTime = 2 * maxIdleCPUTime
	require.False(t, isStalledAfter(minIdleDuration), "another thread works")
	calls.hasRunningThread = true
	require.False(t, isStalledAfter(minIdleDuration), "another thread waits for a core")
	calls.stdinReads = ""
	require.False(t, isStalledAfter(0), "the event loop waits for a core")
	calls.stdinReads, calls.hasRunningThread = "read", false
	require.True(t, isStalledAfter(0))
	calls.stdinReads = ""
	require.False(t, isStalledAfter(minIdleDuration))
	require.False(t, isStalledAfter(minIdleDuration), "no thread reads stdin")
}
