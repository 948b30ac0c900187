package sandbox

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

func TestInputIsSeekableAndReadOnly(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s := f.newSandbox(Spec{})
	small, large := generateReads(1, 100), generateReads(2, 30_000)
	blob := f.writeBlob(large)
	for _, input := range []File{{Data: small}, {Data: large}, {Path: blob}, {Data: small}} {
		input.Name = "reads.txt"
		data := input.Data
		if input.Path != "" {
			data = large
		}
		run := func(command, expected string) { s.requireTaskOutput(Task{Command: command, Input: &input}, expected) }
		run(`cat - "$MOBULA_INPUT_FILE" /dev/stdin`, strings.Repeat(string(data), 3))
		run(`dd bs=61 skip=7 count=1 status=none`, string(data[7*61:8*61]))
		run(`stat -c '%n %F %s' "$MOBULA_INPUT_FILE"`, "/input/reads.txt regular file "+formatLine(len(data)))
		run(`for f in "$MOBULA_INPUT_FILE" /proc/self/fd/0; do
			if chmod 666 $f || echo x >>$f || truncate -s0 $f || touch $f || ln -L $f link; then echo changed $f; fi
		done; if rm -f "$MOBULA_INPUT_FILE" || touch /input/new; then echo changed; fi; ls /input/`, "reads.txt\n")
	}
	info, err := os.Stat(blob)
	require.NoError(t, err)
	stat := info.Sys().(*syscall.Stat_t)
	require.EqualValues(t, 1, stat.Nlink)
	require.Zero(t, info.Mode()&0o007)
	// The task reads the file itself and no copy, so it sees a write that follows its start.
	reader, writer := io.Pipe()
	go func() {
		_, err := io.WriteString(writer, "stdin ")
		writer.CloseWithError(errors.Join(err, os.WriteFile(blob, bytes.ToLower(large), 0)))
	}()
	s.requireTaskOutput(Task{Command: `cat - "$MOBULA_INPUT_FILE"`, Input: &File{Name: "a", Path: blob}, Stdin: reader}, "stdin "+strings.ToLower(string(large)))

	_, err = s.RunTask(t.Context(), Task{Command: "cat", Input: &File{Name: "a", Path: blob + ".missing"}})
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestKeysAreData(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	long := strings.Repeat("n", 1000) + ".bam"
	for name, expected := range map[string]string{
		"$(echo x); `ls` *": "$(echo x); `ls` *", "\xff\n'\"": "\xff\n'\"", "-rf": "-rf",
		"": "_", "..": "_..", "a\x00b": "a\uFFFDb", "../x": ".._x", long: long[len(long)-251:],
	} {
		task := Task{
			Command:  `printf '%s|' "$MOBULA_INPUT_FILE" "$MOBULA_INPUT" $MOBULA_JOB_ID; cat - "$MOBULA_INPUT_FILE.bai"`,
			Input:    &File{Name: name, Data: []byte("data ")},
			Sidecars: []File{{Name: name + ".bai", Data: []byte("index")}},
			InputURL: "s3://runs/" + name,
		}
		s.requireTaskOutput(task, "/input/"+expected+"|"+replaceNUL(task.InputURL)+"|job-1|data index")
	}
	_, failure := s.runTask(Task{Command: "cat", Input: &File{Name: "a"}, Sidecars: []File{{Name: "a"}}})
	require.Contains(t, failure.Message, `base name "a"`)
}

func TestInputAndSidecarHaveTheirOwnTimes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s := f.newSandbox(Spec{})
	const command = `cd /input; stat -c %.3Y a.bam a.bam.bai; cat a.bam a.bam.bai`
	for _, input := range []File{{Data: []byte("data")}, {Path: f.writeBlob([]byte("data"))}} {
		for _, index := range []File{{Data: []byte("index")}, {Path: f.writeBlob([]byte("index"))}} {
			input.Name, input.ModifiedUnixMs = "a.bam", 1_700_000_002_250
			index.Name, index.ModifiedUnixMs = "a.bam.bai", 1_700_000_001_500
			const expected = "1700000002.250\n1700000001.500\ndataindex"
			s.requireTaskOutput(Task{Command: command, Input: &input, Sidecars: []File{index}}, expected)
			s.requireTaskOutput(Task{Command: command, InputTree: []File{input, index}}, expected)
		}
	}
}

