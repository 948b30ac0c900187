package admission

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/rpc"
)

func newTestTicket(controller *Controller, userID uint64) *Ticket {
	ticket := controller.NewTicket(httptest.NewRecorder())
	ticket.UserID = userID
	return &ticket
}

func TestRequestsThatWaitForClientsLeaveTheLimitAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowCount = 2 * minConcurrentRequests
		controller := newController(slowCount, maxMemoryBytes)
		var bodies []*io.PipeWriter
		for range 2 * slowCount {
			ticket := newTestTicket(controller, 1)
			require.NoError(t, ticket.Admit(http.MethodPut, false))
			reader, writer := io.Pipe()
			bodies = append(bodies, writer)
			go func() {
				defer ticket.Release()
				_, _ = ticket.ReadBody(reader, make([]byte, 1))
			}()
			synctest.Wait()
		}
		for _, body := range bodies {
			time.Sleep(2 * limiterWindow)
			require.NoError(t, body.Close())
		}
		synctest.Wait()
		for range slowCount {
			require.NoError(t, newTestTicket(controller, 1).Admit(http.MethodPut, false))
		}
		require.Equal(t, rpc.Overloaded, rpc.GetCode(newTestTicket(controller, 1).Admit(http.MethodPut, false)))
		require.NoError(t, newTestTicket(controller, 1).Admit(http.MethodGet, false))
	})
}

func TestAccountLeavesMemoryToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 4 << 20
		controller := NewController()
		var tickets []*Ticket
		fillAccount := func(userID uint64, purpose Purpose) (count int) {
			for ; ; count++ {
				ticket := newTestTicket(controller, userID)
				tickets = append(tickets, ticket)
				require.NoError(t, ticket.ReserveMemory(t.Context(), purpose, SmallBytes))
				if err := ticket.ReserveMemory(t.Context(), purpose, size); err != nil {
					require.Equal(t, rpc.Overloaded, rpc.GetCode(err))
					return count
				}
			}
		}
		require.Equal(t, 384, fillAccount(1, Uploads))
		require.Equal(t, 95, fillAccount(1, Documents))
		require.Equal(t, 24, fillAccount(2, Uploads))

		time.AfterFunc(memoryTimeout/2, tickets[len(tickets)-2].Release)
		require.Equal(t, 1, fillAccount(2, Uploads), "a reservation waits for a release")
		for _, ticket := range tickets {
			ticket.Release()
		}
		require.EqualValues(t, maxMemoryBytes, controller.memory.freeBytes)
		require.Empty(t, controller.memory.usedBytes)
	})
}

// pipeListener accepts the connections that are sent to it.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error { close(l); return nil }

func (pipeListener) Addr() net.Addr { return &net.UnixAddr{} }

func TestOnlyStalledConnectionsAreClosed(t *testing.T) {
	controller := NewController()
	handler := LimitIdleTime(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		ticket := controller.NewTicket(response)
		switch request.URL.Path {
		case "/reject":
			response.WriteHeader(http.StatusForbidden)
		case "/write":
			_, _ = response.Write(make([]byte, 1<<20))
		case "/read":
			var err error
			for err == nil {
				_, err = ticket.ReadBody(request.Body, make([]byte, 1))
			}
			if err == io.EOF { //nolint:errorlint // As in ReadBody.
				time.Sleep(2 * idleTimeout)
				response.Header().Set("Connection", "close")
				_, _ = fmt.Fprint(response, "context error: ", context.Cause(request.Context()))
			}
		}
	}))
	for _, test := range []struct {
		path             string
		length, sentSize int
	}{{"/reject", 3, 1}, {"/read", 3, 1}, {"/write", 0, 0}, {"/read", 3, 3}} {
		synctest.Test(t, func(t *testing.T) {
			listener, isClosed := make(pipeListener, 1), make(chan struct{})
			server := &http.Server{Handler: handler, ConnState: func(_ net.Conn, state http.ConnState) {
				if state == http.StateClosed {
					close(isClosed)
				}
			}}
			defer server.Close()
			go func() { _ = server.Serve(listener) }()
			client, accepted := net.Pipe()
			defer client.Close()
			listener <- accepted
			_, err := fmt.Fprintf(client, "PUT %s HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n", test.path, test.length)
			require.NoError(t, err)
			go func() {
				for range test.sentSize {
					time.Sleep(idleTimeout * 3 / 4)
					_, _ = client.Write([]byte("x"))
				}
			}()
			start := time.Now()
			if test.path != "/write" {
				reply, err := io.ReadAll(client)
				require.NoError(t, err)
				if test.sentSize == test.length {
					require.Contains(t, string(reply), "context error: <nil>")
					return
				}
			}
			<-isClosed
			require.Less(t, time.Since(start), 2*idleTimeout)
			time.Sleep(idleTimeout)
		})
	}
}
