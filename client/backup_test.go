package client_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

func TestSecondBackupIntoOneDirectoryLeavesTheFirstComplete(t *testing.T) {
	connect := func(endpoint string) *client.Client {
		c, err := client.New(client.Config{Endpoints: []string{endpoint}, AccessKey: testCluster.AccessKey, SecretKey: testCluster.SecretKey})
		require.NoError(t, err)
		t.Cleanup(c.Close)
		return c
	}
	directory, direct := t.TempDir(), connect(testCluster.EastURL)
	target, err := url.Parse(testCluster.EastURL)
	require.NoError(t, err)
	// One backup runs from its start to its end while the other waits for its snapshots.
	var innerErr error
	runInner := sync.OnceFunc(func() { _, innerErr = direct.BackUpMetadata(t.Context(), directory) })
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "admin/backups") {
			runInner()
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(response, request)
	}))
	defer proxy.Close()
	_, outerErr := connect(proxy.URL).BackUpMetadata(t.Context(), directory)
	runInner()
	require.NotEqual(t, innerErr == nil, outerErr == nil, "the errors are %v and %v, expected one", innerErr, outerErr)
	_, err = direct.RestoreBackup(t.Context(), directory, api.ChangeRequest{})
	require.NoError(t, err)
}
