package service_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

// Tasks this short run in batches, which must neither mix up their results nor hide a failure.
func TestShortTasksKeepTheirOwnResults(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	const inputCount, failingIndex = 600, 450
	expected := f.putNumbers(inputCount)
	require.Equal(t, expected, f.runJob(f.newSpec(mapPhase("cat"))))

	command := fmt.Sprintf(`read -r number; echo "${MOBULA_INPUT##*/} $number" >&2; [ "$number" != %d ]`, failingIndex)
	_, results := f.waitForEnd(f.submitJob(f.newSpec(mapPhase(command))), api.JobFailed)
	require.Len(t, results, inputCount)
	for index, result := range results {
		stderr := result.Stderr
		if require.Equal(t, index == failingIndex, result.Error != nil, result.Input); result.Error != nil {
			stderr = result.Error.Stderr
		}
		require.Equal(t, fmt.Sprintf("%03d %03d", index, index), strings.TrimSpace(stderr))
	}
}
