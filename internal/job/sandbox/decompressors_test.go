package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/testenv"
)

const damageMessage = "found its input truncated or corrupt"

func TestDamageFailsTheTaskAtAnyDepth(t *testing.T) {
	t.Parallel()
	intact := compressBytes(generateReads(1, 100))
	s := newFixture(t, Config{}).newSandbox(Spec{Assets: []File{{Name: "count.sh", Data: []byte("#!/bin/bash\nrm absent 2>/dev/null\nzcat | wc -l\n")}}})
	for _, command := range []string{
		"./count.sh", "bash count.sh", "sh count.sh", "source ./count.sh", "eval 'zcat | wc -l'", "./count.sh || true", "trap 'zcat | wc -l' EXIT",
		"env -i /bin/sh -c '/bin/gzip -dc 2>/dev/null | wc -l'", "bash -c 'zcat | grep X || wc -l <(seq 100) | cut -c-3' || true",
		`awk 'BEGIN {while (("gunzip" | getline) > 0) n++; print n}'`, `./count.sh; zcat absent || true`, `true; sh count.sh`,
		"if sh -c 'zcat | grep -q X'; then :; else echo 100; fi",
	} {
		for range 2 { // The second run may be interpreted.
			_, failure := s.runTask(newTask(command, intact[:len(intact)/2]))
			require.NotNil(t, failure, command)
			require.Contains(t, failure.Message, "gzip "+damageMessage, command)
			s.requireTaskOutput(newTask(command, intact), "100\n")
		}
	}
}

func TestAnotherStatusExcusesNoDamage(t *testing.T) {
	t.Parallel()
	const setup = "seq 1000 | gzip | head -c 500 >a.gz; mkfifo p q; "
	// The script finds the damage while the tested program runs.
	const script, tested = "sh -c 'cat p; zcat a.gz | wc -l; : >q'", "sh -c ': >p; cat q; exit 2' || true"
	s := newFixture(t, Config{}).newSandbox(Spec{})
	for _, command := range []string{
		script + " & " + tested, script + " & kill -0 $$; " + tested, "{ " + tested + "; cat; } < <(" + script + ")",
		"timeout 100 zgrep -c 1 a.gz || true", "echo a.gz | xargs zgrep -c 1 || true", "sh -c 'zgrep -c 1 a.gz' || true",
		"echo a.gz | xargs sh -c 'zcat $0 | grep -c X' || true",
	} {
		s.requireFailure(setup+command, api.NonZeroExit, damageMessage)
	}
	s.requireOutput(setup+"timeout 100 grep -q X /dev/null && echo found; set +e; zgrep -c X a.gz", "0\n")
}

func TestUnknownMessageIsDamageAndSilenceDependsOnTheInput(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requireOutput("mkdir -p d/e; echo 1 | gzip >d/a.gz; sh -c 'zgrep -h 1 d/* | wc -l'", "1\n")
	s.requireFailure("{ echo 1 | gzip; echo garbage; } >a.gz; sh -c 'gzip -dcq a.gz | wc -l'", api.NonZeroExit, damageMessage)
	if findProgram(systemPathValue, "bgzip") != "" {
		s.requireFailure("echo 1 | bgzip | head -c 5 >a.gz; sh -c 'bgzip -dc a.gz | wc -l'", api.NonZeroExit, damageMessage)
	}
}

func TestTestedDamagePasses(t *testing.T) {
	t.Parallel()
	truncated := compressBytes(generateReads(1, 100))[:500]
	s := newFixture(t, Config{}).newSandbox(Spec{})
	for _, command := range []string{
		"zcat >f || echo damaged", "if ! x=$(gzip -d); then echo damaged; fi", "f() { zcat; }; f >f || echo damaged", "Z=zcat; cat | $Z >f || echo damaged",
		"{ zcat || true; } | tail -n0; echo damaged", "set +e; sh -c 'zcat | wc -l' >f; echo damaged", "tar xz || echo damaged", "timeout 100 zcat >f || echo damaged",
		"sh -c 'gzip -t || echo damaged'", "sh -c 'zcat >/dev/null || echo damaged'", "sh -c 'zcat >f || exit 2' || echo damaged", "set +e; zcat | tail -n0; echo damaged",
		"(exec zcat >f) || echo damaged", "zcat <&0 >f & kill -0 $$; wait $! || echo damaged",
	} {
		for range 2 {
			s.requireTaskOutput(newTask(command, truncated), "damaged\n")
		}
	}
}

