package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/job/inputcheck"
	"github.com/mobula-store/mobula/internal/testenv"
)

const (
	bgzfMarkerBytes, cramMarkerBytes = 28, 38

	// silentReader decodes a gzip file until any error, prints no message and exits with 0.
	silentReader = `python3 -c "
import gzip, sys
try: gzip.open(sys.argv[1] if sys.argv[1:] else sys.stdin.buffer).read()
except Exception: pass"`
	// samWriter prints 30,000 sorted reads of three chromosomes, which compress to 1.3 MB.
	samWriter = `awk 'BEGIN {
		srand(1); OFS = "\t"; for (c = 1; c <= 3; c++) print "@SQ", "SN:c" c, "LN:20000"
		for (c = 1; c <= 3; c++) for (i = 1; i <= 10000; i++) {
			name = ""; for (j = 0; j < 12; j++) name = name sprintf("%07x", int(rand() * 2^28))
			print name, 0, "c" c, i, 60, "4M", "*", 0, 0, "ACGT", "*"
		}}'`
)

func (s testSandbox) generateData(command string, input []byte) []byte {
	s.Helper()
	stdout, failure := s.runTask(newTask(command, input))
	require.Nil(s, failure, command)
	return []byte(stdout)
}

// requireDamage expects the failure of the rule on inputs, not that of a stage.
func (s testSandbox) requireDamage(task Task, path string) {
	s.Helper()
	stdout, failure := s.runTask(task)
	require.NotNil(s, failure, "%s printed %.100q", task.Command, stdout)
	require.Equal(s, api.NonZeroExit, failure.Code)
	require.Contains(s, failure.Message, "has read "+path, task.Command)
}

func (s testSandbox) requireAnyFailure(task Task) {
	s.Helper()
	stdout, failure := s.runTask(task)
	require.NotNil(s, failure, "%s printed %.100q", task.Command, stdout)
}

func newNamedTask(command, name string, data []byte) Task {
	return Task{Command: command, Input: &File{Name: name, Data: data}}
}

func corruptAt(data []byte, offset int) []byte {
	return slices.Concat(data[:offset], []byte("XXXX"), data[offset+4:])
}

func TestDamagedInputFailsHoweverItIsRead(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s := f.newSandbox(Spec{})
	s.requirePrograms("python3")
	intact := compressBytes(generateReads(1, 100))
	truncated := intact[:len(intact)/2]
	runPython := func(statement string) string {
		return `python3 -c "import ctypes, mmap, os, threading; d = os.open('/input/a', 0); n = os.fstat(d).st_size; ` + statement + `"`
	}
	for _, command := range []string{
		"md5sum", "cat", "wc -l /input/a", "cat | cksum", "cp /input/a f", "sha1sum </dev/stdin", "ln -s /input/a f; tac f", "x=$(base64)", "sort & wait; cksum <&0",
		"while read -r -d '' line; do :; done", "mapfile </input/a", "exec 3</input/a; cksum <&3", "head -c 100; cksum", "(cksum >f) </input/a",
		silentReader, "cat | " + silentReader, "rm absent || true; " + silentReader, "python3 -c 'import absent' || " + silentReader,
		silentReader + "; python3 -c 'import absent' || true", "sh -c 'gzip -t /input/a; cksum'",
		runPython("os.pread(d, n, 0)"), runPython("os.preadv(d, [bytearray(n)], 0)"), runPython("os.read(d, n); os.lseek(d, 0, 0)"),
		runPython("mmap.mmap(d, 0, prot=1)[:]"), runPython("os.sendfile(1, d, 0, n)"), runPython("os.splice(d, 1, n, 0)"),
		runPython("os.read(d, n); os.execv('/bin/true', ['true'])"), runPython("os.read(d, n); os.dup2(1, d)"),
		runPython("os.read(d, n); os.closerange(3, 99)"), runPython("os.read(d, n); os.kill(os.getpid(), 13); os._exit(0)"),
		runPython("threading.Thread(target=os.read, args=(d, n)).start()"),
		runPython("ctypes.CDLL(None).prctl(4, 0); os.read(d, n)"), // PR_SET_DUMPABLE
	} {
		for range 2 { // The second run may take a fast path.
			_, failure := s.runTask(newNamedTask(command, "a", intact))
			require.Nil(t, failure, command)
		}
		s.requireDamage(newNamedTask(command, "a", truncated), "/input/a")
		s.requireDamage(Task{Command: command, Input: &File{Name: "a", Path: f.writeBlob(truncated)}}, "/input/a")
	}
}

