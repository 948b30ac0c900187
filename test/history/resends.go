package history

// A resending client retries as the AWS SDKs do, behind a proxy that loses replies and delivers abandoned attempts late.
// All attempts of a call are one operation of the history, so one that takes effect after the answer fails the checks.
// Each key has one such writer: a retry may apply again after another client has replaced its first attempt's version.

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// maxAttemptDelay spans several later writes of the same client.
	maxAttemptDelay    = 600 * time.Millisecond
	resendTimeout      = 3 * time.Second
	writesPerResentKey = 20
)

var errAttemptAbandoned = errors.New("the proxy has abandoned the attempt")

// delayingTransport fails some writes at once, and sends them later on a connection that stays open.
type delayingTransport struct {
	http.RoundTripper
	workload *Workload
	// random is used for writes only, which one goroutine sends.
	random *rand.Rand
}

func (t *delayingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodGet || request.Method == http.MethodHead || t.random.IntN(5) < 3 {
		return t.RoundTripper.RoundTrip(request)
	}
	ctx, cancel := context.WithTimeout(t.workload.ctx, requestTimeout)
	delayed := request.Clone(ctx)
	if request.Body != nil {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			cancel()
			return nil, err
		}
		delayed.Body, delayed.GetBody = io.NopCloser(bytes.NewReader(body)), nil
	}
	// The log-uniform delay makes the attempt precede its retry, race it, or follow later writes.
	delay, finished := time.Duration(chooseSize(t.random, float64(time.Millisecond), float64(maxAttemptDelay))), make(chan struct{})
	t.workload.clients.Go(func() {
		defer close(finished)
		defer cancel()
		wait.Pause(ctx, delay)
		if response, err := t.RoundTripper.RoundTrip(delayed); err == nil {
			_, _ = io.Copy(io.Discard, response.Body) // Nobody reads the reply.
			response.Body.Close()
		}
	})
	if t.random.IntN(5) == 0 {
		select {
		case <-finished:
		case <-request.Context().Done():
		}
	}
	return nil, errAttemptAbandoned
}

// startResendingClient fails over among the gateways of one site, so that the checks of that site apply to its operations.
func (w *Workload) startResendingClient(g *group) {
	s, config := w.newSession(g.number*(len(w.recorder.clients)/2+1)), w.recorder.config
	config.Endpoints, config.RetryTimeout = nil, resendTimeout
	for _, gateway := range s.ListGateways(s.history.Gateways[s.gateway].Site) {
		config.Endpoints = append(config.Endpoints, s.history.Gateways[gateway].URL)
	}
	config.WrapTransport = func(transport http.RoundTripper) http.RoundTripper {
		return &delayingTransport{transport, w, rand.New(rand.NewPCG(s.history.Seed, uint64(g.number)))}
	}
	resending := s
	resending.resendingClient, _ = client.New(config) // The recorder has made clients of the same values.
	w.resendingClients = append(w.resendingClients, resending.resendingClient)
	w.startClient(0, func(random *rand.Rand) bool { return w.writeResentKey(resending, s, g, random) })
}

// writeResentKey writes and reads a new key, until a write's outcome is unknown.
func (w *Workload) writeResentKey(s, reader session, g *group, random *rand.Rand) bool {
	key, current := w.newUniqueKey(g.getDirectory(), "resent"), Absent
	for count := 0; count < writesPerResentKey && w.stopping.Err() == nil; count++ {
		var o *Operation
		switch choice, size := random.IntN(100), chooseSize(random, minValueSize, 16<<10); {
		case choice < 2 && (!w.config.IsPaced || random.IntN(16) == 0):
			o = s.putObject(key, maxBufferedSize+size)
		case choice < 40:
			o = s.putObject(key, size)
		case choice < 55:
			o = s.putObjectIf(key, size, current)
		case choice < 65:
			o = s.putObjectIf(key, size, Absent)
		case choice < 75:
			if o = s.putObject(w.newUniqueKey(g.getDirectory(), "source"), size); o.Outcome == Succeeded {
				o = s.copyObject(o.Key, key, o.Value)
			}
		case choice < 90:
			o = s.deleteObject(key)
		default:
			o = s.deleteObjects(key)
		}
		if !o.isAnswered() {
			return false
		}
		if o.Outcome == Succeeded {
			current = o.Value
		}
		reader.headObject(key)
		w.waitForBurst(0, random)
	}
	return true
}

// markResent corrects o, the record of a call that resends: its last attempt says nothing of the earlier ones unless it was answered.
func (o *Operation) markResent() {
	switch o.IsResent = true; {
	case o.Status/100 == 4:
		o.Outcome = Rejected
	case o.Outcome != Succeeded:
		o.Outcome, o.IsAbandoned = Unknown, true
	}
}
