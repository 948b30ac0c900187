package client_test

import (
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/testenv"
)

// Early retries are one of the causes that sustain an overload. The test shows neither its onset nor the loss of throughput.
func TestKnownBugClientRetriesBeforeRetryAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var refusalCount atomic.Int64
		startTime := time.Now()
		c := newSimulatedClient(t, 0, func(response http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			if time.Since(startTime) < time.Second {
				refusalCount.Add(1)
				response.Header().Set("Retry-After", "1")
				response.WriteHeader(http.StatusServiceUnavailable)
				_, _ = io.WriteString(response, "<Error><Code>SlowDown</Code></Error>")
			}
		})
		_, err := c.PutObject(t.Context(), "bucket", "key", []byte("data"), client.PutOptions{})
		require.NoError(t, err)
		var violation error
		if count := refusalCount.Load(); count > 1 {
			violation = fmt.Errorf("the client sent %d attempts within a Retry-After of 1 s, expected 1", count)
		}
		testenv.ExpectBug(t, "K24, K25", violation)
	})
}