func TestEachFormatIsChecked(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s := f.newSandbox(Spec{})
	s.requirePrograms("bgzip", "samtools", "bzip2", "xz", "zstd")
	sam := s.generateData(samWriter, nil)
	for _, writer := range []string{"gzip", "bgzip", "samtools view -O cram,no_ref=1", "bzip2", "xz -0", "zstd", "cat | zstd --long=27"} {
		for _, content := range [][]byte{sam[:bytes.LastIndexByte(sam[:20000], '\n')+1], sam} {
			intact := s.generateData(writer, content)
			newDiskTask := func(data []byte) Task {
				return Task{Command: "cksum >f", Input: &File{Name: "a", Path: f.writeBlob(data)}}
			}
			s.requireTaskOutput(newDiskTask(intact), "")
			s.requireTaskOutput(newNamedTask("cksum >f", "a", intact), "")
			s.requireDamage(newDiskTask(intact[:len(intact)-bgzfMarkerBytes]), "/input/a")
			s.requireDamage(newNamedTask("cksum >f", "a", intact[:len(intact)-bgzfMarkerBytes]), "/input/a")
			s.requireDamage(newNamedTask("cksum >f", "a", corruptAt(intact, len(intact)*3/4)), "/input/a")
		}
	}
}

func TestDamageThatIsNotReadPasses(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	large := f.newSandbox(Spec{}).generateData(samWriter+" | gzip", nil)
	large, small := large[:len(large)-1000], compressBytes(generateReads(1, 100))[:500]
	s := f.newSandbox(Spec{Assets: []File{{Name: "d/asset.gz", Data: small}}})
	for command, expected := range map[string]string{
		"zcat | head -1 | cut -c-3": "@SQ\n", "sh -c 'zcat /input/a | head -1 | cut -c-3'": "@SQ\n", "cat | zcat | head -c 3": "@SQ",
		"echo a": "a\n", "stat -c %s /input/a.gzi": "500\n", "head -c 2 d/asset.gz | wc -c": "2\n", "tail -c 8 | wc -c; :": "8\n",
		"wc -c </input/a": fmt.Sprintln(len(large)),
	} {
		s.requireTaskOutput(Task{Command: command, Input: &File{Name: "a", Path: f.writeBlob(large)}, Sidecars: []File{{Name: "a.gzi", Data: small}}}, expected)
	}
	for range 3 {
		task := Task{Command: "zcat | wc -l", Input: &File{Name: "a", Data: compressBytes([]byte("1\n"))}, Sidecars: []File{{Name: "a.gzi", Data: small}}}
		s.requireTaskOutput(task, "1\n")
		task.Command = "cksum /input/a.gzi"
		s.requireDamage(task, "/input/a.gzi")
		task.Command = "cksum d/asset.gz"
		s.requireDamage(task, "/work/d/asset.gz")
	}
	reducer := Task{Command: "cat /input/b", InputTree: []File{{Name: "d/a", Data: small}, {Name: "b", Data: []byte("b")}}}
	s.requireTaskOutput(reducer, "b")
	reducer.Command = "cksum /input/d/a"
	s.requireDamage(reducer, "/input/d/a")
}

func TestCommandThatTestsTheDamageKeepsItsOutcome(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requirePrograms("samtools", "bgzip")
	bam := s.generateData(samWriter+" | head -1000 | samtools view -b", nil)
	for _, command := range []string{
		"gzip -t || echo damaged", "zcat >f || echo damaged", "cksum /input/a >f; gzip -t || echo damaged",
		"f() { zcat; }; f >f || echo damaged", "Z=zcat; cat | $Z >f || echo damaged", "{ zcat || true; } | tail -n0; echo damaged",
		"cat | { zcat >f || echo damaged; }", "sh -c 'cat | gzip -t || echo damaged'", "gzip -t < <(cat /input/a) || echo damaged",
		"timeout 100 zcat >f || echo damaged", "sh -c 'gzip -t || echo damaged'", "sh -c 'zcat >/dev/null || echo damaged'",
		"sh -c 'zcat >f || exit 2' || echo damaged", "set +e; cksum >f; echo damaged", "set +e; sh -c 'samtools view | wc -l' >f; echo damaged",
		"(exec zcat >f) || echo damaged", "zcat <&0 >f & kill -0 $$; wait $! || echo damaged",
		"samtools view >f || echo damaged", "x=$(cat | samtools view) || echo damaged", "f() { samtools view >out; }; f || echo damaged",
		"f() { samtools view >out || echo damaged; }; export -f f; bash -c f", "gzip -t || { samtools view -H /input/a >f; echo damaged; }",
		"cat | tee copy | timeout 100 samtools view >f || echo damaged", "sh -c 'cat | samtools view >f' || echo damaged",
		"cat | { mkdir d; samtools view >f || echo damaged; }", "sh -c 'cat | timeout 100 gzip -t || echo damaged'",
		"sh -c 'samtools quickcheck /input/a || echo damaged'", "sh -c 'bgzip -t || echo damaged'", "bgzip -t && echo intact; echo damaged",
	} {
		s.requireTaskOutput(newNamedTask(command, "a", bam[:len(bam)-100]), "damaged\n")
	}
}

