package sandbox

import (
	"bytes"
	"compress/gzip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/testenv"
)

func TestKnownBugCorruptionPassesIfTheTaskStopsBeforeItsChecksum(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Config{})
	var file bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&file, gzip.NoCompression)
	_, _ = writer.Write(generateReads(1, 100_000))
	require.NoError(t, writer.Close())
	input := &File{Name: "a.gz", Path: f.writeBlob(corruptAt(file.Bytes(), 30))}
	stdout, failure := f.newSandbox(Spec{}).runTask(Task{Command: "zcat | head -1", Input: input})
	testenv.ExpectBugIf(t, "K11c", failure == nil, "the task has succeeded with the corrupt line %q", stdout)
}
