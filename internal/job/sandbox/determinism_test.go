package sandbox

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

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
	require.Less(t, measureRunner()-baseline, int64(maxIdleHeapBytes))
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

func TestKnownBugAnotherTaskChangesTheCtimeOfAFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	other := f.newSandbox(Spec{})
	file := File{Name: "shared", Path: other.writeBlob([]byte("a"))}
	s := f.newSandbox(Spec{Assets: []File{file}})
	readCtime := func() string {
		stdout, failure := s.runTask(Task{Command: "stat -L -c %z shared"})
		require.Nil(t, failure)
		return stdout
	}
	expected := readCtime()
	var violation error
	// The file system's clock may be as coarse as 1 s.
	for attempt := 0; attempt < 100 && violation == nil; attempt++ {
		other.requireTaskOutput(Task{Command: "sleep 0.02", Input: &file}, "")
		if actual := readCtime(); actual != expected {
			violation = fmt.Errorf("the ctime of a read-only file changed from %q to %q", expected, actual)
		}
	}
	testenv.ExpectBug(t, "N188", violation)
}
