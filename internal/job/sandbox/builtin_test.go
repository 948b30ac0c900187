package sandbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/job/sandbox/gunzip"
)

func TestBuiltinStagesEqualThePrograms(t *testing.T) {
	t.Parallel()
	text := generateReads(1, 5000)
	member := compressBytes(text[:6100])
	withReservedFlag := slices.Clone(member)
	withReservedFlag[len(gunzip.Magic)] |= 0x40
	inputs := [][]byte{
		nil, {'A'}, text, member, compressBytes(text), compressBytes(nil), compressBytes(make([]byte, 2*maxBuiltinOutputBytes)),
		member[:len(member)-1], member[:100], member[:2], withReservedFlag,
		slices.Concat(member, member), slices.Concat(member, withReservedFlag), slices.Concat(member, []byte("garbage")), slices.Concat(member, make([]byte, 9)),
		[]byte("PK\x03\x04 is a zip file"), []byte("\x1f\x9d is a compress file"), make([]byte, 100),
	}
	f := newFixture(t, Config{})
	for _, command := range []string{
		"zcat | wc", "zcat -f | md5sum", "gzip -cd | md5sum", "gunzip -c - | wc -l", "gzip --decompress --force | wc -c", "gzip -cn | wc -c",
		`zcat -f "$MOBULA_INPUT_FILE" | md5sum`, `gzip -df "$MOBULA_INPUT_FILE" | wc -c`, `zcat -f </dev/null | wc -c`, "zcat -t | wc -c",
		"cat | wc", `cat "$MOBULA_INPUT_FILE" | md5sum`, "cat -n | md5sum", "cat | head -c 1",
	} {
		s := f.newSandbox(Spec{})
		for _, input := range inputs {
			s.requireSameAsNewProcesses(command, "input.gz", input)
		}
		s.Close()
	}
}

func TestBuiltinStageStartsNoProcess(t *testing.T) {
	t.Parallel()
	if identifyBuiltin(findProgram(systemPathValue, "gzip")) != gzipBuiltin {
		t.Skip("GNU gzip is not installed")
	}
	s := newFixture(t, Config{}).newSandbox(Spec{})
	getPID := func() string {
		stdout, _ := s.runTask(newTask("zcat | readlink /proc/self", compressBytes(nil)))
		return stdout
	}
	var first, second int
	_, err := fmt.Sscan(getPID()+getPID(), &first, &second)
	require.NoError(t, err)
	require.Equal(t, first+1, second)
}

func TestToolDirectoryOverridesBuiltinStage(t *testing.T) {
	t.Parallel()
	directory, err := os.MkdirTemp("", "tools")
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	program, err := os.ReadFile(findProgram(systemPathValue, "wc"))
	require.NoError(t, err)
	require.NoError(t, errors.Join(os.Chmod(directory, 0o755), os.Mkdir(directory+"/bin", 0o755), os.WriteFile(filepath.Join(directory, "bin", "cat"), program, 0o755)))
	s := newFixture(t, Config{ToolDirectories: []string{directory}}).newSandbox(Spec{})
	s.requireTaskOutput(newTask("cat | xargs", []byte("text\n")), "1 1 5\n")
}
