package maintenance_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/link"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/maintenance/recovery"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/rpc"
	"github.com/mobula-store/mobula/internal/testenv"
)

// restartNodes stops all nodes that have role, calls change with each data directory, and starts them again.
func (f *fixture) restartNodes(role clusterpb.Role, change func(name, directory string)) {
	f.restartListedNodes(f.objects.Member.GetMap().ListNodes(role), change)
}

func (f *fixture) restartListedNodes(nodes []*clusterpb.Node, change func(name, directory string)) {
	for _, stopped := range nodes {
		f.KillNode(stopped.Name)
	}
	for _, stopped := range nodes {
		change(stopped.Name, f.GetConfig(stopped.Name).DataDirectory)
	}
	for _, stopped := range nodes {
		f.StartNode(stopped.Name)
	}
	f.objects = f.GetGateway("east").Objects
}

// requireStop waits for the report of lost metadata, and checks that nothing is answered or collected.
func (f *fixture) requireStop(key string) {
	f.waitUntil(func(c *assert.CollectT) {
		status, err := f.client.GetClusterStatus(f.ctx)
		if assert.NoError(c, err) && assert.Equal(c, api.HealthUnavailable, status.Health) {
			assert.Contains(c, status.Problems[0], "mobula admin restore")
		}
	})
	_, err := maintenance.Collect(f.ctx, f.objects, false)
	require.Error(f.t, err)
	if f.objects.Member.GetMap().GetVersion() > 0 {
		_, err = f.objects.GetObject(f.ctx, f.bucket, key)
		require.ErrorContains(f.t, err, "lost")
	}
}

// restoreMetadata returns the report of the first collection afterwards.
func (f *fixture) restoreMetadata() (report *api.CollectionReport) {
	f.waitUntil(func(c *assert.CollectT) {
		_, err := f.client.RestoreMetadata(f.ctx, api.ChangeRequest{Apply: true})
		assert.NoError(c, err)
	})
	f.waitUntil(func(c *assert.CollectT) {
		status, err := f.client.GetClusterStatus(f.ctx)
		if assert.NoError(c, err) && assert.Equal(c, api.HealthHealthy, status.Health, "%q", status.Problems) {
			report, err = maintenance.Collect(f.ctx, f.objects, false)
			assert.NoError(c, err)
		}
	})
	return report
}

// waitForMarks returns once the storage nodes have marks of the shards' current terms, as deleting garbage needs those.
func (f *fixture) waitForMarks() {
	for range 4 {
		f.putObject("garbage", []byte("data"))
	}
	require.NoError(f.t, f.client.DeleteObject(f.ctx, bucketName, "garbage"))
	delete(f.expected, "garbage")
	f.collectGarbage()
}

// collectSurplusCopies deletes those of hedged writes, which a restore would keep too.
func (f *fixture) collectSurplusCopies(expectedCount int) {
	f.waitUntil(func(c *assert.CollectT) {
		_, err := f.client.CollectGarbage(f.ctx)
		assert.NoError(c, err)
		assert.EqualValues(c, expectedCount, f.countStoredCopies())
	})
}

func TestRolledBackMetadataStopsAndARestoreKeepsNewerCopies(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	plan, err := f.client.RestoreMetadata(f.ctx, api.ChangeRequest{})
	require.NoError(t, err)
	require.Equal(t, []string{"no Raft group has lost metadata"}, plan.Problems)
	f.putObject("before", []byte("before"))
	backup := t.TempDir()
	f.restartNodes(clusterpb.Role_ROLE_METADATA, func(name, directory string) {
		require.NoError(t, os.CopyFS(filepath.Join(backup, name), os.DirFS(directory)))
	})
	f.WaitReady()
	require.NoError(t, f.client.CreateBucket(f.ctx, "lost"))
	lostBucket := f.objects.Member.GetMap().GetBucket("lost")
	f.putObject("after", []byte("after"))
	f.waitForMarks()
	f.collectSurplusCopies(4)
	f.restartNodes(clusterpb.Role_ROLE_METADATA, func(name, directory string) {
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(filepath.Join(backup, name), directory))
	})
	f.requireStop("after")

	require.EqualValues(t, 2, f.restoreMetadata().KeptCount)
	require.EqualValues(t, 4, f.countStoredCopies())
	require.NotNil(t, f.getBlob("before"))
	require.NoError(t, f.client.CreateBucket(f.ctx, "new"))
	require.Greater(t, f.objects.Member.GetMap().GetBucket("new").Id, lostBucket.Id)

	f.restartNodes(clusterpb.Role_ROLE_STORAGE, func(string, string) {})
	f.WaitReady()
	require.NoError(t, f.client.DeleteObject(f.ctx, bucketName, "before"))
	require.EqualValues(t, 2, f.collectGarbage().KeptCount)
	require.EqualValues(t, 2, f.countStoredCopies(), "a kept copy with a record is deleted with it")
	_, err = f.client.DeleteKeptCopies(f.ctx)
	require.NoError(t, err)
	require.Zero(t, f.countStoredCopies())
}

