package maintenance_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/blob/blobpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/metadata/shard"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/rpc"
)

// In these tests, westHolder has the copies under test, and the absence of westBlocker keeps the site joining.
const westHolder, westBlocker = "west-storage-1", "west-storage-2"

// putOnBlocker stores an object whose copy in west is on westBlocker, and whose key sorts last.
func (f *fixture) putOnBlocker() {
	f.StopNode(westHolder)
	f.putObject("zzz", []byte("data"))
	f.StartNode(westHolder)
	f.WaitReady()
}

func (f *fixture) returnWest() {
	f.applyChange((*topology.Administrator).RemoveSite, "west", api.ChangeRequest{Temporary: true})
	f.applyChange((*topology.Administrator).AddSite, "west", api.ChangeRequest{})
}

func (f *fixture) waitForJoin(check func(c *assert.CollectT, site api.SiteStatus)) {
	f.t.Helper()
	f.waitUntil(func(c *assert.CollectT) {
		site := f.readStatus().Sites[1]
		require.NotNil(c, site.Join)
		check(c, site)
	})
}

func (f *fixture) waitForVerifiedHolder() {
	f.t.Helper()
	f.waitForJoin(func(c *assert.CollectT, site api.SiteStatus) {
		assert.Equal(c, []string{westBlocker}, site.Join.UnverifiedNodes)
	})
}

func (f *fixture) isWestActive() bool { return f.readStatus().Sites[1].State == api.StateActive }

func (f *fixture) restartNode(name string) {
	f.StopNode(name)
	f.StartNode(name)
}

// restartMetadataNodes changes the leader of every group.
func (f *fixture) restartMetadataNodes() {
	for _, name := range f.ListNodeNames() {
		if strings.Contains(name, "metadata") {
			f.restartNode(name)
			f.waitUntil(func(c *assert.CollectT) {
				for _, group := range f.readStatus().Groups {
					assert.NotEmpty(c, group.Leader)
					for _, replica := range group.Replicas {
						assert.Equal(c, api.ReplicaVoter, replica.State)
					}
				}
			})
		}
	}
}

// A verification flags the damaged copies that it reads, which shows whether it has read one again.
func TestSiteVerificationSurvivesRestartsAndIsRepeatedAtTheNextReturn(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.runWithoutHedges(func() { f.putObject("key", generateBytes(1, largeSize)) })
	f.putOnBlocker()
	stored := f.listCopiesInSite("key", "west")[0]
	f.StopNode(westBlocker)
	f.returnWest()
	f.waitForVerifiedHolder()
	f.waitForJoin(func(c *assert.CollectT, site api.SiteStatus) {
		assert.EqualValues(c, largeSize, site.Join.VerifiedBytes)
		assert.Equal(c, []string{"a copy on " + westBlocker + " is unreachable: shard-0"}, site.Join.Blockers)
	})
	f.corruptLargeCopy(stored, 0)
	f.restartNode(westHolder)
	f.restartMetadataNodes()
	f.StartNode(westBlocker)
	f.waitUntil(func(c *assert.CollectT) { assert.True(c, f.isWestActive()) })
	require.NoError(t, f.GetNode(westHolder).Store.CheckCopy(f.ctx, stored.Id, false), "the copy has been read again")

	f.returnWest()
	f.waitUntil(func(c *assert.CollectT) {
		assert.Equal(c, rpc.Corrupt, rpc.GetCode(f.GetNode(westHolder).Store.CheckCopy(f.ctx, stored.Id, false)))
	})
	require.Never(t, f.isWestActive, 3*time.Second, pollInterval)
}

// The shard's scan stops at an earlier object, which gets no copy in west, so only the checkpoint tells the node of the damage.
func TestDamageThatTheVerificationHasFoundOutlastsARestart(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.runWithoutHedges(func() { f.putObject("key", generateBytes(1, 60_000)) })
	for path := range f.listBlobFiles(westHolder) {
		if content, err := os.ReadFile(path); err == nil && strings.Contains(string(content), string(f.expected["key"][:100])) {
			for offset := int64(10_000); offset < 50_000; offset += 1000 {
				f.flipBit(path, offset)
			}
		}
	}
	f.applyChange((*topology.Administrator).RemoveSite, "west", api.ChangeRequest{Temporary: true})
	f.putObject("earlier", []byte("data"))
	f.applyChange((*topology.Administrator).AddSite, "west", api.ChangeRequest{})
	waitForUnrepairedCopy := func() {
		f.waitForJoin(func(c *assert.CollectT, site api.SiteStatus) {
			assert.GreaterOrEqual(c, site.Join.VerifiedBytes, int64(60_000))
			assert.EqualValues(c, 1, site.PendingRepairCount)
			assert.Equal(c, []string{westHolder}, site.Join.UnverifiedNodes)
		})
	}
	waitForUnrepairedCopy()
	f.restartNode(westHolder)
	waitForUnrepairedCopy()
}

