package sandbox

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mobula-store/mobula/internal/testenv"
)

// These tests show that an output depends neither on the input's size nor on earlier tasks.

func TestInputDirectoryIsNoLink(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	for range 2 {
		outcome := s.requireSameAsNewProcesses(`find /input -type f; realpath "$MOBULA_INPUT_FILE"`, "a", []byte("data"))
		require.Equal(t, "/input/a\n/input/a\n", outcome.stdout)
	}
}

func TestInputVariableIsEmptyWithoutAnInput(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	for range 2 {
		s.requireTaskOutput(Task{Command: `set -u; echo "<$MOBULA_INPUT${MOBULA_INPUT-unset}>"`, Input: &File{Name: "a", Data: []byte("a")}}, "<>\n")
	}
}

func TestSandboxesHaveDifferentProcessIDs(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("/proc/sys/kernel/ns_last_pid"); err != nil {
		t.Skip("the kernel lacks CONFIG_CHECKPOINT_RESTORE")
	}
	f := newFixture(t, Config{})
	ranges := map[int]bool{}
	for range 6 {
		stdout, _ := f.newSandbox(Spec{}).runTask(newTask("printf $$", nil))
		pid, err := strconv.Atoi(stdout)
		require.NoError(t, err)
		ranges[pid/100] = true
	}
	require.Greater(t, len(ranges), 2)
}

func TestDirectoryAttributesEndWithTheTask(t *testing.T) {
	t.Parallel()
	const command = `python3 -c 'import os
for path in "/work", "/tmp", "/output", "/dev/shm":
    print(*[name for name in os.listxattr(path) if name.startswith("user.")], end="")
    try: os.setxattr(path, "user.task", b"earlier")
    except OSError: pass  # The file system has no attributes.
'`
	f := newFixture(t, Config{})
	for _, spec := range []Spec{{}, {Init: "touch file"}} {
		s := f.newSandbox(spec)
		s.requirePrograms("python3")
		for _, suffix := range []string{"", "; echo >file", ""} {
			s.requireOutput(command+suffix, "")
		}
	}
}

func TestInterpreterRefusesWhatItCannotReproduce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	input := compressBytes(generateReads(1, 1500))
	for _, command := range []string{
		`header=$(zcat | head -1); echo "$header $(wc -c)"`,
		`bash -c 'printenv SHLVL'`,
		"x=$(cat <<E\na\nE\n); echo $x",
		`{ echo a; true; } | head -1`,
	} {
		s := f.newSandbox(Spec{})
		require.False(t, s.compareInterpreterWithBash(command, input), command)
		s.Close()
	}
	// Only bash finds these syntax errors.
	for _, text := range []string{"echo >2>3", "for ((;;)) do :; done; else", "[[ -f ]] ]]"} {
		f.newSandbox(Spec{}).compareInterpreterWithBash("bash -c 'echo a; exit; "+text+"' 2>/dev/null || true", input)
	}
}

func TestInterpreterLeavesNoMemoryToTheNextTask(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{DisableCgroups: true}).newSandbox(Spec{keepsPriority: true})
	measureRunner := func() int64 {
		stdout, _ := s.runTask(Task{Command: "cat /proc/1/status"})
		return parseField([]byte(stdout), "\nRssAnon:") << 10
	}
	baseline := measureRunner()
	input := compressBytes(bytes.Repeat(generateReads(1, 15), 1000))
	require.False(t, s.startsBash(`for n in 1 2 3 4 5 6; do zcat <"$MOBULA_INPUT_FILE" | { wc -l; }; done`, input))
	t.Log(measureRunner() - baseline)
	require.Less(t, measureRunner()-baseline, int64(5<<20), "the heap may keep fastpath.maxIdleHeapBytes")
}

func TestInterpreterKeepsTheShellLevel(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{keepsPriority: true, Assets: []File{
		{Name: "level.awk", Data: []byte(`BEGIN {print ENVIRON["SHLVL"]}`)},
		{Name: "piped.sh", Data: []byte("#!/bin/bash\nawk -f level.awk | cat\nawk -f level.awk\n")},
		{Name: "subshell.sh", Data: []byte("#!/bin/bash\ntrue | (awk -f level.awk)\n")},
		{Name: "function.sh", Data: []byte("#!/bin/bash\nf() { awk -f level.awk; }\necho $(f)\n")},
	}})
	for _, command := range []string{
		"bash -c 'awk -f level.awk'", "x=$(awk -f level.awk); echo $x", "x=$(./piped.sh); echo $x", "bash -c ./piped.sh", "./piped.sh", "./subshell.sh", "./function.sh",
		"bash -c 'cat <(awk -f level.awk); :'", "awk -f level.awk; x=$(true | awk -f level.awk); echo $x", `x=$(awk 'BEGIN {print ENVIRON["SH" "LVL"]}'); echo $x`,
	} {
		s.compareInterpreterWithBash(command, []byte("a\n"))
	}
}

// findCtimeChange returns an error if a task sees the ctime of its files change while another task links them.
func findCtimeChange(f *fixture) error {
	path := f.writeBlob([]byte("a"))
	file := File{Name: "shared", Path: path}
	s, other := f.newSandbox(Spec{Assets: []File{{Name: "d/asset", Path: path}}}), f.newSandbox(Spec{})
	readCtime := func() unix.Timespec {
		var stat unix.Stat_t
		require.NoError(f, unix.Stat(path, &stat))
		return stat.Ctim
	}
	for _, task := range []Task{{Input: &file}, {Input: &file, Sidecars: []File{{Name: "index", Path: path}}}, {InputTree: []File{file}}} {
		reader, writer := io.Pipe()
		var stdout strings.Builder
		task.Command, task.Stdin = `first=$(stat -c %z /input/* d/asset); cat d/asset -; echo "$first"; cat /input/shared; stat -c %z /input/* d/asset`, reader
		task.Stdout = writerFunc(func(data []byte) (int, error) {
			// The file system's clock may be as coarse as 1 s.
			for previous := readCtime(); stdout.Len() == 0 && readCtime() == previous; {
				other.requireTaskOutput(Task{Command: "cat", Input: &file}, "a")
			}
			writer.Close()
			return stdout.Write(data)
		})
		failure, err := s.RunTask(f.Context(), task)
		require.NoError(f, err)
		require.Nil(f, failure)
		times := strings.Split(stdout.String(), "a")
		if require.Len(f, times, 3); times[1] != times[2] {
			return fmt.Errorf("the ctimes of read-only files changed from %q to %q", times[1], times[2])
		}
	}
	return nil
}

func TestAnotherTaskKeepsTheCtimeOfAFile(t *testing.T) {
	t.Parallel()
	var system unix.Utsname
	require.NoError(t, unix.Uname(&system))
	release := make([]int, 2)
	_, err := fmt.Sscanf(unix.ByteSliceToString(system.Release[:]), "%d.%d", &release[0], &release[1])
	require.NoError(t, err)
	f := newFixture(t, Config{})
	err = findCtimeChange(f)
	supportsMetacopy := f.manager.usesMetacopy || slices.Compare(release, []int{6, 16}) >= 0
	require.Equal(t, supportsMetacopy, err == nil, "Linux %v: %v", release, err)
}

func TestKnownBugAnotherTaskChangesTheCtimeOfAFile(t *testing.T) {
	t.Parallel()
	testenv.ExpectBug(t, "N188", findCtimeChange(newFixture(t, Config{disableMetacopy: true})))
}
