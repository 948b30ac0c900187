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

// The shard's backup never reaches its node, which then dies. To the other replicas, it may as well have installed it.
func TestInterruptedRollbackStopsTheWritesBeforeTheFinalization(t *testing.T) {
	const suspensionTimeout = 15 * time.Second
	c := harness.StartCluster(t, devcluster.Options{Binary: getReleaseBinary(t, previousRelease), StorageNodes: 2, ShardCount: 1})
	ctx, directory := t.Context(), t.TempDir()
	require.NoError(t, c.East.CreateBucket(ctx, "runs"))
	_, err := c.East.BackUpMetadata(ctx, directory)
	require.NoError(t, err)
	require.NoError(t, c.Down(ctx))
	startCurrentBinary(c)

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
	start := time.Now()
	_, err = c.NewClient(client.Config{Endpoints: []string{proxy.URL}}).RestoreBackup(ctx, directory, api.ChangeRequest{Apply: true, AcceptDataLoss: true})
	require.ErrorContains(t, err, "the rollback was interrupted")
	require.NoError(t, c.Kill(ctx, target.Load().(string)))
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
		assert.Contains(t, status.Groups[1].StopReason, "may have promoted node "+target.Load().(string))
	})
	require.NoError(t, c.Start(ctx, target.Load().(string)))
	harness.WaitUntil(t, func(t *assert.CollectT) {
		_, err := c.East.PutObject(ctx, "runs", "key", nil, client.PutOptions{})
		assert.NoError(t, err)
	})
}