// The node loses a copy after the shard's scan and its own verification have passed it, and keeps its checkpoint.
func TestSiteStaysJoiningIfAVerifiedNodeReturnsWithoutACopy(t *testing.T) {
	const source = "east-storage-1"
	f := newFixture(t, nodetest.Options{ShardCount: 2}, maintenance.Config{})
	key := "key"
	for f.objects.Metadata.ComputeShard(f.bucket.Id, key) == f.objects.Metadata.ComputeShard(f.bucket.Id, "zzz") {
		key += "-"
	}
	f.runWithoutHedges(func() { f.putObject(key, generateBytes(1, largeSize)) })
	f.putOnBlocker()
	f.StopNode(westBlocker)
	f.returnWest()
	f.waitForVerifiedHolder()
	f.waitForJoin(func(c *assert.CollectT, site api.SiteStatus) { assert.Equal(c, 1, site.Join.CheckedShardCount) })

	f.StopNode(source)
	f.StopNode(westHolder)
	require.NoError(t, os.RemoveAll(filepath.Join(f.getBlobDirectory(westHolder), "large")))
	f.StartNode(westHolder)
	f.StartNode(westBlocker)
	f.waitForJoin(func(c *assert.CollectT, site api.SiteStatus) {
		assert.Equal(c, 2, site.Join.CheckedShardCount)
		assert.Equal(c, []string{westHolder}, site.Join.UnverifiedNodes)
	})
	require.Never(t, f.isWestActive, 3*time.Second, pollInterval)

	f.StartNode(source)
	f.waitUntil(func(c *assert.CollectT) { assert.True(c, f.isWestActive()) })
	require.NoError(t, f.GetNode(westHolder).Store.CheckCopy(f.ctx, f.listCopiesInSite(key, "west")[0].Id, true))
}

// A scan that started over would stop at the first record, whose copy the test deletes behind its node's back.
func TestSiteScanContinuesAfterChangesOfItsLeader(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.runWithoutHedges(func() {
		var writes errgroup.Group
		writes.SetLimit(64)
		for index := range shard.MaxPageRowCount {
			writes.Go(func() error {
				_, err := f.client.PutObject(f.ctx, bucketName, fmt.Sprint(index), []byte("data"), client.PutOptions{})
				return err
			})
		}
		require.NoError(t, writes.Wait())
	})
	f.putOnBlocker()
	f.StopNode(westBlocker)
	f.returnWest()
	f.waitForJoin(func(c *assert.CollectT, site api.SiteStatus) { assert.Positive(c, site.Join.CheckedRecordCount) })
	require.NoError(t, f.GetNode(westHolder).Store.DeleteCopies([]*blobpb.WriteID{f.listCopiesInSite("0", "west")[0].Id}))
	f.waitUntil(func(c *assert.CollectT) {
		for _, replica := range f.readStatus().Groups[1].Replicas {
			if !strings.HasPrefix(replica.Node, "west") {
				assert.FileExists(c, filepath.Join(f.GetConfig(replica.Node).DataDirectory, "site-scans"))
			}
		}
	})
	f.restartMetadataNodes()
	f.StartNode(westBlocker)
	f.waitUntil(func(c *assert.CollectT) { assert.True(c, f.isWestActive()) })
}

// At this bandwidth, the first copy delays the others for days.
func TestStatusCountsTheCopiesThatAJoiningSiteLacks(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{RepairBandwidth: 1})
	f.applyChange((*topology.Administrator).RemoveSite, "west", api.ChangeRequest{Temporary: true})
	for index := range 10 {
		f.putObject(fmt.Sprint(index), generateBytes(index, 100_000))
	}
	f.applyChange((*topology.Administrator).AddSite, "west", api.ChangeRequest{})
	f.waitForJoin(func(c *assert.CollectT, site api.SiteStatus) {
		assert.EqualValues(c, 9, site.PendingRepairCount)
		assert.Equal(c, []string{"copies have yet to be made: shard-0"}, site.Join.Blockers)
	})
}

// That is the scan of a return under format version 4. It reads the copies itself.
func TestCentralSiteScanEndsOnlyWithIntactCopies(t *testing.T) {
	f := newFixture(t, nodetest.Options{}, maintenance.Config{Disabled: true})
	f.runWithoutHedges(func() { f.putObjects("object", 10) })
	f.corruptLargeCopy(f.listCopiesInSite("object1", "west")[0], 0)
	var scan maintenance.CentralSiteScan
	isComplete, err := scan.Advance(f.ctx, f.objects, "west")
	require.NoError(t, err)
	require.False(t, isComplete)
	require.NoError(t, f.client.DeleteObject(f.ctx, bucketName, "object1"))
	f.waitUntil(func(c *assert.CollectT) {
		isComplete, err := scan.Advance(f.ctx, f.objects, "west")
		assert.True(c, isComplete, err)
	})
}
