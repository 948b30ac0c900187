package sandbox

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
)

func TestInitRunsOnceForAllSandboxesOfAJob(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	spec := Spec{
		Limits: defaultLimits, JobFiles: f.manager.NewJobFiles(), Init: "cat reference/a/b /proc/sys/kernel/random/uuid >unpacked",
		Assets: []File{{Name: "reference/a/b", Path: f.writeBlob([]byte("ACGT"))}, {Name: "reference/c", Data: []byte("c")}},
	}
	sandboxes := make([]*Sandbox, 4)
	var group errgroup.Group
	for index := range sandboxes {
		group.Go(func() (err error) {
			sandboxes[index], err = f.manager.NewSandbox(t.Context(), spec)
			return err
		})
	}
	require.NoError(t, group.Wait())
	expected, _ := testSandbox{f, sandboxes[0]}.runTask(newTask("cat unpacked", nil))
	require.Regexp(t, "^ACGT.{36}\n$", expected)
	spec.JobFiles.Release()
	for _, box := range sandboxes {
		s := testSandbox{f, box}
		s.requireOutput("cat unpacked; echo changed >unpacked", expected)
		s.requireOutput("touch reference/new || rm -rf reference || find reference -type f | sort", "reference/a/b\nreference/c\n")
		s.Close()
	}
	entries, err := os.ReadDir(filepath.Join(f.manager.config.Directory, sharedDirectory))
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestInterruptedInitStartsAgainFromNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	spec := Spec{Limits: defaultLimits, JobFiles: f.manager.NewJobFiles(), Init: "touch partial; sleep 1000"}
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		for ctx.Err() == nil && !isPresent(filepath.Join(spec.JobFiles.getDirectory(), initDirectory, "partial")) {
			time.Sleep(10 * time.Millisecond)
		}
	}()
	_, err := f.manager.NewSandbox(ctx, spec)
	require.ErrorIs(t, err, context.Canceled)
	spec.Init = "touch complete"
	f.newSandbox(spec).requireOutput("ls", "complete\n")
}

func isPresent(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func TestOutputFilesAreCollected(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s := f.newSandbox(Spec{Init: "touch from-init", Limits: Limits{DiskBytes: 4 << 20}})
	runTask := func(command string) (report Report, contents map[string]string, failure *api.TaskError) {
		_, failure = s.runTask(Task{Command: command, Report: &report, FileDirectory: f.directory})
		return report, s.readFiles(report), failure
	}
	report, contents, failure := runTask(`cd "$MOBULA_OUTPUT_DIR"; mkdir -p a/b empty; echo 1 >a/b/c; ln a/b/c d; : >.e; chmod 0 d a/b a .`)
	require.Nil(t, failure)
	require.Equal(t, map[string]string{"a/b/c": "1\n", "d": "1\n", ".e": ""}, contents)
	require.False(t, report.LeftWorkFiles)

	for command, code := range map[string]api.TaskErrorCode{"touch /output/a; false": api.NonZeroExit, "head -c 5M /dev/zero >/output/a": api.DiskLimitExceeded} {
		_, contents, failure = runTask(command)
		require.Equal(t, code, failure.Code)
		require.Empty(t, contents)
	}
	report, contents, _ = runTask("touch a")
	require.Empty(t, contents)
	require.True(t, report.LeftWorkFiles)
}

func TestInputTree(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s := f.newSandbox(Spec{})
	task := Task{Command: `cd "$MOBULA_INPUT_DIR"; touch new || grep -r . | sort`, InputTree: []File{{Name: "a/b", Data: []byte("1")}, {Name: "c", Path: f.writeBlob([]byte("2"))}}}
	s.requireTaskOutput(task, "a/b:1\nc:2\n")
	for _, name := range []string{"a", "c", "c/d"} {
		_, failure := s.runTask(Task{Command: "true", InputTree: append(task.InputTree, File{Name: name})})
		require.Equal(t, api.OutputConflict, failure.Code, name)
	}
	s.requireTaskOutput(Task{Command: `ls -A "$MOBULA_INPUT_DIR"`, InputTree: []File{}}, "")
}

func TestEnvironmentOverridesDefaults(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s := f.newSandbox(Spec{
		Environment: []string{"LC_ALL=POSIX", "SAMPLE=a=$b\n", "PATH=/work/bin:/usr/bin:/bin"},
		Assets:      []File{{Name: "bin/tool", Data: []byte("#!/bin/sh\necho tool\n")}},
	})
	for _, command := range []string{"printenv LC_ALL SAMPLE", forceBash("printenv LC_ALL SAMPLE")} {
		s.requireOutput(command, "POSIX\na=$b\n\n")
	}
	s.requireOutput("tool", "tool\n")
	f.newSandbox(Spec{Environment: []string{"BASH_ENV=/work/setup"}, Assets: []File{{Name: "setup", Data: []byte("export A=1")}}}).requireOutput("printenv A", "1\n")
}

func TestJavaSizesItsHeapByTheLimit(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{Limits: Limits{MemoryBytes: 512 << 20}})
	s.requirePrograms("java")
	var stderr bytes.Buffer
	s.requireTaskOutput(Task{Command: `java -XX:+PrintFlagsFinal --version | awk '$2 == "MaxHeapSize" {print $4}'`, Stderr: &stderr}, formatLine(256<<20))
	require.Empty(t, stderr.String())
}

func TestPeakMemory(t *testing.T) {
	runInBothModes(t, func(f *fixture) {
		s := f.newSandbox(Spec{})
		s.requirePrograms("perl")
		var report Report
		s.requireTaskOutput(Task{Command: `true; perl -e '$data = "x"; $data x= 100e6'`, Report: &report}, "")
		require.InDelta(f, 130e6, report.PeakMemoryBytes, 30e6)
		s.requireTaskOutput(Task{Command: "true", Report: &report}, "")
		require.InDelta(f, 40e6, report.PeakMemoryBytes, 40e6-1)
	})
}

func TestLogOfRunningTask(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	stdin, release, err := os.Pipe()
	require.NoError(t, err)
	defer stdin.Close()
	go func() {
		defer release.Close()
		for t.Context().Err() == nil {
			if data, size := s.ReadLog(); size == 1_000_004 && strings.HasSuffix(string(data), "\x00end\n") {
				return
			}
			time.Sleep(10 * time.Millisecond)
		}
	}()
	var report Report
	s.requireTaskOutput(Task{Command: "head -c 1000000 /dev/zero >&2; echo end >&2; cat", Stdin: stdin, Report: &report}, "")
	require.EqualValues(t, 1_000_004, report.StderrSize)
	data, _ := s.ReadLog()
	require.Empty(t, data)
}
