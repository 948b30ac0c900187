package clients

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/devcluster"
	"github.com/mobula-store/mobula/internal/testenv"
	"github.com/mobula-store/mobula/test/harness"
)

// twoRangeSize is the size of an object that s5cmd fetches as two ranges of 5 MiB.
const twoRangeSize = 10 << 20

func startS5cmdSession(t *testing.T) *session {
	harness.RequireTool(t, "s5cmd")
	s := &session{T: t, cluster: harness.StartCluster(t, devcluster.Options{StorageNodes: 2}), directory: t.TempDir(), bucket: "runs"}
	require.NoError(t, s.cluster.East.CreateBucket(t.Context(), s.bucket))
	s.putRepeatedByte('a')
	return s
}

func (s *session) putRepeatedByte(value byte) {
	_, err := s.cluster.East.PutObject(s.Context(), s.bucket, "key", bytes.Repeat([]byte{value}, twoRangeSize), client.PutOptions{})
	assert.NoError(s, err)
}

// interceptFirstRange returns an endpoint that forwards to a gateway, and passes the first reply with a range to modify.
func (s *session) interceptFirstRange(modify func(*http.Response)) string {
	target, err := url.Parse(s.cluster.Status.Endpoints[east][0])
	require.NoError(s, err)
	var once sync.Once
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.FlushInterval, proxy.ErrorLog = -1, log.New(io.Discard, "", 0)
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.StatusCode == http.StatusPartialContent {
			once.Do(func() { modify(response) })
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	s.Cleanup(server.Close)
	return server.URL
}

func TestKnownBugS5cmdCatTruncatesAfterABrokenConnection(t *testing.T) {
	s := startS5cmdSession(t)
	endpoint := s.interceptFirstRange(func(response *http.Response) {
		defer response.Body.Close()
		start, err := io.ReadAll(io.LimitReader(response.Body, 1<<20))
		assert.NoError(t, err)
		response.Body = io.NopCloser(io.MultiReader(bytes.NewReader(start), iotest.ErrReader(io.ErrClosedPipe)))
	})
	output := s.runScript(east, `s5cmd --endpoint-url `+endpoint+` cat --concurrency 1 --part-size 5 s3://$BUCKET/key`)
	var violation error
	if len(output) < twoRangeSize {
		violation = fmt.Errorf("s5cmd exited 0 after %d of %d bytes", len(output), twoRangeSize)
	}
	testenv.ExpectBug(t, "N307", violation)
}

func TestKnownBugS5cmdMixesTwoVersions(t *testing.T) {
	s := startS5cmdSession(t)
	endpoint := s.interceptFirstRange(func(response *http.Response) {
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		assert.NoError(t, err)
		response.Body = io.NopCloser(bytes.NewReader(body))
		s.putRepeatedByte('b')
	})
	output := s.runScript(east, `s5cmd --endpoint-url `+endpoint+` cp --concurrency 1 --part-size 5 s3://$BUCKET/key file >&2; tr -s ab <file`)
	var violation error
	if output == "ab" {
		violation = errors.New("s5cmd exited 0 with one range of each version")
	}
	testenv.ExpectBug(t, "N312", violation)
}

func TestKnownBugS5cmdSyncIgnoresAFailedListing(t *testing.T) {
	s := startS5cmdSession(t)
	require.NoError(t, s.cluster.Kill(t.Context(), west, devcluster.Witness))
	require.Eventually(t, func() bool { return s.newCommand(east, `s5cmd --retry-count 0 ls s3://$BUCKET/`).Run() != nil }, recoveryTimeout, time.Millisecond)
	output, err := s.newCommand(east, `mkdir copy; s5cmd --retry-count 0 sync "s3://$BUCKET/*" copy/`).CombinedOutput()
	require.Contains(t, string(output), "ServiceUnavailable")
	var violation error
	if err == nil {
		violation = fmt.Errorf("s5cmd exited 0 after %s", output)
	}
	testenv.ExpectBug(t, "N321", violation)
}
