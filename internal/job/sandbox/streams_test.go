package sandbox

import (
	"bytes"
	"compress/gzip"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/fastpath/filter"
	"github.com/mobula-store/mobula/internal/job/inputcheck"
)

var (
	streamSeed         = flag.Uint64("streams.seed", 1, "seed of the differential test of streams")
	streamVariantCount = flag.Int("streams.variants", 4, "number of its unusual inputs for each command")
)

// streamedCommands have one result for each input, whatever the timing of their programs.
var streamedCommands = []string{
	"zcat | grep -c GATTACA", "zcat -f | md5sum", "zcat | grep -v AC | md5sum", "gunzip -c - | grep -o GATTACA | wc -c", "zcat | grep ^AAAA",
	`gzip --decompress --stdout -- "$MOBULA_INPUT_FILE" | tr -d A | cut -c2-5 | tail -n +7 | sha256sum`, "zcat",
	`gzip -d <"$MOBULA_INPUT_FILE" | wc -l`, "zcat | grep -c absent", "grep -c GATTACA", `grep GATTACA "$MOBULA_INPUT_FILE"`,
	`bgzip -dc "$MOBULA_INPUT_FILE" | wc -l`, "bgzip -d -@2 | md5sum", `pigz -dc -p 2 "$MOBULA_INPUT_FILE" | cksum`, "gzip -t",
	"zcat | awk '/GATTACA/ {n++} END {print n}'", "zcat -f | cut -c1-2 | sort | uniq -c", "zcat 2>&1 | tail -2",
	`zcat | wc -l "$MOBULA_INPUT_FILE" -`, "zcat | sh -c 'wc -c; exit 3'", "zcat >/dev/null", "zcat | grep -c A >&2",
	"zcat | head -3", "zcat | head -c 5 | wc -c", "zcat | grep -q GATTACA", "zcat | sed 2q", "zcat | head -4000 | md5sum",
	"zcat | grep AAAAAAAAAC | head -1",

	"zgrep -c GATTACA", `zgrep -c GATTACA "$MOBULA_INPUT_FILE"`, `n=$(zcat | wc -l); echo $n; wc -c`, "cd /input; zcat *.gz ./*.gz | cksum",
	"{ echo first; zcat; echo last; } >reads; cksum reads", "gzip -t || echo damaged", "set +e; zcat | wc -c; echo ${PIPESTATUS[@]}",
	"set -o pipefail; if zcat | head -1; then echo complete; else echo status $?; fi",
	"set +e; trap '' PIPE; zcat | head -1; echo ${PIPESTATUS[@]}", "set +e; gzip -cdq | head -1; echo ${PIPESTATUS[@]}",
	`paste <(zcat "$MOBULA_INPUT_FILE") <(zcat <"$MOBULA_INPUT_FILE") | cksum`, "sh -c 'zcat | wc -l'",
	"set +e; (ulimit -f 100; exec zcat >reads 2>&1) 2>/dev/null; echo $?; wc -c <reads", "head -c 1 >/dev/null; zcat -f | cksum",
	`bash -c 'zcat "$MOBULA_INPUT_FILE" missing.gz | wc -l'`, `export GZIP=-v; zcat | wc -l`,

	`echo $(($(zcat | wc -l) / 4))`, "set +e; zcat | grep -c absent; echo ${PIPESTATUS[@]}", "trap : EXIT; zcat | md5sum - >sum; cat sum",
	`{ printf first; zcat "$MOBULA_INPUT_FILE"; seq 30000; zcat; printf last; } | sha256sum`, "zcat | { sleep 0.02; wc -c; wc -l; }",
	"set +e; zcat | { until read -t 0 <&1; do sleep 0.02; done; exec wc -l; } | true; echo ${PIPESTATUS[@]}",
	"zcat | { read -r; grep -vc A; }", "zcat | sed 1d | wc -l",
	"if zcat | grep -c A >/dev/null; then echo found; fi",

	"zcat | sort", "zcat -f | sort -ru | cksum", "zcat | sort -tG -k2,2 -k1,1r >sorted; cksum sorted",
	"cat | sort -n | cksum",
	"set +e; zcat | sort | head -1; echo ${PIPESTATUS[@]}",
	"set +e; trap '' PIPE; zcat | sort | sed 1q; echo ${PIPESTATUS[@]}",
	"zcat | cut -c1-9 | sort | uniq -c | sort -k1,1nr -s | sort -k2 - | cksum", "zcat | { sort >/dev/null; wc -c; }",
}

func (f *fixture) newStreamSandbox(spec Spec) testSandbox {
	if filter.Identify(findProgram(systemPathValue, "gzip")) == "" {
		f.Skip("GNU gzip is not installed")
	}
	return f.newSandbox(spec)
}

