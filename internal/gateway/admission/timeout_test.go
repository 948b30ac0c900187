package admission

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

// The body exceeds the sockets' buffers, so it is still being sent when the handler refuses it.
func TestClientThatReadsAfterItsBodyGetsTheRefusal(t *testing.T) {
	const bodySize = 32 << 20
	server := httptest.NewServer(LimitIdleTime(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("Content-Length", "0")
		response.WriteHeader(http.StatusServiceUnavailable)
		DiscardBody(response, request)
	})))
	defer server.Close()
	connection, err := net.Dial("tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.Write(append(fmt.Appendf(nil, "PUT / HTTP/1.1\r\nHost: gateway\r\nContent-Length: %d\r\n\r\n", bodySize), make([]byte, bodySize)...))
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
}
