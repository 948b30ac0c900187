package maintenance_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func TestCopyThatIsLinkedAfterItsDiskWasEmptiedIsRestored(t *testing.T) {
	const emptiedNode = "west-storage-1"
	f := newFixture(t, nodetest.Options{StorageNodesPerSite: 1}, maintenance.Config{})
	data := generateBytes(1, 3000)
	ticket, record := f.storeUncommitted(f.objects.Metadata, "key", data)
	defer ticket.Close()
	require.NoError(t, f.objects.Metadata.ReportProgress(f.ctx))
	f.StopNode(emptiedNode)
	require.NoError(t, os.RemoveAll(f.GetConfig(emptiedNode).DataDirectory))
	f.StartNode(emptiedNode)
	f.WaitReady()
	// The record follows the second reconciliation. The third is due after recoveryTimeout.
	time.Sleep(22 * time.Second)
	f.waitUntil(func(c *assert.CollectT) {
		assert.NoError(c, f.objects.Metadata.PutObject(f.ctx, ticket, metadatapb.NewBucketRef(f.bucket), record, nil))
	})
	f.expected["key"] = data
	f.waitForCopies(oneCopyPerSite)
}
