package maintenance_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/link"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/rpc"
)

// newFixtureWithKeptCopiesInEast undoes a write that east has confirmed alone, and adds west again.
func newFixtureWithKeptCopiesInEast(t *testing.T) *fixture {
	f, directory := newFixture(t, nodetest.Options{ShardCount: 1, StorageNodesPerSite: 2}, maintenance.Config{Disabled: true}), t.TempDir()
	f.applyChange((*topology.Administrator).RemoveSite, "west", api.ChangeRequest{})
	_, err := f.client.BackUpMetadata(f.ctx, directory)
	require.NoError(t, err)
	f.putObject("key", []byte("data"))
	f.restoreAllGroups(directory)
	f.applyChange((*topology.Administrator).AddSite, "west", api.ChangeRequest{})
	f.waitUntil(func(c *assert.CollectT) { assert.True(c, f.readStatus().TwoSiteDurability) })
	return f
}

func (f *fixture) formatEastRemovalProblems(t require.TestingT) string {
	plan, err := topology.NewAdministrator(f.GetGateway("west").Objects).RemoveSite(f.ctx, "east", &api.ChangeRequest{})
	require.NoError(t, err)
	return strings.Join(plan.Problems, "; ")
}

func TestRemovalOfASiteThatWasAloneIsRefusedUntilTheSalvageHasEnded(t *testing.T) {
	f := newFixtureWithKeptCopiesInEast(t)
	for _, stoppedPrefix := range []string{"east-storage", "east-metadata"} {
		stopped := slices.DeleteFunc(f.ListNodeNames(), func(name string) bool { return !strings.HasPrefix(name, stoppedPrefix) })
		for _, name := range stopped {
			f.StopNode(name)
		}
		require.Contains(t, f.formatEastRemovalProblems(t), "mobula admin salvage", stoppedPrefix)
		for _, name := range stopped {
			f.StartNode(name)
		}
	}
	f.waitUntil(func(c *assert.CollectT) {
		_, err := f.client.DeleteKeptCopies(f.ctx)
		require.NoError(c, err)
		assert.Empty(c, f.formatEastRemovalProblems(c))
	})
}

func TestSiteRemovalReturnsAfterItsVotersHaveLeft(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.waitUntil(func(c *assert.CollectT) {
		plan, err := f.client.RemoveSite(f.ctx, "west", api.ChangeRequest{Apply: true})
		require.NoError(c, err)
		assert.NotContains(c, strings.Join(plan.Warnings, "; "), "may still have voters")
	})
	clusterMap := f.objects.Member.GetMap()
	var hosts []rpc.NodeID
	for _, node := range clusterMap.ListNodes(clusterpb.Role_ROLE_METADATA) {
		if node.Site != "west" {
			hosts = append(hosts, rpc.NodeID(node.Id))
		}
	}
	voterSites := map[string]bool{}
	f.waitUntil(func(c *assert.CollectT) {
		for _, report := range f.objects.Member.InspectHosts(f.ctx, hosts, nil) {
			for _, group := range clusterMap.ListGroups() {
				for _, id := range report.FindReplica(uint32(group)).GetVoters() {
					voterSites[clusterMap.GetNode(rpc.NodeID(id)).Site] = true
				}
			}
		}
		assert.NotEmpty(c, voterSites)
	})
	require.NotContains(t, voterSites, "west")
}

func (f *fixture) isolateSite(site string) {
	var cuts []link.Direction
	for _, other := range []string{"east", "west", "witness"} {
		if other != site {
			cuts = append(cuts, link.Direction{From: site, To: other}, link.Direction{From: other, To: site})
		}
	}
	f.Links.SetCuts(cuts...)
}

// revokeKeyAndLoseEast leaves only the nodes of west, which have missed the revocation.
func (f *fixture) revokeKeyAndLoseEast(id string) {
	f.isolateSite("west")
	f.waitUntil(func(c *assert.CollectT) {
		assert.Contains(c, []rpc.Code{rpc.OK, rpc.Absent}, rpc.GetCode(f.objects.Member.RevokeAccessKey(f.ctx, id)))
	})
	for _, name := range f.ListNodeNames() {
		if f.GetConfig(name).Site != "west" {
			f.KillNode(name)
		}
	}
}

func TestForcedRemovalSuspendsAKeyWhoseRevocationItUndoes(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	key, west := f.CreateUser("alice"), f.GetGateway("west").Objects
	f.revokeKeyAndLoseEast(key.Id)
	administrator, request := topology.NewAdministrator(west), &api.ChangeRequest{Force: true}
	f.waitUntil(func(c *assert.CollectT) {
		plan, err := administrator.RemoveSite(f.ctx, "east", request)
		require.NoError(c, err)
		assert.Contains(c, strings.Join(plan.Warnings, "; "), "revocations")
	})
	f.objects = west
	f.applyChange((*topology.Administrator).RemoveSite, "east", *request)
	f.waitUntil(func(c *assert.CollectT) {
		clusterMap, err := west.RefreshMap(f.ctx)
		require.NoError(c, err)
		assert.True(c, clusterMap.GetAccessKey(key.Id).GetIsSuspended())
	})
	require.ErrorContains(t, west.Member.ResumeKeys(f.ctx, &clusterpb.KeySelection{}), "each key must be named")
}