func TestMonitorsRecognizeEachDecompressor(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"gzip", "pigz", "bgzip", "bzip2", "xz", "zstd", "lz4"} {
		if findProgram(systemPathValue, name) == "" {
			continue
		}
		s := newFixture(t, Config{}).newSandbox(Spec{})
		formatCommand := func(script string) string {
			return strings.ReplaceAll("seq 50000 >plain; Z -c <plain >packed; sh -c '"+script+"'", "Z", name)
		}
		s.requireOutput(formatCommand("Z -dc <packed | wc -l; Z -dc absent; Z -d <plain >f; Z -dc <packed | head -1"), "50000\n1\n")
		s.requireFailure(formatCommand("head -c 5000 packed | Z -dc | wc -l"), api.NonZeroExit, damageMessage)
		s.requireFailure(formatCommand("{ head -c 5000 packed; echo 1234567; tail -c +5009 packed; } | Z -dc | wc -l"), api.NonZeroExit, damageMessage)
		s.requireFailure(formatCommand("head -c -28 packed | Z -dc | wc -l"), api.NonZeroExit, damageMessage)
	}
}

func TestMonitorIsTransparent(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requireOutput("echo a | gzip >a.gz; zcat /dev/fd/10 10<a.gz; gunzip a.gz; cat a; zcat a 2>&1 || echo $?", "a\na\n\ngzip: a: not in gzip format\n1\n")
	s.requireOutput("seq 100000 | gzip >a.gz; zcat a.gz | head -1; echo ${PIPESTATUS[0]}", "1\n141\n")
	s.requireOutput("mkfifo p; gzip -dc <>p & kill $!; wait; timeout 0.2 gzip -dc <>p || echo $?", "124\n")
	s.requireOutput("mkfifo p; seq 100000 | gzip >a.gz; gzip -dc a.gz 1<>p & read -r line <p; kill -9 $!", "")
	s.requireFailure("echo text >a.gz; sh -c 'zcat a.gz | wc -l'", api.NonZeroExit, damageMessage)
}

func TestMonitorKeepsTheStatusUnderLoad(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{DisableCgroups: true}).newSandbox(Spec{Limits: Limits{CPU: 8}, keepsPriority: true})
	s.requireOutput("echo 1 | gzip >a.gz; yes a.gz | head -2000 | xargs -P8 -n1 gzip -dc | wc -l", "2000\n")
}

func TestDecompressorOfAToolDirectoryIsMonitored(t *testing.T) {
	t.Parallel()
	directory := installGzipCopies(t, "bin/pigz")
	s := newFixture(t, Config{ToolDirectories: []string{directory}}).newSandbox(Spec{})
	s.requireFailure("sh -c 'seq 1000 | gzip | head -c 500 | pigz -d | wc -l'", api.NonZeroExit, "pigz "+damageMessage)
}