// The gateways still have the lost bucket, and would write into the next one that got its ID.
func TestGatewaysStopAClusterWhoseOtherNodesWereAllRolledBack(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	backup, clusterMap := t.TempDir(), f.objects.Member.GetMap()
	nodes := slices.Concat(clusterMap.ListNodes(clusterpb.Role_ROLE_METADATA), clusterMap.ListNodes(clusterpb.Role_ROLE_STORAGE))
	f.restartListedNodes(nodes, func(name, directory string) {
		require.NoError(t, os.CopyFS(filepath.Join(backup, name), os.DirFS(directory)))
	})
	f.WaitReady()
	require.NoError(t, f.client.CreateBucket(f.ctx, "lost"))
	lostBucket := f.objects.Member.GetMap().GetBucket("lost")
	status, err := f.client.GetClusterStatus(f.ctx)
	require.NoError(t, err)
	previousTerm, _, previousIndex := f.objects.Metadata.GetConfirmedEntry(0)
	f.putObject("after", []byte("after"))
	term, _, index := f.objects.Metadata.GetConfirmedEntry(0)
	require.True(t, term > previousTerm || index > previousIndex, "the reply names the write's entry")
	f.waitUntil(func(c *assert.CollectT) {
		marks := maintenance.ReadSavedMarks(f.GetConfig(f.objects.Member.GetTransport().Self().Name).DataDirectory)
		require.Len(c, marks, 2)
		assert.GreaterOrEqual(c, marks[0].Index, status.Groups[0].AppliedIndex)
		assert.GreaterOrEqual(c, marks[1].Index, index)
	})
	f.restartListedNodes(nodes, func(name, directory string) {
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(filepath.Join(backup, name), directory))
	})
	f.requireStop("after")
	f.restoreMetadata()
	require.NoError(t, f.client.CreateBucket(f.ctx, "new"))
	require.Greater(t, f.objects.Member.GetMap().GetBucket("new").Id, lostBucket.Id)
}

// Without marks, the storage nodes are those of a cluster that an earlier release wrote.
func TestEmptiedMetadataStopsAndARestoreReusesNoID(t *testing.T) {
	for name, hasMarks := range map[string]bool{"with marks": true, "without marks": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
			f.putObject("key", []byte("data"))
			f.waitForMarks()
			f.collectSurplusCopies(2)
			// It fences the bucket in the shard, as a deletion does.
			require.NoError(t, f.client.SetVersioning(f.ctx, bucketName, client.VersioningEnabled))
			f.restartNodes(clusterpb.Role_ROLE_UNSPECIFIED, func(name, directory string) {
				require.NoError(t, os.RemoveAll(filepath.Join(directory, "consensus")))
				require.NoError(t, os.RemoveAll(filepath.Join(directory, "known-map")))
				for _, file := range []string{"marks-0", "marks-1"} {
					if !hasMarks {
						require.NoError(t, os.RemoveAll(filepath.Join(directory, file)))
					}
				}
			})
			f.requireStop("key")
			require.EqualValues(t, 2, f.restoreMetadata().KeptCount)
			require.EqualValues(t, 2, f.countStoredCopies())
			require.NoError(t, f.client.CreateBucket(f.ctx, bucketName))
			require.Greater(t, f.objects.Member.GetMap().GetBucket(bucketName).Id, f.bucket.Id)
			_, err := f.client.PutObject(f.ctx, bucketName, "key", []byte("new"), client.PutOptions{})
			require.NoError(t, err)
		})
	}
}