func TestReferenceOptionOfZstdHidesNoDamage(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requirePrograms("zstd", "bgzip")
	const reference = "seq 5000 >old; "
	bgzf := s.generateData("seq 100000 | bgzip", nil)
	s.requireDamage(newNamedTask(reference+"zstd -dc -D old /input/a.gz | wc -l", "a.gz", bgzf[:len(bgzf)-bgzfMarkerBytes]), "/input/a.gz")
	frame := s.generateData("seq 1000 | zstd", nil)
	truncated := slices.Concat(frame, frame[:len(frame)/2])
	s.requireDamage(newNamedTask("echo a | zstd >new.zst; zstd -dc --patch-from /input/a.zst new.zst", "a.zst", truncated), "/input/a.zst")
	for _, options := range []string{"-dcfD old", "-dcfT0 -D old"} {
		s.requireDamage(newNamedTask(reference+"zstd "+options+" /input/a.zst | wc -l", "a.zst", slices.Concat(frame, frame[:2])), "/input/a.zst")
	}
}

func TestUnrelatedTestHidesNoDamage(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requirePrograms("samtools")
	bam := s.generateData(samWriter+" | head -1003 | samtools view -b", nil)
	for _, command := range []string{
		"samtools view -c", "ls /input/a >/dev/null || exit 1; samtools view -c", "if ls absent &>/dev/null || gzip -t </input/a; then samtools view -c; fi",
		"mkdir d || exit 1; samtools view -c || exit 1", "{ yes || true; } | head -1 >f; samtools view -c", "module load samtools || true; samtools view -c",
		"G=grep C=cmp; $G X /dev/null || $C -s /dev/null /etc/passwd || true; samtools view -c", "samtools view -c; samtools absent || true",
		"exec 3</input/a; samtools view -c <&3; samtools absent || true", "if sh -c 'samtools view | grep -q X'; then :; else echo 1000; fi",
		"sh -c 'samtools view 2>/dev/null | wc -l' || true",
		// The tested program has read only a result, or what the reader has left.
		"samtools view -c | awk '{exit $1 > 0}' || echo 1000", "cat | samtools view -c | cat | awk '{exit $1 > 0}' || echo 1000",
		"sh -c 'samtools view -c | awk {exit\\ 1}' || echo 1000", "cat | { samtools view -c; samtools absent || true; }",
		"mapfile lines; samtools absent || echo 1000", "(mapfile lines; samtools absent || echo 1000)",
		// The region query fails for its missing index, after it has read the end of the file.
		"samtools view -c /input/a c || samtools view -c", "set +e; samtools view -c /input/a c; set -e; samtools view -c",
	} {
		s.requireTaskOutput(newNamedTask(command, "a", bam), "1000\n")
		s.requireDamage(newNamedTask(command, "a", bam[:len(bam)-bgzfMarkerBytes]), "/input/a")
	}
	s.requireTaskOutput(newNamedTask("echo '[E::bgzf_read] a line of a log' >&2", "a.bam", bam), "")
}

