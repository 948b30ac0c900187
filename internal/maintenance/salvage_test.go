package maintenance_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/maintenance/recovery"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

// The copies of format version 1 have no label.
func TestSalvageNamesACopyWithoutALabelByItsChecksum(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	data := generateBytes(1, 7000)
	ticket, record := f.storeUncommitted(f.objects.Metadata, "lost", data)
	defer ticket.Close()
	for _, expectedIsNew := range []bool{true, false} {
		isNew, err := recovery.SalvageBlob(f.ctx, f.objects, f.bucket, record.Blob, &blobpb.Label{})
		require.NoError(t, err)
		require.Equal(t, expectedIsNew, isNew)
	}
	actual, _, err := f.client.GetObject(f.ctx, bucketName, fmt.Sprintf("lost+found/_unnamed/%016x-7000", record.Blob.Checksum))
	require.NoError(t, err)
	require.Equal(t, data, actual)
}
