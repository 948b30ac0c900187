package client

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"crypto/tls"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/mobula-store/mobula/api"
)

const (
	minBackoff = 25 * time.Millisecond
	maxBackoff = time.Second
	// The delay after SlowDown starts at its Retry-After, and doubles with up to maxOverloadDoublingCount earlier failures.
	maxOverloadDoublingCount = 2
	// maxInternalErrorCount bounds the attempts that end in status 500, which is rarely transient.
	maxInternalErrorCount = 3
	// maxPreallocatedBytes bounds the buffer that a reply's Content-Length reserves.
	maxPreallocatedBytes = 1 << 20
	// longHoldTime is for operations whose duration grows with an object's size or a job's input count.
	longHoldTime = 15 * time.Minute
	// maxResendAge is the 45 minutes for which the cluster recognizes an applied write, less the 15 minutes for which a signature is valid.
	maxResendAge = 30 * time.Minute
)

// request is an HTTP request that can be sent repeatedly.
type request struct {
	method, path string
	query        url.Values
	header       map[string]string
	// The body is section if it is set, and otherwise data. Object bytes are
	// covered by a signed checksum header, and every other body by its SHA-256.
	data    []byte
	section *io.SectionReader
	// holdTime is how long the gateway may work before it replies, besides progressTimeout.
	holdTime time.Duration
	// onResend, if set, runs before each attempt that follows one of unknown outcome.
	onResend func()
}

// retrier holds the retry state of one call.
type retrier struct {
	client             *Client
	endpoint           *endpoint
	firstFailure       time.Time
	failureCount       int
	internalErrorCount int
	resent             bool
	// certificateErrorCount counts consecutive errors, and ends the call at the number of endpoints. certificateError is the last one.
	certificateErrorCount int
	certificateError      error
	// invocationID and attemptCount let the cluster apply a write once, however often it is sent.
	invocationID string
	attemptCount int
	// sentAt is when the first attempt of unknown outcome was sent. It has no monotonic reading, which would omit suspended time.
	sentAt time.Time
}

// needsFence reports whether a second application of r could undo another write, and only an expiring fence prevents that.
func (r *request) needsFence() bool {
	return r.method != http.MethodGet && r.method != http.MethodHead && !strings.HasPrefix(r.path, api.PathPrefix) && !r.query.Has("partNumber")
}

// send sends r to the next endpoint, once.
func (r *retrier) send(ctx context.Context, outgoing *request) (*http.Response, error) {
	if r.resent && outgoing.needsFence() && time.Since(r.sentAt) > maxResendAge {
		return nil, fmt.Errorf("the outcome is unknown: the write was sent %v ago, and a retry after more than %v could apply it twice",
			time.Since(r.sentAt).Round(time.Second), maxResendAge)
	}
	if r.resent && outgoing.onResend != nil {
		outgoing.onResend()
	}
	r.endpoint = r.client.chooseEndpoint(r.endpoint)
	if r.attemptCount++; r.attemptCount == 1 && outgoing.method != http.MethodGet && outgoing.method != http.MethodHead {
		r.invocationID = cryptorand.Text()
	}
	response, err := r.sendAttempt(ctx, outgoing)
	if err == nil && response.Header[api.SlowGatewayHeader] != nil {
		r.endpoint.failedAt.Store(readClock())
	} else if err == nil && r.endpoint.failedAt.Load() != 0 {
		r.endpoint.failedAt.Store(0)
	}
	return response, err
}

// recordProgress restarts the retry timeout, because the failures so far have been overcome.
func (r *retrier) recordProgress() { r.failureCount, r.internalErrorCount = 0, 0 }

