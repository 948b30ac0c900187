package maintenance_test

import (
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/testenv"
)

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

// expectAcceptedRecoveryKey repeats planRecovery until the gateway accepts or denies its revoked key.
func (f *fixture) expectAcceptedRecoveryKey(planRecovery func() (*api.ChangePlan, error)) {
	var lastError error
	f.waitUntil(func(c *assert.CollectT) {
		_, lastError = planRecovery()
		assert.False(c, lastError != nil && client.IsTransient(lastError), "%v", lastError)
	})
	testenv.ExpectBugIf(f.t, "N1153", lastError == nil, "the gateway accepts a revoked key for a recovery")
}

func TestKnownBugRemovedSiteAcceptsARevokedKeyForARecovery(t *testing.T) {
	f := newAccessFixture(t)
	id, revoked := f.issueKey(f.WestURL)
	f.isolateSite("west")
	f.applyChange((*topology.Administrator).RemoveSite, "west", api.ChangeRequest{AcceptDataLoss: true})
	f.waitUntil(func(c *assert.CollectT) { assert.NoError(c, f.objects.Member.RevokeAccessKey(f.ctx, id)) })
	f.expectAcceptedRecoveryKey(func() (*api.ChangePlan, error) {
		return revoked.RemoveSite(f.ctx, "east", api.ChangeRequest{Force: true})
	})
}

func TestKnownBugRestoreWithoutStorageNodesAcceptsARevokedKey(t *testing.T) {
	f := newAccessFixture(t)
	id, revoked := f.issueKey(f.EastURL)
	require.NoError(t, f.client.RevokeAccessKey(f.ctx, id))
	for _, name := range f.ListNodeNames() {
		f.KillNode(name)
	}
	for _, name := range f.ListNodeNames() {
		if !strings.Contains(name, "storage") {
			require.NoError(t, os.RemoveAll(f.GetConfig(name).DataDirectory))
		}
	}
	// Without a majority of the metadata nodes no new map is created.
	f.StartNode("east-metadata-1")
	f.StartNode("east-gateway-1")
	f.expectAcceptedRecoveryKey(func() (*api.ChangePlan, error) { return revoked.RestoreMetadata(f.ctx, api.ChangeRequest{}) })
}
