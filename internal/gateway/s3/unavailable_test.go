package s3_test

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/cluster/clustertest"
	"github.com/mobula-store/mobula/internal/node/nodetest"
)

// requireUnavailable sends the requests at once, because each waits for the cluster before it fails.
func (f *fixture) requireUnavailable(requests ...*http.Request) {
	client := f.newHTTPClient(f.EastURL)
	var senders sync.WaitGroup
	for _, request := range requests {
		senders.Go(func() {
			response, err := client.Do(request)
			if assert.NoError(f.t, err) {
				defer response.Body.Close()
				body, _ := io.ReadAll(response.Body)
				assert.Equal(f.t, []any{503, "1"}, []any{response.StatusCode, response.Header.Get("Retry-After")}, "%s %s: %.300s", request.Method, request.URL, body)
			}
		})
	}
	senders.Wait()
}

func TestWithoutMajorityNothingIsReportedAbsent(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nodetest.New(t, nodetest.Options{}))
	f.putObject("key", []byte("data"))
	f.requireStatus(200, "PUT", "-empty", "")
	f.KillNode(clustertest.FormatNodeName(clustertest.West, clusterpb.Role_ROLE_METADATA, 1))
	f.KillNode(clustertest.FormatNodeName(clustertest.West, clusterpb.Role_ROLE_METADATA, 2))
	f.KillNode(clustertest.FormatNodeName(clustertest.Witness, clusterpb.Role_ROLE_METADATA, 1))
	// Once a write has timed out, no read lease from before the failure is left.
	f.requireUnavailable(f.newSignedRequest("PUT", "/key", "new", "If-None-Match", "*"), f.newSignedRequest("DELETE", "-empty", ""),
		f.newSignedRequest("POST", "?delete", "<Delete><Object><Key>other</Key></Object></Delete>"))

	unknownUser := *f
	unknownUser.credentials.AccessKeyID = "UNKNOWN"
	f.requireUnavailable(f.newSignedRequest("GET", "/absent", ""), f.newSignedRequest("HEAD", "/key", ""), f.newSignedRequest("HEAD", "", ""), f.newSignedRequest("DELETE", "", ""),
		f.newSignedRequest("GET", "?list-type=2", ""), f.newSignedRequest("GET", "-absent/key", ""), unknownUser.newSignedRequest("GET", "/key", ""))
}

func TestLostCopiesNeverLookLikeSuccess(t *testing.T) {
	t.Parallel()
	f := newFixture(t, nodetest.New(t, nodetest.Options{StorageNodesPerSite: 1}))
	f.putObject("small", []byte("data"))
	// The object exceeds every buffer between the storage node and the client.
	f.putObject("large", []byte(strings.Repeat("A", 96<<20)))
	response, err := f.newHTTPClient(f.EastURL).Do(f.newSignedRequest("GET", "/large", ""))
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, 200, response.StatusCode)

	f.KillNode(clustertest.FormatNodeName(clustertest.West, clusterpb.Role_ROLE_STORAGE, 1))
	f.KillNode(clustertest.FormatNodeName(clustertest.East, clusterpb.Role_ROLE_STORAGE, 1))
	f.requireUnavailable(f.newSignedRequest("GET", "/small", ""), f.newSignedRequest("GET", "/large", ""))
	_, err = io.Copy(io.Discard, response.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}