// newFixtureWithEmptiedControlGroup restarts the nodes of role, which lose the control group and their saved map.
func newFixtureWithEmptiedControlGroup(t *testing.T, role clusterpb.Role) *fixture {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.putObject("key", []byte("data"))
	f.waitForMarks()
	require.NoError(t, f.client.SetVersioning(f.ctx, bucketName, client.VersioningEnabled))
	f.restartNodes(role, func(_, directory string) {
		// The shard's database is flushed, so it needs no log.
		for _, path := range []string{"known-map", "consensus/group-0", "consensus/log"} {
			require.NoError(t, os.RemoveAll(filepath.Join(directory, path)))
		}
	})
	return f
}

func TestRestoreWithoutABackupKeepsTheKnownBuckets(t *testing.T) {
	f := newFixtureWithEmptiedControlGroup(t, clusterpb.Role_ROLE_METADATA)
	require.Zero(t, f.restoreMetadata().KeptCount)
	_, err := f.client.HeadObject(f.ctx, bucketName, "key")
	require.NoError(t, err)
	f.putObject("later", []byte("data"))
}

func TestShardsKeepTheBucketsOfAnEmptiedControlGroup(t *testing.T) {
	f := newFixtureWithEmptiedControlGroup(t, clusterpb.Role_ROLE_UNSPECIFIED)
	require.Zero(t, f.restoreMetadata().KeptCount)
	require.Nil(t, f.objects.Member.GetMap().GetBucket(bucketName))
	f.collectGarbage()
	require.EqualValues(t, 2, f.countStoredCopies())
}

// newFixtureWithLostBucket rolls the control group back to before a bucket that has an object. No node has a mark that shows that, so the group continues.
// lostChanges are rolled back too.
func newFixtureWithLostBucket(t *testing.T, lostChanges ...func(*fixture)) (*fixture, *clusterpb.Bucket) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	backup := t.TempDir()
	f.restartNodes(clusterpb.Role_ROLE_METADATA, func(name, directory string) {
		require.NoError(t, os.CopyFS(filepath.Join(backup, name), os.DirFS(filepath.Join(directory, "consensus", "group-0"))))
	})
	f.WaitReady()
	for _, applyChange := range lostChanges {
		applyChange(f)
	}
	require.NoError(t, f.client.CreateBucket(f.ctx, "lost"))
	lostBucket := f.objects.Member.GetMap().GetBucket("lost")
	_, err := f.client.PutObject(f.ctx, "lost", "key", []byte("data"), client.PutOptions{})
	require.NoError(t, err)
	f.waitForMarks()
	f.restartNodes(clusterpb.Role_ROLE_UNSPECIFIED, func(name, directory string) {
		// The shard's database is flushed, so it needs no log.
		for _, path := range []string{"marks-0", "marks-1", "consensus/group-0", "consensus/log"} {
			require.NoError(t, os.RemoveAll(filepath.Join(directory, path)))
		}
		if slices.Contains(f.GetConfig(name).Roles, clusterpb.Role_ROLE_METADATA) {
			require.NoError(t, os.Rename(filepath.Join(backup, name), filepath.Join(directory, "consensus", "group-0")))
		}
	})
	f.WaitReady()
	require.Nil(t, f.objects.Member.GetMap().GetBucket("lost"))
	return f, lostBucket
}

func TestNewBucketDoesNotGetTheIDOfARolledBackOne(t *testing.T) {
	f, lostBucket := newFixtureWithLostBucket(t)
	require.NoError(t, f.client.CreateBucket(f.ctx, "new"))
	require.Greater(t, f.objects.Member.GetMap().GetBucket("new").Id, lostBucket.Id)
}

func TestShardsKeepTheBucketsOfARolledBackControlGroup(t *testing.T) {
	f, lostBucket := newFixtureWithLostBucket(t)
	for f.objects.Member.GetMap().GetVersion() <= lostBucket.Id {
		require.NoError(t, f.objects.Member.SetCopiesPerSite(f.ctx, f.bucket.Id, 1))
	}
	f.collectGarbage()
	_, err := f.objects.GetObject(f.ctx, lostBucket, "key")
	require.NoError(t, err)

	// A bucket that format version 2 deleted is in the same state.
	_, err = f.client.DeleteKeptCopies(f.ctx)
	require.NoError(t, err)
	_, err = f.objects.GetObject(f.ctx, lostBucket, "key")
	require.ErrorIs(t, err, metadata.ErrNoSuchKey)
}

