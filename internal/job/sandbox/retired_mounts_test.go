package sandbox

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeAndNotTheRunnerUnmountsInputs(t *testing.T) {
	runInBothModes(t, func(f *fixture) {
		s := f.newSandbox(Spec{})
		runWithInput := func(content string) {
			task := Task{Command: "ls /input; cat /input/same; ! ls " + retiredMountsPath, Input: &File{Name: "same", Path: f.writeBlob([]byte(content))}}
			s.requireTaskOutput(task, "same\n"+content)
		}
		requireRetiredCount := func(expected int) {
			s.requireOutput(fmt.Sprintf("awk '$5 ~ \"^%s/\" {n++} END {print n + 0}' /proc/self/mountinfo", retiredMountsPath), formatLine(expected))
		}
		remover := &s.runner.mounts
		remover.removedCount = math.MaxUint64 // The node removes nothing.
		runWithInput("first")
		runWithInput("the second")
		requireRetiredCount(2)

		remover.removedCount = 0
		runWithInput("third")
		require.NoError(f, remover.waitForRemoval())
		requireRetiredCount(0)
	})
}

func TestWorkerCannotWriteBesideARetiredMount(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	w := f.newWorker(Spec{})
	input := File{Name: "input", Path: f.writeBlob([]byte("content"))}
	w.runner.mounts.removedCount = math.MaxUint64
	require.Nil(t, w.runAlone(`os.environ["KEPT"] = str(os.open(os.path.dirname(task["input_file"]), os.O_RDONLY))`, input).Failure)
	result := w.runAlone(`
kept = int(os.environ["KEPT"])
assert os.listdir(os.open("..", os.O_RDONLY, dir_fd=kept)) == ["0"]
assert not any(os.access(path, os.W_OK, dir_fd=kept) for path in (".", "..", "../.."))
assert not os.access("../../generated", os.F_OK, dir_fd=kept)`, textInput)
	require.Nil(t, result.Failure)
}
