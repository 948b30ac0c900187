package client_test

import (
	"bytes"
	"context"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/client"
)

func TestFailsOver(t *testing.T) {
	t.Parallel()
	_, bucket := newBucket(t)
	// The kernel accepts connections for a paused process, which then reads nothing.
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer paused.Close()

	for name, endpoint := range map[string]string{
		"paused":      "http://" + paused.Addr().String(),
		"crashing":    startServer(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }),
		"unavailable": startServer(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }),
	} {
		for _, size := range []int{100, 8 << 20} {
			c, data := newClient(t, client.Config{}, endpoint, testCluster.WestURL), generateBytes(1, size)
			_, err := c.PutObject(t.Context(), bucket, name, data, client.PutOptions{})
			require.NoError(t, err, name)
			stored, _, err := c.GetObject(t.Context(), bucket, name)
			require.NoError(t, err, name)
			require.True(t, bytes.Equal(data, stored), name)
		}
	}
}

func TestWaitsForGatewayThatHoldsRequest(t *testing.T) {
	t.Parallel()
	_, bucket := newBucket(t)
	holding := startProxy(t, func(response *http.Response) {
		if response.Request.Method == http.MethodPut {
			time.Sleep(1500 * time.Millisecond)
		}
	})
	c := newClient(t, client.Config{DisableRetries: true}, holding, testCluster.WestURL)
	_, err := c.PutObject(t.Context(), bucket, "key", nil, client.PutOptions{})
	require.NoError(t, err)
}

// The starved gateway answers its health check only after the request, and that only after the client has turned to the other one.
func TestOnlyAttemptOutlastsAFailedHealthCheck(t *testing.T) {
	t.Parallel()
	hasRequest, isAvoided := make(chan struct{}), make(chan struct{})
	starved := startServer(t, func(_ http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			close(hasRequest)
		}
		select {
		case <-isAvoided:
		case <-request.Context().Done():
		}
	})
	other := startServer(t, func(http.ResponseWriter, *http.Request) {})
	c, outcome := newClient(t, client.Config{DisableRetries: true}, starved, other), make(chan error, 1)
	go func() {
		_, err := c.PutObject(t.Context(), "bucket", "key", nil, client.PutOptions{})
		outcome <- err
	}()
	<-hasRequest
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		return c.DeleteBucket(ctx, "bucket") == nil
	}, time.Minute, 10*time.Millisecond)
	close(isAvoided)
	require.NoError(t, <-outcome)
}

func TestAvoidsFailedEndpointUntilItIsReady(t *testing.T) {
	t.Parallel()
	var listCount atomic.Int64
	recovering := startProxy(t, func(response *http.Response) {
		if response.Request.URL.Path == "/" && listCount.Add(1) == 1 {
			response.StatusCode = http.StatusServiceUnavailable
		}
	})
	c := newClient(t, client.Config{DisableRetries: true}, recovering, testCluster.WestURL)
	_, err := c.ListBuckets(t.Context())
	require.True(t, client.IsTransient(err), err)
	_, err = c.ListBuckets(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 1, listCount.Load())
	require.Eventually(t, func() bool {
		_, err := c.ListBuckets(t.Context())
		return err == nil && listCount.Load() > 1
	}, time.Minute, 100*time.Millisecond)
}

func TestResentWriteIsNotRejectedByItself(t *testing.T) {
	t.Parallel()
	direct, bucket := newBucket(t)
	// If health checks failed too, the client could abandon a slow request before the gateway has executed it.
	losing := startProxy(t, func(response *http.Response) {
		if response.Request.Method != http.MethodGet {
			panic(http.ErrAbortHandler)
		}
	})
	createOnly := client.PutOptions{IfAbsent: true}

	_, err := newClient(t, client.Config{}, losing, testCluster.WestURL).PutObject(t.Context(), bucket, "key", nil, createOnly)
	require.NoError(t, err)
	_, err = newClient(t, client.Config{}, losing, testCluster.WestURL).PutObject(t.Context(), bucket, "key", nil, createOnly)
	require.Equal(t, "PreconditionFailed", client.GetErrorCode(err))
	assert.False(t, client.IsRejected(err), "an earlier attempt may have been applied and then replaced")
	_, err = direct.PutObject(t.Context(), bucket, "key", nil, createOnly)
	assert.True(t, client.IsRejected(err))

	assert.NoError(t, newClient(t, client.Config{}, losing, testCluster.WestURL).CreateBucket(t.Context(), bucket+"-2"))
	assert.NoError(t, newClient(t, client.Config{}, losing, testCluster.WestURL).DeleteBucket(t.Context(), bucket+"-2"))
}

