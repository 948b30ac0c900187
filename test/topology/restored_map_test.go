package topology

import (
	"encoding/json"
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

func TestRestoreKeepsTheLaterRemovalAndReturnOfASite(t *testing.T) {
	f := newTopologyFixture(t, devcluster.Options{StorageNodes: 2})
	twoSiteBackup, oneSiteBackup := t.TempDir(), t.TempDir()
	f.runAdmin("backup", twoSiteBackup)
	f.runAdmin("site", "remove", west, "--yes")
	waitForLoneSite := func() {
		f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
			assert.False(t, status.TwoSiteDurability)
			assertVoters(t, status, east, east, witness)
		})
	}
	waitForLoneSite()
	f.runAdmin("restore", twoSiteBackup, "--accept-data-loss", "--yes", "--no-salvage")
	waitForLoneSite()

	f.waitForCopies(east, east)
	f.runAdmin("backup", oneSiteBackup)
	harness.WaitUntil(t, func(t *assert.CollectT) {
		_, err := f.East.AddSite(f.t.Context(), west, api.ChangeRequest{Apply: true})
		assert.NoError(t, err)
	})
	f.waitForHealth()
	f.destroyMetadata(false)
	f.runAdmin("restore", oneSiteBackup, "--no-salvage")
	f.waitForHealth()
	f.waitForCopies(east, west)
	f.requireObjects(f.West)
}

func (f *topologyFixture) listKnownMapPaths() (paths []string) {
	for _, node := range f.Status.Nodes {
		if slices.Contains(node.Roles, "gateway") {
			paths = append(paths, filepath.Join(node.DataDirectory, "known-map"))
		}
	}
	return paths
}

const deltaHeaderBytes = 5

// waitForKnownMaps returns once every gateway has saved the current map.
func (f *topologyFixture) waitForKnownMaps() {
	version := f.waitForHealth().MapVersion
	harness.WaitUntil(f.t, func(t *assert.CollectT) {
		for _, path := range f.listKnownMapPaths() {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			var saved clusterpb.MapDelta
			require.NoError(t, saved.UnmarshalVT(content[deltaHeaderBytes:]))
			assert.GreaterOrEqual(t, saved.Version, version)
			for _, row := range saved.Rows {
				assert.Empty(t, row.GetAccessKey().GetSealedSecret())
			}
		}
	})
}

// restoreAfterKeyRotation returns the errors of a request with a key that was revoked after the backup, and with its successor,
// once all keys are resumed. Until then every key must fail. Unless isVerified, --all must be refused, and the keys are named.
func (f *topologyFixture) restoreAfterKeyRotation(isVerified bool, loseMetadata func()) (revokedErr, successorErr error) {
	t, ctx, directory := f.t, f.t.Context(), f.t.TempDir()
	revoked, err := f.East.CreateUser(ctx, api.User{Name: "alice"})
	require.NoError(t, err)
	unchanged, err := f.East.CreateUser(ctx, api.User{Name: "bob"})
	require.NoError(t, err)
	f.runAdmin("backup", directory)
	successor, err := f.East.AddAccessKey(ctx, "alice")
	require.NoError(t, err)
	require.NoError(t, f.East.RevokeAccessKey(ctx, revoked.AccessKey))
	f.waitForKnownMaps()
	loseMetadata()
	f.runAdmin("restore", directory, "--no-salvage")
	f.waitForHealth()
	createBucket := func(accessKey, secretKey, name string) error {
		return f.NewClient(client.Config{Endpoints: f.Status.Endpoints[east], AccessKey: accessKey, SecretKey: secretKey}).CreateBucket(ctx, name)
	}
	require.Error(t, createBucket(revoked.AccessKey, revoked.SecretKey, "revoked"))
	require.ErrorContains(t, createBucket(unchanged.AccessKey, unchanged.SecretKey, "unchanged"), "suspended")
	if isVerified {
		f.runAdmin("key", "resume", "--all")
	} else {
		f.requireRefusal("each key must be named", "key", "resume", "--all")
		suspended, err := f.East.ListSuspendedKeys(ctx)
		require.NoError(t, err)
		for _, key := range suspended {
			f.runAdmin("key", "resume", key.AccessKey)
		}
	}
	require.NoError(t, createBucket(unchanged.AccessKey, unchanged.SecretKey, "unchanged"))
	return createBucket(revoked.AccessKey, revoked.SecretKey, "revoked"), createBucket(successor.AccessKey, successor.SecretKey, "successor")
}

func TestRestoreKeepsAKeyRotationThatItsGatewayKnows(t *testing.T) {
	f := newTopologyFixture(t, devcluster.Options{StorageNodes: 1})
	revokedErr, successorErr := f.restoreAfterKeyRotation(true, func() { f.destroyMetadata(false) })
	require.ErrorContains(t, revokedErr, "InvalidAccessKeyId")
	require.NoError(t, successorErr)
}

