package blob

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/testenv"
)

func TestKnownBugBadSectorInTheLastCopyLosesTheBlob(t *testing.T) {
	t.Parallel()
	c, data := newTestCluster(t, vfs.NewMem(), manualTuning), makeData(1, 2*MaxSmallSize)
	require.NoError(t, storeData(c.east.store, 1, data))
	flipBit(t, c.east.store.fs, listFiles(c.east.store.fs, c.east.store.largeDirectory, dataSuffix)[0], blockSize)
	testenv.ExpectBug(t, "N378", c.client.Replicate(t.Context(), c.west.id, makeID(2), describeBlob(1, data, c.east)))
}
