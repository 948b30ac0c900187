package maintenance_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/testenv"
)

// A verification flags the damaged copies that it reads, which shows how far each call has read.
func TestKnownBugSiteVerificationStartsOver(t *testing.T) {
	const stopped, running = "west-storage-2", "west-storage-1"
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.runWithoutHedges(func() {
		f.putObject("first", generateBytes(1, largeSize))
		f.putObject("second", generateBytes(2, largeSize))
	})
	f.StopNode(running)
	f.putObject("third", []byte("data"))
	f.StartNode(running)
	f.WaitReady()
	isFlagged := func(key string) bool {
		results, err := f.objects.Blobs.CheckCopies(f.ctx, rpc.ComputeNodeID(running), []*blobpb.WriteID{f.listCopiesInSite(key, "west")[0].Id}, false)
		require.NoError(t, err)
		return results[0] != nil
	}
	f.StopNode(stopped)
	f.corruptLargeCopy(f.listCopiesInSite("first", "west")[0], 0)
	f.waitUntil(func(c *assert.CollectT) {
		assert.ErrorContains(c, maintenance.VerifyCopiesInSite(f.ctx, f.objects, 0, "west"), stopped)
		assert.True(c, isFlagged("first"))
	})
	f.StartNode(stopped)
	f.corruptLargeCopy(f.listCopiesInSite("second", "west")[0], 0)
	require.False(t, isFlagged("second"))
	f.waitUntil(func(c *assert.CollectT) {
		assert.NoError(c, maintenance.VerifyCopiesInSite(f.ctx, f.objects, 0, "west"))
	})
	testenv.ExpectBugIf(t, "N840", isFlagged("second"), "%s has read its copies again after a restart of %s", running, stopped)
}