func (f *fixture) newDiskTask(command string, input []byte) Task {
	return Task{Command: command, Input: &File{Name: "a.gz", Path: f.writeBlob(input)}}
}

// generateStreamInputs returns two intact files, and then unusual and damaged ones.
// No damage lies where the timing of a pipe would decide whether head has read it.
func (s testSandbox) generateStreamInputs(random *rand.Rand) [][]byte {
	text := generateReads(random.Uint64(), 40_000)
	plain, blocks := compressBytes(text), s.generateData("bgzip -l1", text)
	inputs := [][]byte{
		plain, blocks, slices.Concat(compressBytes(text[:99]), compressBytes(nil), plain), slices.Concat(blocks, blocks),
		slices.Concat(plain, blocks), slices.Concat(blocks, plain), blocks[:len(blocks)-bgzfMarkerBytes], text, nil,
		compressBytes(text[:len(text)-9]), compressBytes(slices.Concat([]byte("A\x00GATTACA\n"), text)),
		compressBytes(slices.Concat(text[:610_000], bytes.Repeat([]byte("ACGT"), filter.MaxOutputBytes/2), text)),
		slices.Concat(bytes.Repeat(compressBytes(nil), 5000), plain),
	}
	for _, intact := range [][]byte{plain, blocks} {
		late := len(intact) - 30 - random.IntN(10_000)
		inputs = append(inputs, intact[:late], intact[:20+random.IntN(100)], corruptAt(intact, late), corruptAt(intact, len(intact)-8),
			slices.Concat(intact, []byte("garbage")), slices.Concat(intact, make([]byte, 1+random.IntN(999))))
	}
	return inputs
}

func TestStreamsEqualThePrograms(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s := f.newStreamSandbox(Spec{})
	s.requirePrograms("bgzip", "pigz")
	inputs := s.generateStreamInputs(rand.New(rand.NewPCG(*streamSeed, 0)))
	for commandIndex, command := range streamedCommands {
		t.Run(fmt.Sprint(commandIndex), func(t *testing.T) {
			t.Parallel()
			f := &fixture{TB: t, manager: f.manager, directory: t.TempDir()}
			random := rand.New(rand.NewPCG(*streamSeed, uint64(commandIndex)))
			sandboxes := []testSandbox{f.newSandbox(Spec{}), f.newSandbox(Spec{AllowsDamagedInputs: true})}
			for _, index := range append(random.Perm(len(inputs))[:min(*streamVariantCount, len(inputs))], commandIndex%2) {
				s, actualTask := sandboxes[random.IntN(3)/2], f.newDiskTask(command, inputs[index])
				if len(inputs[index]) <= inputcheck.MaxSmallSize && random.IntN(3) == 0 {
					actualTask.Input = &File{Name: "a.gz", Data: inputs[index]}
				}
				expectedTask := f.newDiskTask(command, inputs[index])
				expectedTask.DeclinesStreams = true
				requireSameOutcome(t, s.getOutcome(expectedTask), s.getOutcome(actualTask), "%s on input %d", command, index)
			}
			sandboxes[0].Close()
			sandboxes[1].Close()
		})
	}
}

func requireSameOutcome(t *testing.T, expected, actual taskOutcome, label ...any) {
	if expected.failure != nil && actual.failure != nil {
		expected.failure.Stderr, actual.failure.Stderr = "", "" // The other stages go on for a moment.
	}
	require.Equal(t, expected.failure, actual.failure, label...)
	require.Equal(t, expected.stderr, actual.stderr, label...)
	require.Equal(t, expected.stdout[:min(len(expected.stdout), 500)], actual.stdout[:min(len(actual.stdout), 500)], label...)
	require.True(t, expected.stdout == actual.stdout, label...)
}

func TestStreamReplacesTheProgramAndTheCheck(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s := f.newStreamSandbox(Spec{})
	s.requirePrograms("bgzip", "pigz")
	input := s.generateData("bgzip -l1", generateReads(1, 60_000))
	// A program that has run has mapped its libraries.
	const probe = ` | sh -c 'head -c 1 >/dev/null; for p in /proc/[0-9]*; do case $(cat $p/comm) in *gzip|pigz) grep -l libc $p/maps;; esac; done; wc -c'`
	commands := []string{"zcat", "bgzip -d", "pigz -dc"}
	if runtime.GOARCH == "amd64" {
		commands = append(commands, "trap : EXIT; zcat", "cd /input; bgzip -dc a.gz", `sh -c 'gunzip -c /input/a.gz; :'`, "zgrep -v absent")
	}
	for _, command := range commands {
		task := f.newDiskTask(command+probe, input)
		s.requireTaskOutput(task, formatLine(61*60_000-1))
		require.EqualValues(t, len(input), s.runner.lastReply.Reads[0].IntactSize, command)
		file, err := inputcheck.OpenFile(task.Input.Path)
		require.NoError(t, err)
		require.True(t, file.IsKnownIntact(), command)
		file.Close()
	}
}

