package maintenance_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

// longRecordCount records of putLongRecords exceed the bytes of a page, and not its rows.
const longRecordCount = 2100

func (f *fixture) putLongRecords() {
	var writes errgroup.Group
	writes.SetLimit(16)
	for index := range longRecordCount {
		writes.Go(func() error {
			_, err := f.client.PutObject(f.ctx, bucketName, fmt.Sprintf("%01000d", index), []byte("data"), client.PutOptions{})
			return err
		})
	}
	require.NoError(f.t, writes.Wait())
}

// The receiver already has a copy of every blob of the sender's first page.
func TestRebalancingContinuesAfterAPageOfLongRecords(t *testing.T) {
	const receiver = "east-storage-1"
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{RebalanceThreshold: 1 << 20, RepairDelay: time.Hour})
	require.NoError(t, f.client.SetBucketSettings(f.ctx, bucketName, api.BucketSettings{CopiesPerSite: 2}))
	f.putLongRecords()
	require.NoError(t, f.client.CreateBucket(f.ctx, "movable"))
	f.StopNode(receiver)
	for index := range 8 {
		_, err := f.client.PutObject(f.ctx, "movable", fmt.Sprint(index), generateBytes(index, 1<<20+1), client.PutOptions{})
		require.NoError(t, err)
	}
	f.StartNode(receiver)
	f.waitUntil(func(c *assert.CollectT) { assert.Greater(c, int(f.countReferences(c, receiver)), longRecordCount) })
}