// installGzipCopies returns a tool directory with a copy of gzip at each of the relative paths.
func installGzipCopies(t *testing.T, paths ...string) string {
	directory, err := os.MkdirTemp("", "tools")
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	require.NoError(t, os.Chmod(directory, 0o755))
	binary, err := os.ReadFile(findProgram(systemPathValue, "gzip"))
	require.NoError(t, err)
	syscall.ForkLock.RLock() // A child with a copy of the descriptor would cause ETXTBSY.
	defer syscall.ForkLock.RUnlock()
	for _, path := range paths {
		require.NoError(t, os.MkdirAll(filepath.Join(directory, filepath.Dir(path)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(directory, path), binary, 0o755))
	}
	return directory
}

func TestDecompressorOfACondaEnvironmentIsMonitored(t *testing.T) {
	t.Parallel()
	directory := installGzipCopies(t, "envs/qc/bin/gzip", "versions/2/bin/gzip")
	for name, target := range map[string]string{"alias": "qc", "current": "../versions/2", "dangling": "absent", "file": "qc/bin/gzip"} {
		require.NoError(t, os.Symlink(target, filepath.Join(directory, "envs", name)))
	}
	s := newFixture(t, Config{ToolDirectories: []string{directory}}).newSandbox(Spec{})
	for _, name := range []string{"qc", "alias", "current"} {
		activation := "PATH=" + directory + "/envs/" + name + "/bin:$PATH; "
		s.requireOutput(activation+"seq 1000 | gzip | sh -c 'zcat | wc -l'", "1000\n")
		s.requireFailure(activation+"seq 1000 | gzip | head -c 500 | sh -c 'zcat | wc -l'", api.NonZeroExit, "gzip "+damageMessage)
	}
}

func TestSpareSandboxMonitorsANewCondaEnvironment(t *testing.T) {
	t.Parallel()
	directory := installGzipCopies(t, "envs/old/bin/gzip", "staging/qc/bin/gzip")
	f := newFixture(t, Config{ToolDirectories: []string{directory}, SpareCount: 1})
	f.manager.prepareSpare(Root{})
	require.NoError(t, os.Rename(directory+"/staging/qc", directory+"/envs/qc"))
	f.newSandbox(Spec{}).requireFailure("PATH="+directory+"/envs/qc/bin:$PATH; seq 1000 | gzip | head -c 500 | sh -c 'zcat | wc -l'", api.NonZeroExit, damageMessage)
}

func TestDecompressorWithAVersionSuffixIsMonitored(t *testing.T) {
	t.Parallel()
	directory := installGzipCopies(t, "bin/gzip-1.12")
	require.NoError(t, os.Symlink("gzip-1.12", directory+"/bin/gzip"))
	s := newFixture(t, Config{ToolDirectories: []string{directory}}).newSandbox(Spec{})
	for _, reader := range []string{"gzip -d", "zcat", "gzip-1.12 -d"} {
		for range 3 { // Later runs may take shortcuts.
			s.requireOutput("seq 1000 | gzip | "+reader+" | wc -l", "1000\n")
			command, input := "bash -c '"+reader+" | wc -l'", compressBytes(generateReads(1, 100))
			s.requireTaskOutput(newTask(command, input), "100\n")
			s.requireTaskOutput(newTask(reader+" >f || echo damaged", input[:500]), "damaged\n")
			s.requireTaskOutput(newTask("R='"+reader+"'; $R >f || echo damaged", input[:500]), "damaged\n")
			_, failure := s.runTask(newTask(command, input[:500]))
			require.NotNil(t, failure, command)
			require.Contains(t, failure.Message, damageMessage, command)
		}
	}
}

func TestKnownBugDecompressorInAnotherSubdirectoryIsNotMonitored(t *testing.T) {
	t.Parallel()
	directory := installGzipCopies(t, "gzip-1/bin/gzip")
	s := newFixture(t, Config{ToolDirectories: []string{directory}}).newSandbox(Spec{})
	reader := " | sh -c '" + directory + "/gzip-1/bin/gzip -d | wc -l'"
	s.requireOutput("seq 1000 | gzip"+reader, "1000\n")
	var violation error
	if _, failure := s.runTask(newTask("seq 1000 | gzip | head -c 500"+reader, nil)); failure == nil {
		violation = errors.New("the task succeeded on a truncated input")
	}
	testenv.ExpectBug(t, "K11", violation)
}

func TestKnownBugDecompressorLinkedToAnotherNameIsNotMonitored(t *testing.T) {
	t.Parallel()
	directory := installGzipCopies(t, "bin/multicall")
	require.NoError(t, os.Symlink("multicall", directory+"/bin/gzip"))
	s := newFixture(t, Config{ToolDirectories: []string{directory}}).newSandbox(Spec{})
	const command = "sh -c 'gzip -d | wc -l'"
	input := compressBytes(generateReads(1, 100))
	s.requireTaskOutput(newTask(command, input), "100\n")
	var violation error
	if _, failure := s.runTask(newTask(command, input[:500])); failure == nil {
		violation = errors.New("the task succeeded on a truncated input")
	}
	testenv.ExpectBug(t, "K11", violation)
}

// newSuffixedGzipSandbox returns a sandbox whose gzip is a link to gzip-shared.
func newSuffixedGzipSandbox(t *testing.T) testSandbox {
	directory := installGzipCopies(t, "bin/gzip-shared")
	require.NoError(t, os.Symlink("gzip-shared", directory+"/bin/gzip"))
	return newFixture(t, Config{ToolDirectories: []string{directory}}).newSandbox(Spec{})
}

func TestLinkToADecompressorWithAnySuffixIsMonitored(t *testing.T) {
	t.Parallel()
	s := newSuffixedGzipSandbox(t)
	s.requireFailure("seq 1000 | gzip | head -c 500 | sh -c 'zcat | wc -l'", api.NonZeroExit, damageMessage)
	s.requireOutput("seq 1000 | gzip | head -c 500 | gzip -d >f || echo damaged", "damaged\n")
	s.requireOutput("seq 1000 | gzip | head -c 500 | gzip-shared -d >f || echo damaged", "damaged\n")
}

func TestKnownBugMonitorThatCannotForkRecordsNothing(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	var violation error
	if stdout, failure := s.runTask(newTask("bash -c '(ulimit -u 1; exec gzip -d) | wc -l'", compressBytes(generateReads(1, 100)))); failure == nil && stdout != "100\n" {
		violation = fmt.Errorf("the task counted %q lines, expected 100", stdout)
	}
	testenv.ExpectBug(t, "N342", violation)
}

func TestKnownBugLddSeesTheMonitor(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requirePrograms("ldd")
	s.requireOutput("ldd "+originalRootPath+"$(realpath $(type -P gzip)) >libraries", "")
	var violation error
	if _, failure := s.runTask(newTask("ldd $(type -P gzip)", nil)); failure != nil {
		violation = errors.New(failure.Message)
	}
	testenv.ExpectBug(t, "N343", violation)
}

func TestRecordsIgnoreTheTasksFileSettings(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requireFailure("umask 777; echo $(false)", api.NonZeroExit, "false")
	s.requireFailure("ulimit -f 0; echo $(false)", api.NonZeroExit, "false")
	s.requireFailure("echo $(false); rm -rf /dev/shm/.m* /dev/shm/*", api.NonZeroExit, "false")
}

func TestCompressorThatOutlivesItsScriptFinishes(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	// The first gzip reads its input only after the watchdog has ended the decompressor whose monitor was killed.
	const setup = "mkfifo input p q; seq 100000 | gzip >a.gz; "
	const waitForCheck = "; exec 3>input; gzip -dc a.gz 4>q 1<>p & exec 4<q; read -r line <p; kill -9 $!; cat <&4; "
	for _, script := range []string{"bash -c 'gzip <input &'", "bash -c ': > >(gzip <input)'"} {
		s.requireOutput(setup+"{ "+script+waitForCheck+"echo a >&3; } | zcat", "a\n")
	}
	s.requireOutput(setup+"bash -c 'zcat <input &'"+waitForCheck+"echo a | gzip >&3", "a\n")
}

func TestShortPlainFileIsNoDamage(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	for _, text := range []string{"", "\n"} {
		s.requireTaskOutput(newTask(`sh -c 'zcat "$MOBULA_INPUT_FILE" || zcat || cat "$MOBULA_INPUT_FILE"'`, []byte(text)), text)
	}
	s.requireOutput(": >a.gz; zgrep -c X a.gz", "0\n") // It calls gzip -f, which copies any other format.
	for _, command := range []string{": >a.gz; sh -c 'zcat a.gz; :'", ": >a.gz; sh -c 'zcat <a.gz; :'", "echo | gzip | head -c 3 >a; sh -c 'zcat <a; :'"} {
		s.requireFailure(command, api.NonZeroExit, damageMessage)
	}
}

func TestEmptyGzipInputFailsZgrep(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	empty := &File{Name: "a.gz"}
	for _, command := range []string{"zgrep -c X", `sh -c 'zgrep -c X "$MOBULA_INPUT_FILE" | cat'`} {
		_, failure := s.runTask(Task{Command: command, Input: empty})
		require.NotNil(t, failure, command)
		require.Contains(t, failure.Message, damageMessage, command)
		s.requireTaskOutput(Task{Command: command, Input: &File{Name: "a.gz", Data: compressBytes(nil)}}, "0\n")
		s.requireOutput(command, "0\n")
	}
	if findProgram(systemPathValue, "xzgrep") != "" {
		_, failure := s.runTask(Task{Command: `xzgrep -c X "$MOBULA_INPUT_FILE"`, Input: &File{Name: "a.xz"}})
		require.NotNil(t, failure)
	}
	s.requireTaskOutput(Task{Command: forceBash("zcat -f | wc -l"), Input: empty}, "0\n")
}

func TestMissingFileExplainsNoDamageOfAnother(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requirePrograms("pigz")
	const setup = "seq 1000 | gzip >a.gz; head -c 500 a.gz >b.gz; "
	s.requireOutput(setup+"sh -c 'pigz -dcq absent.gz a.gz | wc -l'", "1000\n")
	s.requireFailure(setup+"sh -c 'pigz -dcq absent.gz b.gz | wc -l'", api.NonZeroExit, damageMessage)
	s.requireFailure(setup+"sh -c 'pigz -dq a.gz b.gz; :'", api.NonZeroExit, damageMessage)
	if findProgram(systemPathValue, "zstd") != "" {
		s.requireOutput("echo a | zstd --long=28 >a.zst; sh -c 'zstd -dcqq --long=28 absent.zst a.zst | cat'", "a\n")
	}
}

func TestDamageThatALibraryReportsFailsTheTask(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requirePrograms("python3", "samtools", "bgzip")
	bam, failure := s.runTask(newTask(`seq 5000 | awk '{print "r" $1 "\t4\t*\t0\t0\t*\t*\t0\t0\tA\tF"}' | samtools view -b`, nil))
	require.Nil(t, failure)
	newBAMTask := func(command, data string) Task {
		return Task{Command: command, Input: &File{Name: "a.bam", Data: []byte(data)}}
	}
	const eofMarkerBytes = 28
	truncated, withoutMarker := bam[:len(bam)-100], bam[:len(bam)-eofMarkerBytes]
	for command, damaged := range map[string]string{
		"samtools view -c": withoutMarker,
		`ls "$MOBULA_INPUT_FILE" >/dev/null || exit 1; samtools view -c`:                                                   withoutMarker,
		`if ls absent &>/dev/null || gzip -t <"$MOBULA_INPUT_FILE"; then samtools view -c; fi`:                             withoutMarker,
		"mkdir d || exit 1; samtools view -c || exit 1":                                                                    withoutMarker,
		"{ yes || true; } | head -1 >f; samtools view -c":                                                                  withoutMarker,
		"G=grep C=cmp; $G X /dev/null || $C -s /dev/null /etc/passwd || true; samtools view -c":                            withoutMarker,
		"rm absent || true; mkdir . || x=$(cat absent) || true; samtools view -c":                                          withoutMarker,
		"module load samtools || true; samtools view -c":                                                                   withoutMarker,
		"f() { V=false G=grep; $V || $G X /dev/null || absent || rm absent || samtools view -c; }; export -f f; bash -c f": withoutMarker,
		"sh -c 'cat | samtools view | wc -l'":                                                                              truncated,
		"sh -c 'samtools view | wc -l; seq 100000 >&2'":                                                                    truncated,
		`sh -c 'python3 -m gzip -d | grep -ao "r[1-9]" | wc -l >f; echo 5000'`:                                             truncated,
	} {
		for range 3 { // Later runs may take shortcuts.
			s.requireTaskOutput(newBAMTask(command, bam), "5000\n")
			_, failure := s.runTask(newBAMTask(command, damaged))
			require.NotNil(t, failure, command)
			require.Contains(t, failure.Message, damageMessage, command)
		}
	}
	for _, command := range []string{
		"f() { samtools view >out; }; f || echo damaged", "x=$(cat | samtools view) || echo damaged", "x=$(samtools view) || echo damaged", "S=samtools; cat | $S view >f || echo damaged",
		"f() { samtools view >out || echo damaged; }; export -f f; bash -c f", `gzip -t || { samtools view -H "$MOBULA_INPUT_FILE" >f; echo damaged; }`,
		"f() { samtools view -o grep.sam || echo damaged; }; export -f f; bash -c f", "f() { S=samtools; $S view >grep || echo damaged; }; export -f f; bash -uc f",
		"samtools view >f || echo damaged", "set +e; sh -c 'samtools view | wc -l' >f; echo damaged", "bgzip -t && echo intact; echo damaged",
		`sh -c 'samtools quickcheck "$MOBULA_INPUT_FILE" || echo damaged'`, "sh -c 'bgzip -t || echo damaged'",
	} {
		for range 3 {
			s.requireTaskOutput(newBAMTask(command, truncated), "damaged\n")
		}
	}
	// A reducer has no input file.
	s.requireTaskOutput(Task{Command: "samtools view -c", Stdin: strings.NewReader(bam)}, "5000\n")
	_, failure = s.runTask(Task{Command: "samtools view -c", Stdin: strings.NewReader(withoutMarker)})
	require.NotNil(t, failure)
	require.Contains(t, failure.Message, damageMessage)
	s.requireTaskOutput(newTask("cat >&2", []byte("[E::bgzf_read] a line of a log\n")), "")
}

func TestCorruptionThatALibraryReportsFailsAScript(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requirePrograms("python3", "bwa", "bcftools", "bgzip")
	const pythonWriter = `seq 5000 | python3 -c "import %s as codec, sys; sys.stdout.buffer.write(codec.compress(sys.stdin.buffer.read()))"`
	const pythonReader = `python3 -c "import %s as codec, sys; codec.open(sys.stdin.buffer).read()"`
	const vcfWriter = `{ printf '##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\n'; printf 'c\t%s\t.\tA\tC\t.\t.\t.\n' {1..20000}; } | bgzip`
	overwriteMiddle := func(data string) string { return data[:len(data)/2] + "XXXX" + data[len(data)/2+4:] }
	overwriteCRC := func(data string) string { return data[:len(data)-8] + "XXXX" + data[len(data)-4:] }
	truncateData := func(data string) string { return data[:len(data)-100] }
	for _, test := range []struct {
		name, writer, reader string
		damageData           func(string) string
	}{
		{"a.xz", fmt.Sprintf(pythonWriter, "lzma"), fmt.Sprintf(pythonReader, "lzma"), overwriteMiddle},
		{"a.bz2", fmt.Sprintf(pythonWriter, "bz2"), fmt.Sprintf(pythonReader, "bz2"), overwriteMiddle},
		{"a.fa.gz", `printf '>c\nACGT\n' | gzip`, "bwa index -p index /input/a.fa.gz", overwriteCRC},
		{"a.vcf.gz", vcfWriter, "bcftools concat --naive /input/a.vcf.gz", truncateData},
	} {
		intact, failure := s.runTask(newTask(test.writer, nil))
		require.Nil(t, failure)
		task := Task{Command: "sh -c '" + test.reader + " | wc -c >count'", Input: &File{Name: test.name, Data: []byte(intact)}}
		s.requireTaskOutput(task, "")
		task.Input.Data = []byte(test.damageData(intact))
		_, failure = s.runTask(task)
		require.NotNil(t, failure, test.name)
		require.Contains(t, failure.Message, damageMessage, test.name)
	}
}

func TestCRAMWithoutItsEndFailsTheTask(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{Environment: []string{"REF_PATH=:"}})
	s.requirePrograms("samtools")
	cram, failure := s.runTask(newTask(`seq 50000 | awk '{print "r" $1 "\t4\t*\t0\t0\t*\t*\t0\t0\tA\tF"}' | samtools view -C`, nil))
	require.Nil(t, failure)
	const command, eofContainerBytes = `samtools head -n 1 "$MOBULA_INPUT_FILE" >f; samtools view -c`, 38
	s.requireTaskOutput(Task{Command: command, Input: &File{Name: "a.cram", Data: []byte(cram)}}, "50000\n")
	_, failure = s.runTask(Task{Command: command, Input: &File{Name: "a.cram", Data: []byte(cram[:len(cram)-eofContainerBytes])}})
	require.NotNil(t, failure)
}

