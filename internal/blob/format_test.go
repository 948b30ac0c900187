package blob

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/durable"
	"github.com/mobula-store/mobula/internal/format"
)

func TestIntactFrameOfAnUnknownKindIsNoDamage(t *testing.T) {
	const futureKind, salt = 200, 7
	config := Config{FS: vfs.NewMem(), Directory: memoryDirectory}
	store := openTestStore(t, config, manualTuning)
	require.NoError(t, durable.ReplaceFile(config.FS, config.FS.PathJoin(store.largeDirectory, manifestName), encodeFrame(0, futureKind, nil)))
	_, _, err := store.readManifest(store.fs, store.largeDirectory, 0)
	require.ErrorIs(t, err, format.ErrUnsupported)
	require.False(t, IsDamage(err))
	require.NoError(t, store.Close())

	stem := config.FS.PathJoin(store.segmentDirectory, fmt.Sprintf(segmentNameFormat, 100, salt))
	require.NoError(t, durable.ReplaceFile(config.FS, stem+segmentSuffix, nil))
	require.NoError(t, durable.ReplaceFile(config.FS, stem+indexSuffix, encodeFrame(salt, futureKind, nil)))
	_, err = OpenStore(config)
	require.ErrorIs(t, err, format.ErrUnsupported)
}