// prepareRetry returns nil, after a backoff, if another attempt should follow err. Otherwise it returns the call's error.
func (r *retrier) prepareRetry(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	reply := asReply(err)
	reply.Resent = r.resent
	if certificate, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		// Nothing was sent, and another gateway's certificate may be valid.
		r.endpoint.failedAt.Store(readClock())
		r.certificateError = fmt.Errorf("gateway %s: %w; set AWS_CA_BUNDLE to the cluster's certificate authority", r.endpoint.host, certificate)
		if r.certificateErrorCount++; r.certificateErrorCount < len(r.client.endpoints) && !r.client.config.DisableRetries {
			return nil
		}
		return r.certificateError
	}
	r.certificateErrorCount = 0
	if record, ok := errors.AsType[tls.RecordHeaderError](err); ok && string(record.RecordHeader[:]) == "HTTP/" {
		return fmt.Errorf("gateway %s serves plain HTTP, but the endpoint's scheme is https", r.endpoint.host)
	}
	if reply.Status == http.StatusInternalServerError {
		if r.internalErrorCount++; r.internalErrorCount >= maxInternalErrorCount {
			return err
		}
	} else if !IsTransient(err) {
		return err
	} else if reply.Code != api.CodeSlowDown && reply.Code != codeRequestTimeout {
		r.endpoint.failedAt.Store(readClock())
	}

	if operation, ok := errors.AsType[*net.OpError](err); (!ok || operation.Op != "dial") && reply.Code != codeRequestTimeout {
		r.resent = true
	}
	if r.failureCount++; r.failureCount == 1 {
		r.firstFailure = time.Now()
	}
	// Every endpoint is tried once without a delay, and the backoff doubles with each further round.
	round, overloadDelay := r.failureCount/len(r.client.endpoints), min(reply.getOverloadDelay()<<min(r.failureCount-1, maxOverloadDoublingCount), r.client.config.RetryTimeout)
	if r.client.config.DisableRetries || (round > 0 || overloadDelay > 0) && time.Since(r.firstFailure) >= r.client.config.RetryTimeout {
		if r.certificateError != nil {
			return fmt.Errorf("%w; %w", err, r.certificateError)
		}
		return err
	}
	// Another gateway has the same servers behind it, so an early retry would add to their overload.
	if overloadDelay > 0 {
		remainingTime := r.client.config.RetryTimeout - time.Since(r.firstFailure)
		return sleep(ctx, min(overloadDelay+rand.N(overloadDelay), max(remainingTime, maxBackoff)))
	}
	if round == 0 {
		return nil
	}
	backoff := min(minBackoff<<min(round-1, 16), maxBackoff)
	return sleep(ctx, backoff/2+rand.N(backoff/2))
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// fetch sends r until it succeeds and returns the whole reply, which is not an object's bytes.
func (c *Client) fetch(ctx context.Context, r *request) (http.Header, []byte, error) {
	retries := retrier{client: c}
	for {
		var body []byte
		response, err := retries.send(ctx, r)
		if err == nil {
			if response.ContentLength != 0 && r.method != http.MethodHead {
				buffer := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), maxPreallocatedBytes)+bytes.MinRead))
				_, err = buffer.ReadFrom(response.Body)
				body = buffer.Bytes()
			}
			response.Body.Close()
		}
		if err == nil {
			err = findEmbeddedError(body)
		}
		if err == nil {
			return response.Header, body, nil
		}
		if err = retries.prepareRetry(ctx, err); err != nil {
			return nil, nil, err
		}
	}
}

// findEmbeddedError detects the error that S3 sends with status 200 after a slow copy or completion.
func findEmbeddedError(body []byte) error {
	if !bytes.HasSuffix(bytes.TrimSpace(body), []byte("</Error>")) {
		return nil
	}
	reply := decodeError(http.StatusBadRequest, body)
	switch reply.Code {
	case api.CodeServiceUnavailable, api.CodeSlowDown:
		reply.Status = http.StatusServiceUnavailable
	case api.CodeInternalError:
		reply.Status = http.StatusInternalServerError
	case api.CodeNoSuchBucket, api.CodeNoSuchKey, "NoSuchVersion", "NoSuchUpload":
		reply.Status = http.StatusNotFound
	case api.CodeAccessDenied, "QuotaExceeded":
		reply.Status = http.StatusForbidden
	case "PreconditionFailed":
		reply.Status = http.StatusPreconditionFailed
	}
	return reply
}

func (c *Client) fetchXML(ctx context.Context, r *request, reply any) error {
	_, body, err := c.fetch(ctx, r)
	if err != nil || reply == nil {
		return err
	}
	if err := xml.Unmarshal(body, reply); err != nil {
		return fmt.Errorf("decode reply to %s %s: %w", r.method, r.path, err)
	}
	return nil
}

// callAPI performs an operation of the JSON API. r.path is relative to api.PathPrefix, and body may be nil.
func callAPI[Reply any](ctx context.Context, c *Client, r request, body any) (*Reply, error) {
	r.path = api.PathPrefix + r.path
	var err error
	if body != nil {
		r.header = map[string]string{"Content-Type": "application/json"}
		if r.data, err = json.Marshal(body); err != nil {
			return nil, err
		}
	}
	_, encoded, err := c.fetch(ctx, &r)
	if err != nil {
		return nil, err
	}
	reply := new(Reply)
	if _, empty := any(reply).(*struct{}); !empty {
		if err := json.Unmarshal(encoded, reply); err != nil {
			return nil, fmt.Errorf("decode reply to %s %s: %w", r.method, r.path, err)
		}
	}
	return reply, nil
}

// explainEOF converts the end of a reply that is known to be incomplete into a transient error.
func (r *retrier) explainEOF(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return &connectionError{host: r.endpoint.host, err: errors.New("reply is truncated")}
	}
	return err
}
