package admission

import (
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type testConnection struct {
	net.Conn
	isClosed atomic.Bool
}

func (c *testConnection) Close() error {
	c.isClosed.Store(true)
	return nil
}

func TestConnectionsStayWithinTheirLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newConnectionLimiter(3)
		var connections [7]testConnection
		recordStates := func(index int, states ...http.ConnState) {
			for _, state := range states {
				limiter.RecordState(&connections[index], state)
			}
		}
		listClosed := func() (indexes []int) {
			synctest.Wait()
			for index := range connections {
				if connections[index].isClosed.Load() {
					indexes = append(indexes, index)
				}
			}
			return indexes
		}
		recordStates(0, http.StateNew, http.StateActive, http.StateIdle, http.StateActive)
		recordStates(1, http.StateNew, http.StateActive, http.StateIdle)
		recordStates(2, http.StateNew, http.StateActive, http.StateIdle)
		recordStates(3, http.StateNew, http.StateActive)
		require.Equal(t, []int{1}, listClosed(), "a new connection replaces the longest idle one")
		recordStates(1, http.StateClosed)

		recordStates(2, http.StateActive)
		start := time.Now()
		recordStates(4, http.StateNew, http.StateClosed)
		require.Equal(t, maxQueueDelay, time.Since(start))
		require.Equal(t, []int{1, 4}, listClosed(), "a connection in use stays open")

		time.AfterFunc(maxQueueDelay/2, func() { recordStates(0, http.StateClosed) })
		recordStates(5, http.StateNew)
		time.AfterFunc(maxQueueDelay/2, func() { recordStates(3, http.StateIdle) })
		recordStates(6, http.StateNew)
		require.Equal(t, []int{1, 3, 4}, listClosed())
		require.Len(t, limiter.elements, 3)
	})
}
