package result

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/job/jobpb"
)

func TestLastLineOfStderr(t *testing.T) {
	for stderr, expected := range map[string]string{
		"a\nb\n\n": "b", "10%\r20%\r\n": "20%", "\n": "", strings.Repeat("é", 300): strings.Repeat("é", maxLastLineLength),
	} {
		require.Equal(t, expected, getLastLine(stderr))
	}
}

func TestStderrCounterFindsALateCommonLineAmongDistinctOnes(t *testing.T) {
	var counter StderrCounter
	counter.Add(&jobpb.Outcome{})
	require.Nil(t, counter.Summarize())
	for index := range 20_000 {
		line := fmt.Sprint("read input ", index)
		if index >= 10_000 && index%100 == 0 {
			line = "truncated"
		}
		counter.Add(&jobpb.Outcome{HasStderr: true, StderrLastLine: line})
	}
	summary := counter.Summarize()
	require.EqualValues(t, 20_000, summary.TaskCount)
	require.True(t, summary.HasLowerBounds)
	require.Equal(t, "truncated", summary.LastLines[0].Text)
	require.InDelta(t, 100, summary.LastLines[0].TaskCount, 1)
	require.LessOrEqual(t, len(counter.countByLine), maxCountedLineCount)
}
