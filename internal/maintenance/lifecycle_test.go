package maintenance_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func TestWriterWhoseClockIsBehindCannotAdvanceAnExpiry(t *testing.T) {
	const day = 24 * time.Hour
	// The gateway's clock is the real one, and dayCount behind those of the replicas.
	var dayCount atomic.Int64
	getTime := func() time.Time { return time.Now().Add(time.Duration(dayCount.Load()) * day) }
	f := newFixture(t, nodetest.Options{}, maintenance.Config{GetTime: getTime})
	member, records := f.objects.Member, f.objects.Metadata
	require.NoError(t, f.objects.SetVersioning(f.ctx, f.bucket, clusterpb.Versioning_VERSIONING_ENABLED))
	shardID := records.ComputeShard(f.bucket.Id, "key")
	require.NoError(t, records.SetClock(f.ctx, shardID, getTime()))
	// These are the first writes after an outage of 100 days.
	f.putObject("key", []byte("old"))
	f.putObject("key", []byte("new"))
	dayCount.Store(100)
	require.NoError(t, records.SetClock(f.ctx, shardID, getTime()))
	require.NoError(t, f.objects.SetLifecycle(f.ctx, f.bucket, []*clusterpb.LifecycleRule{{Enabled: true, NoncurrentDays: 30}}))
	countNoncurrent := func(t require.TestingT) (count int) {
		require.NoError(t, records.ScanVersions(f.ctx, shardID, metadatapb.NewBucketRef(member.GetMap().GetBucket(bucketName)), metadata.ListOptions{}, true, func(page []*metadatapb.Object) error {
			count += len(page)
			return nil
		}))
		return count
	}
	require.NoError(t, maintenance.ApplyLifecycle(f.ctx, f.objects, shardID, getTime().Add(29*day)))
	require.Equal(t, 1, countNoncurrent(t))
	dayCount.Add(32)
	f.waitUntil(func(c *assert.CollectT) {
		assert.Zero(c, countNoncurrent(c), "the leader's own pass deletes the version")
	})
}

func TestTwoFastClocksAndASilentWitnessDoNotPostdateAShard(t *testing.T) {
	const offset = 400 * 24 * time.Hour
	config := maintenance.Config{GetAgreedTime: func() (time.Time, bool) { return time.Now(), true }}
	f := newFixture(t, nodetest.Options{ShardCount: 1, Configure: func(config *node.Config) {
		if strings.HasPrefix(config.Name, "east-metadata") {
			config.Maintenance.GetTime = func() time.Time { return time.Now().Add(offset) }
		}
	}}, config)
	f.KillNode("witness-metadata-1")
	require.NoError(t, f.objects.SetVersioning(f.ctx, f.bucket, clusterpb.Versioning_VERSIONING_ENABLED))
	var gaps []*metadatapb.ClockGap
	f.waitUntil(func(c *assert.CollectT) {
		gaps, _ = f.objects.Metadata.ListClockGaps(f.ctx, 0) // The first record ends a gap.
		assert.NotEmpty(c, gaps)
	})
	require.WithinDuration(t, time.Now(), time.UnixMilli(gaps[len(gaps)-1].EndUnixMs), time.Hour)
}
