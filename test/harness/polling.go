package harness

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	// RecoveryTimeout bounds waits for a state that must come. It is no speed assertion.
	RecoveryTimeout = 2 * time.Minute
	// PollInterval separates the checks of such a wait.
	PollInterval = 20 * time.Millisecond
)

// FetchText returns status 0 if there is no complete response.
func FetchText(url string) (status int, body string) {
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

// WaitUntil repeats check until it passes.
func WaitUntil(t *testing.T, check func(t *assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, RecoveryTimeout, PollInterval)
}
