package devcluster

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWaitUntilReadyAsksANodeWithoutAGateway(t *testing.T) {
	const failedProbeCount = 3
	probes := make(chan int, failedProbeCount+1)
	for range failedProbeCount {
		probes <- http.StatusServiceUnavailable
	}
	probes <- http.StatusOK
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.WriteHeader(<-probes)
	}))
	defer server.Close()
	node := Node{Name: "storage", MetricsAddress: server.Listener.Addr().String()}
	c := &Cluster{directory: t.TempDir(), layout: &layout{Nodes: []Node{node}}}
	require.NoError(t, os.Mkdir(filepath.Join(c.directory, "run"), 0o755))
	identity := fmt.Sprintln(os.Getpid(), readStartTime(os.Getpid()))
	require.NoError(t, os.WriteFile(c.getPIDPath(node.Name), []byte(identity), 0o644))

	require.NoError(t, c.WaitUntilReady(t.Context()))
	require.Empty(t, probes)
}