func TestDamagedCRAMFailsInAScript(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{Environment: []string{"REF_PATH=:"}})
	s.requirePrograms("samtools")
	newCRAMTask := func(script, data string) Task {
		return Task{Command: "sh -c '" + script + "'", Input: &File{Name: "a.cram", Data: []byte(data)}}
	}
	cram, failure := s.runTask(newTask(`seq 15000 | awk '{print "r" $1 "\t4\t*\t0\t0\t*\t*\t0\t0\tA\tF"}' | samtools view -C`, nil))
	require.Nil(t, failure)
	middle := len(cram) / 2
	for _, subcommand := range []string{"view", "stats", "fastq", "sort", "mpileup", "merge -"} {
		script := "samtools " + subcommand + " /input/a.cram | wc -c >count"
		s.requireTaskOutput(newCRAMTask(script, cram), "")
		for _, damaged := range []string{cram[:middle], cram[:middle] + "XXXX" + cram[middle+4:]} {
			_, failure := s.runTask(newCRAMTask(script, damaged))
			require.NotNil(t, failure, script)
			require.Contains(t, failure.Message, damageMessage, script)
		}
	}
	_, failure = s.runTask(newCRAMTask("samtools idxstats /input/a.cram | wc -l", cram[:middle])) // It reads too few blocks to meet the corruption.
	require.NotNil(t, failure)
	index, failure := s.runTask(newCRAMTask("samtools index /input/a.cram index; cat index", cram))
	require.Nil(t, failure)
	for _, region := range []string{"", `"*"`} {
		reducer := Task{Command: "sh -c 'samtools view /input/a.cram " + region + " | wc -l'", InputTree: []File{{Name: "a.cram", Data: []byte(cram)}, {Name: "a.cram.crai", Data: []byte(index)}}}
		s.requireTaskOutput(reducer, "15000\n")
		reducer.InputTree[0].Data = []byte(cram[:middle])
		_, failure := s.runTask(reducer)
		require.NotNil(t, failure, region)
		require.Contains(t, failure.Message, damageMessage)
	}
	// A missing reference ends in the same message as a truncation.
	cram, failure = s.runTask(newTask(`printf '>c\nACGT\n' >c.fa; printf '@SQ\tSN:c\tLN:4\nr\t0\tc\t1\t60\t4M\t*\t0\t0\tACGT\t*\n' | samtools view -C -T c.fa`, nil))
	require.Nil(t, failure)
	s.requireTaskOutput(newCRAMTask("samtools view || echo no reference", cram), "no reference\n")
}

