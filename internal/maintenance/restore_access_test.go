package maintenance_test

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/maintenance"
	"github.com/mobula-store/mobula/internal/maintenance/recovery"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/testenv"
)

func TestKnownBugNewAddressOfAnEmptiedNodePreventsARestore(t *testing.T) {
	const moved = "witness-metadata-1"
	f := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true})
	f.waitForMarks()
	f.restartNodes(clusterpb.Role_ROLE_UNSPECIFIED, func(_, directory string) {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, "consensus")))
	})
	f.waitUntil(func(c *assert.CollectT) {
		_, err := f.client.GetClusterStatus(f.ctx)
		assert.NoError(c, err, "the initial key works while every host has its old address")
		assert.True(c, recovery.NewService(f.objects, topology.NewAdministrator(f.objects)).IsControlGroupLost(f.ctx))
	})
	config := f.GetConfig(moved)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config.Listener, config.ListenAddress = listener, listener.Addr().String()
	f.KillNode(moved)
	replacement, err := node.Start(config)
	require.NoError(t, err)
	defer replacement.Close()
	var violation error
	if !recovery.NewService(f.objects, topology.NewAdministrator(f.objects)).IsControlGroupLost(f.ctx) {
		violation = errors.New("every node runs, and the gateway does not recognize the loss that admits the initial key")
	}
	testenv.ExpectBug(t, "N320", violation)
}

func TestRestoreFromReplicasOfAnEarlierSecretsKeyKeepsItsAdministrator(t *testing.T) {
	f, snapshots, replacement := newFixture(t, nodetest.Options{ShardCount: 1}, maintenance.Config{Disabled: true}), t.TempDir(), t.TempDir()
	f.restartNodes(clusterpb.Role_ROLE_METADATA, func(name, directory string) {
		require.NoError(t, os.CopyFS(filepath.Join(snapshots, name), os.DirFS(directory)))
	})
	f.WaitReady()
	f.CreateUser("later")
	f.waitForMarks()
	for _, name := range f.ListNodeNames() {
		f.StopNode(name)
	}
	require.NoError(t, node.WriteClusterFiles(replacement, clustertest.NewConfig(t, 1, func(name string) string { return f.GetConfig(name).ListenAddress })))
	for _, name := range []string{"ca.crt", "ca.key", "control.crt", "control.key", "secrets.key"} {
		require.NoError(t, os.Rename(filepath.Join(replacement, name), filepath.Join(f.GetConfig("east-gateway-1").ConfigDirectory, name)))
	}
	for _, name := range f.ListNodeNames() {
		if directory := f.GetConfig(name).DataDirectory; strings.Contains(name, "metadata") {
			require.NoError(t, errors.Join(os.RemoveAll(directory), os.Rename(filepath.Join(snapshots, name), directory)))
		}
		f.StartNode(name)
	}
	f.waitUntil(func(c *assert.CollectT) {
		_, restoreErr := f.client.RestoreMetadata(f.ctx, api.ChangeRequest{Apply: true})
		_, err := f.client.ListUsers(f.ctx)
		assert.NoError(c, err, "restore: %v", restoreErr)
	})
}
