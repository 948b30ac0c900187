package sandbox

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// runBatch returns the outputs of the inputs before the first that is declined.
func (s testSandbox) runBatch(command string, contents ...string) (outputs []string) {
	for len(outputs) < len(contents) {
		var inputs []BatchInput
		for index := len(outputs); index < len(contents); index++ {
			inputs = append(inputs, BatchInput{Name: fmt.Sprint("name", index), URL: fmt.Sprint("url", index), Data: []byte(contents[index])})
		}
		results, isDeclined, err := s.RunBatch(s.Context(), command, inputs)
		require.NoError(s, err)
		for _, result := range results {
			outputs = append(outputs, string(result.Stdout)+string(result.Stderr))
		}
		if isDeclined {
			break
		}
	}
	return outputs
}

func TestBatchGivesEachTaskItsOwnResult(t *testing.T) {
	t.Parallel()
	// At its normal priority, no task of a busy machine is declined for its duration.
	s := newFixture(t, Config{DisableCgroups: true}).newSandbox(Spec{keepsPriority: true})
	require.Equal(t, []string{"1\n", "2\n"}, s.runBatch("wc -l", "a\n", "b\nc\n"))
	for command, expected := range map[string][]string{
		"tr a-z A-Z": {"A\n", "BB\n", "C\n"},
		`sed "s/^/$MOBULA_INPUT /" "$MOBULA_INPUT_FILE"`: {"url0 a\n", "url1 bb\n", "url2 c\n"},
		`cat >>file; ls /input/; cat file >&2`:           {"name0\na\n", "name1\nbb\n", "name2\nc\n"},
	} {
		for range 3 {
			outputs := s.runBatch(command, "a\n", "bb\n", "c\n")
			require.Equal(t, expected[:len(outputs)], append([]string{}, outputs...), command)
		}
	}
}

func TestBatchDeclinesAllButPlainSuccesses(t *testing.T) {
	t.Parallel()
	s := newFixture(t, Config{}).newSandbox(Spec{})
	for _, action := range []string{"exit 3", `seq 100000 >"$MOBULA_OUTPUT_DIR/file"`, "sleep 1000", "head -c 3000000 /dev/zero"} {
		require.Empty(t, s.runBatch("sh", action, "echo later"), action)
		s.requireOutput(`ls -A . "$MOBULA_OUTPUT_DIR" | wc -l`, "3\n")
	}
}
