package maintenance_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/pki"
)

func newAccessFixture(t *testing.T) *fixture {
	return newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
}

func (f *fixture) newClientWithKey(endpoint, accessKey, secretKey string) *client.Client {
	created, err := client.New(client.Config{Endpoints: []string{endpoint}, AccessKey: accessKey, SecretKey: secretKey})
	require.NoError(f.t, err)
	f.t.Cleanup(created.Close)
	return created
}

func (f *fixture) issueKey(endpoint string) (id string, holder *client.Client) {
	issuer, err := pki.LoadKeyIssuer(f.GetConfig("east-gateway-1").ConfigDirectory)
	require.NoError(f.t, err)
	id, secret, err := issuer.IssueKey(time.Now())
	require.NoError(f.t, err)
	return id, f.newClientWithKey(endpoint, id, secret)
}

// eraseNodes restarts all nodes, and empties the disks of those whose names contain one of parts.
func (f *fixture) eraseNodes(parts ...string) {
	f.waitForMarks()
	f.restartNodes(clusterpb.Role_ROLE_UNSPECIFIED, func(name, directory string) {
		for _, part := range parts {
			if strings.Contains(name, part) {
				require.NoError(f.t, os.RemoveAll(directory))
			}
		}
	})
}

// The requests overlap during a commit between the sites. TestUserKeepsItsLastKey forces that order.
func TestConcurrentRevocationsKeepTheLastKey(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1, StorageNodesPerSite: 1, RoundTrip: 50 * time.Millisecond}, maintenance.Config{Disabled: true})
	for index := range 5 {
		first := f.CreateUser(fmt.Sprint("user-", index))
		second, err := f.objects.Member.AddAccessKey(f.ctx, first.UserId)
		require.NoError(t, err)
		var revocations sync.WaitGroup
		for _, key := range []*clusterpb.AccessKey{first, second} {
			owner := f.newClientWithKey(f.EastURL, key.Id, key.Secret)
			revocations.Go(func() { _ = owner.RevokeAccessKey(f.ctx, key.Id) }) // The map has the outcome.
		}
		revocations.Wait()
		clusterMap, err := f.objects.RefreshMap(f.ctx)
		require.NoError(t, err)
		require.Len(t, clusterMap.ListAccessKeys(first.UserId), 1)
	}
}

func TestRevocationOfAnIssuedKeyOutlivesTheControlGroup(t *testing.T) {
	f, backupDirectory := newAccessFixture(t), t.TempDir()
	revokedID, revoked := f.issueKey(f.EastURL)
	_, other := f.issueKey(f.EastURL)
	user := f.CreateUser("alice")
	_, err := f.client.BackUpMetadata(f.ctx, backupDirectory)
	require.NoError(t, err)
	err = f.newClientWithKey(f.EastURL, user.Id, user.Secret).RevokeAccessKey(f.ctx, revokedID)
	require.Equal(t, api.CodeNotFound, client.GetErrorCode(err))
	require.Equal(t, api.CodeNotFound, client.GetErrorCode(f.client.RevokeAccessKey(f.ctx, revokedID[:len(revokedID)-1])))
	require.NoError(t, f.client.RevokeAccessKey(f.ctx, revokedID))
	requireRefusal := func(t require.TestingT) {
		_, err := revoked.GetClusterStatus(f.ctx)
		require.ErrorContains(t, err, "is revoked")
	}
	requireRefusal(t)
	f.waitUntil(func(c *assert.CollectT) {
		saved, err := os.ReadFile(filepath.Join(f.GetConfig("east-storage-1").DataDirectory, "topology"))
		require.NoError(c, err)
		assert.Contains(c, string(saved), revokedID)
	})

	f.eraseNodes("metadata", "gateway")
	f.waitUntil(func(c *assert.CollectT) { requireRefusal(c) })
	f.client = other
	f.restoreAllGroups(backupDirectory)
	f.waitUntil(func(c *assert.CollectT) {
		_, err := other.ListUsers(f.ctx)
		assert.NoError(c, err)
	})
	requireRefusal(t)
}

