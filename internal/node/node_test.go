package node_test

import (
	"context"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/consensus"
	"github.com/mobula-store/mobula/internal/job/sandbox"
	"github.com/mobula-store/mobula/internal/node"
	"github.com/mobula-store/mobula/internal/node/nodetest"
	"github.com/mobula-store/mobula/internal/rpc"
)

func TestMain(m *testing.M) {
	sandbox.RunChildIfRequested()
	os.Exit(m.Run())
}

// waitForReadiness polls a gateway until condition holds, and returns that response.
func waitForReadiness(t *testing.T, url string, condition func(node.Readiness) bool) node.Readiness {
	t.Helper()
	for deadline := time.Now().Add(clustertest.Timeout); ; time.Sleep(20 * time.Millisecond) {
		response, err := http.Get(url + node.ReadyPath)
		require.NoError(t, err)
		var readiness node.Readiness
		require.NoError(t, json.NewDecoder(response.Body).Decode(&readiness))
		require.NoError(t, response.Body.Close())
		require.Equal(t, readiness.Ready, response.StatusCode == http.StatusOK)
		if condition(readiness) {
			return readiness
		}
		require.True(t, time.Now().Before(deadline), "last response: %+v", readiness)
	}
}

func isReady(readiness node.Readiness) bool { return readiness.Ready && readiness.Writable }

func TestReadinessFollowsStorageNodesAndMajority(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, nodetest.Options{StorageNodesPerSite: 1})
	require.Len(t, waitForReadiness(t, c.EastURL, isReady).LiveNodes, 9)

	c.StopNode("west-storage-1")
	waitForReadiness(t, c.EastURL, func(readiness node.Readiness) bool {
		return readiness.Ready && !readiness.Writable && readiness.Reason == `site "west" has no live storage node` && !slices.Contains(readiness.LiveNodes, "west-storage-1")
	})
	c.StartNode("west-storage-1")
	waitForReadiness(t, c.EastURL, isReady)

	metadataNodes := []string{"west-metadata-1", "west-metadata-2", "witness-metadata-1"}
	for _, name := range metadataNodes {
		c.KillNode(name)
	}
	time.Sleep(consensus.LeaseDuration)
	readiness := waitForReadiness(t, c.EastURL, func(readiness node.Readiness) bool { return !readiness.Ready })
	require.Contains(t, readiness.Reason, "read the cluster map")
	for _, name := range metadataNodes {
		c.StartNode(name)
	}
	waitForReadiness(t, c.WestURL, isReady)
}

func TestGatewayRoutesPathsUnchanged(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, nodetest.Options{StorageNodesPerSite: 1})
	client := &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	for _, test := range []struct {
		method, path, contentType string
		status                    int
	}{
		{http.MethodGet, node.HealthPath, "json", http.StatusOK},
		{http.MethodPut, node.HealthPath, "xml", http.StatusForbidden},
		{http.MethodGet, "/_mobula/v1/jobs", "json", http.StatusForbidden},
		{http.MethodGet, "/bucket//a/../b", "xml", http.StatusForbidden},
	} {
		request, err := http.NewRequest(test.method, c.WestURL+test.path, nil)
		require.NoError(t, err)
		request.Header.Set(api.AddressingHeader, api.PathStyle)
		response, err := client.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, test.status, response.StatusCode, test)
		require.Contains(t, response.Header.Get("Content-Type"), test.contentType, test)
	}
}

func TestDataDirectoryBelongsToOneNode(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, nodetest.Options{StorageNodesPerSite: 1})
	config := c.GetConfig("east-storage-1")
	_, err := node.Start(config)
	require.ErrorContains(t, err, "is in use by another process")

	c.StopNode(config.Name)
	other := config
	other.Name = "east-storage-9"
	_, err = node.Start(other)
	require.ErrorContains(t, err, "node=east-storage-1")

	identityPath := filepath.Join(config.DataDirectory, "identity")
	identity, err := os.ReadFile(identityPath)
	require.NoError(t, err)
	identity[20] ^= 1
	require.NoError(t, os.WriteFile(identityPath, identity, 0o600))
	c.StartNode(config.Name)
	c.WaitReady()
}

func TestRunEndsWhenTheClusterRefusesTheNode(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, nodetest.Options{StorageNodesPerSite: 1})
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	config := c.GetConfig("east-storage-1")
	config.Site, config.DataDirectory, config.ListenAddress = "west", t.TempDir(), "127.0.0.1:0"
	require.ErrorContains(t, node.Run(ctx, config), `is registered in site "east"`)

	config.Name, config.Site, config.DataDirectory = "other", "north", t.TempDir()
	require.ErrorContains(t, node.Run(ctx, config), `has site "north"`)
}

func TestTaskResourcesAndCapacityAreAdvertised(t *testing.T) {
	t.Parallel()
	c := nodetest.New(t, nodetest.Options{StorageNodesPerSite: 1, Jobs: true, Configure: func(config *node.Config) {
		config.TaskSlots, config.StorageCapacityBytes, config.DisableCgroups = 3, 1<<28, true
		if config.Site == "west" {
			config.DisableTasks = true
		}
	}})
	gateway := c.GetGateway("east").Member
	for _, row := range gateway.GetMap().ListNodes(clusterpb.Role_ROLE_STORAGE) {
		require.EqualValues(t, 1<<28, gateway.GetNodeStatus(rpc.NodeID(row.Id)).CapacityBytes)
		if c.GetNode(row.Name).Sandboxes != nil {
			require.Equal(t, "east", row.Site)
			require.EqualValues(t, 3000, row.TaskMillicores)
		} else {
			require.Zero(t, row.TaskMillicores+row.TaskMemoryBytes+row.TaskDiskBytes)
		}
	}
}

func TestClusterFilesAreNeverOverwritten(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "config")
	nodes := clustertest.NewConfig(t, 1, func(name string) string { return name + ".invalid:1" }).MetadataNodes
	config, err := cluster.NewConfig(nodes, "witness", 4)
	require.NoError(t, err)
	require.NoError(t, node.WriteClusterFiles(directory, config))
	require.NoError(t, os.Remove(filepath.Join(directory, "cluster.toml")))
	require.ErrorContains(t, node.WriteClusterFiles(directory, config), "is not empty")
	require.NoFileExists(t, filepath.Join(directory, "cluster.toml"))
}