func TestRestoreThroughARestartedGatewayRevivesNoKey(t *testing.T) {
	f := newTopologyFixture(t, devcluster.Options{StorageNodes: 1})
	revokedErr, _ := f.restoreAfterKeyRotation(false, func() { f.destroyMetadata(true) })
	require.ErrorContains(t, revokedErr, "InvalidAccessKeyId")
}

func TestRestoreThroughAnEmptiedGatewayUsesAnotherGatewaysMap(t *testing.T) {
	f, directory := newTopologyFixture(t, devcluster.Options{StorageNodes: 1}), t.TempDir()
	f.runAdmin("backup", directory)
	revokedErr, _ := f.restoreAfterKeyRotation(false, func() {
		require.NoError(t, f.Kill(t.Context(), east, west, witness))
		for _, node := range f.Status.Nodes {
			if node.Site == east && node.HasRole("gateway") {
				require.NoError(t, os.RemoveAll(node.DataDirectory))
			}
		}
		f.destroyMetadata(true)
		harness.WaitUntil(t, func(c *assert.CollectT) {
			output, err := f.NewCommand(east, harness.Binary, "admin", "restore", directory, "--dry-run").CombinedOutput()
			require.NoError(c, err)
			assert.Contains(c, string(output), "continue control from the backup")
			assert.NotContains(c, string(output), "copy of the cluster map")
		})
	})
	require.ErrorContains(t, revokedErr, "InvalidAccessKeyId")
}

func TestRestoreOfTheControlGroupKeepsLaterBucketsAndVersioning(t *testing.T) {
	f, ctx, directory := newTopologyFixture(t, devcluster.Options{StorageNodes: 1}), t.Context(), t.TempDir()
	f.runAdmin("backup", directory)
	require.NoError(t, f.East.SetVersioning(ctx, topologyBucket, client.VersioningEnabled))
	require.NoError(t, f.East.CreateBucket(ctx, "later"))
	_, err := f.East.PutObject(ctx, "later", "key", []byte("data"), client.PutOptions{})
	require.NoError(t, err)
	f.waitForKnownMaps()
	// A graceful stop flushes the shards' databases, so they need no log.
	require.NoError(t, f.Stop(ctx, east, west, witness))
	for _, node := range f.Status.Nodes {
		for _, name := range []string{"group-0", "log"} {
			require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "consensus", name)))
		}
	}
	require.NoError(t, f.Start(ctx, east, west, witness))
	f.runAdmin("restore", directory, "--no-salvage")
	f.waitForHealth()
	versioning, err := f.East.GetVersioning(ctx, topologyBucket)
	require.NoError(t, err)
	require.Equal(t, client.VersioningEnabled, versioning)
	content, _, err := f.West.GetObject(ctx, "later", "key")
	require.NoError(t, err)
	require.Equal(t, "data", string(content))
}

func (f *topologyFixture) destroyMetadataAndKnownMaps() {
	require.NoError(f.t, f.Kill(f.t.Context(), east, west, witness))
	for _, path := range f.listKnownMapPaths() {
		require.NoError(f.t, os.Remove(path))
	}
	f.destroyMetadata(true)
}

func TestRestoreSuspendsAKeyWhoseRevocationNoNodeKnows(t *testing.T) {
	f := newTopologyFixture(t, devcluster.Options{StorageNodes: 1})
	revokedErr, _ := f.restoreAfterKeyRotation(false, f.destroyMetadataAndKnownMaps)
	require.NoError(t, revokedErr, "the administrator has named it")
}

func TestDeleteKeptDeletesSupersededDatabases(t *testing.T) {
	f, directory := newTopologyFixture(t, devcluster.Options{StorageNodes: 1}), t.TempDir()
	f.runAdmin("backup", directory)
	f.runAdmin("restore", directory, "--accept-data-loss", "--yes", "--no-salvage")
	f.waitForHealth()
	listSuperseded := func() []string {
		paths, err := filepath.Glob(filepath.Join(f.GetDataDirectory("witness-metadata-1"), "consensus", "*.superseded-*"))
		require.NoError(t, err)
		return paths
	}
	f.runAdmin("gc")
	require.NotEmpty(t, listSuperseded())
	f.runAdmin("gc", "--delete-kept")
	require.Empty(t, listSuperseded())
	f.requireObjects(f.West)
}

