package client

import (
	"bytes"
	"cmp"
	"encoding/json"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/mobula-store/mobula/api"
)

const (
	maxErrorBytes = 64 << 10
	// codeRequestTimeout is the 400 for a body that stopped arriving, as from a suspended client.
	codeRequestTimeout = "RequestTimeout"
	// plainHTTPRefusal is the reply of net/http to a request that arrives at a TLS listener without TLS.
	plainHTTPRefusal = "Client sent an HTTP request to an HTTPS server"
)

var (
	// ErrChecksum means that received bytes do not match their checksum.
	ErrChecksum = errors.New("checksum mismatch")
	// ErrChanged means that a reply cannot be resumed, because its source has changed.
	ErrChanged = errors.New("source changed during the transfer")
)

// Error is a gateway's error reply.
type Error struct {
	// Status is the HTTP status, and Code the S3 or JSON API error code.
	Status        int
	Code, Message string
	// RetryAfter is the reply's Retry-After header.
	RetryAfter string
	// Resent is set if an earlier attempt, or another request of the same call, may have been applied.
	Resent bool
}

func (e *Error) Error() string {
	if e.Message == "" {
		return e.Code
	}
	return e.Message + " (" + e.Code + ")"
}

// getOverloadDelay returns the Retry-After of a SlowDown, and otherwise 0.
func (e *Error) getOverloadDelay() time.Duration {
	seconds, err := strconv.ParseUint(e.RetryAfter, 10, 24)
	if err != nil || e.Code != api.CodeSlowDown {
		return 0
	}
	return time.Duration(seconds) * time.Second
}

// connectionError is an attempt without a complete reply.
type connectionError struct {
	host string
	err  error
}

func (e *connectionError) Error() string { return "gateway " + e.host + ": " + e.err.Error() }

func (e *connectionError) Unwrap() error { return e.err }

func asReply(err error) *Error {
	if reply, ok := errors.AsType[*Error](err); ok {
		return reply
	}
	return &Error{}
}

// GetErrorCode returns the code of the gateway's error reply, or "" for any other error.
func GetErrorCode(err error) string { return asReply(err).Code }

// IsNotFound reports whether the bucket, key, upload or job does not exist.
func IsNotFound(err error) bool { return asReply(err).Status == http.StatusNotFound }

// IsRejected reports whether err proves that the call was not applied and never will be.
// After any other error the outcome of a write is unknown.
func IsRejected(err error) bool {
	reply := asReply(err)
	return reply.Status/100 == 4 && !reply.Resent
}

// IsTransient reports whether err describes the cluster's availability, so that a later call can succeed.
func IsTransient(err error) bool {
	if _, ok := errors.AsType[*connectionError](err); ok {
		return true
	}
	switch asReply(err).Status {
	case http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout, http.StatusTooManyRequests:
		return true
	default:
		return GetErrorCode(err) == codeRequestTimeout
	}
}

// ignoreResent returns nil if err has the code that an earlier, applied attempt would cause.
func ignoreResent(err error, code string) error {
	if reply := asReply(err); reply.Resent && reply.Code == code {
		return nil
	}
	return err
}

func convertError(wire *api.Error) *Error {
	return &Error{Status: wire.Status, Code: wire.Code, Message: wire.Message}
}

// readError decodes an error reply of either API. A reply to HEAD, or from a proxy, has only its status.
func readError(response *http.Response) *Error {
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	reply := decodeError(response.StatusCode, body)
	reply.RetryAfter = response.Header.Get("Retry-After")
	return reply
}

func decodeError(status int, body []byte) *Error {
	var wire api.Error
	if bytes.HasPrefix(body, []byte("{")) {
		_ = json.Unmarshal(body, &wire)
	} else if bytes.HasPrefix(body, []byte(plainHTTPRefusal)) {
		wire.Message = "the gateway serves HTTPS, but the endpoint's scheme is http"
	} else {
		_ = xml.Unmarshal(body, &wire)
	}
	wire.Status, wire.Code = status, cmp.Or(wire.Code, http.StatusText(status))
	return convertError(&wire)
}
