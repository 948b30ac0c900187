package maintenance_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/testenv"
)

// The default limit is about 2 objects, a quarter of the free space.
func TestKnownBugBackupEndsOnAFullSite(t *testing.T) {
	f := newFixtureWithCapacity(t, 1, 11, maintenance.Config{})
	f.putLargeObjects(3)
	f.waitUntil(func(c *assert.CollectT) {
		for _, site := range f.readStatus().Sites[:2] {
			assert.Less(c, site.FreeBytes, uint64(9*largeSize))
		}
	})
	_, err := f.client.BackUpMetadata(f.ctx, t.TempDir())
	require.NoError(t, err)
	f.deleteAllObjects()
	require.Never(t, func() bool { return f.readRecoveryStatus(t).Backups[0].State != api.BackupComplete }, 3*time.Second, time.Second,
		"the retention must last while the sites have space")
	f.putLargeObjects(7)
	f.waitForHealth(api.HealthDegraded, "backup")
	state := f.readRecoveryStatus(t).Backups[0].State
	testenv.ExpectBugIf(t, "K7", state != api.BackupComplete, "the only backup is %s", state)
}

// salvageWrite returns the attributes with which a write that a rollback has undone is salvaged.
func (f *fixture) salvageWrite(attributes *metadatapb.Attributes) *metadatapb.Attributes {
	directory := f.t.TempDir()
	_, err := f.client.BackUpMetadata(f.ctx, directory)
	require.NoError(f.t, err)
	writer := f.objects.NewWriter(f.ctx, f.bucket, "later", object.WriteOptions{})
	defer writer.Close()
	_, err = writer.Write([]byte("data"))
	require.NoError(f.t, err)
	_, err = writer.CommitObject(attributes, nil)
	require.NoError(f.t, err)
	f.restoreAllGroups(directory)
	var salvaged *metadatapb.Object
	f.waitUntil(func(c *assert.CollectT) {
		_, err := f.client.SalvageCopies(f.ctx, api.SalvageRequest{Bucket: bucketName, Node: "east-storage-1"})
		require.NoError(c, err)
		for entry, err := range f.client.ListObjects(f.ctx, bucketName, client.ListOptions{Prefix: "lost+found/"}) {
			require.NoError(c, err)
			salvaged, err = f.objects.GetObject(f.ctx, f.bucket, entry.Key)
			require.NoError(c, err)
		}
		require.NotNil(c, salvaged)
	})
	return salvaged.Attributes
}

func TestSalvageKeepsHeadersAndTags(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1, StorageNodesPerSite: 1}, maintenance.Config{Disabled: true})
	written := &metadatapb.Attributes{
		Headers: []*metadatapb.Pair{{Name: "x-amz-meta-notes", Value: strings.Repeat("x", 1900)}},
		Tags:    []*metadatapb.Pair{{Name: "sample", Value: "7"}},
	}
	require.Equal(t, written.String(), f.salvageWrite(written).String())
}

func TestKnownBugSalvageLosesLongHeaders(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1, StorageNodesPerSite: 1}, maintenance.Config{Disabled: true})
	salvaged := f.salvageWrite(&metadatapb.Attributes{Headers: []*metadatapb.Pair{{Name: "x-amz-meta-notes", Value: strings.Repeat("x", 2000)}}})
	testenv.ExpectBugIf(t, "E2", len(salvaged.GetHeaders()) == 0, "the salvaged object has no headers")
}

func TestKnownBugRestoreLosesALaterLock(t *testing.T) {
	f, directory := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true}), t.TempDir()
	f.enableLock(t, nil)
	f.putObject("key", []byte("data"))
	_, err := f.client.BackUpMetadata(f.ctx, directory)
	require.NoError(t, err)
	_, err = f.objects.SetLock(f.ctx, f.bucket, &metadatapb.SetLock{Key: "key", Lock: &metadatapb.Lock{LegalHold: metadatapb.LegalHold_LEGAL_HOLD_ON}})
	require.NoError(t, err)
	f.restartNodes(clusterpb.Role_ROLE_METADATA, func(_, directory string) { require.NoError(t, os.RemoveAll(directory)) })
	f.restoreAllGroups(directory)
	f.waitUntil(func(c *assert.CollectT) {
		lock, err := f.client.GetVersionLock(f.ctx, bucketName, "key", "")
		require.NoError(c, err)
		testenv.ExpectBugIf(t, "E3", !lock.HasLegalHold, "the legal hold is gone")
	})
}
