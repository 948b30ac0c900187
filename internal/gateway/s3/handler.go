// Package s3 serves the S3 REST API on top of package object.
//
// A request is admitted, authenticated, resolved to a bucket and key, matched against the table in
// route.go and the header rules in features.go, authorized, and only then executed. Whatever the
// tables do not list answers 501 before any state changes.
//
// Invariants:
//   - A body is read to its end and verified before anything is committed.
//   - A 4xx status means that nothing was applied. An error of unknown outcome is a 5xx.
//   - A success status is sent with the first body byte at the earliest. A later failure breaks the connection.
package s3

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"golang.org/x/sync/singleflight"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/gateway/admission"
	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/gateway/monitor"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/object"
)

const (
	maxObjectBytes = 5 << 40
	// maxBucketAttempts bounds the repetitions of a request whose bucket is deleted and created again meanwhile.
	maxBucketAttempts = 3
)

// Handler is the S3 endpoint of one gateway.
type Handler struct {
	domains        []string
	authenticator  *auth.Authenticator
	objects        *object.Service
	admission      *admission.Controller
	keepAliveDelay time.Duration
	wholeMD5s      *wholeMD5Cache
	// clockReads shares the reads of a shard's clocks.
	clockReads singleflight.Group
}

// NewHandler returns the S3 endpoint. It must receive request paths unmodified, so it cannot be mounted on an http.ServeMux.
func NewHandler(authenticator *auth.Authenticator, objects *object.Service, limits *admission.Controller) *Handler {
	return &Handler{
		authenticator:  authenticator,
		objects:        objects,
		admission:      limits,
		keepAliveDelay: defaultKeepAliveDelay,
		wholeMD5s:      newWholeMD5Cache(),
	}
}

// exchange is one request and its response. It holds all per-request state in a single allocation.
type exchange struct {
	*Handler
	ctx       context.Context
	deadline  object.RequestDeadline
	request   *http.Request
	response  http.ResponseWriter
	monitored *monitor.Request
	query     auth.Query
	body      requestBody
	user      *clusterpb.User
	// attempt is set for a write. admissionTimer is set once that may take long.
	attempt        invocation.Attempt
	admissionTimer *time.Timer

	bucketName, key string
	// bucket is set, and authorized, before an operation that declares an access runs.
	bucket *clusterpb.Bucket

	ticket      admission.Ticket
	reservation object.QuotaReservation
	// keptAlive means that status 200 and the XML declaration have been sent.
	keptAlive bool
	// expectedVersionID is set by slow work, for the headers that precede its result. sentVersionID is what they have named.
	expectedVersionID atomic.Pointer[string]
	sentVersionID     string

	queryStorage [2]auth.Parameter
	headerValues [8]string
	headerCount  int
}

func (h *Handler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if request.ContentLength == 0 && strings.EqualFold(auth.GetHeader(request.Header, "Expect"), "100-continue") {
		// net/http omits this for an empty body, and botocore then misparses the connection's next response.
		response.WriteHeader(http.StatusContinue)
	}
	e := &exchange{Handler: h, response: response, monitored: monitor.GetRequest(response)}
	e.ctx, e.body.deadline = e.deadline.Begin(request.Context()), &e.deadline
	e.request = request.WithContext(e.ctx)
	e.ticket, e.body.ticket = h.admission.NewTicket(response), &e.ticket
	e.setHeader(monitor.RequestIDHeader, e.monitored.ID)
	if err := e.serveRequest(); err != nil {
		if e.writeError(err); e.monitored.ErrorStatus == http.StatusServiceUnavailable {
			admission.DiscardBody(response, request)
		}
	}
}

func (e *exchange) serveRequest() (err error) {
	if e.request.Method == http.MethodOptions {
		return e.answerPreflight()
	}
	if e.query, err = auth.ParseQuery(e.queryStorage[:0], e.request.URL.RawQuery); err != nil {
		return err
	}
	e.setBrowserHeaders()
	if err := e.ticket.Admit(e.request.Method, invocation.HasBackoff(e.request)); err != nil {
		return err
	}
	defer func() {
		e.ticket.Release()
		e.objects.ReleaseQuota(e.reservation)
	}()

	if err := e.objects.RequireRecentMap(e.ctx); err != nil {
		return err
	}
	if e.user, err = e.authenticator.Verify(e.request, e.query, &e.body.payload); err != nil {
		return err
	}
	e.monitored.User, e.ticket.UserID = e.user.Name, e.user.Id
	if err := e.moveQueryHeaders(); err != nil {
		return err
	}
	if err := e.resolveAddress(); err != nil {
		return err
	}
	if err := validateKey(e.key); err != nil {
		return err
	}
	selected, err := e.selectOperation()
	if err != nil {
		return err
	}
	e.monitored.Operation = selected.name
	e.auditOperation(selected)
	if e.user.HasReadOnlyKey && selected.method != http.MethodGet && selected.method != http.MethodHead {
		return auth.Errorf(http.StatusForbidden, "AccessDenied", "the access key is read-only, and %s is a change", selected.name)
	}
	return e.runAttempt(selected)
}

