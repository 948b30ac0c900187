package sandbox

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/inputcheck"
)

// runWithVariables runs code as a task of a table.
func (w *testWorker) runWithVariables(code string, task Task) (result BatchResult) {
	w.Helper()
	task.Command, task.InputURL, task.Report = w.command, "s3://b/"+code, &result.Report
	task.Variables = append(task.Variables, "region=1")
	task.OnWorkerStart = func(time.Duration) { w.startCount++ }
	stdout, failure := w.runTask(task)
	result.Failure, result.Stdout = failure, []byte(stdout)
	return result
}

// generateCompressedFile returns gzip of over 2 MiB, which the runner does not keep in memory.
func generateCompressedFile(seed byte) []byte {
	data := make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return compressBytes(data)
}

func requireRead(t testing.TB, reads []inputcheck.Range, offset int64, isExpected bool) {
	t.Helper()
	require.NotNil(t, reads)
	isRead := false
	for _, read := range reads {
		isRead = isRead || read.Start <= offset && offset < read.End
	}
	require.Equal(t, isExpected, isRead, "offset %d in %v", offset, reads)
}

func TestResolvedPathsOfAWorkersTasksDiffer(t *testing.T) {
	t.Parallel()
	w := newFixture(t, Config{}).newWorker(Spec{})
	const code = `paths = [task["input_file"], task["input_file"] + ".bai", task["variables"]["reference"]]
resolved = [os.path.realpath(path) for path in paths]
assert not set(resolved) & set(kept) and not any(map(os.path.exists, kept)); kept += resolved
output = "".join(open(path).read() for path in resolved)`
	for index := range 4 {
		newFile := func(name string) File {
			if data := fmt.Append(nil, index); index < 2 {
				return File{Name: name, Data: data}
			} else {
				return File{Name: name, Path: w.writeBlob(data)}
			}
		}
		result := w.runWithVariables(code, Task{
			Input: new(newFile("a.bam")), Sidecars: []File{newFile("a.bam.bai")},
			RowFiles: []File{newFile("reference/genome.fa")}, Variables: []string{"reference=/input/reference/genome.fa"},
		})
		require.Nil(t, result.Failure)
		require.Equal(t, bytes.Repeat(fmt.Append(nil, index), 3), result.Stdout)
	}
	require.Equal(t, 1, w.startCount)
}

func TestReadsThroughAWorkersKeptFileCountForTheirTask(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	data := generateCompressedFile(1)
	// The check never passes the end, so the file stays observed.
	first := Task{Input: &File{Name: "a.gz", Path: f.writeBlob(data[:len(data)-9])}}
	second := Task{Input: &File{Name: "a.gz", Path: f.writeBlob(data[:len(data)-10])}}
	const open = `kept = kept or [open(task["input_file"], "rb", 0)]; `
	w := f.newWorker(Spec{})
	for _, offset := range []int64{0, 100_000, 200_000} {
		result := w.runWithVariables(open+fmt.Sprintf("kept[0].seek(%d); kept[0].read(10)", offset), first)
		require.Nil(t, result.Failure)
		require.Equal(t, []inputcheck.Range{{Start: offset, End: offset + 10}}, result.Report.InputReads)
	}
	require.Nil(t, w.runWithVariables("pass", second).Failure)
	require.Equal(t, 1, w.startCount)

	// The node would not verify another file than the task's.
	requireRead(t, w.runWithVariables(open+"os.pread(kept[0].fileno(), 1, 5000)", second).Report.InputReads, 5000, true)
	require.Equal(t, 2, w.startCount)

	requireFailed(t, w.runWithVariables("kept[0].read()", second), api.NonZeroExit, "truncated or corrupt")
	require.False(t, w.HasWorker(), "it may have cached the damaged data")

	const mapStart = `file = open(task["input_file"], "rb"); view = mmap.mmap(file.fileno(), 4096, prot=mmap.PROT_READ); `
	require.Nil(t, w.runWithVariables(mapStart+"view.close()", first).Failure)
	require.Nil(t, w.runWithVariables(mapStart+"file.close()", first).Failure)
	require.Equal(t, 3, w.startCount)
	require.Nil(t, w.runWithVariables(`assert "view" not in globals()`, first).Failure)
}

func TestBrokenWorkerFailsNoOtherTask(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	const serve = `answer["status"] = len(kept)`
	for _, run := range workerRuns {
		w := f.newWorker(Spec{})
		for range 2 {
			w.getPID(run)
			requireFailed(t, run(w, "kept.append(1); "+serve, textInput), api.NonZeroExit, "status 1")
			w.requireSuccess(run, serve)
		}
	}
	w := f.newWorker(Spec{})
	for range 4 * maxRestartedFailureCount {
		require.NotNil(t, w.runAlone(`answer["status"] = 1`, textInput).Failure)
	}
	require.Equal(t, maxRestartedFailureCount+2, w.startCount)
}

func TestWorkersExitAfterItsAnswerFailsNoTask(t *testing.T) {
	t.Parallel()
	w := newFixture(t, Config{}).newWorker(Spec{})
	// The children keep the runner handling events, so that it meets the exit before it has polled the answer.
	w.command = `for index in 1 2 3; do perl -e 'fork ? wait : exit while 1' & done; perl -MPOSIX -e '
		($id) = <STDIN> =~ /(\d+)/; syswrite STDOUT, qq({"id": $id, "status": 0}\n); POSIX::_exit(75)'`
	w.requirePrograms("perl")
	for range 150 {
		require.Nil(t, w.runAlone("pass", textInput).Failure)
	}
}
