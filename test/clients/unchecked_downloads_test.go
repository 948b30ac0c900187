package clients

import (
	"bytes"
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
	testenv.ExpectBugIf(t, "N307", len(output) < twoRangeSize, "s5cmd cat exited with 0 after %d bytes", len(output))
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
	testenv.ExpectBugIf(t, "N312", output == "ab", "the download has bytes of two versions")
}

func TestKnownBugS5cmdSyncIgnoresAFailedListing(t *testing.T) {
	s := startS5cmdSession(t)
	require.NoError(t, s.cluster.Kill(t.Context(), west, devcluster.Witness))
	require.Eventually(t, func() bool { return s.newCommand(east, `s5cmd --retry-count 0 ls s3://$BUCKET/`).Run() != nil }, recoveryTimeout, time.Millisecond)
	output, err := s.newCommand(east, `mkdir copy; s5cmd --retry-count 0 sync "s3://$BUCKET/*" copy/`).CombinedOutput()
	require.Contains(t, string(output), "ServiceUnavailable")
	testenv.ExpectBugIf(t, "N321", err == nil, "s5cmd sync exited with 0 after a failed listing")
}

func TestRcloneNoticesAnOverwriteDuringItsDownload(t *testing.T) {
	harness.RequireTool(t, "rclone")
	s := startS5cmdSession(t)
	putMultipartObject := func(value byte) {
		data := bytes.Repeat([]byte{value}, client.PartSize+1)
		_, err := s.cluster.East.UploadStream(s.Context(), s.bucket, "key", bytes.NewReader(data), client.UploadOptions{})
		assert.NoError(t, err)
	}
	for _, operation := range []string{"copyto store:$BUCKET/key first/key; cd first", "copy store:$BUCKET second; cd second"} {
		putMultipartObject('a')
		endpoint := s.interceptFirstRange(func(response *http.Response) {
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			assert.NoError(t, err)
			response.Body = io.NopCloser(bytes.NewReader(body))
			putMultipartObject('b')
		})
		flags := " --multi-thread-cutoff 1M --multi-thread-chunk-size 1M --multi-thread-streams 2 "
		require.Equal(t, "b", s.runScript(east, "RCLONE_CONFIG_STORE_ENDPOINT="+endpoint+" rclone"+flags+operation+"; tr -s ab <key"))
	}
}