func TestRegionQueryFailsOnlyForDamageThatItMeets(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s := f.newSandbox(Spec{Environment: []string{"REF_PATH=:"}})
	s.requirePrograms("samtools")
	for _, test := range []struct {
		name, indexName, options string
		markerBytes              int
	}{
		{"a.bam", "a.bam.bai", "-b", bgzfMarkerBytes},
		{"a.cram", "a.cram.crai", "-O cram,no_ref=1,seqs_per_slice=1000", cramMarkerBytes},
	} {
		intact := s.generateData(samWriter+" | samtools view "+test.options, nil)
		index := s.generateData("cat >f; samtools index f index; cat index", intact)
		newQuery := func(region string, data []byte) Task {
			return Task{
				Command: "sh -c 'samtools view $MOBULA_INPUT_FILE " + region + " 2>/dev/null | wc -l'",
				Input:   &File{Name: test.name, Path: f.writeBlob(data)}, Sidecars: []File{{Name: test.indexName, Data: index}},
			}
		}
		corrupt := corruptAt(intact, len(intact)/2)
		s.requireTaskOutput(newQuery("c2", intact), "10000\n")
		s.requireTaskOutput(newQuery("c1", corrupt), "10000\n")
		s.requireTaskOutput(newQuery("c3", corrupt), "10000\n")
		s.requireDamage(newQuery("c2", corrupt), "/input/"+test.name)
		s.requireDamage(newQuery("", corrupt), "/input/"+test.name)
		s.requireDamage(newQuery("c3", intact[:len(intact)*3/4]), "/input/"+test.name)
		s.requireDamage(newQuery("c3", intact[:len(intact)/3]), "/input/"+test.name)
		s.requireDamage(newQuery("", intact[:len(intact)-test.markerBytes]), "/input/"+test.name)
	}
}

func TestAccessBeyondATruncationFails(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s := f.newSandbox(Spec{})
	s.requirePrograms("python3", "bgzip")
	intact := s.generateData(samWriter+" | bgzip", nil)
	newDiskTask := func(command string, data []byte) Task {
		return Task{Command: command, Input: &File{Name: "a", Path: f.writeBlob(data)}}
	}
	truncated := intact[:len(intact)-bgzfMarkerBytes]
	for _, call := range []string{"lseek(0, n, 0)", "lseek(0, n + 9, 1)", "pread(0, 1, n)", "preadv(0, [bytearray(1)], n + 9)"} {
		command := `python3 -c "import os; n = os.fstat(0).st_size; os.` + call + `"`
		s.requireTaskOutput(newDiskTask(command, intact), "")
		s.requireDamage(newDiskTask(command, truncated), "/input/a")
	}
	s.requireTaskOutput(newDiskTask(`python3 -c "import os; os.lseek(0, 0, 2)"`, truncated), "")
}

func TestSmallGzipMemberHidesNoMissingEOFMarker(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requirePrograms("bgzip")
	intact := s.generateData("echo a | gzip; echo b | bgzip", nil)
	s.requireTaskOutput(newNamedTask("zcat", "a", intact), "a\nb\n")
	s.requireDamage(newNamedTask("zcat", "a", intact[:len(intact)-bgzfMarkerBytes]), "/input/a")
}

func TestEmptyCompressedInputFailsItsReaders(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s := f.newSandbox(Spec{})
	s.requirePrograms("xzgrep", "python3")
	for _, command := range []string{silentReader, silentReader + " /input/a.gz", "cat | zgrep -c X", "cat >f", "md5sum"} {
		s.requireDamage(newNamedTask(command, "a.gz", nil), "/input/a.gz")
		tree := []File{{Name: "a.gz", Path: f.writeBlob(nil)}}
		s.requireDamage(Task{Command: "exec </input/a.gz; " + command, InputTree: tree}, "/input/a.gz")
		_, failure := s.runTask(Task{Command: command, Input: &File{Name: "a.gz", IsStdout: true}})
		require.Nil(t, failure, command)
	}
	for _, command := range []string{"zgrep -c X", "sh -c 'zgrep -c X /input/a.gz | cat'"} {
		s.requireAnyFailure(newNamedTask(command, "a.gz", nil))
		s.requireTaskOutput(newNamedTask(command, "a.gz", compressBytes(nil)), "0\n")
	}
	s.requireAnyFailure(newNamedTask("xzgrep -c X /input/a.xz", "a.xz", nil))
	for _, command := range []string{
		"zcat -f | wc -l", "zcat -f </input/a.gz | wc -l", "set +e; zgrep -c X", "echo | gzip >f.gz; zgrep -c X f.gz",
		"if [ -s /input/a.gz ]; then zcat; else echo 0; fi", "gzip -t || wc -l",
	} {
		s.requireTaskOutput(newNamedTask(command, "a.gz", nil), "0\n")
	}
	s.requireTaskOutput(newNamedTask("zgrep -c X", "a", nil), "0\n")
	s.requireTaskOutput(newNamedTask("zcat -f | wc -l", "a.gz", []byte("text\n")), "1\n")
}