func TestSingleInputHasItsOwnTime(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s, w := f.newSandbox(Spec{}), f.newWorker(Spec{})
	const command, code = `date -r "$MOBULA_INPUT_FILE" +%s`, `output = "%d\n" % os.stat(task["input_file"]).st_mtime`
	for index, input := range []File{{Data: []byte("a")}, {Path: f.writeBlob([]byte("b"))}, {Data: []byte("c")}} {
		input.Name, input.ModifiedUnixMs = "a.txt", 1000*int64(index+1)
		s.requireTaskOutput(Task{Command: command, Input: &input}, formatLine(index+1))
		require.Equal(t, formatLine(index+1), string(w.runAlone(code, input).Stdout))
	}
	inputs := []BatchInput{{Name: "a.txt", URL: "s3://b/" + code, Data: []byte("d"), ModifiedUnixMs: 7000}}
	for box, command := range map[*Sandbox]string{s.Sandbox: command, w.Sandbox: workerCommand} {
		var results []BatchResult
		for len(results) == 0 { // A busy machine may void a batch.
			var err error
			results, _, err = box.RunBatch(t.Context(), command, inputs)
			require.NoError(t, err)
		}
		require.Equal(t, "7\n", string(results[0].Stdout))
	}
}

func TestTaskEndsWithItsLastProcess(t *testing.T) {
	runInBothModes(t, func(f *fixture) {
		s := f.newSandbox(Spec{})
		stdout, failure := s.runTask(newTask("head -c 50000000 /dev/zero > >(gzip -1 | { sleep 0.3; zcat; })", nil))
		require.Nil(f, failure)
		require.Equal(f, 50_000_000, len(stdout))
		s.requireOutput("sh -c '(sleep 0.1; echo late) &'", "late\n")
		s.requireOutput("setsid -f sh -c 'sleep 0.1; touch late' >/dev/null 2>&1", "")
		s.requireOutput("ls -A; set -- /proc/[0-9]*; echo $#", "2\n")
	})
}

func TestLocaleAndLargeIntegers(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	s.requireTaskOutput(newTask("sort", []byte("b\nB\na\n_\nA\n")), "A\nB\n_\na\nb\n")
	s.requirePrograms("gawk")
	s.requireTaskOutput(newTask(`awk '{n += $1} END {print n; printf "%d\n", n}'`, []byte("3000000000\n1\n")), "3000000001\n3000000001\n")
}

func TestStderrKeepsItsEnd(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	failure := s.requireFailure("seq 300000 >&2; echo last >/dev/stderr; exit 2", api.NonZeroExit, "status 2")
	require.Len(t, failure.Stderr, stderrTailBytes)
	require.True(t, strings.HasSuffix(failure.Stderr, "299999\n300000\nlast\n"))
	require.Empty(t, s.requireFailure("false", api.NonZeroExit, "").Stderr)
}