func TestResumesCutDownload(t *testing.T) {
	t.Parallel()
	direct, bucket := newBucket(t)
	data := generateBytes(2, 100_000)
	_, err := direct.PutObject(t.Context(), bucket, "key", data, client.PutOptions{})
	require.NoError(t, err)
	c := newClient(t, client.Config{}, startProxy(t, func(response *http.Response) { cutBody(response, 9_999) }))

	received, _, err := c.GetObject(t.Context(), bucket, "key")
	require.NoError(t, err)
	assert.Equal(t, data, received)

	reader, err := c.OpenObject(t.Context(), bucket, "key", client.GetOptions{Offset: 5, Length: 30_000})
	require.NoError(t, err)
	defer reader.Close()
	received, err = io.ReadAll(reader)
	require.NoError(t, err)
	assert.Equal(t, data[5:30_005], received)

	reader, err = c.OpenObject(t.Context(), bucket, "key", client.GetOptions{})
	require.NoError(t, err)
	defer reader.Close()
	_, err = direct.PutObject(t.Context(), bucket, "key", generateBytes(3, len(data)), client.PutOptions{})
	require.NoError(t, err)
	received, err = io.ReadAll(reader)
	assert.ErrorIs(t, err, client.ErrChanged)
	assert.Equal(t, data[:len(received)], received)
}

func TestResumesDownloadFromGatewayPausedMidway(t *testing.T) {
	t.Parallel()
	direct, bucket := newBucket(t)
	data := generateBytes(4, 100_000)
	_, err := direct.PutObject(t.Context(), bucket, "key", data, client.PutOptions{})
	require.NoError(t, err)
	pausing := startProxy(t, func(response *http.Response) {
		body, ended := takeBody(response), response.Request.Context().Done()
		if len(body) != len(data) {
			<-ended // A health check.
		}
		reader, writer := io.Pipe()
		response.Body = reader
		go func() {
			_, _ = writer.Write(body[:len(body)/2])
			<-ended
			writer.Close()
		}()
	})
	received, _, err := newClient(t, client.Config{}, pausing, testCluster.WestURL).GetObject(t.Context(), bucket, "key")
	require.NoError(t, err)
	assert.Equal(t, data, received)
}

func TestDetectsDamagedDownload(t *testing.T) {
	t.Parallel()
	direct, bucket := newBucket(t)
	_, err := direct.PutObject(t.Context(), bucket, "single", []byte("GATTACA"), client.PutOptions{})
	require.NoError(t, err)
	upload, err := direct.CreateMultipartUpload(t.Context(), bucket, "multipart", client.PutOptions{})
	require.NoError(t, err)
	part, err := direct.UploadPart(t.Context(), upload, 1, []byte("GATTACA"))
	require.NoError(t, err)
	_, err = direct.CompleteMultipartUpload(t.Context(), upload, []client.Part{part}, client.PutOptions{})
	require.NoError(t, err)

	for _, key := range []string{"single", "multipart"} {
		for _, hasChecksumHeader := range []bool{true, false} {
			for _, isDamaged := range []bool{true, false} {
				c := newClient(t, client.Config{}, startProxy(t, func(response *http.Response) {
					if !hasChecksumHeader {
						response.Header.Del("X-Amz-Checksum-Crc64nvme")
					}
					if isDamaged && response.Header.Get("ETag") != "" {
						flipBit(response)
					}
				}))
				if data, _, err := c.GetObject(t.Context(), bucket, key); isDamaged {
					assert.ErrorIs(t, err, client.ErrChecksum, key)
				} else {
					assert.Equal(t, "GATTACA", string(data), "%s: %v", key, err)
				}
			}
		}
	}
}

