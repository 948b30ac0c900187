package sandbox

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

func TestTaskFitsInTheMemoryThatTheRealSortNeeds(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	if !f.manager.UsesCgroups() {
		t.Skip("only a cgroup counts the runner's memory")
	}
	s := f.newSandbox(Spec{Limits: Limits{MemoryBytes: 512 << 20}})
	s.requirePrograms("python3")
	input := &File{Name: "reads", Path: f.writeBlob(bytes.Repeat(generateReads(1, 20_000), 60))}
	const command = `cat | sort | sort -r | python3 -c 'import sys; index = b"x" * (SIZE << 20); print(sum(1 for _ in sys.stdin))'`
	s.requireTaskOutput(Task{Command: strings.Replace(command, "SIZE", "475", 1), Input: input}, "1200000\n")
	_, failure := s.runTask(Task{Command: strings.Replace(command, "SIZE", "600", 1), Input: input})
	require.NotNil(t, failure)
	require.Equal(t, api.MemoryLimitExceeded, failure.Code)
}