func TestOutputOfEverySizeIsWhole(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	reads := generateReads(3, 20_000)
	for _, size := range []int{0, 1, maxInlineOutputBytes - 1, maxInlineOutputBytes, maxInlineOutputBytes + 1, initialFrameBytes, maxInlineBytes, len(reads)} {
		s.requireTaskOutput(newTask("cat", reads[:size]), string(reads[:size]))
		s.requireTaskOutput(Task{Command: "cat /dev/stdin", Stdin: bytes.NewReader(reads[:size])}, string(reads[:size]))
	}
	s.requireTaskOutput(Task{Command: "head -c 5", Stdin: bytes.NewReader(reads)}, string(reads[:5]))
	s.requireTaskOutput(Task{Command: `echo "${MOBULA_INPUT_FILE-unset}"; cat`}, "unset\n")
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func TestSystemErrorsAreNotFailures(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	injected := errors.New("injected")
	requireError := func(ctx context.Context, s testSandbox, task Task, expected error) {
		failure, err := s.RunTask(ctx, task)
		require.ErrorIs(t, err, expected)
		require.Nil(t, failure)
	}
	stdin := io.MultiReader(bytes.NewReader(generateReads(1, 10)), iotest.ErrReader(injected))
	requireError(t.Context(), f.newSandbox(Spec{}), Task{Command: "wc -l", Stdin: stdin}, injected)
	requireError(t.Context(), f.newSandbox(Spec{}), Task{Command: "yes", Stdout: writerFunc(func([]byte) (int, error) { return 0, injected })}, injected)

	// These tasks end only if their first line is streamed.
	const command = "echo started; sleep 1000"
	ctx, cancel := context.WithCancel(t.Context())
	requireError(ctx, f.newSandbox(Spec{}), Task{Command: command, Stdout: writerFunc(func(data []byte) (int, error) {
		cancel()
		return len(data), nil
	})}, context.Canceled)
	s := f.newSandbox(Spec{})
	requireError(t.Context(), s, Task{Command: command, Stdout: writerFunc(func(data []byte) (int, error) {
		go s.Close()
		return len(data), nil
	})}, errClosed)
}

func TestAssetsAreReadOnlyAndExecutable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	script := []byte("#!/bin/sh\necho ran\n")
	for _, init := range []string{"", "./linked"} {
		s := f.newSandbox(Spec{Init: init, Assets: []File{{Name: "written", Data: script}, {Name: "linked", Path: f.writeBlob(script)}}})
		for range 2 {
			s.requireOutput("ls -A; ./written; ./linked; touch new", "linked\nwritten\nran\nran\n")
			s.requireOutput(`for f in linked written; do if chmod 777 $f || echo >>$f || rm -f $f || mv $f x; then echo changed; fi; done`, "")
		}
	}
}

func TestInitFilesAreRestoredForEachTask(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s := f.newSandbox(Spec{
		Assets: []File{{Name: "reference.gz", Data: compressBytes([]byte("ACGT\n"))}},
		Init:   "mkdir index; zcat reference.gz >index/reference; echo once >>count; touch /tmp/dropped; echo ignored",
	})
	for _, command := range []string{"true", "touch new", "echo N >>index/reference", "rm -r index count", "touch index/new; chmod 0 index .", "mv index other"} {
		s.requireOutput(command, "")
		s.requireOutput("find . /tmp -type f | sort; cat index/reference count", "./count\n./index/reference\n./reference.gz\nACGT\nonce\n")
	}
	s = f.newSandbox(Spec{Init: "echo broken >&2; exit 9"})
	for range 2 {
		failure := s.requireFailure("true", api.NonZeroExit, "init command")
		require.Equal(t, 9, failure.ExitCode)
		require.Equal(t, "broken\n", failure.Stderr)
	}
}

func TestHiddenToolDirectoryIsRefused(t *testing.T) {
	t.Parallel()
	for _, directory := range []string{"/work", "/work/lab/tools/", "/opt/../input/tools", "/output/tools", "/opt/tools:1"} {
		_, err := NewManager(Config{Directory: t.TempDir(), ToolDirectories: []string{directory}})
		require.ErrorContains(t, err, "tasks cannot use the tool directory", directory)
	}
	require.NoError(t, checkToolDirectories([]string{"/workspace/tools", "/opt/work"}))
}

