package cli

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

func TestRestoreWaitsForASecondVoter(t *testing.T) {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		replicas := []api.ReplicaStatus{{State: api.ReplicaVoter}, {State: api.ReplicaJoining}, {State: api.ReplicaJoining}}
		if requestCount.Add(1) > 1 {
			replicas[1].State = api.ReplicaVoter
		}
		status := api.ClusterStatus{Recovery: &api.RecoveryStatus{}, Groups: []api.GroupStatus{{Replicas: replicas}}}
		assert.NoError(t, json.NewEncoder(response).Encode(status))
	}))
	defer server.Close()
	_, err := waitForRestoreCheck(&invocation{ctx: t.Context(), client: newDirectClient(t, server.URL, "key", "secret")})
	require.NoError(t, err)
	require.EqualValues(t, 2, requestCount.Load())
}

func TestRestoreFailsIfAGroupStaysLost(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		assert.NoError(t, json.NewEncoder(response).Encode(api.ClusterStatus{Groups: []api.GroupStatus{{MetadataLost: true}}}))
	}))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := waitForRestoreCheck(&invocation{ctx: ctx, client: newDirectClient(t, server.URL, "key", "secret")})
	require.ErrorContains(t, err, "a group has stopped again")
}

func TestRefusedDeleteKeptLeavesTheSalvagePending(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		assert.Equal(t, api.PathPrefix+"admin/gc?accept_data_loss=true&delete_kept=true", request.URL.RequestURI())
		response.WriteHeader(http.StatusConflict)
	}))
	defer server.Close()
	t.Setenv("MOBULA_ENDPOINTS", server.URL)
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	requireFailure(t, exitFailure, "admin", "gc", "--delete-kept", "--accept-data-loss")
}

func TestSlowChangePrintsNotices(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	t.Setenv("MOBULA_ENDPOINTS", server.URL)
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	synctest.Test(t, func(t *testing.T) {
		root := newChangeCommand("restore", "", "", func(*client.Client, context.Context, string, api.ChangeRequest) (*api.ChangePlan, error) {
			time.Sleep(50 * time.Second)
			return &api.ChangePlan{}, nil
		})
		var stderr strings.Builder
		root.SetOut(io.Discard)
		root.SetErr(&stderr)
		root.SetArgs([]string{"directory"})
		require.NoError(t, root.ExecuteContext(t.Context()))
		require.Equal(t, 2, strings.Count(stderr.String(), "Still running"))
	})
}
