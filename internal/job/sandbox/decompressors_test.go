package sandbox

import (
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
