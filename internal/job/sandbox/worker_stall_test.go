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
	calls.hasRunningThread = false
	require.True(t, isStalledAfter(0))
	calls.stdinReads = ""
	require.False(t, isStalledAfter(minIdleDuration))
	require.False(t, isStalledAfter(minIdleDuration), "no thread reads stdin")
}