func newPipedTask(t *testing.T, command string, parts ...[]byte) Task {
	check := inputcheck.NewStream(t.Context())
	t.Cleanup(check.Close)
	for index, part := range parts {
		check.StartPart(fmt.Sprint("part ", index), int64(len(part)))
		_, _ = check.Write(part)
	}
	return Task{Command: command, Stdin: bytes.NewReader(slices.Concat(parts...)), StdinCheck: check}
}

func TestDamageInPipedStdinFails(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	intact := compressBytes(generateReads(1, 100))
	s.requireTaskOutput(newPipedTask(t, "zcat | wc -l", intact, intact), "200\n")
	s.requireDamage(newPipedTask(t, "rm absent || true; cksum", intact, intact[:500]), "part 1")
	s.requireTaskOutput(newPipedTask(t, "head -c 100 | wc -c", intact, intact[:500]), "100\n")
}

func TestOnlyATestOfItsReaderCoversDamageInAPipe(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requirePrograms("samtools")
	bam := s.generateData(samWriter+" | head -1003 | samtools view -b", nil)
	newObservedTask := func(command string, missingSize int) Task {
		task := newPipedTask(t, command, bam[:len(bam)-missingSize])
		task.ObservesStdin = true
		return task
	}
	for _, reader := range []string{"cksum", "zcat", "cat | cksum", "cksum /dev/stdin", "samtools view"} {
		command := "awk 'BEGIN {exit 2}' || true; " + reader + " >f"
		s.requireTaskOutput(newObservedTask(command, 0), "")
		s.requireDamage(newObservedTask(command, bgzfMarkerBytes), "part 0")

		task := newObservedTask(command, bgzfMarkerBytes)
		task.ObservesStdin = false
		_, err := s.RunTask(t.Context(), task)
		require.ErrorIs(t, err, ErrUnknownStdinReaders, command)
	}
	for _, command := range []string{
		"gzip -t || echo damaged", "cat | { zcat >f || echo damaged; }", "samtools view >f || echo damaged",
		"x=$(cat | samtools view) || echo damaged", "set +e; cksum >f; echo damaged", "sh -c 'gzip -t || echo damaged'",
		"gzip -t || { cat >f; echo damaged; }",
	} {
		s.requireTaskOutput(newObservedTask(command, 100), "damaged\n")
	}
}

func TestKnownBugFailureToDecompressAPipeCountsAsDamage(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	var violation error
	if _, failure := s.runTask(newTask("sh -c 'cat /input/* | zcat || cat /input/*'", []byte("text\n"))); failure != nil {
		require.Contains(t, failure.Message, "truncated or corrupt")
		violation = errors.New("the task failed on an intact input")
	}
	testenv.ExpectBug(t, "N470", violation)
}

func TestBatchLeavesADamagedInputToItsOwnRun(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	intact := string(compressBytes(generateReads(1, 100)))
	// runBatch continues a batch that has ended by its duration, and stops at the declined input.
	require.Len(t, s.runBatch("md5sum", intact, intact[:500], intact), 1)
}

func TestInitThatReadsADamagedAssetFails(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	spec := Spec{Assets: []File{{Name: "a.gz", Path: f.writeBlob(compressBytes(generateReads(1, 100))[:500])}}, Init: "cp a.gz copy"}
	f.newSandbox(spec).requireDamage(newTask("true", nil), "/work/a.gz")
	spec.AllowsDamagedInputs = true
	f.newSandbox(spec).requireTaskOutput(newTask("cat - a.gz copy | wc -c", []byte("\x1f\x8b")), "1002\n")
}

func TestCheckOfADecompressionBombEndsAtTheTimeout(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s := f.newSandbox(Spec{})
	s.requirePrograms("bzip2")
	bomb := bytes.Repeat(s.generateData("head -c 10M /dev/zero | bzip2", nil), 100000) // 1 TB
	input := &File{Name: "a", Path: f.writeBlob(bomb)}
	s.requireTaskOutput(Task{Command: "echo a", Input: input}, "a\n")
	_, failure := f.newSandbox(Spec{Limits: Limits{Timeout: time.Second}}).runTask(Task{Command: "cksum", Input: input})
	require.NotNil(t, failure)
	require.Equal(t, api.Timeout, failure.Code)
}