func TestToolThatTasksCannotExecuteIsRefused(t *testing.T) {
	t.Parallel()
	root, err := os.MkdirTemp("/tmp", "mobula-tools")
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(root) })
	require.NoError(t, errors.Join(os.Chmod(root, 0o755), createDirectories(root, "view/bin"), createDirectories(root, "store"),
		os.WriteFile(root+"/store/tool", []byte("#!/bin/sh\necho tool\n"), 0o755), os.Symlink(root+"/store/tool", root+"/view/bin/only_here")))
	// Without a system program of its name, a call fails explicitly.
	newFixture(t, Config{ToolDirectories: []string{root + "/view"}}).newSandbox(Spec{}).requireFailure("only_here", api.NonZeroExit, "status 127")

	require.NoError(t, os.Symlink(root+"/store/tool", root+"/view/bin/wc"))
	_, err = NewManager(Config{Directory: t.TempDir(), ToolDirectories: []string{root + "/view"}})
	require.ErrorIs(t, err, errUnusableTools)
	require.ErrorContains(t, err, "bin/wc")
	newFixture(t, Config{ToolDirectories: []string{root + "/view", root + "/store"}}).newSandbox(Spec{}).requireOutput("wc", "tool\n")
}

func TestToolWithoutItsInterpreterIsRefused(t *testing.T) {
	t.Parallel()
	root, err := os.MkdirTemp("/tmp", "") // A short path fits in place of a binary's loader.
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(root) })
	binary, err := os.ReadFile("/bin/echo")
	require.NoError(t, err)
	loader := regexp.MustCompile(`/lib[\w/-]*/ld-[\w.-]+\x00`).Find(binary)
	require.Greater(t, len(loader), len(root+"/lib/ld"))
	require.NoError(t, errors.Join(os.Chmod(root, 0o755), createDirectories(root, "lib"), os.Symlink("/bin/sh", root+"/lib/sh"), os.Symlink(string(loader[:len(loader)-1]), root+"/lib/ld")))
	copy(loader, root+"/lib/ld\x00")
	createTool := func(name, content string) string {
		directory := root + "/" + name
		syscall.ForkLock.RLock() // A child with a copy of the descriptor would cause ETXTBSY.
		defer syscall.ForkLock.RUnlock()
		require.NoError(t, errors.Join(createDirectories(root, name+"/bin"), os.WriteFile(directory+"/bin/wc", []byte(content), 0o755),
			os.WriteFile(directory+"/wrapper", []byte("#!"+root+"/lib/sh\necho tool\n"), 0o755)))
		return directory
	}
	for name, content := range map[string]string{
		"script": "#!" + root + "/lib/sh\necho tool\n", "option": "#! " + root + "/lib/sh\t-e\necho tool\n", "nested": "#!" + root + "/nested/wrapper\n", "binary": string(binary),
	} {
		directory := createTool(name, content)
		_, err = NewManager(Config{Directory: t.TempDir(), ToolDirectories: []string{directory}})
		require.ErrorIs(t, err, errUnusableTools, name)
		require.ErrorContains(t, err, root+"/lib/", name)
		newFixture(t, Config{ToolDirectories: []string{directory, root + "/lib"}}).newSandbox(Spec{}).requireOutput("env wc tool", "tool\n")
	}
	// These cannot run on the node either, and must not stop its other tools.
	for name, content := range map[string]string{"stale": "#!" + root + "/absent\n", "cycle": "#!" + root + "/cycle/bin/wc\n"} {
		newFixture(t, Config{ToolDirectories: []string{createTool(name, content)}}).newSandbox(Spec{}).requireFailure("wc", api.NonZeroExit, "status 12")
	}
}

