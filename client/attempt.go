package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/smithy-go/encoding/httpbinding"

	"github.com/mobula-store/mobula/api"
)

const (
	// progressTimeout bounds an attempt's wait for the gateway, which answers 503 within 10 s.
	progressTimeout = 20 * time.Second
	// signingRegion is not us-east-1, where creating one's own bucket again succeeds.
	signingRegion = "mobula"
	// smallBodyBytes is the largest body whose transmission is too brief to need progress tracking.
	smallBodyBytes = 64 << 10
	// socketBufferBytes is about what the kernels accept of a body on behalf of a paused gateway.
	socketBufferBytes = 4 << 20
	// minLinkBytesPerSecond is the slowest link on which concurrent uploads do not make each other time out.
	minLinkBytesPerSecond = 64 << 10
)

var errUnresponsive = errors.New("no reply to a health check")

// attempt is one HTTP exchange, and the body of its reply. A timer cancels it if the gateway makes no
// progress while the attempt waits for it. Time that the caller spends between reads does not count.
type attempt struct {
	client   *Client
	endpoint *endpoint
	ctx      context.Context
	cancel   context.CancelCauseFunc
	timeout  time.Duration
	timer    *time.Timer
	// waitingSince is from readClock, or zero while the caller is not waiting.
	waitingSince atomic.Int64
	// sentUnixMs is the wall time of the attempt's start, or of the last read of its body.
	sentUnixMs atomic.Int64
	// bufferedBytes is the part of the body whose transmission cannot be observed, until the reply starts.
	bufferedBytes atomic.Int64
	// linkDelay is the longest time that the client's other bodies could have delayed this one. Only checkProgress uses it.
	linkDelay time.Duration
	// sourceError is an error of the request body's reader, which no other gateway would avoid.
	sourceError atomic.Pointer[error]
	reply       io.ReadCloser
}

// sendAttempt returns a 2xx response, whose body the caller closes, or an error.
func (r *retrier) sendAttempt(ctx context.Context, call *request) (*http.Response, error) {
	c, target := r.client, r.endpoint
	a := &attempt{client: c, endpoint: target, timeout: progressTimeout + call.holdTime}
	a.ctx, a.cancel = context.WithCancelCause(ctx)
	a.waitingSince.Store(readClock())
	a.sentUnixMs.Store(time.Now().UnixMilli())
	a.timer = time.AfterFunc(time.Hour, a.checkProgress)
	a.timer.Reset(silenceInterval) // checkProgress must not run before a.timer is set.

	outgoing, err := a.buildRequest(call)
	if err != nil {
		a.Close()
		return nil, err
	}
	if r.invocationID != "" {
		outgoing.Header["Amz-Sdk-Invocation-Id"] = []string{r.invocationID}
		outgoing.Header["Amz-Sdk-Request"] = []string{"attempt=" + strconv.Itoa(r.attemptCount)}
	}
	target.unansweredSince.CompareAndSwap(0, readClock())
	a.bufferedBytes.Store(min(outgoing.ContentLength, socketBufferBytes))
	c.bufferedBytes.Add(a.bufferedBytes.Load())
	response, err := c.attempts.RoundTrip(outgoing)
	c.bufferedBytes.Add(-a.bufferedBytes.Swap(0))
	target.unansweredSince.Store(0)
	if !r.resent {
		r.sentAt = time.UnixMilli(a.sentUnixMs.Load())
	}
	if err != nil {
		defer a.Close()
		return nil, a.explainError(err)
	}
	target.lastReply.Store(readClock())
	a.waitingSince.Store(0)
	a.reply, response.Body = response.Body, a
	if response.StatusCode/100 != 2 {
		defer a.Close()
		return nil, readError(response)
	}
	return response, nil
}

func (a *attempt) buildRequest(r *request) (*http.Request, error) {
	outgoing := (&http.Request{
		Method: r.method,
		URL: &url.URL{
			Scheme: a.endpoint.scheme, Host: a.endpoint.host,
			Path: r.path, RawPath: httpbinding.EscapePath(r.path, false), RawQuery: r.query.Encode(),
		},
		Header: make(http.Header, len(r.header)+3),
	}).WithContext(a.ctx)
	for name, value := range r.header {
		outgoing.Header.Set(name, value)
	}
	if !a.endpoint.isAddress || strings.HasPrefix(r.path, api.PathPrefix) {
		outgoing.Header.Set(api.AddressingHeader, api.PathStyle)
	}
	outgoing.ContentLength = int64(len(r.data))
	if r.section != nil {
		outgoing.ContentLength = r.section.Size()
	}
	if outgoing.ContentLength > 0 {
		outgoing.GetBody = func() (io.ReadCloser, error) { return a.openBody(r), nil }
		outgoing.Body = a.openBody(r)
	}
	payloadHash := "UNSIGNED-PAYLOAD"
	if r.header[checksumHeader] == "" || r.method != http.MethodPut {
		digest := sha256.Sum256(r.data)
		payloadHash = hex.EncodeToString(digest[:])
	}
	outgoing.Header.Set("X-Amz-Content-Sha256", payloadHash)
	return outgoing, a.client.signer.SignHTTP(a.ctx, a.client.credentials, outgoing, payloadHash, "s3", signingRegion, time.Now())
}