func TestStreamReadsItsOwnInputAmongTheFilesOnDisk(t *testing.T) {
	t.Parallel()
	for _, disableMetacopy := range []bool{false, true} {
		f := newFixture(t, Config{disableMetacopy: disableMetacopy})
		s, lineCount := f.newStreamSandbox(Spec{}), 60_000
		newFile := func(name string, isStored bool) File {
			lineCount++
			data := compressBytes(generateReads(uint64(lineCount), lineCount))
			if isStored {
				return File{Name: name, Path: f.writeBlob(data)}
			}
			return File{Name: name, Data: data}
		}
		for _, isStored := range []bool{true, false, true} {
			for _, command := range []string{"zcat | wc -l", "zcat | sed -n '$='"} {
				sidecar, input := newFile("0", true), newFile("a.gz", isStored)
				s.requireTaskOutput(Task{Command: command, Input: &input, Sidecars: []File{sidecar}}, formatLine(lineCount))
			}
			row := Task{Command: "zcat /input/reads/a.gz | wc -l", RowFiles: []File{newFile("reads/a.gz", isStored)}}
			s.requireTaskOutput(row, formatLine(lineCount))
			s.requireTaskOutput(f.newDiskTask("ls -A /input", []byte("text")), "a.gz\n")
			s.requireTaskOutput(Task{Command: "ls -A /input", InputTree: []File{{Name: "b", Data: []byte("text")}}}, "b\n")
		}
	}
}

func TestStreamThatStopsEarlyReportsOnlyWhatItHasRead(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s, text := f.newStreamSandbox(Spec{}), generateReads(1, 100_000)
	input := compressBytes(text)
	for _, command := range []string{"zcat | head -1", "zcat | sed 1q", "trap : EXIT; zcat | head -1"} {
		task := f.newDiskTask(command, input[:len(input)-1])
		task.Report = &Report{}
		s.requireTaskOutput(task, string(text[:61]))
		require.Equal(t, []inputcheck.Range{{End: filter.GzipBufferBytes}}, inputcheck.MergeRanges(task.Report.InputReads))
		s.requireAnyFailure(f.newDiskTask(command, input[:filter.GzipBufferBytes-1]))
	}
}

func TestStreamThatHasWrittenStdoutNeedsAnotherAttempt(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s, text := f.newStreamSandbox(Spec{}), generateReads(1, 50_000)
	task := f.newDiskTask("zcat", append(compressBytes(text), 0))
	_, err := s.RunTask(t.Context(), task)
	require.ErrorIs(t, err, ErrStreamDeclined)
	task.DeclinesStreams = true
	s.requireTaskOutput(task, string(text))
	// grep counts a NUL byte as the end of a line.
	s.requireTaskOutput(f.newDiskTask("zcat | grep -c X", compressBytes(append(text, "X\x00X\n"...))), "2\n")
}

func TestSuspendedDecompressorKeepsItsSignalsAndItsPipe(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s, input := f.newStreamSandbox(Spec{}), compressBytes(generateReads(1, 50_000))
	if runtime.GOARCH != "amd64" {
		t.Skip("only amd64 suspends a process")
	}
	for command, expected := range map[string]string{
		`exec 3< <(exec zcat /input/a.gz); read -r <&3; kill $!; wait $!; echo $?`:                                 "143\n",
		`exec 3< <(exec zcat /input/a.gz); read -r <&3; kill -KILL $!; wait $!; echo $?`:                           "137\n",
		`exec 3< <(exec zcat /input/a.gz); read -r <&3; kill -STOP $!; kill -CONT $!; wc -l <&3; wait $!; echo $?`: "49999\n0\n",
		`zcat | { head -c 2900000 >/dev/null; sleep 0.1; }; echo ${PIPESTATUS[0]}`:                                 "141\n",
		`zcat | head -c 2000000 >/dev/null; (($(wc -c) < 500000)) && echo consumed`:                                "consumed\n",
		`{ zcat; sleep 0.1; grep -l libc /proc/$(pgrep -x wc)/maps >mapped; } | wc -l; wc -l <mapped`:              "50000\n0\n",
		`exec 3> >(exec wc -l); zcat >&3; kill $!; wait $!; echo $?`:                                               "143\n",
		`for i in {1..6}; do zcat /input/a.gz | wc -l >$i & done; wait; sort -u ?`:                                 "50000\n",
	} {
		s.requireTaskOutput(f.newDiskTask("bash -c '"+command+"'", input), expected)
	}
}

