package sandbox

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/compression/gunzip"
	"github.com/mobula-store/mobula/internal/job/fastpath/filter"
)

func TestDecompressionEqualsGzip(t *testing.T) {
	t.Parallel()
	text := generateReads(1, 5000)
	member := compressBytes(text[:6100])
	withReservedFlag := slices.Clone(member)
	withReservedFlag[len(gunzip.Magic)] |= 0x40
	inputs := [][]byte{
		nil, {'A'}, text, member, compressBytes(text), compressBytes(nil), compressBytes(make([]byte, 2*filter.MaxOutputBytes)),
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

func TestFilterStartsNoProcess(t *testing.T) {
	t.Parallel()
	if filter.Identify(findProgram(systemPathValue, "gzip")) == "" {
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

func TestToolDirectoryOverridesFilter(t *testing.T) {
	t.Parallel()
	directory, err := os.MkdirTemp("/var/tmp", "tools") // In a sandbox, this is a link to /tmp.
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	program, err := os.ReadFile(findProgram(systemPathValue, "wc"))
	require.NoError(t, err)
	require.NoError(t, errors.Join(os.Chmod(directory, 0o755), os.Mkdir(directory+"/bin", 0o755), os.WriteFile(filepath.Join(directory, "bin", "cat"), program, 0o755)))
	s := newFixture(t, Config{ToolDirectories: []string{directory}}).newSandbox(Spec{})
	s.requireTaskOutput(newTask("cat | xargs", []byte("text\n")), "1 1 5\n")
}

func TestSequencesEqualConcurrentStages(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	// The large text is several times a pipe's capacity, so a reader that stops early always causes a SIGPIPE.
	small, large := generateReads(1, 100), generateReads(2, 12_000)
	for _, command := range []string{
		"cut -c1-2 | sort | uniq -c | sort -nr | head -3", "sed s/A/a/ | grep -c a", "sed s/A/a/ | tr -d C | sed 1d | md5sum -",
		`sed 'p;p' | wc -l`, `tr A '\000' | sed 1d | grep -c C`, "sed 1d | wc -l </dev/null", "sed 1d missing - 2>&1 | sort", "grep X >&2 | wc -c", "head -1 >&2",
		`grep -c AAAA "$MOBULA_INPUT_FILE" | wc -c "$MOBULA_INPUT_FILE"`, "LC_ALL=C.UTF-8 grep -c AAAA",
		"awk '{print} END {exit 3}' | head -1", "awk '{print} END {exit 3}' | cut -c2- | sed 1q", `awk 'BEGIN {while (1) print "y"}' | head -1`,
	} {
		s := f.newSandbox(Spec{})
		for _, input := range [][]byte{large, large, large, nil, large, small, small} {
			// With a small input, the SIGPIPE is a race.
			if len(input) == len(large) || !strings.HasPrefix(command, "awk") {
				s.requireSameAsNewProcesses(command, "input", input)
			}
		}
		s.Close()
	}
}

func TestWriterThatOnlySIGPIPEEndsIsNotAwaited(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newPersistentSandbox(Spec{})
	s.requirePrograms("perl")
	const command = `perl -e '$| = 1; $isEndless = <STDIN> eq "endless"; do { print "a\n"; $count++ for 1..1e5 } while $isEndless' | head -1`
	s.warmUp(command, "perl")
	s.requireTaskOutput(newTask(command, []byte("endless")), "a\n")
}