func TestUnsortedCRAMIsNotDamaged(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{Environment: []string{"REF_PATH=:"}})
	s.requirePrograms("samtools")
	cram, failure := s.runTask(newTask(`{ printf '@SQ\tSN:%s\tLN:4\n' c d; printf 'r\t0\t%s\t1\t60\t4M\t*\t0\t0\tACGT\t*\n' c d c; } | samtools view -O cram,no_ref=1`, nil))
	require.Nil(t, failure)
	const command = "sh -c 'samtools idxstats /input/a.cram || echo unsorted'"
	file := File{Name: "a.cram", Data: []byte(cram)}
	s.requireTaskOutput(Task{Command: command, Input: &file}, "unsorted\n")
	s.requireTaskOutput(Task{Command: command, InputTree: []File{file}}, "unsorted\n")
}

func TestReducerOfTextMayQuoteALibraryMessage(t *testing.T) {
	t.Parallel()
	const log, command = "[E::bgzf_read] a line of a log\n", `tee /dev/stderr "$MOBULA_OUTPUT_DIR/copy" | wc -l`
	f := newFixture(t, Config{})
	s := f.newSandbox(Spec{Assets: []File{{Name: "script.sh"}}})
	for _, tree := range [][]File{nil, {{Name: "a.log", Path: f.writeBlob([]byte(log))}}} {
		task := Task{Command: command, Stdin: strings.NewReader(log), InputTree: tree, Stderr: &bytes.Buffer{}, Report: &Report{}, FileDirectory: f.directory}
		s.requireTaskOutput(task, "1\n")
		require.Equal(t, log, task.Stderr.String())
		require.Len(t, task.Report.Files, 1)
	}
	requireFailure := func(s testSandbox, task Task, message string) {
		_, failure := s.runTask(task)
		require.NotNil(t, failure, "%+v", task)
		require.Contains(t, failure.Message, message)
	}
	compressed := compressBytes(nil)
	requireFailure(s, Task{Command: command + "; exit 3", Stdin: strings.NewReader(log)}, "status 3")
	requireFailure(s, Task{Command: command + "; seq 999 | gzip | head -c 99 | sh -c 'zcat | wc'", Stdin: strings.NewReader(log)}, damageMessage)
	requireFailure(s, Task{Command: command, Stdin: strings.NewReader(log + string(compressed))}, damageMessage)
	for _, file := range []File{{Name: "a.bam"}, {Name: "a", Data: compressed}, {Name: "a", Path: f.writeBlob(compressed)}} {
		requireFailure(s, Task{Command: command, Stdin: strings.NewReader(log), InputTree: []File{file}}, damageMessage)
	}
	requireFailure(f.newSandbox(Spec{Assets: []File{{Name: "d/a.vcf.gz"}}}), Task{Command: command, Stdin: strings.NewReader(log)}, damageMessage)
}

func TestKnownBugReducerFailsForAQuotedLibraryMessage(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{Assets: []File{{Name: "a.gz", Data: compressBytes(nil)}}})
	var violation error
	_, failure := s.runTask(Task{Command: "cat >&2", Stdin: strings.NewReader("[E::bgzf_read] a line of a log\n")})
	if failure != nil && strings.Contains(failure.Message, damageMessage) {
		violation = errors.New("an intact log counted as a damaged input")
	}
	testenv.ExpectBug(t, "N213", violation)
}

func TestKnownBugLibraryDamageWithoutAMessagePasses(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requirePrograms("python3")
	input := &File{Name: "a.gz", Data: compressBytes(generateReads(1, 100))[:500]}
	for _, command := range []string{"sh -c 'python3 -m gzip -d 2>/dev/null | wc -l'", "python3 -c 'import absent' || sh -c 'python3 -m gzip -d | wc -l'"} {
		var violation error
		if _, failure := s.runTask(Task{Command: command, Input: input}); failure == nil {
			violation = errors.New("the task succeeded on a truncated input")
		}
		testenv.ExpectBug(t, "K11", violation)
	}
}