func TestResentCallKeepsItsRefusal(t *testing.T) {
	t.Parallel()
	direct, bucket := newBucket(t)
	c := newClient(t, client.Config{}, startProxy(t, func(response *http.Response) {
		if response.Request.Header.Get("Amz-Sdk-Request") == "attempt=1" {
			panic(http.ErrAbortHandler)
		}
	}))
	assert.Equal(t, "BucketAlreadyOwnedByYou", client.GetErrorCode(c.CreateBucket(t.Context(), bucket)))
	assert.True(t, client.IsNotFound(c.DeleteBucket(t.Context(), bucket+"-absent")), "DeleteBucket")
	assert.True(t, client.IsNotFound(c.RemoveJob(t.Context(), "absent")), "RemoveJob")
	upload, err := direct.CreateMultipartUpload(t.Context(), bucket, "key", client.PutOptions{})
	require.NoError(t, err)
	assert.NoError(t, c.AbortMultipartUpload(t.Context(), upload))
	assert.True(t, client.IsNotFound(c.AbortMultipartUpload(t.Context(), upload)), "AbortMultipartUpload")
}

func TestSkipsGatewayWithInvalidCertificate(t *testing.T) {
	t.Parallel()
	_, bucket := newBucket(t)
	untrusted := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the untrusted server received a request") }))
	defer untrusted.Close()

	_, err := newClient(t, client.Config{}, untrusted.URL, testCluster.WestURL).PutObject(t.Context(), bucket, "key", nil, client.PutOptions{})
	require.NoError(t, err)

	newRefusedClient := func(refusalCount int64, retryTimeout time.Duration) *client.Client {
		var dialCount atomic.Int64
		return newClient(t, client.Config{RetryTimeout: retryTimeout, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address != untrusted.Listener.Addr().String() && dialCount.Add(1) <= refusalCount {
				return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		}}, untrusted.URL, testCluster.WestURL)
	}
	_, err = newRefusedClient(3, time.Hour).ListBuckets(t.Context())
	assert.NoError(t, err, "the call outlasts a restart of the valid gateway")
	_, err = newRefusedClient(math.MaxInt64, time.Millisecond).ListBuckets(t.Context())
	assert.ErrorContains(t, err, "set AWS_CA_BUNDLE")

	_, err = newClient(t, client.Config{RetryTimeout: time.Hour}, untrusted.URL, untrusted.URL).ListBuckets(t.Context())
	assert.ErrorContains(t, err, "set AWS_CA_BUNDLE")
	assert.False(t, client.IsTransient(err))
}

func TestErrorInsideStatus200HasTheStatusOfItsCode(t *testing.T) {
	t.Parallel()
	for code, expected := range map[string]int{
		"PreconditionFailed": 412, "NoSuchKey": 404, "NoSuchVersion": 404, "NoSuchBucket": 404, "NoSuchUpload": 404,
		"AccessDenied": 403, "QuotaExceeded": 403, "InvalidPart": 400, "SlowDown": 503, "InternalError": 500,
	} {
		endpoint := startServer(t, func(w http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(w, "  <Error><Code>"+code+"</Code></Error>")
		})
		upload := client.MultipartUpload{Bucket: "bucket", Key: "key", ID: "id"}
		_, err := newClient(t, client.Config{DisableRetries: true}, endpoint).CompleteMultipartUpload(t.Context(), upload, nil, client.PutOptions{})
		var reply *client.Error
		require.ErrorAs(t, err, &reply, code)
		assert.Equal(t, expected, reply.Status, code)
	}
}

func TestSourceThatShrinksDuringItsUploadIsNoOutage(t *testing.T) {
	t.Parallel()
	direct, bucket := newBucket(t)
	path := t.TempDir() + "/source"
	require.NoError(t, os.WriteFile(path, generateBytes(3, 1<<20), 0o600))
	source, err := os.Open(path)
	require.NoError(t, err)
	defer source.Close()
	// The connection is opened between the computation of the checksum and the transmission.
	c := newClient(t, client.Config{RetryTimeout: time.Millisecond, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		assert.NoError(t, os.Truncate(path, 4))
		return new(net.Dialer).DialContext(ctx, network, address)
	}}, testCluster.EastURL)

	_, err = c.Upload(t.Context(), bucket, "key", source, 1<<20, client.UploadOptions{})
	assert.ErrorIs(t, err, client.ErrChanged)
	assert.False(t, client.IsTransient(err))
	_, err = direct.HeadObject(t.Context(), bucket, "key")
	assert.True(t, client.IsNotFound(err), err)
}
