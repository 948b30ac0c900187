// Package operations tests what operators rely on, with real processes: metrics,
// logs, certificates, rolling restarts, the console and the packages.
package operations

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/test/harness"
)

const (
	repositoryRoot = "../.."
	// recoveryTimeout bounds waits for a state that must come. It is no speed assertion.
	recoveryTimeout = 2 * time.Minute
	pollInterval    = 20 * time.Millisecond
)

func TestMain(m *testing.M) { harness.Main(m) }

// fetchText returns status 0 if there is no complete response.
func fetchText(url string) (status int, body string) {
	response, err := http.Get(url)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(text)
}

func waitUntil(t *testing.T, check func(t *assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, recoveryTimeout, pollInterval)
}