// runOnCurrentBucket repeats selected while its bucket turns out to have been replaced.
func (e *exchange) runOnCurrentBucket(selected *operation) (err error) {
	for attempt := 1; ; attempt++ {
		err = e.runOperation(selected)
		if !errors.Is(err, object.ErrBucketReplaced) || e.body.started || attempt == maxBucketAttempts {
			return err
		}
	}
}

func (e *exchange) runOperation(selected *operation) (err error) {
	if selected.access != accessNone {
		prefix := e.key
		if prefix == "" {
			prefix = e.query.Get("prefix")
		}
		if e.bucket, err = e.openBucket(e.bucketName, prefix, selected.access); err != nil {
			return err
		}
		if err := checkExpectedOwner(e.bucket, e.getHeader("X-Amz-Expected-Bucket-Owner")); err != nil {
			return err
		}
		if !e.changesMap(selected) {
			if err := e.objects.CheckDeletedBuckets(e.ctx, e.bucket); err != nil {
				return err
			}
		}
	}
	return selected.run(e)
}

// access is the right that an operation requires on its bucket.
type access uint8

const (
	// accessNone is for operations without an existing bucket.
	accessNone access = iota
	// accessAnyGrant requires a permission on some part of the bucket.
	accessAnyGrant
	accessRead
	accessWrite
	accessOwner
)

// openBucket resolves name and authorizes the user for all keys under prefix. It denies only on a fresh map.
func (e *exchange) openBucket(name, prefix string, required access) (*clusterpb.Bucket, error) {
	bucket, err := e.objects.ResolveBucket(e.ctx, name)
	if err != nil || e.isAllowed(e.objects.Member.GetMap(), bucket, prefix, required) {
		return bucket, err
	}
	return e.openFreshBucket(name, prefix, required)
}

// openFreshBucket is openBucket without the cached map.
func (e *exchange) openFreshBucket(name, prefix string, required access) (*clusterpb.Bucket, error) {
	current, err := e.objects.RefreshMap(e.ctx)
	if err != nil {
		return nil, err
	}
	bucket := current.GetBucket(name)
	if bucket == nil {
		return nil, object.ErrNoSuchBucket
	}
	if !e.isAllowed(current, bucket, prefix, required) {
		return nil, e.newDenial(current, bucket, prefix, required)
	}
	return bucket, nil
}

func (e *exchange) isAllowed(clusterMap *cluster.Map, bucket *clusterpb.Bucket, prefix string, required access) bool {
	switch required {
	case accessRead:
		return clusterMap.IsAllowed(e.user, bucket, prefix, cluster.PermissionRead)
	case accessWrite:
		return clusterMap.IsAllowed(e.user, bucket, prefix, cluster.PermissionWrite)
	case accessAnyGrant:
		return cluster.IsBucketManager(e.user, bucket) || clusterMap.HasGrant(e.user, bucket)
	default:
		return cluster.IsBucketManager(e.user, bucket)
	}
}

func checkExpectedOwner(bucket *clusterpb.Bucket, expected string) error {
	if expected != "" && expected != formatUserID(bucket.OwnerId) {
		return auth.Errorf(http.StatusForbidden, "AccessDenied", "the owner of bucket %q is not %q", bucket.Name, expected)
	}
	return nil
}

func validateKey(key string) error {
	if len(key) > metadata.MaxKeyBytes {
		return auth.Errorf(http.StatusBadRequest, "KeyTooLongError", "the key has %d bytes; the limit is %d", len(key), metadata.MaxKeyBytes).
			WithDetail("Size", len(key)).WithDetail("MaxSizeAllowed", metadata.MaxKeyBytes)
	}
	if !utf8.ValidString(key) {
		return newBadRequest("InvalidURI", "key %q is not valid UTF-8", key)
	}
	return nil
}

func (e *exchange) getHeader(canonicalName string) string {
	return auth.GetHeader(e.request.Header, canonicalName)
}

// setHeader sets a response header with exactly the given spelling.
func (e *exchange) setHeader(name, value string) {
	index := e.headerCount
	if index == len(e.headerValues) {
		e.response.Header()[name] = []string{value}
		return
	}
	e.headerCount++
	e.headerValues[index] = value
	e.response.Header()[name] = e.headerValues[index : index+1 : index+1]
}
