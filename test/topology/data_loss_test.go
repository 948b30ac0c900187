package topology

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

func TestRemovalOfTheLastHolderNeedsConsent(t *testing.T) {
	for name, damage := range map[string]func(f *topologyFixture, directory string) error{
		"empty partner": func(_ *topologyFixture, directory string) error { return os.RemoveAll(directory) },
		// The partner's index still lists the copy.
		"partner with a damaged copy": func(f *topologyFixture, directory string) error {
			paths, err := filepath.Glob(filepath.Join(directory, "blobs", "large", "*.data"))
			require.NoError(f.t, err)
			require.Len(f.t, paths, 1)
			content, err := os.ReadFile(paths[0])
			require.NoError(f.t, err)
			clear(content[len(content)/2:][:64<<10]) // This exceeds what the parity corrects.
			require.NoError(f.t, os.Chmod(paths[0], 0o600))
			return os.WriteFile(paths[0], content, 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			const holder, partner = "east-storage-1", "west-storage-1"
			f := newTopologyFixture(t, devcluster.Options{StorageNodes: 1})
			waitForNodes := func() {
				f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
					assert.False(t, findNode(status, holder).Live)
					assert.True(t, findNode(status, partner).Live)
				})
			}
			require.NoError(t, f.Stop(t.Context(), holder))
			waitForNodes()
			require.Empty(t, f.previewChange("node", "remove", holder, "--force").Problems)

			require.NoError(t, f.Stop(t.Context(), partner))
			require.NoError(t, damage(f, f.GetDataDirectory(partner)))
			require.NoError(t, f.Start(t.Context(), partner))
			waitForNodes()
			f.requireRefusal("no other intact copy", "node", "remove", holder, "--force", "--yes")
			require.Contains(t, f.previewChange("node", "remove", holder, "--force", "--accept-data-loss").Warnings[0], "no other intact copy")

			require.NoError(t, f.Start(t.Context(), holder))
			f.waitForHealth()
			f.requireObjects(f.West)
		})
	}
}

func TestRemovalOfTheOnlySiteWithCopiesNeedsConsent(t *testing.T) {
	const retired, dead = "east-storage-1", "east-storage-2"
	f, ctx := newTopologyFixture(t, devcluster.Options{StorageNodes: 2}), t.Context()
	f.runAdmin("node", "drain", retired, "--yes")
	harness.WaitUntil(t, func(t *assert.CollectT) {
		_, err := f.East.RemoveNode(ctx, retired, api.ChangeRequest{Apply: true})
		assert.NoError(t, err)
	})
	f.waitForHealth()
	require.NoError(t, f.Kill(ctx, west, witness))
	f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
		for _, group := range status.Groups {
			assert.Empty(t, group.Leader)
		}
	})
	require.Empty(t, f.previewChange("site", "remove", west, "--force").Problems, "no record names the retired node")

	require.NoError(t, f.Kill(ctx, dead))
	f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) { assert.False(t, findNode(status, dead).Live) })
	f.requireRefusal(`some objects exist in site "west" only`, "site", "remove", west, "--force", "--yes")
	f.runAdmin("site", "remove", west, "--force", "--accept-data-loss", "--yes")

	require.NoError(t, os.RemoveAll(f.GetDataDirectory(dead)))
	require.NoError(t, f.Start(ctx, dead, "west-storage-1", "west-storage-2"))
	f.waitForCopies(east, west)
	require.NoError(t, f.Kill(ctx, west))
	f.requireObjects(f.East)
}

func TestDivergedHalvesKeepTheirData(t *testing.T) {
	for name, scenario := range map[string]struct {
		cuts         []string
		isWestForced bool
	}{
		"forced and plain": {cuts: []string{"east:west", "east:witness"}},
		"both forced":      {cuts: []string{"east:west", "east:witness", "west:witness"}, isWestForced: true},
	} {
		t.Run(name, func(t *testing.T) {
			f, ctx := newTopologyFixture(t, devcluster.Options{StorageNodes: 2}), t.Context()
			halves := map[string]*client.Client{east: f.East, west: f.West}
			require.NoError(t, f.Partition(ctx, scenario.cuts...))
			harness.WaitUntil(t, func(t *assert.CollectT) {
				status, err := f.East.GetClusterStatus(ctx)
				require.NoError(t, err)
				assert.Equal(t, api.HealthUnavailable, status.Health)
			})
			harness.WaitUntil(t, func(t *assert.CollectT) {
				_, err := f.West.RemoveSite(ctx, east, api.ChangeRequest{Apply: true, Force: scenario.isWestForced})
				assert.NoError(t, err)
			})
			f.runAdmin("site", "remove", west, "--force", "--yes")
			getWrites := func(site string) map[string][]byte {
				writes := f.getConfirmed()
				for index := range 10 {
					writes[fmt.Sprint("both-", index)], writes[fmt.Sprint(site, index)] = []byte(site), bytes.Repeat([]byte(site), 1000)
				}
				return writes
			}
			for site, half := range halves {
				writes := getWrites(site)
				for key := range f.getConfirmed() {
					delete(writes, key)
				}
				harness.PutObjects(t, half, writes)
			}
			requireBothHalves := func() {
				for site, half := range halves {
					harness.WaitUntil(t, func(t *assert.CollectT) {
						status, err := half.GetClusterStatus(ctx)
						require.NoError(t, err)
						require.NotEmpty(t, status.Problems)
						assert.Contains(t, status.Problems[0], "the sites have diverged")
						_, err = half.CollectGarbage(ctx)
						assert.NoError(t, err)
					})
					harness.RequireObjects(t, half, getWrites(site))
				}
			}
			require.NoError(t, f.Heal(ctx))
			requireBothHalves()
			require.NoError(t, f.Kill(ctx, east, west, witness))
			require.NoError(t, f.Start(ctx, east, west, witness))
			requireBothHalves()

			// The documented way back.
			require.NoError(t, f.Kill(ctx, west, witness))
			for _, node := range f.Status.Nodes {
				if node.Site != east {
					require.NoError(t, os.RemoveAll(node.DataDirectory))
				}
			}
			require.NoError(t, f.Start(ctx, west, witness))
			harness.WaitUntil(t, func(t *assert.CollectT) {
				_, err := f.East.AddSite(ctx, west, api.ChangeRequest{Apply: true})
				assert.NoError(t, err)
			})
			f.waitForHealth()
			harness.RequireObjects(t, f.West, getWrites(east))
		})
	}
}
