package sandbox

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

// Each command runs on the fast paths, on those of an input on disk, and in bash.
func TestNamedFilesEqualThoseOfBash(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{DisableCgroups: true})
	for _, command := range []string{
		`zcat -f | head -c 4096 >"$O/${MOBULA_INPUT##*/}.head"`,
		`head -c 100 >"$O/$(basename "$MOBULA_INPUT" .gz)"`,
		`head -c 100 >$O/a; wc -c >$O/b`,
		`for n in 1 2; do head -c 10 >$O/$n; done`,
		`f() { head -c 10 >>$O/a; }; f; f`,
		`echo 1 >$O/a; echo 2 >>$O/a; echo 3 >$O/b; echo 4 >$O/b; : >$O/empty`,
		`{ echo 1; echo 22 >$O/a; echo 3; } >$O/a`,
		`{ echo 1; echo 2 >>$O/a; echo 3; } >>$O/a`,
		`{ echo 1; zcat -f | awk 'END {print NR}'; echo 3 >&2; } >$O/a 2>&1`,
		`echo 1 >$O/a; [ -s $O/a ] && echo found; read -r n <$O/a; echo $n >$O/b`,
		`echo 1 >$O/a; ls $O; cat $O/a; wc -c $O/a`,
		`echo 1 >$O/a; echo 2 >$O/./a; echo 3 >$O//b`,
		`echo 1 >$O/a; mv $O/a $O/b; echo 2 >$O/c; mkdir $O/d; echo 3 >$O/d/e`,
		`echo 1 >$O/a; echo 2 >$O/a/b`, `echo 1 >$O/..`, `echo 1 >$O/` + strings.Repeat("n", 256), `echo 1 >$O/a; exit 3`,
		`for ((n = 0; n < 80; n++)); do echo $n >$O/$n; done`,
		`for n in 1 2 3 4 5 6 7 8; do zcat -f "$MOBULA_INPUT_FILE"; done >$O/large`,
		`zcat -f | awk '{print NR}' >$O/a`, `zcat 2>$O/log | grep -c A >$O/a`, `zcat | grep -c A >$O/a >$O/b`,
		`zcat >$O/a | wc -c`, `zcat | grep X >>$O/a`, `zcat | head -n 1 &>$O/a`, `zcat | missing >$O/a`, `zcat >$O/a/b`,
		`bash -c 'zcat; echo end' >$O/a`,
		`basename ""; basename /; basename //; basename a//; basename a/b.c .c; basename .c .c; basename / /; basename a ""`,
		`basename -a a/b c/d; basename a/. ; basename ..; basename a b c || echo refused; zcat -f | basename a/b`,
	} {
		command = strings.ReplaceAll(command, "$O", "$MOBULA_OUTPUT_DIR")
		s := f.newSandbox(Spec{keepsPriority: true})
		for index := range 4 {
			name, input := fmt.Sprintf("in %d.gz", index), compressBytes(generateReads(uint64(index), 200*index))
			var expectedStdout strings.Builder
			task := Task{Command: "trap : EXIT; " + command, InputURL: "s3://runs/" + name, Input: &File{Name: name, Data: input}}
			expected, expectedFailure := s.collectFilesAndStdout(task, &expectedStdout)
			for _, file := range []File{{Name: name, Data: input}, {Name: name, Path: s.writeBlob(input)}} {
				var stdout strings.Builder
				task.Command, task.Input = command, &file
				actual, failure := s.collectFilesAndStdout(task, &stdout)
				require.Equal(t, expectedFailure, failure, command)
				if require.Equal(t, expected, actual, command); failure == nil {
					require.Equal(t, expectedStdout.String(), stdout.String(), command)
				}
			}
		}
		s.Close()
	}
}

func (s testSandbox) collectFilesAndStdout(task Task, stdout *strings.Builder) (map[string]string, *api.TaskError) {
	var report Report
	task.Report, task.FileDirectory, task.Stdout = &report, s.fixture.directory, stdout
	failure, err := s.RunTask(s.Context(), task)
	require.NoError(s, err)
	return s.readFiles(report), failure
}

func TestBatchHasEachTasksOwnFiles(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{DisableCgroups: true})
	inputs := []BatchInput{{Name: "a", URL: "dir/a", Data: []byte("1")}, {Name: "b", URL: "dir/b", Data: []byte("2")}}
	for _, command := range []string{`cat >"$MOBULA_OUTPUT_DIR/$(basename $MOBULA_INPUT)"`, `cp $MOBULA_INPUT_FILE $MOBULA_OUTPUT_DIR`} {
		s := f.newSandbox(Spec{keepsPriority: true})
		for range 3 {
			results, isDeclined, err := s.RunBatch(t.Context(), command, inputs)
			require.NoError(t, err)
			require.False(t, isDeclined, command)
			for index, result := range results {
				require.Equal(t, []File{{Name: inputs[index].Name, Data: inputs[index].Data}}, result.Report.Files, command)
			}
		}
	}
}

func TestFilesInMemoryCountAgainstTheDiskLimit(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{Limits: Limits{DiskBytes: 64 << 10}})
	const command = `cat >"$MOBULA_OUTPUT_DIR/a"`
	for range 3 {
		s.requireTaskOutput(newTask(command, []byte("small")), "")
	}
	_, failure := s.runTask(newTask(command, make([]byte, 100<<10)))
	require.NotNil(t, failure)
	require.Equal(t, api.DiskLimitExceeded, failure.Code)
}
