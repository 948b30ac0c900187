package maintenance_test

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/pki"
	"github.com/mobula-store/mobula/internal/testenv"
)

func (f *fixture) newClientWithKey(endpoint, accessKey, secretKey string) *client.Client {
	created, err := client.New(client.Config{Endpoints: []string{endpoint}, AccessKey: accessKey, SecretKey: secretKey})
	require.NoError(f.t, err)
	f.t.Cleanup(created.Close)
	return created
}

// The two requests overlap during a commit between the sites. If they do not, the test repeats with another user.
func TestKnownBugConcurrentRevocationsRemoveTheLastKey(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1, StorageNodesPerSite: 1, RoundTrip: 50 * time.Millisecond}, maintenance.Config{Disabled: true})
	var violation error
	for index := 0; index < 100 && violation == nil; index++ {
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
		if len(clusterMap.ListAccessKeys(first.UserId)) == 0 {
			violation = fmt.Errorf("user-%d has revoked both of its keys", index)
		}
	}
	testenv.ExpectBug(t, "N847", violation)
}

func TestKnownBugIssuedKeyCannotBeRevoked(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1, StorageNodesPerSite: 1}, maintenance.Config{Disabled: true})
	issuer, err := pki.LoadKeyIssuer(f.GetConfig("east-gateway-1").ConfigDirectory)
	require.NoError(t, err)
	accessKey, secretKey, err := issuer.IssueKey(time.Now())
	require.NoError(t, err)
	revocationErr := f.client.RevokeAccessKey(f.ctx, accessKey)
	_, err = f.newClientWithKey(f.EastURL, accessKey, secretKey).ListUsers(f.ctx)
	testenv.ExpectBugIf(t, "N379", err == nil, "the key works after its revocation, which returned: %v", revocationErr)
}

func TestKnownBugResumingAllKeysRevivesARevokedOne(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1, StorageNodesPerSite: 1}, maintenance.Config{Disabled: true})
	key, backupDirectory := f.CreateUser("alice"), t.TempDir()
	_, err := f.client.BackUpMetadata(f.ctx, backupDirectory)
	require.NoError(t, err)
	require.NoError(t, f.client.RevokeAccessKey(f.ctx, key.Id))
	f.waitForMarks()
	// The gateways lose their disks too, since a restore repeats the revocations that they have saved.
	f.restartNodes(clusterpb.Role_ROLE_UNSPECIFIED, func(name, directory string) {
		if !strings.Contains(name, "storage") {
			require.NoError(t, os.RemoveAll(directory))
		}
	})
	f.restoreAllGroups(backupDirectory)
	f.waitUntil(func(c *assert.CollectT) {
		clusterMap, err := f.objects.RefreshMap(f.ctx)
		require.NoError(c, err)
		assert.True(c, clusterMap.GetAccessKey(key.Id).GetIsSuspended())
	})
	f.waitUntil(func(c *assert.CollectT) {
		assert.NoError(c, f.client.ResumeAccessKeys(f.ctx, api.KeySelection{All: true}))
	})
	_, err = f.newClientWithKey(f.EastURL, key.Id, key.Secret).ListAccessKeys(f.ctx, "")
	testenv.ExpectBugIf(t, "N316", err == nil, "a key that was revoked before the restore works")
}

func TestKnownBugStorageNodeReadsAnObjectThatItDoesNotHold(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.runWithoutHedges(func() { f.putObject("key", []byte("private")) })
	_, reader, err := f.GetNode("east-storage-2").Objects.OpenVersion(f.ctx, f.bucket, "key", "",
		func(version *metadatapb.Object) (int64, int64, error) { return 0, version.Blob.Size, nil })
	var content []byte
	if err == nil {
		defer reader.Close()
		content, err = io.ReadAll(reader)
	}
	testenv.ExpectBugIf(t, "K34a", err == nil, "a node without a copy or a task has read %q", content)
}

// As in a deployment, the storage nodes lack ca.key, with which they would issue certificates of their own.
func TestKnownBugSharedKeyOfANewClusterAuthenticatesAnyStorageNode(t *testing.T) {
	f := newFixture(t, nodetest.Options{ShardCount: 1, StorageNodesPerSite: 1, Configure: func(config *node.Config) {
		require.NoError(t, os.RemoveAll(pki.Authority.GetKeyPath(config.ConfigDirectory)))
	}}, maintenance.Config{Disabled: true})
	f.putObject("key", []byte("data"))
	var sharingNodes []string
	for _, stored := range f.getBlob("key").Copies {
		if name := f.getNodeName(stored); pki.SelectStorageName(f.GetConfig(name).ConfigDirectory, name) == pki.Node {
			sharingNodes = append(sharingNodes, name)
		}
	}
	testenv.ExpectBugIf(t, "K34b", len(sharingNodes) > 1, "one key has authenticated the holders %q", sharingNodes)
}