// The gateway is told that it has confirmed an entry in a term that the shard lacks, as after a rollback across an election.
func TestGatewayReportsAnEntryOfATermWithoutAMark(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.putObject("key", []byte("data"))
	term, _, index := f.objects.Metadata.GetConfirmedEntry(0)
	f.objects.Metadata.RecordConfirmedEntry(0, term+1000, 1, index+1)
	f.waitUntil(func(c *assert.CollectT) {
		status, err := f.client.GetClusterStatus(f.ctx)
		require.NoError(c, err)
		assert.True(c, status.Groups[1].MetadataLost)
	})
}

// The cut keeps the nodes from renewing their marks of the control group after the creation of the bucket.
func TestGatewayNoticesTheLossOfAMapChangeThatItHasJustConfirmed(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	backup := t.TempDir()
	f.restartNodes(clusterpb.Role_ROLE_METADATA, func(name, directory string) {
		require.NoError(t, os.CopyFS(filepath.Join(backup, name), os.DirFS(directory)))
	})
	_, err := f.objects.Member.CreateBucket(f.ctx, "lost", f.bucket.OwnerId)
	require.NoError(t, err)
	var cuts []link.Direction
	for _, replica := range f.objects.Member.GetMap().ListNodes(clusterpb.Role_ROLE_METADATA) {
		for _, site := range []string{"east", "west"} {
			cuts = append(cuts, link.Direction{From: site, To: replica.Name})
		}
	}
	f.Links.SetCuts(cuts...)
	f.restartNodes(clusterpb.Role_ROLE_METADATA, func(name, directory string) {
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(filepath.Join(backup, name), directory))
	})
	f.Links.SetCuts()
	f.waitUntil(func(c *assert.CollectT) {
		status, err := f.client.GetClusterStatus(f.ctx)
		require.NoError(c, err)
		assert.True(c, status.Groups[0].MetadataLost)
	})
}

func TestMarkWithoutAValidTagStopsOnlyItsHoldersDeletions(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.waitUntil(func(c *assert.CollectT) {
		for _, name := range f.listStorageNodes() {
			marks := maintenance.ReadSavedMarks(f.GetConfig(name).DataDirectory)
			require.Len(c, marks, 2)
			assert.NotZero(c, marks[1].Nonce)
		}
	})
	ticket, _ := f.storeUncommitted(f.objects.Metadata, "orphan", []byte("data"))
	f.restartNodes(clusterpb.Role_ROLE_STORAGE, func(_, directory string) {
		require.NoError(t, maintenance.RaiseSavedMarks(directory, 1<<20))
	})
	f.WaitReady()
	ticket.Close()
	_, err := maintenance.Collect(f.ctx, f.objects, false)
	require.Error(t, err)
	require.EqualValues(t, 2, f.countStoredCopies())
	f.putObject("key", []byte("data"))
}

func TestDeleteKeptDeletesManyCopiesOfAnUnknownWriter(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.waitForMarks()
	unknown := metadata.NewClient(f.objects.Member, slog.New(slog.DiscardHandler))
	unknown.Close()
	var writes sync.WaitGroup
	for index := range 300 {
		writes.Go(func() { f.storeUncommitted(unknown, "key", generateBytes(index, 10)) })
	}
	writes.Wait()
	require.EqualValues(t, 600, f.collectGarbage().KeptCount)
	report, err := f.client.DeleteKeptCopies(f.ctx)
	require.NoError(t, err)
	require.EqualValues(t, 600, report.OrphanCount)
	require.Zero(t, f.countStoredCopies())
}

// The shard has the records and no fence, as after its restore from a backup that precedes the deletion.
func TestShardWithoutTheFenceEmptiesADeletedBucket(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{})
	f.putObject("key", []byte("data"))
	deleting, err := f.objects.Member.BeginBucketDeletion(f.ctx, f.bucket.Id)
	require.NoError(t, err)
	require.NoError(t, f.objects.Member.FinishBucketDeletion(f.ctx, deleting.Id, deleting.Generation, 0))
	f.waitUntil(func(c *assert.CollectT) { assert.Zero(c, f.countStoredCopies()) })
}

