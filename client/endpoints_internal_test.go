package client

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// longAgo is a timestamp that precedes every timeout.
const longAgo = -int64(time.Hour)

func newRotatingClient(t *testing.T) *Client {
	c, err := New(Config{Endpoints: []string{"http://127.0.0.1:1", "http://127.0.0.1:2", "http://127.0.0.1:3"}, AccessKey: "key", SecretKey: "secret", RoundRobin: true})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func TestRoundRobinSkipsBusyEndpointsUnlessAllAre(t *testing.T) {
	c := newRotatingClient(t)
	countTurns := func() (counts [3]int) {
		for range 6 {
			chosen := c.chooseEndpoint(nil)
			for index, candidate := range c.endpoints {
				if candidate == chosen {
					counts[index]++
				}
			}
		}
		return counts
	}
	require.Equal(t, [3]int{2, 2, 2}, countTurns())
	c.endpoints[0].unansweredSince.Store(longAgo)
	require.Equal(t, [3]int{0, 3, 3}, countTurns())
	c.endpoints[2].failedAt.Store(readClock() + int64(time.Hour)) // It is never due for a probe.
	require.Equal(t, [3]int{0, 6, 0}, countTurns())
	c.endpoints[2].failedAt.Store(0)
	c.endpoints[1].unansweredSince.Store(longAgo)
	c.endpoints[2].unansweredSince.Store(longAgo)
	require.Equal(t, [3]int{2, 2, 2}, countTurns())
}

func TestFailedHealthCheckAppliesToAttemptsThatWereWaiting(t *testing.T) {
	c := newRotatingClient(t)
	target := c.endpoints[0]
	target.lastReply.Store(longAgo)
	target.unresponsiveAt.Store(longAgo + 2)
	require.True(t, c.isUnresponsive(target, longAgo+1))
	target.lastReply.Store(readClock() + int64(time.Hour))
	require.False(t, c.isUnresponsive(target, longAgo+1), "a later reply cancels the result")
}

func TestUploadBeyondTheSocketBuffersShowsThatTheGatewayIsAlive(t *testing.T) {
	target := &endpoint{}
	body := &bodyReader{attempt: &attempt{endpoint: target}, source: io.NewSectionReader(bytes.NewReader(make([]byte, socketBufferBytes+1)), 0, socketBufferBytes+1)}
	_, err := io.CopyN(io.Discard, body, socketBufferBytes)
	require.NoError(t, err)
	require.Zero(t, target.lastReply.Load())
	_, err = io.CopyN(io.Discard, body, 1)
	require.NoError(t, err)
	require.NotZero(t, target.lastReply.Load())
}
