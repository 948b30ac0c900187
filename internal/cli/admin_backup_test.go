package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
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
