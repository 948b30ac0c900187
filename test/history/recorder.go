package history

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// requestTimeout exceeds maxReplyTime, so that a late reply is recorded.
	requestTimeout = 30 * time.Second
	failureBackoff = 100 * time.Millisecond
)

// Target is a cluster and a user of it.
type Target struct {
	Gateways             []Gateway
	AccessKey, SecretKey string
	TLS                  *tls.Config
	Dial                 func(ctx context.Context, network, address string) (net.Conn, error)
}

// Recorder sends requests and appends them to a history. It is safe for concurrent use.
type Recorder struct {
	origin time.Time
	values *valueTable
	// clients is indexed by gateway, and sends each request once.
	clients []*client.Client
	// config is that of Failover.
	config client.Config
	// Failover uses all gateways and retries. Its requests are not recorded as operations.
	Failover *client.Client

	mutex   sync.Mutex
	history *History
	// keys holds each key that a write has named, in order of first use.
	keys   []string
	hasKey map[string]bool
}

// NewRecorder creates a new bucket and starts an empty history.
func NewRecorder(ctx context.Context, target Target, seed uint64) (*Recorder, error) {
	bucket := "history-" + strings.ToLower(rand.Text()[:10])
	r, err := ResumeRecorder(target, &History{Format: historyFormat, Seed: seed, Bucket: bucket, StartedAt: time.Now(), Gateways: target.Gateways})
	if err != nil {
		return nil, err
	}
	if err := r.Failover.CreateBucket(ctx, bucket); err != nil {
		return nil, fmt.Errorf("create bucket %s: %w", bucket, err)
	}
	return r, nil
}

// ResumeRecorder appends to h, through h's gateways. New times follow all of h's, whatever the wall clock says.
func ResumeRecorder(target Target, h *History) (*Recorder, error) {
	r := &Recorder{history: h, values: newValueTable(h.Values), hasKey: map[string]bool{}}
	elapsed := time.Since(h.StartedAt)
	for index := range h.Operations {
		elapsed = max(elapsed, h.Operations[index].Return+1)
		r.addKey(&h.Operations[index])
	}
	r.origin = time.Now().Add(-elapsed)

	config := client.Config{AccessKey: target.AccessKey, SecretKey: target.SecretKey, TLS: target.TLS, Dial: target.Dial, RoundRobin: true}
	for _, gateway := range h.Gateways {
		single := config
		single.Endpoints, single.DisableRetries = []string{gateway.URL}, true
		created, err := client.New(single)
		if err != nil {
			return nil, err
		}
		r.clients, config.Endpoints = append(r.clients, created), append(config.Endpoints, gateway.URL)
	}
	var err error
	r.config = config
	r.Failover, err = client.New(config)
	return r, err
}

// ReadClock returns the history's current time.
func (r *Recorder) ReadClock() time.Duration { return time.Since(r.origin) }

// AddFault appends a fault to the history.
func (r *Recorder) AddFault(fault Fault) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Faults = append(r.history.Faults, fault)
}

// Close closes the connections and returns the history. No request may be in progress.
func (r *Recorder) Close() *History {
	for _, c := range r.clients {
		c.Close()
	}
	r.Failover.Close()
	r.history.Values = r.values.values
	return r.history
}

// GetClient returns a gateway's client, for requests that are not recorded.
func (r *Recorder) GetClient(gateway int) *client.Client { return r.clients[gateway] }

// ListGateways returns the indexes of the gateways in sites.
func (r *Recorder) ListGateways(sites ...string) (gateways []int) {
	for index, gateway := range r.history.Gateways {
		if slices.Contains(sites, gateway.Site) {
			gateways = append(gateways, index)
		}
	}
	return gateways
}

func (r *Recorder) addKey(o *Operation) {
	if o.isWrite() && o.Key != "" && !r.hasKey[o.Key] {
		r.keys, r.hasKey[o.Key] = append(r.keys, o.Key), true
	}
}

// session sends requests through one gateway. The end of ctx abandons them.
type session struct {
	*Recorder
	ctx     context.Context
	gateway int
	pass    string
	// resendingClient, if set, replaces the gateway's client.
	resendingClient *client.Client
}

// recordRequest runs send, which may fill in what it read, and appends the operation.
func (s session) recordRequest(o Operation, send func(context.Context, *client.Client, *Operation) error) *Operation {
	ctx, cancel := context.WithTimeout(s.ctx, requestTimeout)
	defer cancel()
	o.Gateway, o.Pass, o.Call = s.gateway, s.pass, s.ReadClock()
	err := send(ctx, cmp.Or(s.resendingClient, s.clients[s.gateway]), &o)
	o.Return, o.Outcome = s.ReadClock(), Succeeded
	if err != nil {
		o.setError(err)
		o.IsAbandoned = o.Status == 0 && s.ctx.Err() != nil
	}
	if s.resendingClient != nil {
		o.markResent()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.history.Operations = append(s.history.Operations, o)
	s.addKey(&o)
	return &o
}

func (o *Operation) setError(err error) {
	o.Outcome, o.Error = Unknown, err.Error()
	if reply, ok := errors.AsType[*client.Error](err); ok {
		o.Status, o.Code, o.HasRetryAfter = reply.Status, reply.Code, reply.RetryAfter != ""
		if client.IsRejected(err) {
			o.Outcome = Rejected
		}
	} else if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "dial" {
		o.Outcome = Unsent
	} else if _, ok := errors.AsType[corruptionError](err); ok {
		o.Corruption = o.Error
	}
}

func (o *Operation) isWrite() bool { return slices.Contains(writeKinds, o.Kind) }

func (o *Operation) isRead() bool { return slices.Contains(readKinds, o.Kind) }

// isAnswered reports whether the gateway gave a definite answer.
func (o *Operation) isAnswered() bool { return o.Outcome == Succeeded || o.Outcome == Rejected }

// RetryUntilSuccess repeats attempt until it returns nil or ctx ends. It prefers an error that the end of ctx did not cause.
func RetryUntilSuccess(ctx context.Context, attempt func() error) error {
	var previous error
	for {
		err := attempt()
		if err == nil || ctx.Err() != nil && previous == nil {
			return err
		}
		if ctx.Err() != nil {
			return previous
		}
		previous = err
		wait.Pause(ctx, failureBackoff)
	}
}
