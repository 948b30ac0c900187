package client_test

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
)

func TestShellRejectsTextThatJSONWouldAlter(t *testing.T) {
	c, bucket := newBucket(t)
	_, err := c.OpenShell(t.Context(), &api.ShellSpec{Input: "s3://" + bucket + "/key", Command: "grep caf\xe9"})
	require.ErrorContains(t, err, "not valid UTF-8")
}

type blockedWriter struct{}

func (blockedWriter) Write(data []byte) (int, error) {
	time.Sleep(95 * time.Second)
	return len(data), nil
}

func TestShellOutlastsABlockedWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lastRequestTime atomic.Int64
		c := newSimulatedClient(t, 0, func(response http.ResponseWriter, _ *http.Request) {
			lastRequestTime.Store(time.Now().Unix())
			_, _ = io.WriteString(response, `{"id":"shell","stdout":"eA==","has_ended":true}`)
		})
		shell, err := c.OpenShell(t.Context(), &api.ShellSpec{})
		require.NoError(t, err)
		_, err = shell.CopyOutput(t.Context(), blockedWriter{}, io.Discard)
		require.NoError(t, err)
		assert.Less(t, time.Now().Unix()-lastRequestTime.Load(), int64(30))
	})
}
