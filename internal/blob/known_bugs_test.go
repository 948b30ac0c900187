package blob

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/testenv"
)

func TestKnownBugStorageCertificateDeletesAnotherNodesCopy(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, vfs.NewMem(), manualTuning)
	require.NoError(t, storeData(c.east.store, 1, makeData(1, 100)))
	_ = NewClient(c.network.AddStorageNode("west-2", "west")).DeleteCopies(t.Context(), c.east.id, makeIDs(1)) // It should be denied.
	testenv.ExpectBug(t, "K34", c.east.store.CheckCopy(t.Context(), makeID(1), false))
}
