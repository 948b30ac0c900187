package upgrade

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/test/harness"
)

const suspensionTimeout = 15 * time.Second

// interruptRollback kills the node that the shard's backup never reaches, and returns its name. To the other replicas, it may as well have installed it.
func interruptRollback(t *testing.T, c *harness.Cluster, directory string) string {
	ctx := t.Context()
	gateway, err := url.Parse(c.Status.Endpoints[east][0])
	require.NoError(t, err)
	var target atomic.Value
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var chunk api.RestoreChunk
		if !strings.Contains(request.URL.Path, "/groups/1/") {
			httputil.NewSingleHostReverseProxy(gateway).ServeHTTP(response, request)
		} else if assert.NoError(t, json.NewDecoder(request.Body).Decode(&chunk)) {
			target.Store(chunk.Node)
		}
	}))
	defer proxy.Close()
	_, err = c.NewClient(client.Config{Endpoints: []string{proxy.URL}}).RestoreBackup(ctx, directory, api.ChangeRequest{Apply: true, AcceptDataLoss: true})
	require.ErrorContains(t, err, "the rollback was interrupted")
	require.NoError(t, c.Kill(ctx, target.Load().(string)))
	return target.Load().(string)
}

func TestInterruptedRollbackStopsTheWritesBeforeTheFinalization(t *testing.T) {
	c := harness.StartCluster(t, devcluster.Options{Binary: getReleaseBinary(t, previousRelease), StorageNodes: 2, ShardCount: 1})
	ctx, directory := t.Context(), t.TempDir()
	require.NoError(t, c.East.CreateBucket(ctx, "runs"))
	_, err := c.East.BackUpMetadata(ctx, directory)
	require.NoError(t, err)
	require.NoError(t, c.Down(ctx))
	startCurrentBinary(c)

	start := time.Now()
	target := interruptRollback(t, c, directory)
	if time.Since(start) >= suspensionTimeout {
		t.Skip("the node may have withdrawn its promotion before it was killed")
	}

	putCtx, cancel := context.WithTimeout(ctx, suspensionTimeout+10*time.Second)
	defer cancel()
	_, err = c.East.PutObject(putCtx, "runs", "key", nil, client.PutOptions{})
	require.Error(t, err)
	harness.WaitUntil(t, func(t *assert.CollectT) {
		status, err := c.East.GetClusterStatus(ctx)
		require.NoError(t, err)
		assert.Contains(t, status.Groups[1].StopReason, "may have promoted node "+target)
	})
	require.NoError(t, c.Start(ctx, target))
	harness.WaitUntil(t, func(t *assert.CollectT) {
		_, err := c.East.PutObject(ctx, "runs", "key", nil, client.PutOptions{})
		assert.NoError(t, err)
	})
}

func TestInterruptedRollbackStopsTheWritesOfVersion4Replicas(t *testing.T) {
	c := harness.StartCluster(t, devcluster.Options{Binary: getReleaseBinary(t, previousRelease), StorageNodes: 2, ShardCount: 1})
	ctx, directory := t.Context(), t.TempDir()
	require.NoError(t, c.East.CreateBucket(ctx, "runs"))
	_, err := c.East.BackUpMetadata(ctx, directory)
	require.NoError(t, err)
	_, err = c.East.PutObject(ctx, "runs", "undone", nil, client.PutOptions{})
	require.NoError(t, err)
	gateways := []string{"east-gateway-1", "east-gateway-2"}
	require.NoError(t, c.Stop(ctx, gateways...))
	c.SetBinary(harness.Binary)
	require.NoError(t, c.Start(ctx, gateways...))
	require.NoError(t, c.WaitUntilReady(ctx))
	refused, err := c.East.RestoreBackup(ctx, directory, api.ChangeRequest{Apply: true, AcceptDataLoss: true})
	require.NoError(t, err)
	require.False(t, refused.Applied)
	require.Contains(t, strings.Join(refused.Problems, "; "), "runs version 4")

	// At most two of each group's five replicas are upgraded.
	for _, node := range c.Status.Nodes {
		if node.HasRole("metadata") && node.Site == east {
			require.NoError(t, c.Stop(ctx, node.Name))
			require.NoError(t, c.Start(ctx, node.Name))
			require.NoError(t, c.WaitUntilReady(ctx))
		}
	}
	harness.WaitUntil(t, func(t *assert.CollectT) {
		status, err := c.East.GetClusterStatus(ctx)
		require.NoError(t, err)
		assert.Equal(t, api.HealthHealthy, status.Health, "%q", status.Problems)
	})

	target := interruptRollback(t, c, directory)
	putCtx, cancel := context.WithTimeout(ctx, suspensionTimeout+10*time.Second)
	defer cancel()
	_, err = c.West.PutObject(putCtx, "runs", "key", nil, client.PutOptions{})
	require.Error(t, err)

	require.NoError(t, c.Start(ctx, target))
	harness.WaitUntil(t, func(t *assert.CollectT) {
		plan, err := c.East.RestoreBackup(ctx, directory, api.ChangeRequest{Apply: true, AcceptDataLoss: true})
		require.NoError(t, err)
		assert.True(t, plan.Applied, "%q", plan.Problems)
	})
	harness.WaitUntil(t, func(t *assert.CollectT) {
		_, err := c.West.PutObject(ctx, "runs", "key", nil, client.PutOptions{})
		assert.NoError(t, err)
	})
	_, err = c.West.HeadObject(ctx, "runs", "undone")
	require.True(t, client.IsNotFound(err), "%v", err)
}
