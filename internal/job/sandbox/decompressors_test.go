package sandbox

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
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

func TestAnotherStatusHidesNoDamage(t *testing.T) {
	t.Parallel()
	const setup = "seq 1000 | gzip | head -c 500 >a.gz; mkfifo p q; "
	// The script finds the damage while the tested program runs.
	const script, tested = "sh -c 'cat p; zcat a.gz | wc -l; : >q'", "sh -c ': >p; cat q; exit 2' || true"
	s := newFixture(t, Config{}).newSandbox(Spec{})
	for _, command := range []string{
		script + " & " + tested, script + " & kill -0 $$; " + tested, "{ " + tested + "; cat; } < <(" + script + ")",
		"ionice -c3 zgrep -c 1 a.gz || true", "echo a.gz | xargs zgrep -c 1 || true", "sh -c 'zgrep -c 1 a.gz' || true",
		"echo a.gz | xargs sh -c 'zcat $0 | grep -c X' || true",
	} {
		s.requireFailure(setup+command, api.NonZeroExit, damageMessage)
	}
	s.requireFailure(setup+"timeout 100 zgrep -c 1 a.gz || true", api.NonZeroExit, "timeout exited with status 2")
	s.requireOutput(setup+"timeout 100 grep -q X /dev/null && echo found; set +e; zgrep -c X a.gz", "0\n")
}

func TestDamageDependsOnTheFileAndNotOnAMessage(t *testing.T) {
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

func TestEachDecompressorIsRecognized(t *testing.T) {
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
		s.requireFailure(formatCommand("head -c -40 packed >cut; Z -dc cut | wc -l; rm cut"), api.NonZeroExit, damageMessage)
		s.requireFailure(formatCommand("head -c -40 packed >cut; Z -dc <cut | wc -l; cat packed >cut"), api.NonZeroExit, damageMessage)
	}
}

func TestDecompressorIsTheRealProgram(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requirePrograms("ldd")
	s.requireOutput("ldd $(type -P gzip) >libraries", "")
	s.requireOutput("echo a | gzip >a.gz; zcat /dev/fd/10 10<a.gz; gunzip a.gz; cat a; zcat a 2>&1 || echo $?", "a\na\n\ngzip: a: not in gzip format\n1\n")
	s.requireOutput("seq 100000 | gzip >a.gz; zcat a.gz | head -1; echo ${PIPESTATUS[0]}", "1\n141\n")
	s.requireOutput(`seq 100000 | gzip | sh -c "trap '' PIPE; zcat | head -1"`, "1\n")
	s.requireTaskOutput(newTask("bash -c '(ulimit -u 1; exec gzip -d) | wc -l'", compressBytes(generateReads(1, 100))), "100\n")
	s.requireFailure("echo text >a.gz; sh -c 'zcat a.gz | wc -l'", api.NonZeroExit, damageMessage)
}

func TestAllowedDamageOfATasksOwnFilePasses(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{AllowsDamagedInputs: true})
	s.requireOutput("seq 1000 | gzip | head -c 5 >a.gz; sh -c 'zcat a.gz | wc -l'", "0\n")
	s.requireFailure("seq 1000 | gzip | head -c 5 >a.gz; zcat a.gz | wc -l", api.NonZeroExit, "zcat (stage 1 of 2)")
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

func TestDecompressorIsRecognizedAtAnyPath(t *testing.T) {
	t.Parallel()
	directory := installGzipCopies(t, "envs/qc/bin/pigz", "bin/gzip-1.12", "bin/gzip-shared", "bin/multicall")
	require.NoError(t, errors.Join(os.Symlink("multicall", directory+"/bin/gzip"), os.Symlink("gzip-shared", directory+"/bin/alias_link")))
	binary, err := os.ReadFile(directory + "/bin/multicall")
	require.NoError(t, err)
	s := newFixture(t, Config{ToolDirectories: []string{directory}}).newSandbox(Spec{Assets: []File{{Name: "tools/gzip", Data: binary}}})
	for _, reader := range []string{"gzip -d", "zcat", "gzip-1.12 -d", "gzip-shared -d", "alias_link -d", directory + "/envs/qc/bin/pigz -d", "tools/gzip -d"} {
		formatCommand := func(stages string) string {
			return "/bin/gzip | head -c 500 | " + strings.ReplaceAll(stages, "Z", reader)
		}
		for range 3 { // Later runs may take a fast path.
			s.requireTaskOutput(newTask(formatCommand("bash -c 'Z | wc -l'"), generateReads(1, 2)), "2\n")
		}
		_, failure := s.runTask(newTask(formatCommand("bash -c 'Z | wc -l'"), generateReads(1, 100)))
		require.NotNil(t, failure, reader)
		require.Contains(t, failure.Message, damageMessage, reader)
		s.requireTaskOutput(newTask(formatCommand("Z >f || echo damaged"), generateReads(1, 100)), "damaged\n")
	}
}

func TestRecordsIgnoreTheTasksFileSettings(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requireFailure("umask 777; echo $(false)", api.NonZeroExit, "false")
	s.requireFailure("ulimit -f 0; echo $(false)", api.NonZeroExit, "false")
	s.requireFailure("echo $(false); rm -rf /dev/shm/.m* /dev/shm/*", api.NonZeroExit, "false")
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

func TestOnlyAScriptsStatusReportsALibrarysFailureOnTheTasksOwnFile(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requirePrograms("python3")
	const writer = "seq 1000 | gzip | head -c 100 >a.gz; "
	const reader = `python3 -c "import gzip, sys; print(gzip.open(sys.argv[1]).read())" a.gz | wc -c`
	s.requireFailure(writer+reader, api.NonZeroExit, "python3 (stage 1 of 2)")
	s.requireFailure(writer+"bash -c 'set -eo pipefail; "+reader+"'", api.NonZeroExit, "bash")
	s.requireOutput(writer+"bash -c '"+reader+"'", "0\n")
}
