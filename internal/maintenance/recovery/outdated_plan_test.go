package recovery_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/maintenance/recovery"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

const bucketName = "samples"

// restoreFixture is a cluster with a backup. Its test takes the steps of the gateway that gets a restore's requests.
type restoreFixture struct {
	*nodetest.Cluster
	t         *testing.T
	ctx       context.Context
	client    *client.Client
	service   *recovery.Service
	directory string
}

func newRestoreFixture(t *testing.T) *restoreFixture {
	t.Parallel()
	return newSerialRestoreFixture(t)
}

func newSerialRestoreFixture(t *testing.T) *restoreFixture {
	f := &restoreFixture{Cluster: nodetest.New(t, nodetest.Options{ShardCount: 1, StorageNodesPerSite: 1}), t: t, directory: t.TempDir()}
	f.ctx = cluster.WithOperator(t.Context(), f.AccessKey)
	objects := f.GetGateway("east").Objects
	f.client, f.service = f.newClient(f.EastURL), recovery.NewService(objects, topology.NewAdministrator(objects))
	require.NoError(t, f.client.CreateBucket(f.ctx, bucketName))
	f.putObject("earlier")
	_, err := f.client.BackUpMetadata(f.ctx, f.directory)
	require.NoError(t, err)
	return f
}

func (f *restoreFixture) newClient(endpoint string) *client.Client {
	created, err := client.New(client.Config{Endpoints: []string{endpoint}, AccessKey: f.AccessKey, SecretKey: f.SecretKey})
	require.NoError(f.t, err)
	f.t.Cleanup(created.Close)
	return created
}

func (f *restoreFixture) waitUntil(condition func(c *assert.CollectT)) {
	f.t.Helper()
	require.EventuallyWithT(f.t, condition, 2*time.Minute, 100*time.Millisecond)
}

func (f *restoreFixture) putObject(key string) {
	f.waitUntil(func(c *assert.CollectT) {
		_, err := f.client.PutObject(f.ctx, bucketName, key, []byte(key), client.PutOptions{})
		assert.NoError(c, err)
	})
}

func (f *restoreFixture) requireObject(key string) {
	var err error
	f.waitUntil(func(c *assert.CollectT) {
		_, err = f.client.HeadObject(f.ctx, bucketName, key)
		assert.True(c, err == nil || client.IsNotFound(err), "%v", err)
	})
	require.NoError(f.t, err)
}

// interceptRestore lets the client make its plan. It returns the request that would apply it, and a function that delivers the chunks.
func (f *restoreFixture) interceptRestore(change api.ChangeRequest) (request *api.RestoreRequest, deliverChunks func(require.TestingT)) {
	gateway, err := url.Parse(f.EastURL)
	require.NoError(f.t, err)
	var mutex sync.Mutex
	chunks := map[int]*api.RestoreChunk{}
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, received *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		body, _ := io.ReadAll(received.Body)
		received.Body = io.NopCloser(bytes.NewReader(body))
		restore := &api.RestoreRequest{}
		if group, err := strconv.Atoi(path.Base(path.Dir(received.URL.Path))); err == nil {
			chunks[group] = &api.RestoreChunk{}
			assert.NoError(f.t, json.Unmarshal(body, chunks[group]))
		} else if json.Unmarshal(body, restore) == nil && restore.Change.Apply {
			request = restore
		} else {
			httputil.NewSingleHostReverseProxy(gateway).ServeHTTP(response, received)
			return
		}
		_, _ = io.WriteString(response, "{}")
	}))
	defer proxy.Close()
	proxied := f.newClient(proxy.URL)
	f.waitUntil(func(c *assert.CollectT) {
		plan, err := proxied.RestoreBackup(f.ctx, f.directory, change)
		require.NoError(c, err)
		mutex.Lock()
		defer mutex.Unlock()
		require.NotNil(c, request, "%q", plan.Problems)
		assert.Len(c, request.Uploads, len(request.Backup.Groups))
	})
	return request, func(t require.TestingT) {
		for group, chunk := range chunks {
			require.NoError(t, f.service.WriteRestoreChunk(f.ctx, request.Backup.ID, uint32(group), chunk))
		}
	}
}

func TestResentRollbackUndoesNoLaterWrite(t *testing.T) {
	f := newRestoreFixture(t)
	request, deliverChunks := f.interceptRestore(api.ChangeRequest{Apply: true, AcceptDataLoss: true})
	deliverChunks(t)
	_, resumePausedAttempt := f.service.PauseAfterPlan(f.ctx, request)
	_, err := f.service.RestoreBackup(f.ctx, request)
	require.NoError(t, err)
	f.putObject("later")

	requireSuccess := func() {
		f.waitUntil(func(c *assert.CollectT) {
			_, err := f.service.RestoreBackup(f.ctx, request)
			assert.NoError(c, err)
		})
		f.requireObject("later")
	}
	requireSuccess()
	// A gateway that was paused delivers the chunks that another one has delivered for the first attempt.
	f.waitUntil(func(c *assert.CollectT) { deliverChunks(c) })
	requireSuccess()
	err = resumePausedAttempt()
	f.requireObject("later")
	require.Error(t, err)
	f.putObject("last")
}

func TestPausedRestoreKeepsTheWritesAfterAnIntactReplicaHasReturned(t *testing.T) {
	const intact = "east-metadata-1"
	f := newRestoreFixture(t)
	// Without its partner, the intact node has every entry that a mark can name.
	f.StopNode("east-metadata-2")
	require.NoError(t, f.client.CreateBucket(f.ctx, "other"))
	f.putObject("earlier")
	nodes := f.GetGateway("east").Objects.Member.GetMap().ListNodes(clusterpb.Role_ROLE_METADATA)
	for _, node := range nodes {
		if f.GetNode(node.Name) != nil {
			f.KillNode(node.Name)
		}
	}
	for _, node := range nodes {
		if node.Name != intact {
			require.NoError(t, os.RemoveAll(filepath.Join(f.GetConfig(node.Name).DataDirectory, "consensus")))
			f.StartNode(node.Name)
		}
	}
	request, deliverChunks := f.interceptRestore(api.ChangeRequest{Apply: true, Force: true})
	deliverChunks(t)
	var resume func() error
	f.waitUntil(func(c *assert.CollectT) {
		var plan *api.ChangePlan
		plan, resume = f.service.PauseAfterPlan(f.ctx, request)
		assert.Len(c, plan.Actions, len(request.Uploads))
	})
	f.StartNode(intact)
	f.putObject("later")
	err := resume()
	f.requireObject("later")
	require.ErrorContains(t, err, "has changed since the plan was made")
}