func (a *attempt) checkProgress() {
	since := a.waitingSince.Load()
	if size := a.bufferedBytes.Load(); size > 0 {
		delay := time.Duration((a.client.bufferedBytes.Load()-size)/minLinkBytesPerSecond) * time.Second
		a.linkDelay = max(a.linkDelay, min(delay, longHoldTime))
	}
	switch timeout := a.timeout + a.linkDelay; {
	case a.ctx.Err() != nil:
	case since != 0 && measureAge(since) > timeout:
		a.cancel(fmt.Errorf("no progress for %v", timeout))
	case since != 0 && timeout > progressTimeout && a.client.isSilent(a.endpoint, since) && a.waitingSince.Load() == since:
		a.cancel(errUnresponsive)
	// An upload can delay the health check behind its own bytes, so the result applies only while the attempt makes no progress.
	case since != 0 && a.client.isUnresponsive(a.endpoint, since) && a.waitingSince.Load() == since:
		if !a.client.config.DisableRetries {
			a.cancel(errUnresponsive)
			return
		}
		// No other attempt would follow, and a gateway that only lacks CPU time still answers this one.
		a.endpoint.failedAt.CompareAndSwap(0, readClock())
		a.timer.Reset(silenceInterval)
	default:
		a.timer.Reset(silenceInterval)
	}
}

func (a *attempt) explainError(err error) error {
	if source := a.sourceError.Load(); source != nil {
		return *source
	}
	if cause := context.Cause(a.ctx); cause != nil {
		err = cause
	}
	return &connectionError{host: a.endpoint.host, err: err}
}

func (a *attempt) Read(buffer []byte) (int, error) {
	a.waitingSince.Store(readClock())
	count, err := a.reply.Read(buffer)
	a.waitingSince.Store(0)
	if count > 0 {
		a.endpoint.lastReply.Store(readClock())
	}
	if err != nil && err != io.EOF { //nolint:errorlint // io.Reader returns io.EOF unwrapped.
		err = a.explainError(err)
	}
	return count, err
}

func (a *attempt) Close() error {
	if a.reply != nil {
		a.reply.Close()
	}
	a.cancel(nil)
	a.timer.Stop()
	return nil
}

// openBody returns a reader from the start of r's body. A small body in memory is not wrapped,
// because net/http sends the headers in a packet of their own unless it sees a *bytes.Reader.
func (a *attempt) openBody(r *request) io.ReadCloser {
	if r.section != nil {
		return io.NopCloser(&bodyReader{attempt: a, source: io.NewSectionReader(r.section, 0, r.section.Size())})
	}
	if len(r.data) > smallBodyBytes {
		return io.NopCloser(&bodyReader{attempt: a, source: io.NewSectionReader(bytes.NewReader(r.data), 0, int64(len(r.data)))})
	}
	return io.NopCloser(bytes.NewReader(r.data))
}

// bodyReader counts each read of a request body as progress, and beyond socketBufferBytes as a reply from the gateway.
type bodyReader struct {
	attempt   *attempt
	source    *io.SectionReader
	readCount int64
}

func (r *bodyReader) Read(buffer []byte) (int, error) {
	count, err := r.source.Read(buffer)
	// net/http reads once more after it has sent the last byte.
	if count > 0 {
		r.attempt.sentUnixMs.Store(time.Now().UnixMilli())
	}
	if r.readCount += int64(count); r.readCount > socketBufferBytes {
		r.attempt.endpoint.lastReply.Store(readClock())
	}
	if since := r.attempt.waitingSince.Load(); since != 0 {
		r.attempt.waitingSince.CompareAndSwap(since, readClock())
	}
	if errors.Is(err, io.EOF) && r.readCount < r.source.Size() {
		err = fmt.Errorf("%w: read %d bytes, expected %d", ErrChanged, r.readCount, r.source.Size())
	}
	if err != nil && !errors.Is(err, io.EOF) {
		r.attempt.sourceError.Store(&err)
	}
	return count, err
}
