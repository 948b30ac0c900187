package topology

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/internal/testenv"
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

// restoreAfterKeyRotation returns the errors of a request with a key that was revoked after the backup, and with its successor.
func (f *topologyFixture) restoreAfterKeyRotation(restartsAll bool) (revokedErr, successorErr error) {
	t, ctx, directory := f.t, f.t.Context(), f.t.TempDir()
	revoked, err := f.East.CreateUser(ctx, api.User{Name: "alice"})
	require.NoError(t, err)
	f.runAdmin("backup", directory)
	successor, err := f.East.AddAccessKey(ctx, "alice")
	require.NoError(t, err)
	require.NoError(t, f.East.RevokeAccessKey(ctx, revoked.AccessKey))
	// A status request refreshes the gateway's map.
	for endpoint := range slices.Chunk(f.Status.Endpoints[east], 1) {
		_, err := f.NewClient(client.Config{Endpoints: endpoint}).GetClusterStatus(ctx)
		require.NoError(t, err)
	}
	f.destroyMetadata(restartsAll)
	f.runAdmin("restore", directory, "--no-salvage")
	f.waitForHealth()
	createBucket := func(accessKey, secretKey, name string) error {
		return f.NewClient(client.Config{Endpoints: f.Status.Endpoints[east], AccessKey: accessKey, SecretKey: secretKey}).CreateBucket(ctx, name)
	}
	return createBucket(revoked.AccessKey, revoked.SecretKey, "revoked"), createBucket(successor.AccessKey, successor.SecretKey, "successor")
}

func TestRestoreKeepsAKeyRotationThatItsGatewayKnows(t *testing.T) {
	revokedErr, successorErr := newTopologyFixture(t, devcluster.Options{StorageNodes: 1}).restoreAfterKeyRotation(false)
	require.ErrorContains(t, revokedErr, "InvalidAccessKeyId")
	require.NoError(t, successorErr)
}

func TestKnownBugRestoreThroughARestartedGatewayRevivesAKey(t *testing.T) {
	var violation error
	if revokedErr, _ := newTopologyFixture(t, devcluster.Options{StorageNodes: 1}).restoreAfterKeyRotation(true); revokedErr == nil {
		violation = errors.New("a revoked key has created a bucket")
	}
	testenv.ExpectBug(t, "K7", violation)
}

func TestKnownBugRestoreLeaksSupersededDatabases(t *testing.T) {
	f, directory := newTopologyFixture(t, devcluster.Options{StorageNodes: 1}), t.TempDir()
	f.runAdmin("backup", directory)
	f.runAdmin("restore", directory, "--accept-data-loss", "--yes", "--no-salvage")
	f.waitForHealth()
	f.runAdmin("gc", "--delete-kept")
	paths, err := filepath.Glob(filepath.Join(f.GetDataDirectory("witness-metadata-1"), "consensus", "*.superseded-*"))
	require.NoError(t, err)
	var violation error
	if len(paths) > 0 {
		violation = fmt.Errorf("%d superseded databases remain", len(paths))
	}
	testenv.ExpectBug(t, "K31", violation)
}

func TestRestoreEndsWhenTheBackupLacksItsKey(t *testing.T) {
	f, directory := newTopologyFixture(t, devcluster.Options{StorageNodes: 1}), t.TempDir()
	successor, err := f.East.AddAccessKey(t.Context(), "")
	require.NoError(t, err)
	administrator := f.NewClient(client.Config{Endpoints: f.Status.Endpoints[east], AccessKey: successor.AccessKey, SecretKey: successor.SecretKey})
	require.NoError(t, administrator.RevokeAccessKey(t.Context(), f.Status.AccessKey))
	_, err = administrator.BackUpMetadata(t.Context(), directory)
	require.NoError(t, err)
	f.destroyMetadata(true)
	process := f.NewCommand(east, harness.Binary, "admin", "restore", directory)
	var output strings.Builder
	process.Stderr = &output
	require.NoError(t, process.Start())
	defer time.AfterFunc(3*time.Minute, func() { _ = process.Process.Kill() }).Stop()
	require.NoError(t, process.Wait())
	require.Contains(t, output.String(), "key that the backup has")
}
