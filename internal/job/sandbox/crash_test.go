package sandbox

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

// crashAssets have a program that dies of the signal in its argument if its input starts with "crash", and a script that hides that.
var crashAssets = []File{
	{Name: "crash", Data: []byte("#!/usr/bin/perl\n$SIG{FPE} = 'DEFAULT'; $_ = <STDIN>; kill $ARGV[0] // 'SEGV', $$ if /^crash/; print \"a\\n\";\n")},
	{Name: "hide.sh", Data: []byte("#!/bin/bash\n./crash \"$@\" | wc -l\n")},
}

func TestCrashFailsTheTaskAtAnyDepth(t *testing.T) {
	runInBothModes(t, func(f *fixture) {
		s := f.newSandbox(Spec{Assets: crashAssets})
		for _, command := range []string{
			"./hide.sh", "./hide.sh BUS", "./hide.sh ABRT", "./hide.sh ILL", "./hide.sh FPE", "cat | sh hide.sh | cat", forceBash("./hide.sh"),
			"bash -c 'bash hide.sh; true'", "source ./hide.sh", "eval './crash | wc -l'", "trap './crash | wc -l' EXIT", "echo $(./hide.sh)",
			`awk 'BEGIN {while (("./crash" | getline) > 0) n++; print n + 0}'`, `perl -e 'print $$ != 0 ? "1\n" : "" if system("./crash >f") || 1'`,
			"exec 3<&0; sh -c '(while kill -0 $$; do :; done; setsid ./hide.sh <&3) 2>/dev/null &'", "exec 3<&0; ./hide.sh <&3 & kill -0 $$",
			// A test of another stage, of a status that hides the crash, or of a grep's answer does not count.
			"./hide.sh; sh -c 'exit 2' || true", "./hide.sh || exit 1", "./hide.sh | { cat; false; } || true", "./hide.sh; set +e; sh -c :",
			"if sh -c './crash | grep -q X'; then :; else echo 1; fi", "set +e; sh -c :; set -e; ./hide.sh", "(set +e; sh -c :); ./hide.sh",
			"f() { local -; set +e; sh -c :; }; f; ./hide.sh; f", "./hide.sh; cd absent || true", "{ ./hide.sh; sh -c 'exit 2'; } || true",
			// Nor does that of a stage which has started no process.
			"./hide.sh; $HOOK || true", "./hide.sh; eval : || true", "./hide.sh; . /dev/null || :", "eval 'f() { :; }'; ./hide.sh; f || true",
			"shopt -s lastpipe; ./hide.sh >f | $HOOK || true; cat f", "shopt -s expand_aliases\nalias hook=:\n./hide.sh; hook || true",
			"f() { ./hide.sh; $HOOK || true; }; export -f f; bash -c f", "./hide.sh XFSZ", "./hide.sh XCPU",
		} {
			for range 3 { // Later runs may take a fast path.
				s.requireTaskOutput(newTask(command, []byte("line\n")), "1\n")
			}
			_, failure := s.runTask(newTask(command, []byte("crash\n")))
			require.NotNil(f, failure, command)
			require.Equal(f, api.NonZeroExit, failure.Code, command)
			require.Contains(f, failure.Message, "crash crashed (signal: ", command)
		}
	})
}

func TestTestedCrashPasses(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{Assets: crashAssets})
	for _, command := range []string{
		"./crash || echo 0", "if ! x=$(./crash); then echo 0; fi", "cat | timeout 100 ./crash || echo 0", "f() { ./crash; }; f || echo 0", "(./crash) || echo 0",
		"sh -c './crash || exit 1' || echo 0", "bash -o pipefail hide.sh >f || echo 0", "./hide.sh || true", "x=$(./hide.sh) || :; echo $x", "C=./crash; $C || echo 0",
		"set +e; ./hide.sh", "set +e; ./crash | wc -l; set -e", "set +e; source ./hide.sh", "set +e; echo $(./hide.sh)", "set +e; ./hide.sh <&0 & kill -0 $$",
		"./crash <&0 & kill -0 $$; wait $! || echo 0", "./crash <&0 & kill -0 $$; set +e; wait; echo 0", "f() { ./crash || echo 0; }; export -f f; bash -c f",
		"eval ./crash || echo 0", "eval 'f() { ./hide.sh; }'; f || true", "shopt -s lastpipe; cat | ./crash || echo 0",
		// Other signals are the script's own matter.
		"./hide.sh TERM", "./hide.sh KILL",
	} {
		for range 3 {
			s.requireTaskOutput(newTask(command, []byte("crash\n")), "0\n")
		}
	}
}

