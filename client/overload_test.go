package client_test

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/client"
)

func TestRetryAfterDelaysOnlyTheRetryOfSlowDown(t *testing.T) {
	for _, test := range []struct {
		code, retryAfter   string
		refusalCount       int64
		minDelay, maxDelay time.Duration
	}{
		{"SlowDown", "1", 1, time.Second, 2 * time.Second},
		{"SlowDown", "1", 4, 11 * time.Second, 22 * time.Second},
		{"SlowDown", "86400", 1, 20 * time.Second, 40 * time.Second},
		{"SlowDown", "", 1, 0, 25 * time.Millisecond},
		{"ServiceUnavailable", "1", 1, 0, 25 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			var attemptCount atomic.Int64
			startTime := time.Now()
			c := newSimulatedClient(t, 0, func(response http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				if attemptCount.Add(1) <= test.refusalCount {
					response.Header().Set("Retry-After", test.retryAfter)
					response.WriteHeader(http.StatusServiceUnavailable)
					_, _ = io.WriteString(response, "<Error><Code>"+test.code+"</Code></Error>")
				}
			})
			_, err := c.PutObject(t.Context(), "bucket", "key", []byte("data"), client.PutOptions{})
			require.NoError(t, err)
			require.WithinRange(t, time.Now(), startTime.Add(test.minDelay), startTime.Add(test.maxDelay), "%+v", test)
		})
	}
}

func TestSlowDownDoesNotExtendTheRetryTimeout(t *testing.T) {
	for _, retryAfter := range []string{"1", "9", "86400"} {
		synctest.Test(t, func(t *testing.T) {
			c := newSimulatedClient(t, 0, func(response http.ResponseWriter, _ *http.Request) {
				response.Header().Set("Retry-After", retryAfter)
				response.WriteHeader(http.StatusServiceUnavailable)
				_, _ = io.WriteString(response, "<Error><Code>SlowDown</Code></Error>")
			})
			startTime := time.Now()
			require.Equal(t, "SlowDown", client.GetErrorCode(c.DeleteObject(t.Context(), "bucket", "key")))
			require.WithinRange(t, time.Now(), startTime.Add(20*time.Second), startTime.Add(21*time.Second), "Retry-After: %s", retryAfter)
		})
	}
}