func TestSurvivorRecoversWithNoKeyWhoseRevocationItMayHaveMissed(t *testing.T) {
	f := newAccessFixture(t)
	second, err := f.client.AddAccessKey(f.ctx, "")
	require.NoError(t, err)
	west := f.GetGateway("west").Objects.Member
	f.waitUntil(func(c *assert.CollectT) { assert.NotNil(c, west.GetMap().GetAccessKey(second.AccessKey)) })
	f.revokeKeyAndLoseEast(f.AccessKey)
	f.waitUntil(func(c *assert.CollectT) { assert.Greater(c, west.GetMapAge(), object.MaxMapAge) })
	request := api.ChangeRequest{Force: true, Apply: true}
	var refusals sync.WaitGroup
	for accessKey, secretKey := range map[string]string{f.AccessKey: f.SecretKey, second.AccessKey: second.SecretKey} {
		refused, err := client.New(client.Config{
			Endpoints: []string{f.WestURL}, AccessKey: accessKey, SecretKey: secretKey, RetryTimeout: time.Millisecond,
		})
		require.NoError(t, err)
		t.Cleanup(refused.Close)
		refusals.Go(func() {
			_, err := refused.RemoveSite(f.ctx, "east", request)
			assert.ErrorContains(t, err, "may have missed the revocation")
			_, err = refused.GetClusterStatus(f.ctx)
			assert.NoError(t, err)
		})
	}
	refusals.Wait()

	_, operator := f.issueKey(f.WestURL)
	f.waitUntil(func(c *assert.CollectT) {
		plan, err := operator.RemoveSite(f.ctx, "east", request)
		require.NoError(c, err)
		assert.True(c, plan.Applied, "%q", plan.Problems)
	})
	_, err = f.newClient(f.WestURL).ListUsers(f.ctx)
	require.ErrorContains(t, err, "suspended")
}

func TestInitialKeyRecoversOnlyWhileItIsTheOnlyAdministratorKey(t *testing.T) {
	f := newAccessFixture(t)
	canRecover := func() bool { return f.GetGateway("east").Objects.Member.CanRecover(f.AccessKey) }
	f.CreateUser("alice")
	_, err := f.objects.Member.AddReadOnlyKey(f.ctx, cluster.AdministratorID)
	require.NoError(t, err)
	require.True(t, canRecover())
	second, err := f.client.AddAccessKey(f.ctx, "")
	require.NoError(t, err)
	require.False(t, canRecover())
	require.NoError(t, f.client.RevokeAccessKey(f.ctx, second.AccessKey))
	require.True(t, canRecover())

	_, _, err = f.objects.Member.CreateUser(f.ctx, "bob", true)
	require.NoError(t, err)
	f.waitUntil(func(c *assert.CollectT) {
		assert.Equal(c, f.objects.Member.GetMap().GetTopologyVersion(), f.GetNode("east-storage-1").Objects.Member.GetMap().GetTopologyVersion())
	})
	// The gateway then has no keys, and learns of the other administrator from the storage nodes.
	f.eraseNodes("metadata", "gateway")
	f.waitUntil(func(c *assert.CollectT) { assert.False(c, canRecover()) })
}

func TestRevocationOfAnIssuedKeyIsConfirmedOnlyInBothSites(t *testing.T) {
	f := newAccessFixture(t)
	id, _ := f.issueKey(f.EastURL)
	f.KillNode("west-metadata-1")
	f.KillNode("west-metadata-2")
	ctx, cancel := context.WithTimeout(f.ctx, 3*time.Second)
	defer cancel()
	require.Error(t, f.objects.Member.RevokeAccessKey(ctx, id))
}