func TestSalvageRefillsAnEarlierSalvagedObjectWhoseCopiesHaveMoved(t *testing.T) {
	const key = "lost+found/runs/key"
	f, data := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true}), []byte("data")
	f.putObject(key, data)
	for _, stored := range f.getBlob(key).Copies {
		require.NoError(t, f.GetNode(f.getNodeName(stored)).Store.DeleteCopies([]*blobpb.WriteID{stored.Id}))
	}
	ticket, moved := f.storeUncommitted(f.objects.Metadata, key, data)
	defer ticket.Close()
	for _, isExpectedNew := range []bool{true, false} {
		isNew, err := recovery.SalvageBlob(f.ctx, f.objects, f.bucket, moved.Blob, &blobpb.Label{Bucket: bucketName, Key: key, Version: ticket.ID})
		require.NoError(t, err)
		require.Equal(t, isExpectedNew, isNew)
	}
	f.checkCopies(t, oneCopyPerSite)
}

// The write is in no mark, as if every node had stopped just after it.
func TestRollbackAfterEveryMarkKeepsTheCopiesForSalvage(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.waitForMarks()
	backup := t.TempDir()
	f.restartNodes(clusterpb.Role_ROLE_UNSPECIFIED, func(name, directory string) {
		require.NoError(t, os.CopyFS(filepath.Join(backup, name), os.DirFS(directory)))
	})
	f.WaitReady()
	f.runWithoutHedges(func() { f.putObject("after", []byte("after")) })
	f.restartNodes(clusterpb.Role_ROLE_UNSPECIFIED, func(name, directory string) {
		for _, file := range []string{"consensus", "marks-0", "marks-1"} {
			require.NoError(t, os.RemoveAll(filepath.Join(directory, file)))
			if err := os.Rename(filepath.Join(backup, name, file), filepath.Join(directory, file)); !os.IsNotExist(err) {
				require.NoError(t, err)
			}
		}
	})
	f.WaitReady()
	f.waitUntil(func(c *assert.CollectT) {
		report, err := maintenance.Collect(f.ctx, f.objects, false)
		require.NoError(c, err)
		require.Zero(t, report.OrphanCount)
		assert.EqualValues(c, 2, report.KeptCount)
	})
	for _, name := range f.listStorageNodes() {
		plan, err := f.client.RemoveNode(f.ctx, name, api.ChangeRequest{})
		require.NoError(t, err)
		hasCopy := f.GetNode(name).Store.GetUsage().CopyCount > 0
		require.Equal(t, hasCopy, strings.Contains(strings.Join(plan.Problems, "; "), "mobula admin salvage"), "the removal of %s", name)
	}
	f.waitUntil(func(c *assert.CollectT) {
		plan, err := f.client.RemoveSite(f.ctx, "west", api.ChangeRequest{})
		require.NoError(c, err)
		assert.Contains(c, strings.Join(plan.Problems, "; "), "mobula admin salvage")
	})
	var createdCount int64
	for _, name := range f.listStorageNodes() {
		report, err := f.client.SalvageCopies(f.ctx, api.SalvageRequest{Bucket: bucketName, Node: name})
		require.NoError(t, err)
		createdCount += report.CreatedCount
	}
	require.EqualValues(t, 1, createdCount)
}

// The copy is deleted as a move after the backup would have.
func TestRestoreIsHealthyOnlyOnceMissingCopiesAreRepaired(t *testing.T) {
	f, directory := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{}), t.TempDir()
	f.putObject("key", []byte("data"))
	f.waitForHealth(api.HealthHealthy, "")
	_, err := f.client.BackUpMetadata(f.ctx, directory)
	require.NoError(t, err)
	moved := f.getBlob("key").Copies[0]
	require.NoError(t, f.GetNode(f.getNodeName(moved)).Store.DeleteCopies([]*blobpb.WriteID{moved.Id}))
	_, err = f.client.RestoreBackup(f.ctx, directory, api.ChangeRequest{Apply: true, AcceptDataLoss: true})
	require.NoError(t, err)
	f.waitForHealth(api.HealthHealthy, "")
	f.checkCopies(t, oneCopyPerSite)
}

