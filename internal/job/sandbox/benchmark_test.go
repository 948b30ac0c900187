package sandbox

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const benchmarkInputCount = 256

type benchmarkWorkload struct {
	name, command string
	isCompressed  bool
}

var benchmarkWorkloads = []benchmarkWorkload{
	{name: "zcat_grep", command: "zcat | grep -c GATTACA", isCompressed: true},
	{name: "grep_wc", command: "grep GATTACA | wc -l"},
	{name: "awk", command: "awk '/GATTACA/ {n++} END {print n+0}' | cat"},
	{name: "gzip_awk", command: "gzip -cd | awk '/GATTACA/ {n++} END {print n+0}'", isCompressed: true},
	{name: "zcat_grep_wc", command: "zcat | grep GATTACA | wc -l", isCompressed: true},
	{name: "cut_sort", command: "cut -c1-60 | sort | grep -c GATTACA"},
	{name: "substitution", command: `n=$(zcat | grep -c GATTACA); echo "$n"`, isCompressed: true},
	{name: "bash", command: "wc -l < <(grep GATTACA)"},
}

// BenchmarkTasks runs inputs of 4 to 64 KB on GOMAXPROCS workers, in sandboxes and under xargs. Use -benchtime=20000x.
func BenchmarkTasks(b *testing.B) {
	for _, workload := range benchmarkWorkloads {
		inputs, expected := make([][]byte, benchmarkInputCount), make([]string, benchmarkInputCount)
		for index := range inputs {
			inputs[index] = generateReads(uint64(index), (4<<10+index*(60<<10)/benchmarkInputCount)/61)
			matchCount := 0
			for line := range bytes.Lines(inputs[index]) {
				if bytes.Contains(line, []byte("GATTACA")) {
					matchCount++
				}
			}
			expected[index] = formatLine(matchCount)
			if workload.isCompressed {
				inputs[index] = compressBytes(inputs[index])
			}
		}
		b.Run(workload.name+"/xargs", func(b *testing.B) { benchmarkXargs(b, workload.command, inputs) })
		b.Run(workload.name+"/cgroups", func(b *testing.B) { benchmarkSandboxes(b, Config{}, workload.command, inputs, expected) })
		b.Run(workload.name+"/watchdog", func(b *testing.B) {
			benchmarkSandboxes(b, Config{DisableCgroups: true}, workload.command, inputs, expected)
		})
	}
}

func benchmarkXargs(b *testing.B, command string, inputs [][]byte) {
	directory := b.TempDir()
	for index, input := range inputs {
		require.NoError(b, os.WriteFile(fmt.Sprint(directory, "/", index), input, 0o600))
	}
	var names strings.Builder
	for index := range b.N {
		fmt.Fprintln(&names, index%len(inputs))
	}
	xargs := exec.Command("xargs", "-n1", fmt.Sprint("-P", runtime.GOMAXPROCS(0)), "bash", "-c", `exec <"$0"; `+command+"; :")
	xargs.Dir, xargs.Env, xargs.Stdin = directory, []string{"LC_ALL=C", "PATH=" + systemPathValue}, strings.NewReader(names.String())
	before := getCPUTime(unix.RUSAGE_CHILDREN)
	b.ResetTimer()
	stdout, err := xargs.Output()
	b.StopTimer()
	require.NoError(b, err)
	require.Equal(b, b.N, bytes.Count(stdout, []byte("\n")))
	reportCPU(b, "task-cpu-µs/op", getCPUTime(unix.RUSAGE_CHILDREN)-before)
}

// benchmarkSandboxes includes the sandboxes' creation in the wall time and the CPU times.
func benchmarkSandboxes(b *testing.B, config Config, command string, inputs [][]byte, expected []string) {
	f := newFixture(b, config)
	if !config.DisableCgroups && !f.manager.UsesCgroups() {
		b.Skip("this user cannot create cgroups")
	}
	var nextIndex atomic.Int64
	runnerBefore, programBefore := runnerCPUCounter.Load(), programCPUCounter.Load()
	var group sync.WaitGroup
	before := getCPUTime(unix.RUSAGE_SELF)
	b.ResetTimer()
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			s := f.newSandbox(Spec{})
			var stdout bytes.Buffer
			for index := int(nextIndex.Add(1)); index <= b.N; index = int(nextIndex.Add(1)) {
				task := newTask(command, inputs[index%len(inputs)])
				stdout.Reset()
				task.Stdout = &stdout
				if failure, err := s.RunTask(b.Context(), task); failure != nil || err != nil || stdout.String() != expected[index%len(inputs)] {
					b.Errorf("input %d: stdout %q, failure %v, error %v", index, stdout.String(), failure, err)
					return
				}
			}
		})
	}
	group.Wait()
	b.StopTimer()
	reportCPU(b, "node-cpu-µs/op", getCPUTime(unix.RUSAGE_SELF)-before)
	reportCPU(b, "runner-cpu-µs/op", time.Duration(runnerCPUCounter.Load()-runnerBefore)*time.Microsecond)
	reportCPU(b, "task-cpu-µs/op", time.Duration(programCPUCounter.Load()-programBefore)*time.Microsecond)
}

func reportCPU(b *testing.B, unit string, total time.Duration) {
	b.ReportMetric(float64(total.Microseconds())/float64(b.N), unit)
}

func BenchmarkNewSandbox(b *testing.B) {
	for spareCount := range 2 {
		b.Run(fmt.Sprint("spares=", spareCount), func(b *testing.B) {
			f := newFixture(b, Config{SpareCount: spareCount})
			for b.Loop() {
				s := f.newSandbox(Spec{})
				b.StopTimer()
				s.Close()
				b.StartTimer()
			}
		})
	}
}