func TestCrashOfAPersistentProgramFailsAnInterpretedScript(t *testing.T) {
	t.Parallel()
	const command = `bash -c 'perl -e "CORE::dump() if <> =~ /crash/; print qq(a\n)" | wc -l'`
	s := newFixture(t, Config{}).newSandbox(Spec{})
	intact := BatchInput{Name: "a", Data: []byte("line\n")}
	for range 4 {
		s.requireTaskOutput(newTask(command, intact.Data), "1\n")
	}
	results, isDeclined, err := s.RunBatch(t.Context(), command, []BatchInput{{Name: "b", Data: []byte("crash\n")}, intact})
	require.NoError(t, err)
	require.True(t, isDeclined)
	require.Empty(t, results)
	_, failure := s.runTask(newTask(command, []byte("crash\n")))
	require.NotNil(t, failure)
	require.Contains(t, failure.Message, "perl crashed (signal: aborted)")
}

func TestFileSizeAloneExceedsNoLimit(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{Limits: Limits{DiskBytes: 1 << 20}})
	s.requireOutput("sh -c 'truncate -s 1G f /dev/shm/f; echo a | tee -a f >>/dev/shm/f; stat -c %s f /dev/shm/f'", "1073741826\n1073741826\n")
}

func TestLaunchedGrepPassesInAPlainPipeline(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	for range 4 {
		s.requireOutput("timeout 100 grep X | env A=1 grep -c X", "0\n")
	}
	s.requireFailure("timeout 100 cat grep | grep X", api.NonZeroExit, "timeout (stage 1 of 2)")
}

func TestCrashFailsInit(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{Assets: crashAssets, Init: "echo crash | ./hide.sh >count"})
	_, failure := s.runTask(newTask("cat count", nil))
	require.NotNil(t, failure)
	require.Contains(t, failure.Message, "crash crashed")
}

func TestThreadsAreTraced(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{Assets: crashAssets})
	s.requirePrograms("python3")
	formatCommand := func(action string) string {
		return `sh -c 'python3 -c "import os, threading; t = threading.Thread(target=lambda: ` + action + `); t.start(); t.join()" | cat'`
	}
	s.requireFailure(formatCommand("os.abort()"), api.NonZeroExit, "python3 crashed (signal: aborted)")
	s.requireFailure("echo crash | "+formatCommand(`os.system(\"./hide.sh\")`), api.NonZeroExit, "crash crashed")
	s.requireFailure("echo crash | "+formatCommand(`os.execv(\"hide.sh\", [\"hide.sh\"])`), api.NonZeroExit, "crash crashed")
	s.requireOutput("echo crash | "+formatCommand(`os.system(\"./hide.sh\")`)+" || true", "0\n")
}

func TestTracingKeepsSignalsAndStops(t *testing.T) {
	runInBothModes(t, func(f *fixture) {
		s := f.newSandbox(Spec{})
		s.requireOutput(`perl -e '$SIG{SEGV} = sub { print "handled\n" }; kill SEGV => $$; print "end\n"'`, "handled\nend\n")
		// The parent sees the stop, and the child prints nothing before SIGCONT.
		s.requireOutput(`perl -MPOSIX -e '$| = 1; $p = fork or do { kill STOP => $$; print "continued\n"; exit 0 };`+
			`waitpid $p, WUNTRACED; select undef, undef, undef, 0.05; print "stopped\n"; kill CONT => $p; waitpid $p, 0'`, "stopped\ncontinued\n")
		s.requireOutput("seq 300 | xargs -P8 -n1 sh -c 'sleep 100 & kill -9 $!; echo' | wc -l", "300\n")
	})
}
