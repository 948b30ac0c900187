package job

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/job/jobpb"
)

func TestTextDetectorIgnoresWriteBoundaries(t *testing.T) {
	for content, expected := range map[string]bool{
		"a\tb\r\nc": true, "\ufeffé€😀\ufffd": true, "a\x00": false, "\x1b[0m": true, "\x7f": true, "\f": true, "a\u0085b": true,
		"caf\xe9": true, "caf\xe9 x": true, "a\x01b": true, "\x02😀é": true, "\x01\x02\x03": false, "\x1f\x8b\x08\x00": false,
		"\x02😀\xf0\x9f\x98": false, "text\x14\xed\xa0\x80": false, "text\xc0\x80\x05": false, "text\xe9\x05": false,
	} {
		for size := 1; size <= len(content); size++ {
			var detector TextDetector
			for chunk := range slices.Chunk([]byte(content), size) {
				_, _ = detector.Write(chunk)
			}
			require.Equal(t, expected, detector.IsText(), "%q in writes of %d bytes", content, size)
		}
	}
}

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
