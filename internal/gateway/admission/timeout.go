package admission

import (
	"io"
	"net/http"
	"time"
)

// idleTimeout frees the resources of a client that neither sends nor receives.
const idleTimeout = 2 * time.Minute

const (
	// net/http itself discards up to maxDiscardedBytes of an unread body, and keeps the connection.
	maxDiscardedBytes = 256 << 10
	// lingerTimeout bounds DiscardBody.
	lingerTimeout = 10 * time.Second
)

// DiscardBody follows a response that refuses request. net/http would close the connection with bytes unread, which resets it,
// and a client that reads only after it has sent its body would get a broken pipe instead. Other clients close at once.
func DiscardBody(response http.ResponseWriter, request *http.Request) {
	// A response without a length ends only with the handler.
	if request.ContentLength >= 0 && request.ContentLength < maxDiscardedBytes || response.Header().Get("Content-Length") == "" {
		return
	}
	connection := http.NewResponseController(response)
	if connection.Flush() == nil && connection.SetReadDeadline(time.Now().Add(lingerTimeout)) == nil {
		if _, err := io.Copy(io.Discard, request.Body); err == nil {
			_ = connection.SetReadDeadline(time.Time{}) // As in ReadBody.
		}
	}
}

// LimitIdleTime gives every write of a response the idle timeout. A request's body must arrive within one
// such timeout unless Ticket.ReadBody reads it, which bounds the server's draining of a rejected request.
func LimitIdleTime(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.ContentLength != 0 {
			_ = http.NewResponseController(response).SetReadDeadline(time.Now().Add(idleTimeout)) // As in ReadBody.
		}
		timed := timedResponse{response}
		handler.ServeHTTP(timed, request)
		// The server still flushes the response, and then clears the deadline.
		timed.renewDeadline()
	})
}

type timedResponse struct{ http.ResponseWriter }

func (r timedResponse) renewDeadline() {
	_ = http.NewResponseController(r.ResponseWriter).SetWriteDeadline(time.Now().Add(idleTimeout)) // As in ReadBody.
}

func (r timedResponse) Write(data []byte) (int, error) {
	r.renewDeadline()
	return r.ResponseWriter.Write(data)
}

// Unwrap is for http.ResponseController.
func (r timedResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }
