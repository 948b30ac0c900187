package blob

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
)

func TestStreamDeliversOnlyVerifiedBytesOfComposedCopy(t *testing.T) {
	t.Parallel()
	store, m := openTestStore(t, Config{Directory: t.TempDir()}, manualTuning), newModel()
	require.NoError(t, errors.Join(m.putCopy(store, 1, 3*chunkSize+7), m.putCopy(store, 2, 10), m.composeCopy(store, 3, 1, 2, 1, 1), m.deleteCopies(store, 1, 2)))
	stream, err := store.OpenStream(makeID(3))
	require.NoError(t, err)
	defer stream.Close()
	require.Empty(t, stream.GetPlainPath())
	var output bytes.Buffer
	require.NoError(t, stream.CopyTo(t.Context(), &output))
	requireSameBytes(t, m.contents[3], output.Bytes())

	path := stream.large.getExtentPath(stream.large.extents[0]) + dataSuffix
	require.NoError(t, os.Chmod(path, 0o644))
	flipBit(t, store.fs, path, 2*chunkSize)
	output.Reset()
	requireCode(t, rpc.Corrupt, stream.CopyTo(t.Context(), &output))
	require.Less(t, output.Len(), 2*chunkSize+1)
	requireSameBytes(t, m.contents[3][:output.Len()], output.Bytes())
}
