package service_test

import (
	"bytes"
	"compress/gzip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

func TestShellOpensOnAGzipInputThatATaskWouldStream(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t, 1))
	var compressed bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&compressed, gzip.NoCompression)
	_, _ = writer.Write(make([]byte, 500_000))
	require.NoError(t, writer.Close())
	f.putObjects(map[string]string{"in/a.gz": compressed.String()})
	shell, err := f.jobs.OpenShell(t.Context(), f.user, &api.ShellSpec{Input: f.getURL("in/a.gz"), Command: `zcat "$MOBULA_INPUT_FILE" | wc -c`})
	require.NoError(t, err)
	var stdout []byte
	for output := new(api.ShellOutput); !output.HasEnded; stdout = append(stdout, output.Stdout...) {
		output, err = f.jobs.ReadShell(t.Context(), f.user, shell.ID, output.Offset)
		require.NoError(t, err)
	}
	require.Equal(t, "500000\n", string(stdout))
}