// The revocation follows the backup, and the gateways forget it.
func TestRevokedInitialKeyIsRefusedAndAnIssuedKeyRestores(t *testing.T) {
	f, ctx, directory := newTopologyFixture(t, devcluster.Options{StorageNodes: 1}), t.Context(), t.TempDir()
	newClient := func(key *api.UserCredentials) *client.Client {
		return f.NewClient(client.Config{Endpoints: f.Status.Endpoints[east], AccessKey: key.AccessKey, SecretKey: key.SecretKey})
	}
	issued := &api.UserCredentials{}
	require.NoError(t, json.Unmarshal([]byte(f.runAdmin("key", "issue", "--json", "--dir", filepath.Join(f.Options.Directory, "config"))), issued))
	successor, err := f.East.AddAccessKey(ctx, "")
	require.NoError(t, err)
	f.runAdmin("backup", directory)
	require.NoError(t, newClient(successor).RevokeAccessKey(ctx, f.Status.AccessKey))
	harness.WaitUntil(t, func(t *assert.CollectT) {
		content, err := os.ReadFile(filepath.Join(f.GetDataDirectory("east-storage-1"), "topology"))
		require.NoError(t, err)
		var saved clusterpb.MapDelta
		require.NoError(t, saved.UnmarshalVT(content[deltaHeaderBytes:]))
		assert.True(t, saved.Rows[0].GetSettings().GetIsInitialKeyRevoked())
	})
	f.destroyMetadataAndKnownMaps()
	f.requireRefusal("is revoked or suspended", "restore", directory)

	_, err = newClient(&api.UserCredentials{AccessKey: issued.AccessKey, SecretKey: successor.SecretKey}).GetClusterStatus(ctx)
	require.ErrorContains(t, err, "SignatureDoesNotMatch")
	administrator := newClient(issued)
	_, err = administrator.RestoreBackup(ctx, directory, api.ChangeRequest{Apply: true})
	require.NoError(t, err)
	suspended, err := administrator.ListSuspendedKeys(ctx)
	require.NoError(t, err)
	require.Len(t, suspended, 1)
	require.NoError(t, administrator.ResumeAccessKeys(ctx, api.KeySelection{AccessKey: successor.AccessKey}))
	f.requireObjects(newClient(successor))
	_, err = f.East.ListUsers(ctx)
	require.ErrorContains(t, err, "InvalidAccessKeyId")
}

func TestRestoreKeepsALaterStorageNodeThatIsDown(t *testing.T) {
	const later = "east-storage-9"
	f, directory := newTopologyFixture(t, devcluster.Options{StorageNodes: 1}), t.TempDir()
	f.runAdmin("backup", directory)
	_, _, err := f.AddNode(t.Context(), later, east, "storage")
	require.NoError(t, err)
	require.NoError(t, f.Start(t.Context(), later))
	requireNode := func(c *assert.CollectT) {
		status, err := f.East.GetClusterStatus(t.Context())
		require.NoError(c, err)
		assert.True(c, slices.ContainsFunc(status.Nodes, func(node api.NodeStatus) bool { return node.Name == later }))
	}
	harness.WaitUntil(t, requireNode)
	require.NoError(t, f.Kill(t.Context(), later))
	f.runAdmin("restore", directory, "--accept-data-loss", "--yes", "--no-salvage")
	harness.WaitUntil(t, requireNode)
}

// An emptied metadata node has no map, and so does not know the active format version.
func TestRestoreOnEmptyDisksKeepsAPermanentRemoval(t *testing.T) {
	f, directory := newTopologyFixture(t, devcluster.Options{StorageNodes: 2}), t.TempDir()
	f.runAdmin("site", "remove", west, "--temporary", "--yes")
	f.runAdmin("backup", directory)
	f.runAdmin("site", "remove", west, "--yes")
	f.destroyMetadata(false)
	f.runAdmin("restore", directory, "--no-salvage")
	f.waitForStatus(func(t *assert.CollectT, status *api.ClusterStatus) {
		assertVoters(t, status, east, east, witness)
		assert.False(t, status.RemovalIsTemporary)
	})
}

func TestDeleteKeptIsRefusedAfterAnInterruptedSalvage(t *testing.T) {
	f, directory := newTopologyFixture(t, devcluster.Options{StorageNodes: 1}), t.TempDir()
	f.runAdmin("backup", directory)
	require.NoError(t, f.putNewObject(t.Context(), f.East, 1000))
	f.runAdmin("restore", directory, "--accept-data-loss", "--yes", "--no-salvage")
	f.waitForHealth()
	_, err := f.East.SalvageCopies(t.Context(), api.SalvageRequest{Bucket: "lost-found", Node: "east-storage-1"})
	require.NoError(t, err)
	f.requireRefusal("a salvage has not finished", "gc", "--delete-kept")
	countKeptCopies := func() int64 {
		report, err := f.East.CollectGarbage(t.Context())
		require.NoError(t, err)
		return report.KeptCount
	}
	require.Positive(t, countKeptCopies())
	f.runAdmin("gc", "--delete-kept", "--accept-data-loss")
	require.Zero(t, countKeptCopies())
}
