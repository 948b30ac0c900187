package maintenance_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	jobplan "github.com/mobula-store/mobula/internal/job/plan"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

func TestStagedFileKeepsTheCopiesOfItsDestination(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	require.NoError(t, f.objects.Member.SetCopiesPerSite(f.ctx, f.bucket.Id, 2))
	f.putObject("key", generateBytes(1, 1000))
	for key, expected := range map[string]int{"job/0/files/id": 2, "job/0/output": 1} {
		record := &metadatapb.BlobRecord{BucketId: jobplan.SharedBucket.Id, Key: key, Blob: f.getBlob("key")}
		require.Equal(t, expected, maintenance.CountRequiredCopies(f.objects.Member.GetMap(), record), key)
	}
}
