package maintenance_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestCollectionExpiresAWriterOnlyIfItsProcessHasEnded(t *testing.T) {
	const name = "west-gateway-1"
	f := newFixture(t, nodetest.Options{}, maintenance.Config{Disabled: true})
	gateway := f.GetNode(name)
	f.storeUncommitted(gateway.Objects.Metadata, "key", generateBytes(1, 3000))
	require.NoError(t, gateway.Objects.Metadata.ReportProgress(f.ctx))
	gateway.Member.Leave()
	f.waitUntil(func(c *assert.CollectT) { assert.False(c, f.objects.Member.IsLive(rpc.ComputeNodeID(name))) })
	require.Zero(t, f.collectGarbage().OrphanCount)
	f.KillNode(name)
	f.waitUntil(func(c *assert.CollectT) {
		_, err := f.client.CollectGarbage(f.ctx)
		assert.NoError(c, err)
		assert.Zero(c, f.countStoredCopies())
	})
}
