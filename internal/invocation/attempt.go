// Package invocation describes the attempts of one logical request. The AWS SDKs and package client send the same
// invocation ID with every attempt of a call, and number the attempts. A gateway puts the Attempt of a write in its context,
// and the clients of the shards and of the control group attach it to what they propose. See journal/resent-writes.md.
package invocation

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/mobula-store/mobula/internal/rpc"
)

// The request headers, in canonical form. botocore signs neither.
const (
	idHeader     = "Amz-Sdk-Invocation-Id"
	numberHeader = "Amz-Sdk-Request"
)

const (
	// MaxDelay is the longest time from a request's last byte, or from the last renewal of its deadline, to its log entry.
	MaxDelay = 10 * time.Second
	// renewalInterval separates the renewals of a prolonged attempt's deadline.
	renewalInterval = time.Second
)

// ErrClientClosed reports that the client has closed at least its direction of the connection.
var ErrClientClosed = rpc.Errorf(rpc.Unreachable, "the client has closed the connection")

// Attempt is one HTTP request of a write.
type Attempt struct {
	// ID is a hash of the invocation ID and its scope, or zero if the client sent none.
	ID uint64
	// Number starts at 1.
	Number uint32
	// SignedAt is by the client's clock, so it orders the attempts of one invocation.
	SignedAt time.Time
	// IsPresigned means that SignedAt is only the time at which the gateway began the request.
	IsPresigned bool
	// AdmittedMs is a shard time at which the key's shard had no fence against the attempt, or zero.
	AdmittedMs atomic.Int64
	// IsRefusedByShard means that a shard has evaluated the attempt's condition, and has fenced its refusal.
	IsRefusedByShard atomic.Bool
	// HeaderHash is zero unless a resend would lack this attempt's ID. A resend has the same hash. See IdentifyByHeaders.
	HeaderHash uint64
	// These are set with HeaderHash. RetriesUnavailable means that the program is known to retry after a 503. BegunAt is a local time.
	IsCopy, RetriesUnavailable bool
	BegunAt                    time.Time

	// connection is nil if the server has not recorded it.
	connection syscall.RawConn
	// ctx ends with the request.
	ctx context.Context
	// prolongation is nil until Prolong.
	prolongation atomic.Pointer[prolongation]
}

// prolongation is apart from its Attempt, which may be reused before the last renewal has run.
type prolongation struct {
	ctx      context.Context
	deadline atomic.Pointer[time.Time]
}

type attemptKey struct{}

// Begin initializes the attempt and returns request's context with it. Attempts
// belong to one invocation only if their scopes, which include the access key, are equal.
func (a *Attempt) Begin(request *http.Request, signedAt time.Time, scope ...string) context.Context {
	ctx := request.Context()
	a.ctx, a.SignedAt = ctx, signedAt
	a.connection, _ = ctx.Value(connectionKey{}).(syscall.RawConn)
	if values := request.Header[idHeader]; len(values) > 0 && values[0] != "" {
		a.ID, a.Number = hashID(values[0], scope), parseNumber(request.Header.Get(numberHeader))
	}
	return context.WithValue(ctx, attemptKey{}, a)
}

// IdentifyByHeaders follows Begin for an S3 request with a signing time of its own. It sets HeaderHash if the client sends
// no invocation ID, or allows its SDK one attempt: rclone resends uploads above the SDK, each time under a new ID.
func (a *Attempt) IdentifyByHeaders(request *http.Request, scope ...string) {
	if a.ID == 0 || strings.HasSuffix(request.Header.Get(numberHeader), "max=1") {
		source := request.Header.Get("X-Amz-Copy-Source")
		a.HeaderHash, a.IsCopy, a.BegunAt = hashID(request.UserAgent()+"\n"+source, scope), source != "", time.Now()
		// s5cmd identifies itself as version 1 of the AWS SDK for Go. Some of rclone's commands do not retry.
		a.RetriesUnavailable = strings.HasPrefix(request.UserAgent(), "aws-sdk-go/1.")
	}
}