func TestRestoreFromAnOldReplicaRevivesNoKeyOrLifecycleRule(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	revoked, err := f.client.CreateUser(f.ctx, api.User{Name: "alice"})
	require.NoError(t, err)
	_, err = f.objects.Member.SetLifecycle(f.ctx, f.bucket.Id, []*clusterpb.LifecycleRule{{Id: "removed", Enabled: true, NoncurrentDays: 1}})
	require.NoError(t, err)
	backup := t.TempDir()
	f.restartNodes(clusterpb.Role_ROLE_METADATA, func(name, directory string) {
		require.NoError(t, os.CopyFS(filepath.Join(backup, name), os.DirFS(directory)))
	})
	f.WaitReady()
	require.NoError(t, f.client.RevokeAccessKey(f.ctx, revoked.AccessKey))
	_, err = f.objects.Member.SetLifecycle(f.ctx, f.bucket.Id, nil)
	require.NoError(t, err)
	f.putObject("after", []byte("after"))
	f.restartNodes(clusterpb.Role_ROLE_METADATA, func(name, directory string) {
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(filepath.Join(backup, name), directory))
	})
	f.restoreMetadata()
	restored := f.objects.Member.GetMap()
	require.NotZero(t, restored.GetVersion()>>32, "the map is of a new epoch")
	require.Nil(t, restored.GetAccessKey(revoked.AccessKey))
	require.False(t, restored.GetBucket(bucketName).LifecycleRules[0].Enabled)
}

// Only the row of an expired writer makes a shard decide on a sequence that the writer never used.
func TestKnownBugExpiredWriterKeepsItsRow(t *testing.T) {
	f, unused := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true}), &blobpb.WriteID{Writer: 1, Sequence: 1}
	require.NoError(t, f.objects.Metadata.ExpireWriter(f.ctx, 0, unused.Writer))
	_, err := f.client.DeleteKeptCopies(f.ctx)
	require.NoError(t, err)
	statuses, err := f.objects.Metadata.ClassifyCopies(f.ctx, []*blobpb.Copy{{Id: unused}})
	require.NoError(t, err)
	var violation error
	if statuses[0] == metadatapb.CopyStatus_COPY_STATUS_UNREFERENCEABLE {
		violation = errors.New("the shard still has the row of a writer without copies")
	}
	testenv.ExpectBug(t, "K31", violation)
}

func TestRestoreRevivesNoRemovedStorageNode(t *testing.T) {
	const removed = "west-storage-1"
	f, directory := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true}), t.TempDir()
	_, err := f.client.BackUpMetadata(f.ctx, directory)
	require.NoError(t, err)
	f.StopNode(removed)
	f.applyChange((*topology.Administrator).RemoveNode, removed, api.ChangeRequest{})
	_, err = f.client.RestoreBackup(f.ctx, directory, api.ChangeRequest{Apply: true, AcceptDataLoss: true})
	require.NoError(t, err)
	require.Equal(t, clusterpb.NodeState_NODE_STATE_REMOVED, f.objects.Member.GetMap().GetNode(rpc.ComputeNodeID(removed)).State)
}

func TestEmptiedControlGroupKeepsAStorageNodeThatIsDown(t *testing.T) {
	const stopped = "west-storage-1"
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.putObjects("object", 20)
	f.waitForMarks()
	f.StopNode(stopped)
	f.restartNodes(clusterpb.Role_ROLE_METADATA, func(_, directory string) {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, "consensus")))
	})
	f.waitUntil(func(c *assert.CollectT) {
		_, err := f.client.RestoreMetadata(f.ctx, api.ChangeRequest{Apply: true})
		assert.NotZero(c, f.objects.Member.GetMap().GetVersion()>>32, "the map is of a new epoch; the restore returned %v", err)
	})
	require.NotNil(t, f.objects.Member.GetMap().GetNode(rpc.ComputeNodeID(stopped)))
}

// A mark is renewed only twice a second, so the stop comes first.
func TestGatewayThatStopsSavesAMarkOfItsLastWrite(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	name := f.objects.Member.GetTransport().Self().Name
	f.putObject("key", []byte("data"))
	term, _, index := f.objects.Metadata.GetConfirmedEntry(0)
	f.StopNode(name)
	mark := maintenance.ReadSavedMarks(f.GetConfig(name).DataDirectory)[1]
	if mark.Term < term {
		mark = mark.Later
	}
	require.GreaterOrEqual(t, mark.GetIndex(), index)
}
