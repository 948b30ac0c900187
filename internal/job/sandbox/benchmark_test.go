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

const (
	benchmarkInputCount = 32
	benchmarkScript     = `#!/bin/bash
set -euo pipefail
sample=$(basename "$1" .fq.gz)
count_reads() { zcat "$1" | awk 'END {print NR / 4}'; }
reads=$(count_reads "$1")
if [[ $reads -gt 0 ]]; then
  printf '%s\t%d\n' "$sample" "$reads"
fi
`
)

// benchmarkCommands read gzip files of FASTQ.
var benchmarkCommands = [][2]string{
	{"grep", "zcat | grep -c GATTACA"},
	{"regex", "zcat | grep -cE 'GAT+ACA|TGTAATC'"},
	{"awk", "gzip -cd | awk '/GATTACA/ {n++} END {print n+0}'"},
	{"cut_sort", "zcat | cut -c1-8 | sort | uniq -c | sort -nr | head -3"},
	{"sed_tr", "zcat | sed -n 2~4p | tr -cd GC | wc -c"},
	{"sort_keys", "zcat | paste - - - - | sort -k2,2 | md5sum"},
	{"substitution", `n=$(zcat | grep -c GATTACA); echo "${MOBULA_INPUT_FILE##*/} $n"`},
	{"function", `count() { local motif=$1; zcat "$MOBULA_INPUT_FILE" | grep -c "$motif"; }; for m in GATTACA TATA; do echo "$m $(count $m)"; done`},
	{"while_read", `zcat | head -40 | while read -r line; do if [[ $line == @* ]]; then echo "${line#@}"; fi; done`},
	{"process_substitution", `paste <(zcat "$MOBULA_INPUT_FILE" | wc -l) <(md5sum <"$MOBULA_INPUT_FILE")`},
	{"files", "zcat >reads.fq; grep -c GATTACA reads.fq; wc -l <reads.fq"},
	{"script", `bash count.sh "$MOBULA_INPUT_FILE"`},
	{"bash", `trap : EXIT; zcat | grep -c GATTACA`},
	{"bash_awk", `cd /tmp; zcat | awk 'NR % 4 == 2 {n += length($0)} END {print n}'`},
	{"bash_files", `d=$(mktemp -d); zcat >"$d/reads.fq"; for f in "$d"/*.fq; do sed -n 2~4p "$f" | sort | uniq | wc -l; done`},
	{"bash_array", `declare -A n; for m in GAT TAT; do n[$m]=$(zcat "$MOBULA_INPUT_FILE" | grep -c $m); done; echo "${n[GAT]} ${n[TAT]}"`},
	{"python", `zcat | python3 -c 'import sys; print(sum("GATTACA" in line for line in sys.stdin))'`},
}

// BenchmarkTasks runs inputs of 4 to 64 KB, uncompressed, on GOMAXPROCS workers, in sandboxes and under xargs. Use -benchtime=1000x.
func BenchmarkTasks(b *testing.B) {
	directory := b.TempDir()
	require.NoError(b, os.WriteFile(directory+"/count.sh", []byte(benchmarkScript), 0o600))
	inputs := make([]File, benchmarkInputCount)
	for index := range inputs {
		var records []byte
		for line := range bytes.Lines(generateReads(uint64(index), (4<<10+index*(60<<10)/benchmarkInputCount)/136)) {
			records = fmt.Appendf(records, "@read.%d\n%s+\n%s", len(records), line, strings.NewReplacer("A", "F", "C", "F", "G", "F", "T", ":").Replace(string(line)))
		}
		inputs[index] = File{Name: fmt.Sprint(index, ".fq.gz"), Data: compressBytes(records)}
		require.NoError(b, os.WriteFile(directory+"/"+inputs[index].Name, inputs[index].Data, 0o600))
	}
	for _, workload := range benchmarkCommands {
		b.Run(workload[0], func(b *testing.B) {
			command, expected := workload[1], make([]string, len(inputs))
			for index := range inputs {
				expected[index] = runXargs(b, directory, command, index, 1)
			}
			b.Run("xargs", func(b *testing.B) {
				before := getCPUTime(unix.RUSAGE_CHILDREN)
				runXargs(b, directory, command, 0, b.N)
				reportCPU(b, "task-cpu-µs/op", getCPUTime(unix.RUSAGE_CHILDREN)-before)
			})
			b.Run("cgroups", func(b *testing.B) { benchmarkSandboxes(b, Config{}, command, inputs, expected) })
			b.Run("watchdog", func(b *testing.B) { benchmarkSandboxes(b, Config{DisableCgroups: true}, command, inputs, expected) })
		})
	}
}

func runXargs(b *testing.B, directory, command string, firstIndex, count int) (stdout string) {
	var names strings.Builder
	for index := range count {
		fmt.Fprint(&names, (firstIndex+index)%benchmarkInputCount, ".fq.gz\n")
	}
	xargs := exec.Command("xargs", "-n1", fmt.Sprint("-P", runtime.GOMAXPROCS(0)), "bash", "-c", `MOBULA_INPUT_FILE=$0; exec <"$0"; `+command+"; :")
	xargs.Dir, xargs.Env, xargs.Stdin = directory, []string{"LC_ALL=C", "PATH=" + systemPathValue}, strings.NewReader(names.String())
	output, err := xargs.Output()
	require.NoError(b, err)
	return string(output)
}

// benchmarkSandboxes includes the sandboxes' creation in the wall time and the CPU times.
func benchmarkSandboxes(b *testing.B, config Config, command string, inputs []File, expected []string) {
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
			s := f.newSandbox(Spec{Assets: []File{{Name: "count.sh", Data: []byte(benchmarkScript)}}})
			var stdout bytes.Buffer
			for index := int(nextIndex.Add(1)); index <= b.N; index = int(nextIndex.Add(1)) {
				task := Task{Command: command, Input: &inputs[index%len(inputs)]}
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
