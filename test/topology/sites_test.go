package topology

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

// requireLoneSiteService overwrites an object in east, and waits until every object has two copies there.
func (f *topologyFixture) requireLoneSiteService(expectedVoterSites ...string) {
	replacement := []byte("written after the removal")
	_, err := f.East.PutObject(f.t.Context(), topologyBucket, "object-3", replacement, client.PutOptions{})
	require.NoError(f.t, err)
	f.recordWrite("object-3", replacement)
	f.requireObjects(f.East)
	f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
		assert.False(t, status.TwoSiteDurability)
		assert.Equal(t, api.HealthDegraded, status.Health)
		assertVoters(t, status, expectedVoterSites...)
	})
	f.waitForCopies(east, east)
}

// restoreWest checks the returned site's answers, adds it again, and then reads everything from it alone.
func (f *topologyFixture) restoreWest() {
	// A gateway of the removed site either fails or relays to the survivor.
	returned := f.newSingleAttemptClient(west)
	harness.WaitUntil(f.t, func(t *assert.CollectT) {
		data, _, err := returned.GetObject(f.t.Context(), topologyBucket, "object-3")
		require.NoError(t, err)
		assert.Equal(f.t, f.getConfirmed()["object-3"], data)
	})
	require.NoError(f.t, f.putNewObject(f.t.Context(), f.West, 100))
	require.NoError(f.t, f.checkCopies(east, east))
	f.waitForNoReplicaData("west-metadata-1", "west-metadata-2", "west-metadata-3")

	harness.WaitUntil(f.t, func(t *assert.CollectT) {
		plan, err := f.East.AddSite(f.t.Context(), west, api.ChangeRequest{})
		require.NoError(t, err)
		assert.Empty(t, plan.Problems)
	})
	stopLoad := f.startLoad(east, west)
	f.runAdmin("site", "add", west, "--yes")
	f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
		assert.True(t, status.TwoSiteDurability)
		assertFiveVoters(t, status)
	})
	require.Empty(f.t, stopLoad())
	require.NoError(f.t, f.Kill(f.t.Context(), east))
	f.requireObjects(f.West)
	require.NoError(f.t, f.Start(f.t.Context(), east))
	f.waitForCopies(east, west)
}

func TestLostSiteIsRemovedAndAddedAgain(t *testing.T) {
	for name, wipe := range map[string]bool{"with its old disks": false, "with empty disks": true} {
		t.Run(name, func(t *testing.T) {
			f := newTopologyFixture(t, devcluster.Options{})
			stopLoad := f.startLoad(east, west)
			require.NoError(t, f.Kill(t.Context(), west))
			stopLoad()
			require.NotEmpty(t, f.previewChange("site", "remove", west).Actions)
			require.Error(t, f.putNewObject(t.Context(), f.newSingleAttemptClient(east), 1))
			f.runAdmin("site", "remove", west, "--yes")
			f.requireLoneSiteService(east, east, witness)
			f.requireRefusal("is the only data site", "site", "remove", east, "--yes", "--force")
			f.requireRefusal("0 healthy and active metadata nodes", "site", "add", west, "--yes")
			f.requireRefusal("expected one of the data sites", "site", "remove", witness)
			f.runAdmin("status")
			for _, node := range f.Status.Nodes {
				if wipe && node.Site == west {
					require.NoError(t, os.RemoveAll(node.DataDirectory))
				}
			}
			require.NoError(t, f.Start(t.Context(), west))
			f.restoreWest()
		})
	}
}

func TestForcedRemovalLosesNoConfirmedWrite(t *testing.T) {
	for name, scenario := range map[string]struct {
		cause, end         func(f *topologyFixture) error
		expectedVoterSites []string
		// expectedRisk is part of the refusal that only --accept-data-loss overrides.
		expectedRisk string
	}{
		// The paused replicas return as a majority of the old membership, with a leader.
		"site and witness lost": {
			cause:              func(f *topologyFixture) error { return f.Pause(west, witness) },
			end:                func(f *topologyFixture) error { return f.Resume(west, witness) },
			expectedVoterSites: []string{east, east, east},
		},
		"survivor restarted": {
			cause: func(f *topologyFixture) error {
				require.NoError(f.t, f.Kill(f.t.Context(), west, east))
				return f.Start(f.t.Context(), east)
			},
			end:                func(f *topologyFixture) error { return f.Start(f.t.Context(), west) },
			expectedRisk:       "cannot verify their logs",
			expectedVoterSites: []string{east, east, witness},
		},
		"further failure in the survivor": {
			cause: func(f *topologyFixture) error {
				require.NoError(f.t, f.Kill(f.t.Context(), west))
				f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
					assert.Equal(t, api.HealthReadOnly, status.Health)
				})
				return f.Kill(f.t.Context(), "east-metadata-1")
			},
			end:                func(f *topologyFixture) error { return f.Start(f.t.Context(), west, east) },
			expectedRisk:       "do not answer or are empty",
			expectedVoterSites: []string{east, east, witness},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTopologyFixture(t, devcluster.Options{})
			stopLoad := f.startLoad(east, west)
			require.NoError(t, scenario.cause(f))
			stopLoad()
			f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
				assert.Equal(t, api.HealthUnavailable, status.Health)
			})
			require.Contains(t, f.runAdmin("status"), "unavailable: no leader")
			f.requireRefusal("have no quorum", "site", "remove", west, "--yes")
			arguments := []string{"site", "remove", west, "--force", "--yes"}
			if scenario.expectedRisk != "" {
				f.requireRefusal(scenario.expectedRisk, arguments...)
				arguments = append(arguments, "--accept-data-loss")
			}
			f.runAdmin(arguments...)
			f.requireLoneSiteService(scenario.expectedVoterSites...)
			require.NoError(t, scenario.end(f))
			f.restoreWest()
		})
	}
}

