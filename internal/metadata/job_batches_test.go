package metadata

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/counter"
)

func TestSimultaneousSnapshotsShareTheirProposals(t *testing.T) {
	const snapshotCount, shardCount = 200, 2
	f, proposals := newFixture(t, shardCount, 20*time.Millisecond), counter.Get("served.metadata.Propose")
	earlierCount := proposals.Load()
	f.runConcurrently(snapshotCount, func(number int) error {
		id := fmt.Sprint("snapshot-", number)
		_, err := f.east.PinSnapshot(f.ctx, SnapshotRequest{ID: id, Selectors: selectPrefix("input/")})
		return cmp.Or(err, f.east.ReleaseSnapshot(f.ctx, id))
	})
	require.Less(t, proposals.Load()-earlierCount, int64(snapshotCount*shardCount), "each has three mutations for each shard")
}
