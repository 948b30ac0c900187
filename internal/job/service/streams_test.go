package service_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each of these tasks has printed megabytes when its stream meets what only the program can handle.
func TestTaskWhoseStreamDeclinesLateHasOneWholeOutput(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	var lines strings.Builder
	for number := range 400_000 {
		fmt.Fprintln(&lines, number, "read")
	}
	var file bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&file, gzip.HuffmanOnly)
	text := lines.String() + strings.Repeat("read", 1<<19) + "\n"
	_, _ = writer.Write([]byte(text))
	require.NoError(t, writer.Close())
	f.putObjects(map[string]string{"in/padded.gz": file.String() + "\x00"})

	require.True(t, text == f.runJob(f.newSpec(mapPhase("zcat"))))
	require.True(t, text == f.runJob(f.newSpec(mapPhase("trap : EXIT; zcat"), mapPhase("grep read"))))
	// The stream of a reducer's sort has consumed its stdin by then.
	sorted := strings.Join(slices.Sorted(strings.Lines(text)), "")
	require.True(t, sorted == f.runJob(f.newSpec(mapPhase("zcat"), reducePhase("sort", 1))))
	spec := f.newSpec(mapPhase("grep read"))
	spec.SplitBytes, spec.RecordLines = 3<<20, 1
	require.True(t, text == f.runJob(spec))
}
