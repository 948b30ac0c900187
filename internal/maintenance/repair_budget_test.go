package maintenance_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

// The drain takes 8 s at the whole bandwidth, and 96 s, which exceeds recoveryTimeout, at one shard's part of it.
func TestOneShardUsesTheBandwidthThatTheOthersLeave(t *testing.T) {
	const shardCount, bandwidth, objectCount = 12, 100 << 10, 9
	f := newFixture(t, nodetest.Options{ShardCount: shardCount}, maintenance.Config{RepairBandwidth: bandwidth})
	f.runWithoutHedges(func() {
		for index := 0; len(f.expected) < objectCount; index++ {
			if key := fmt.Sprint(index); f.objects.Metadata.ComputeShard(f.bucket.Id, key) == 0 {
				f.putObject(key, generateBytes(index, bandwidth))
			}
		}
	})
	f.applyChange((*topology.Administrator).DrainNode, "east-storage-1", api.ChangeRequest{})
	f.waitUntil(func(c *assert.CollectT) {
		assert.EqualValues(c, objectCount, f.GetNode("east-storage-2").Store.GetUsage().CopyCount)
	})
}
