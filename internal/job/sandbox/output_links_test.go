package sandbox

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

// collectFiles runs task, and returns the contents of its output files by name.
func (s testSandbox) collectFiles(task Task) (map[string]string, *api.TaskError) {
	var report Report
	task.Report, task.FileDirectory = &report, s.fixture.directory
	_, failure := s.runTask(task)
	return s.readFiles(report), failure
}

func (s testSandbox) readFiles(report Report) map[string]string {
	contents := map[string]string{}
	for _, file := range report.Files {
		if file.Path != "" {
			var err error
			file.Data, err = os.ReadFile(file.Path)
			require.NoError(s, err)
		}
		contents[file.Name] = string(file.Data)
	}
	return contents
}

func TestOutputLinkIsStoredAsItsTarget(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	assets := []File{{Name: "ref/a", Data: []byte("asset")}, {Name: "ref/sub/b", Path: f.writeBlob([]byte("stored asset"))}}
	s := f.newSandbox(Spec{Assets: assets, Init: "echo init >prepared"})
	program, err := os.ReadFile("/bin/true")
	require.NoError(t, err)
	for command, expected := range map[string]map[string]string{
		`ln -s "$MOBULA_INPUT_FILE" a`:                                            {"a": "input"},
		`ln -s /work/ref r; ln -s ../work/prepared p`:                             {"r/a": "asset", "r/sub/b": "stored asset", "p": "init\n"},
		`echo 1 >/tmp/t; echo 2 >/dev/shm/s; ln -s /{tmp/t,dev/shm/s} .`:          {"t": "1\n", "s": "2\n"},
		`ln -s /bin/true program`:                                                 {"program": string(program)},
		`: >e; ln -s e a; ln -s a b; mkdir d; ln -s ../b d/c; ln -s d f`:          {"e": "", "a": "", "b": "", "d/c": "", "f/c": ""},
		`echo 3 >/work/w; mkdir d; ln -s /work/w d/a; ln -P d/a b; chmod 500 d .`: {"d/a": "3\n", "b": "3\n"},
	} {
		for _, input := range []File{{Name: "in", Data: []byte("input")}, {Name: "in", Path: f.writeBlob([]byte("input"))}} {
			contents, failure := s.collectFiles(Task{Command: `cd "$MOBULA_OUTPUT_DIR"; ` + command, Input: &input})
			require.Nil(t, failure, command)
			require.Equal(t, expected, contents, command)
		}
	}
}

func TestUnreadableOutputFailsTheTask(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s := f.newSandbox(Spec{})
	for _, command := range []string{
		`ln -s absent bad`,
		`ln -s bad bad`,
		`ln -s . bad`,
		`mkdir /tmp/d; ln -s /tmp/d /tmp/d/loop; ln -s /tmp/d bad`,
		`mkdir /tmp/d; ln -s absent /tmp/d/broken; ln -s /tmp/d bad`,
		`mkfifo bad`,
		`mkfifo /tmp/fifo; ln -s /tmp/fifo bad`,
		`ln -s /dev/zero bad`,
		`echo 1 >/tmp/a; chmod 0 /tmp/a; ln -s /tmp/a bad`,
		`ln -s ` + f.writeBlob([]byte("a file of the node")) + ` bad`,
		`ln -s ` + scratchPath + "/" + logName + ` bad`,
		`ln -s /proc/self/exe bad`,
		`ln -s /proc/self/environ bad`,
		`ln -s /dev/stdin bad`,
	} {
		contents, failure := s.collectFiles(newTask(`cd "$MOBULA_OUTPUT_DIR"; echo 1 >good; ln -s good a; `+command, nil))
		require.NotNil(t, failure, command)
		require.Equal(t, api.InvalidOutput, failure.Code, "%s: %+v", command, failure)
		require.Contains(t, failure.Message, `"bad`, command)
		require.Empty(t, contents, command)
	}
	contents, failure := s.collectFiles(newTask(`ln -s "$MOBULA_INPUT_FILE" "$MOBULA_OUTPUT_DIR/a"`, []byte("input")))
	require.Nil(t, failure)
	require.Equal(t, map[string]string{"a": "input"}, contents)
	s.requireFailure(`ln -s absent "$MOBULA_OUTPUT_DIR/bad"; exit 3`, api.NonZeroExit, "3")
}

func TestOutputLinksCountAgainstTheDiskLimit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	s := f.newSandbox(Spec{Limits: Limits{DiskBytes: 4 << 20}})
	input := File{Name: "in", Path: f.writeBlob([]byte(strings.Repeat("x", 3<<20)))}
	for command, fitsLimit := range map[string]bool{
		`ln -s /input/in a`:                       true,
		`ln -s /input/in a; ln -s a b`:            false,
		`ln -s /input/in a; cp /input/in /tmp`:    false,
		`head -c 1M /input/in >a; ln a b; ln a c`: true,
		`cp /input/in a; ln a b`:                  false,
	} {
		contents, failure := s.collectFiles(Task{Command: `cd "$MOBULA_OUTPUT_DIR"; ` + command, Input: &input})
		if fitsLimit {
			require.Nil(t, failure, command)
			require.Len(t, strings.Repeat(contents["a"], len(contents)), 3<<20, command)
		} else {
			require.NotNil(t, failure, command)
			require.Equal(t, api.DiskLimitExceeded, failure.Code, command)
		}
	}
}