// IdentifyBatch extends HeaderHash by the targets of a request that has several. Such a request
// may be refused in part, which a client does not retry.
func (a *Attempt) IdentifyBatch(targets []string) {
	if a.HeaderHash != 0 {
		a.HeaderHash, a.RetriesUnavailable = hashID(strconv.FormatUint(a.HeaderHash, 16), targets), false
	}
}

// GetAttempt returns ctx's attempt, or nil.
func GetAttempt(ctx context.Context) *Attempt {
	attempt, _ := ctx.Value(attemptKey{}).(*Attempt)
	return attempt
}

// WithoutAttempt returns a context for the changes that a request must make although its attempt is void.
func WithoutAttempt(ctx context.Context) context.Context {
	return context.WithValue(ctx, attemptKey{}, nil)
}

func hashID(id string, scope []string) uint64 {
	text := append(make([]byte, 0, 256), id...)
	for _, field := range scope {
		text = binary.BigEndian.AppendUint32(append(text, field...), uint32(len(field)))
	}
	sum := sha256.Sum256(text)
	return max(binary.BigEndian.Uint64(sum[:]), 1)
}

// parseNumber parses a header such as "ttl=20270108T135837Z; attempt=2; max=5". An attempt without a number may be a retry.
func parseNumber(header string) uint32 {
	for field := range strings.SplitSeq(header, ";") {
		if text, found := strings.CutPrefix(strings.TrimSpace(field), "attempt="); found {
			if number, err := strconv.ParseUint(text, 10, 32); err == nil && number > 0 {
				return uint32(number)
			}
		}
	}
	return 2
}

// IsRetry reports whether an earlier attempt may exist. It is false for a nil attempt.
func (a *Attempt) IsRetry() bool { return a != nil && a.Number > 1 }

// CheckClient returns the time by which a proposal that is made now must be in the log.
// It fails if the client has closed the connection, or if that time has passed.
func (a *Attempt) CheckClient() (deadline time.Time, err error) {
	// The clock is read first, so a pause between the two steps makes the deadline earlier.
	now := time.Now()
	isOpen, silence := inspectConnection(a.connection)
	var prolonged *time.Time
	if p := a.prolongation.Load(); p != nil {
		prolonged = p.deadline.Load()
	}
	switch {
	case !isOpen:
		return now, ErrClientClosed
	case prolonged != nil && now.Before(*prolonged):
		return *prolonged, nil
	case prolonged != nil:
		return now, rpc.Errorf(rpc.NotReady, "the gateway has stalled for over %v during the request, and its client may have sent it again", MaxDelay)
	case silence >= MaxDelay:
		return now, rpc.Errorf(rpc.NotReady, "the request arrived %v ago, and a write must reach the log within %v", silence, MaxDelay)
	}
	return now.Add(MaxDelay - silence), nil
}

// Prolong is CheckClient before work whose duration has no bound, such as syncing or copying a large object.
// It renews the deadline until the request ends, or until a pause of the process has let it pass. It does nothing to a nil attempt.
func (a *Attempt) Prolong() error {
	if a == nil {
		return nil
	}
	// The clock is read first, so a pause after the check counts.
	p := &prolongation{ctx: a.ctx}
	p.deadline.Store(new(time.Now().Add(MaxDelay)))
	_, err := a.CheckClient()
	if err == nil && a.prolongation.CompareAndSwap(nil, p) {
		time.AfterFunc(renewalInterval, p.renewDeadline)
	}
	return err
}

func (p *prolongation) renewDeadline() {
	if now := time.Now(); p.ctx.Err() == nil && now.Before(*p.deadline.Load()) {
		p.deadline.Store(new(now.Add(MaxDelay)))
		time.AfterFunc(renewalInterval, p.renewDeadline)
	}
}

// IsRefusal reports whether an HTTP status promises that no attempt takes effect.
func IsRefusal(status int) bool { return status/100 == 4 }