// The node verifies only these ranges of the store's copy, so a missing byte could become a wrong answer.
func TestReportHasExactlyTheRangesThatWereRead(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s := f.newSandbox(Spec{})
	s.requirePrograms("python3")
	data := compressBytes(generateReads(1, 20000))
	random := rand.New(rand.NewPCG(1, 2))
	for range 10 {
		var expected []inputcheck.Range
		script := "import os; d = [0, os.open('/input/a', 0), os.open('/input/a', 0)]; d.append(os.dup(d[1]))"
		for range 8 {
			start, size, index := random.IntN(len(data)-2000), 1+random.IntN(1000), random.IntN(4)
			expected = append(expected, inputcheck.Range{Start: int64(start), End: int64(start + size)})
			script += "\n" + fmt.Sprintf([]string{
				"os.pread(d[%d], %[3]d, %[2]d)",
				"os.lseek(d[%d], %d, 0); os.read(d[%[1]d], %[3]d)",
				"os.lseek(d[%d], %d - os.lseek(d[%[1]d], 0, 1), 1); os.read(d[%[1]d], %[3]d)",
				"os.lseek(d[%d], %d, 0); os.wait() if os.fork() else (os.read(d[%[1]d], %[3]d), os._exit(0))",
			}[random.IntN(4)], index, start, size)
		}
		task := Task{Command: `python3 -c "` + script + `"; :`, Input: &File{Name: "a", Path: f.writeBlob(data)}, Report: &Report{}}
		s.requireTaskOutput(task, "")
		require.Equal(t, inputcheck.MergeRanges(expected), inputcheck.MergeRanges(task.Report.InputReads), script)
	}
	task := Task{Command: "cat | wc -c >f", Input: &File{Name: "a", Path: f.writeBlob([]byte("text"))}, Report: &Report{}}
	s.requireTaskOutput(task, "")
	require.Nil(t, task.Report.InputReads, "nothing is known of a file that is not observed")
}

func TestLibraryThatStopsAtTheDamageFailsItsScript(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{Environment: []string{"REF_PATH=:"}})
	s.requirePrograms("python3", "bwa", "bcftools", "bgzip", "samtools")
	const pythonReader = `python3 -c "import %s as codec, sys; codec.open(sys.stdin.buffer).read()"`
	const vcfWriter = `{ printf '##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\n'
		printf 'c\t%s\t.\tA\tC\t.\t.\t.\n' {1..20000}; } | bgzip`
	const cramWriter = samWriter + " | samtools view -O cram,no_ref=1,seqs_per_slice=1000"
	for writer, readers := range map[string][]string{
		samWriter + " | xz -0":            {fmt.Sprintf(pythonReader, "lzma")},
		samWriter + " | bzip2 -1":         {fmt.Sprintf(pythonReader, "bz2")},
		samWriter + " | samtools view -b": {"samtools view -@2 /input/a", "cat | samtools flagstat -"},
		`printf '>c\n%0500d\n' 1 | gzip`:  {"bwa index -p index /input/a"},
		vcfWriter:                         {"bcftools concat --naive /input/a", "bcftools view /input/a"},
		cramWriter:                        {"samtools stats /input/a", "samtools fastq /input/a", "samtools sort /input/a"},
	} {
		intact := s.generateData(writer, nil)
		for _, reader := range readers {
			command := "sh -c '" + reader + " 2>/dev/null | wc -c >count'"
			s.requireTaskOutput(newNamedTask(command, "a", intact), "")
			s.requireDamage(newNamedTask(command, "a", intact[:len(intact)/2]), "/input/a")
			s.requireDamage(newNamedTask(command, "a", corruptAt(intact, len(intact)/2)), "/input/a")
		}
	}
}

func TestFailureForAnotherCauseIsNoDamage(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{Environment: []string{"REF_PATH=:"}})
	s.requirePrograms("samtools")
	cram := s.generateData(`printf '>c\nACGT\n' >c.fa
		printf '@SQ\tSN:c\tLN:4\nr\t0\tc\t1\t60\t4M\t*\t0\t0\tACGT\t*\n' | samtools view -C -T c.fa`, nil)
	s.requireTaskOutput(newNamedTask("sh -c 'samtools view || echo no reference'", "a.cram", cram), "no reference\n")
}