func TestUpgradedToolIsCheckedAgain(t *testing.T) {
	t.Parallel()
	root, err := os.MkdirTemp("/tmp", "mobula-tools")
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(root) })
	require.NoError(t, errors.Join(os.Chmod(root, 0o755), os.Symlink("/bin/sh", root+"/sh")))
	installVersion := func(version, interpreter string) {
		syscall.ForkLock.RLock() // A child with a copy of the descriptor would cause ETXTBSY.
		defer syscall.ForkLock.RUnlock()
		require.NoError(t, errors.Join(createDirectories(root, version+"/bin"), os.WriteFile(root+"/"+version+"/bin/wc", []byte("#!"+interpreter+"\necho "+version+"\n"), 0o755),
			os.Symlink(version, root+"/next"), os.Rename(root+"/next", root+"/current")))
	}
	installVersion("v1", "/bin/sh")
	f := newFixture(t, Config{ToolDirectories: []string{root + "/current"}, SpareCount: 2})
	f.newSandbox(Spec{}).requireOutput("env wc", "v1\n")
	installVersion("v2", root+"/sh")
	for range 2 {
		_, err = f.manager.NewSandbox(t.Context(), Spec{Limits: defaultLimits})
		require.ErrorIs(t, err, errUnusableTools)
	}
	installVersion("v3", "/bin/sh")
	f.newSandbox(Spec{}).requireOutput("env wc", "v3\n")
	installVersion("v3", root+"/sh") // It rewrites the program in place, which changes no directory.
	_, err = f.manager.NewSandbox(t.Context(), Spec{Limits: defaultLimits})
	require.ErrorIs(t, err, errUnusableTools)
}

func TestToolDirectoriesLeadPath(t *testing.T) {
	t.Parallel()
	tools, err := os.MkdirTemp("/tmp", "mobula-tools")
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(tools) })
	require.NoError(t, errors.Join(
		os.Chmod(tools, 0o755), os.Mkdir(tools+"/bin", 0o755), os.Mkdir(tools+"/keys", 0o755),
		os.WriteFile(tools+"/bin/wc", []byte("#!/bin/sh\necho tool\n"), 0o755),
		os.WriteFile(tools+"/keys/node.key", []byte("secret"), 0o644), os.WriteFile(tools+"/node.toml", []byte("secret"), 0o644)))
	s := newFixture(t, Config{ToolDirectories: []string{tools}, PrivatePaths: []string{tools + "/keys", tools + "/node.toml"}}).newSandbox(Spec{})
	s.requireOutput("wc", "tool\n")
	s.requireOutput("touch /tmp/file; ! touch "+filepath.Join(tools, "new"), "")
	s.requireOutput("cat "+tools+"/keys/node.key "+tools+"/node.toml || wc", "tool\n")
}

func TestFailureOutlivesTheNextTask(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	failure := s.requireFailure("echo message >&2; exit 3", api.NonZeroExit, "status 3")
	s.requireOutput("printf %0200d 0", strings.Repeat("0", 200))
	require.Equal(t, &api.TaskError{Code: api.NonZeroExit, ExitCode: 3, Message: "command exited with status 3", Stderr: "message\n"}, failure)
}

func TestShellSendsSignalsAfterInit(t *testing.T) {
	t.Parallel()
	streams, err := NewShell(`trap 'exit 0' USR1; test -e file && kill -USR1 $$; exit 1`, "")
	require.NoError(t, err)
	defer streams.Close()
	s := newFixture(t, Config{}).newSandbox(Spec{Init: "sh -c 'touch file'"})
	failure, err := s.RunTask(t.Context(), Task{Shell: streams})
	require.NoError(t, err)
	require.Nil(t, failure)
}

func TestShellIsTheFirstTaskOfItsSandbox(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	for command, expectedStatus := range map[string]int{"true": 0, "exit 141": 141} {
		streams, err := NewShell(command, "")
		require.NoError(t, err)
		defer streams.Close()
		failure, err := f.newSandbox(Spec{}).RunTask(t.Context(), Task{Shell: streams})
		require.NoError(t, err, command)
		if require.Equal(t, expectedStatus == 0, failure == nil, command); failure != nil {
			require.Equal(t, expectedStatus, failure.ExitCode)
		}
	}
}
