package blob

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestComposeAndReplicateFailOnAStalledDisk(t *testing.T) {
	t.Parallel()
	disk := newBlockingFS(func(operation errorfs.Op) bool { return operation.Kind == errorfs.OpFileSync })
	defer disk.unblock()
	stallTuning := manualTuning
	stallTuning.stallTimeout = 200 * time.Millisecond
	c, data := newTestCluster(t, disk, stallTuning), makeData(1, 2*chunkSize)
	require.NoError(t, storeData(c.east.store, 1, data))
	source := &blobpb.Blob{
		Id: makeID(1), Size: int64(len(data)), Checksum: checksum.Compute(data), Copies: []*blobpb.Copy{{Node: uint32(c.east.id), Id: makeID(1)}},
	}
	disk.isEnabled.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	requireCode(t, rpc.NotReady, c.client.Compose(ctx, c.east.id, makeID(2), makeIDs(1), source.Checksum, nil))
	requireCode(t, rpc.NotReady, c.client.Replicate(ctx, c.east.id, makeID(3), source))
}