func TestSiteIsRemovedWithoutForceWhileOnlyTheWitnessHearsItsLeaders(t *testing.T) {
	f := newTopologyFixture(t, devcluster.Options{StorageNodes: 2})
	f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
		assert.True(t, slices.ContainsFunc(status.Groups, func(group api.GroupStatus) bool { return findNode(status, group.Leader).Site == west }))
	})
	require.NoError(t, f.Partition(t.Context(), "east:west"))
	f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
		assert.Equal(t, api.HealthReadOnly, status.Health)
	})
	f.runAdmin("site", "remove", west, "--yes")
	f.requireLoneSiteService(east, east, witness)
}

func TestGracefulRestartDuringASiteLossKeepsReads(t *testing.T) {
	f, ctx := newTopologyFixture(t, devcluster.Options{StorageNodes: 2, NodeArguments: []string{"--replica-rebuild-delay=1h"}}), t.Context()
	restarted := f.findControlReplica(east)
	require.NoError(t, f.Kill(ctx, west))
	waitForReads := func() {
		f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
			assert.Equal(t, api.HealthReadOnly, status.Health)
		})
		f.requireObjects(f.East)
	}
	waitForReads()
	require.NoError(t, f.Stop(ctx, restarted))
	require.NoError(t, f.Start(ctx, restarted))
	waitForReads()
	f.runAdmin("site", "remove", west, "--yes")
}

// The late node's saved topology names east as the only data site, and the current one names west.
func TestNodeThatMissedASiteReturnHasNotDiverged(t *testing.T) {
	const lateNode = "east-metadata-3"
	f, ctx := newTopologyFixture(t, devcluster.Options{StorageNodes: 2}), t.Context()
	f.runAdmin("site", "remove", west, "--yes")
	harness.WaitUntil(t, func(t *assert.CollectT) {
		assert.Equal(t, []string{east}, f.readSavedTopology(t, lateNode).Rows[0].GetSettings().GetDataSites())
	})
	f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) { assertVoters(t, status, east, east, witness) })
	require.NoError(t, f.Stop(ctx, lateNode))
	harness.WaitUntil(t, func(t *assert.CollectT) {
		_, err := f.East.AddSite(ctx, west, api.ChangeRequest{Apply: true})
		assert.NoError(t, err)
	})
	f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) { assertFiveVoters(t, status) })
	harness.WaitUntil(t, func(t *assert.CollectT) {
		settings := f.readSavedTopology(t, "west-storage-1").Rows[0].GetSettings()
		assert.Len(t, settings.GetDataSites(), 2)
		assert.Empty(t, settings.GetJoiningSite())
	})
	require.NoError(t, f.Kill(ctx, east, witness))
	harness.WaitUntil(t, func(t *assert.CollectT) {
		_, err := f.West.RemoveSite(ctx, east, api.ChangeRequest{Apply: true, Force: true})
		assert.NoError(t, err)
	})
	require.NoError(t, f.putNewObject(ctx, f.West, 4096))
	require.NoError(t, f.Start(ctx, lateNode))
	f.waitForNoReplicaData(lateNode)
	harness.WaitUntil(t, func(t *assert.CollectT) {
		status, err := f.West.GetClusterStatus(ctx)
		require.NoError(t, err)
		assert.True(t, findNode(status, lateNode).Live)
		assert.Empty(t, status.DivergedNodes)
	})
	f.requireObjects(f.West)
}

// readSavedTopology returns the node's topology file, whose first row holds the settings.
func (f *topologyFixture) readSavedTopology(t *assert.CollectT, name string) *clusterpb.MapDelta {
	const headerBytes = 5
	content, err := os.ReadFile(filepath.Join(f.GetDataDirectory(name), "topology"))
	require.NoError(t, err)
	saved := &clusterpb.MapDelta{}
	require.NoError(t, saved.UnmarshalVT(content[headerBytes:]))
	return saved
}
