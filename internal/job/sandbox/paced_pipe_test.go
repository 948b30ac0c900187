package sandbox

import (
	"bytes"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPacedPipeCarriesTransfersOfAnySize(t *testing.T) {
	t.Parallel()
	s, text := newFixture(t, Config{}).newSandbox(Spec{}), generateReads(1, 50_000)
	for _, size := range []string{"100", "4k", "1M"} {
		s.requireTaskOutput(Task{Command: "dd status=none bs=" + size, Stdin: bytes.NewReader(text)}, string(text))
	}
}

func TestCloseEndsTheWriteOfAPacedPipe(t *testing.T) {
	t.Parallel()
	reader, writeEnd, err := openStdinPipe()
	require.NoError(t, err)
	defer reader.Close()
	writer, err := newPacedPipe(writeEnd)
	require.NoError(t, err)
	go func() {
		_, _ = io.ReadFull(reader, make([]byte, 2*streamPipeBytes))
		writer.Close()
	}()
	count, err := writer.Write(make([]byte, 4*streamPipeBytes))
	require.Error(t, err)
	require.GreaterOrEqual(t, count, 2*streamPipeBytes)
	_, err = writer.Write([]byte{0})
	require.ErrorIs(t, err, os.ErrClosed)
}