// The leader lacks its partner, so the other site cannot commit by itself, and the commit index arrives after the cut.
func TestSiteThatIsCutOffAfterAChangeOfRecoveryKeysAppliesIt(t *testing.T) {
	for _, revokesIssuedKey := range []bool{false, true} {
		t.Run(fmt.Sprint("revocation ", revokesIssuedKey), func(t *testing.T) {
			f := newFixture(t, nodetest.Options{ShardCount: 1, StorageNodesPerSite: 1}, maintenance.Config{Disabled: true})
			clusterMap := f.objects.Member.GetMap()
			leader := clusterMap.GetNode(clusterMap.GetPreferredLeader(cluster.ControlGroup))
			f.waitUntil(func(c *assert.CollectT) { assert.Equal(c, leader.Name, f.readStatus().Groups[0].Leader) })
			for _, node := range clusterMap.ListNodes(clusterpb.Role_ROLE_METADATA) {
				if node.Site == leader.Site && node.Id != leader.Id {
					f.KillNode(node.Name)
				}
			}
			f.Links.SetRoundTrip(300 * time.Millisecond)
			leaderSite, otherSite := "east", "west"
			if leader.Site != leaderSite {
				leaderSite, otherSite = otherSite, leaderSite
			}
			member, survivor := f.GetGateway(leaderSite).Objects.Member, f.GetGateway(otherSite).Objects.Member
			id, holder := f.issueKey(map[string]string{"east": f.EastURL, "west": f.WestURL}[otherSite])
			if revokesIssuedKey {
				require.NoError(t, member.RevokeAccessKey(f.ctx, id))
			} else {
				_, err := member.AddAccessKey(f.ctx, cluster.AdministratorID)
				require.NoError(t, err)
			}
			f.isolateSite(otherSite)
			f.waitUntil(func(c *assert.CollectT) {
				if revokesIssuedKey {
					_, err := holder.GetClusterStatus(f.ctx)
					assert.ErrorContains(c, err, "is revoked")
				} else {
					assert.False(c, survivor.CanRecover(f.AccessKey))
				}
			})
		})
	}
}

func TestResumingAllKeysRevivesNoRevokedOne(t *testing.T) {
	f, backupDirectory := newAccessFixture(t), t.TempDir()
	revoked, valid := f.CreateUser("alice"), f.CreateUser("bob")
	_, err := f.client.BackUpMetadata(f.ctx, backupDirectory)
	require.NoError(t, err)
	require.NoError(t, f.client.RevokeAccessKey(f.ctx, revoked.Id))
	// The gateways lose their disks too, since a restore repeats the revocations that they have saved.
	f.eraseNodes("metadata", "gateway")
	// The second restore has running gateways, which know only what the first has left.
	for range 2 {
		f.restoreAllGroups(backupDirectory)
		for _, selection := range []api.KeySelection{{All: true}, {User: "alice"}} {
			f.waitUntil(func(c *assert.CollectT) {
				assert.ErrorContains(c, f.client.ResumeAccessKeys(f.ctx, selection), "each key must be named")
			})
		}
	}
	require.NoError(t, f.client.ResumeAccessKeys(f.ctx, api.KeySelection{AccessKey: valid.Id}))
	_, err = f.newClientWithKey(f.EastURL, valid.Id, valid.Secret).ListAccessKeys(f.ctx, "")
	require.NoError(t, err)
	_, err = f.newClientWithKey(f.EastURL, revoked.Id, revoked.Secret).ListAccessKeys(f.ctx, "")
	require.ErrorContains(t, err, "suspended")
}

func TestKnownMapIsCompleteOnlyIfEveryGatewayHasReadIt(t *testing.T) {
	f := newAccessFixture(t)
	member, earlier := f.objects.Member, f.objects.Member.GetMap()
	f.CreateUser("alice")
	f.waitUntil(func(c *assert.CollectT) { assert.True(c, member.IsKnownMapComplete(f.ctx, member.GetMap())) })
	require.False(t, member.IsKnownMapComplete(f.ctx, earlier))
	for _, name := range f.ListNodeNames() {
		if strings.Contains(name, "metadata") || name == "west-gateway-1" {
			f.KillNode(name)
		}
	}
	require.False(t, member.IsKnownMapComplete(f.ctx, member.GetMap()))
	f.StartNode("west-gateway-1")
	require.False(t, member.IsKnownMapComplete(f.ctx, member.GetMap()))
}

func TestRestoreVerifiesNoKeyByASavedMap(t *testing.T) {
	f, backupDirectory := newAccessFixture(t), t.TempDir()
	key := f.CreateUser("alice")
	_, err := f.client.BackUpMetadata(f.ctx, backupDirectory)
	require.NoError(t, err)
	later := f.CreateUser("bob")
	f.waitUntil(func(c *assert.CollectT) {
		saved, err := os.ReadFile(filepath.Join(f.GetConfig("east-gateway-1").DataDirectory, "known-map"))
		require.NoError(c, err)
		assert.Contains(c, string(saved), later.Id)
	})
	f.eraseNodes("metadata")
	f.restoreAllGroups(backupDirectory)
	restored := f.GetGateway("east").Objects.Member.GetMap().GetAccessKey(key.Id)
	require.True(t, restored.GetIsSuspended())
	require.False(t, restored.IsVerified)
}