func TestStreamSortsMoreThanItsMemory(t *testing.T) {
	t.Parallel()
	if runtime.GOARCH != "amd64" {
		t.Skip("only amd64 suspends a process")
	}
	f := newFixture(t, Config{})
	s, text := f.newStreamSandbox(Spec{}), generateReads(1, filter.SortRunBytes/61)
	const probe = `{ head -c 1; grep -l libc /proc/$(pgrep -x sort)/maps; ls /tmp | wc -l; cat; } | cksum; ls /tmp`
	const plain = "sort -S 100M | { head -c 1; echo 1; cat; } | cksum"
	expected, _ := s.runTask(Task{Command: plain, Stdin: bytes.NewReader(text)})
	s.requireTaskOutput(Task{Command: "sort | " + probe, Stdin: bytes.NewReader(text)}, expected)
	const killed = `bash -c 'exec 3> >(exec sort); seq 99999 >&3; kill $!; wait $!; echo $?'`
	s.requireTaskOutput(f.newDiskTask(killed, text), "143\n")
	_, failure := f.newSandbox(Spec{Limits: Limits{DiskBytes: 1 << 20}}).runTask(f.newDiskTask("yes | sort", text))
	require.NotNil(t, failure)
	require.Equal(t, api.DiskLimitExceeded, failure.Code)
}

// generateBomb returns a gzip file of 20 GB of newlines.
func generateBomb() []byte {
	var member bytes.Buffer
	writer := gzip.NewWriter(&member)
	_, _ = writer.Write(bytes.Repeat([]byte{'\n'}, 10<<20))
	writer.Close()
	return bytes.Repeat(member.Bytes(), 2000)
}

func TestStreamStaysWithinTheTasksLimits(t *testing.T) {
	bomb := generateBomb()
	runInBothModes(t, func(f *fixture) {
		limits := Limits{CPU: 0.1, MemoryBytes: 16 << 20, Timeout: 2 * time.Second}
		for _, command := range []string{"zcat | grep -vc X", "trap : EXIT; zcat | grep -vc X"} {
			task, s := f.newDiskTask(command, bomb), f.newStreamSandbox(Spec{Limits: limits})
			task.Report = &Report{}
			_, failure := s.runTask(task)
			require.NotNil(f, failure, command)
			require.Equal(f, api.Timeout, failure.Code, command)
			require.Less(f, task.Report.CPUMicroseconds, (limits.Timeout / 2).Microseconds(), command)
		}
		_, failure := f.newSandbox(Spec{Limits: Limits{DiskBytes: 1 << 20}}).runTask(f.newDiskTask("zcat >text", bomb))
		require.NotNil(f, failure)
		require.Equal(f, api.DiskLimitExceeded, failure.Code)
	})
}

type cancellingWriter context.CancelFunc

func (w cancellingWriter) Write(data []byte) (int, error) {
	w()
	return io.Discard.Write(data)
}

func TestCancelEndsAStream(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	ctx, cancel := context.WithCancel(t.Context())
	task := f.newDiskTask("zcat | tr '\\n' a", generateBomb())
	task.Stdout = cancellingWriter(cancel)
	_, err := f.newStreamSandbox(Spec{}).RunTask(ctx, task)
	require.ErrorIs(t, err, context.Canceled)
}

var benchmarkFile = flag.String("streams.file", "", "gzip file for BenchmarkStreams")

// BenchmarkStreams reports the CPU time for a file that is known to be intact, with and without streams.
func BenchmarkStreams(b *testing.B) {
	input, err := os.ReadFile(*benchmarkFile)
	if err != nil {
		b.Skip("-streams.file names no file")
	}
	for _, workload := range benchmarkCommands {
		for _, declinesStreams := range []bool{true, false} {
			b.Run(fmt.Sprint(workload[0], "/streams=", !declinesStreams), func(b *testing.B) {
				f := newFixture(b, Config{})
				s := f.newSandbox(Spec{Assets: []File{{Name: "count.sh", Data: []byte(benchmarkScript)}}})
				task := f.newDiskTask(workload[1], input)
				task.DeclinesStreams = declinesStreams
				expected, _ := s.runTask(task)
				runnerBefore, programBefore := runnerCPUCounter.Load(), programCPUCounter.Load()
				for b.Loop() {
					s.requireTaskOutput(task, expected)
				}
				reportCPU(b, "runner-cpu-µs/op", time.Duration(runnerCPUCounter.Load()-runnerBefore)*time.Microsecond)
				reportCPU(b, "task-cpu-µs/op", time.Duration(programCPUCounter.Load()-programBefore)*time.Microsecond)
			})
		}
	}
}
