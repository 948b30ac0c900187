// Package monitor gives each HTTP request of a gateway an ID, counts it, and logs it if it fails.
//
// Monitor.Wrap passes a handler a *Request as its http.ResponseWriter, and the handler describes its work
// there. Metric labels come from the routing tables, never from a request, so their number is bounded.
// The query string is never logged, because it can hold a signature.
package monitor

import (
	"encoding/binary"
	"encoding/hex"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/mobula-store/mobula/internal/gateway/audit"
)

const (
	// RequestIDHeader is the response header in which handlers send the ID.
	RequestIDHeader = "X-Amz-Request-Id"
	// unknownOperation labels a request that was rejected before it was routed.
	unknownOperation = "Unknown"
	// statusClientClosed is recorded for a failure that the client's disconnection caused.
	statusClientClosed = 499
	// Server errors and denials each have this budget of log lines, so that neither hides the other.
	logLinesPerSecond, logBurst = 5, 20
)

// Request is the response writer and the description of one request.
type Request struct {
	http.ResponseWriter
	ID string
	// Operation, User and Err are set by the handler, once it knows them.
	Operation, User string
	Err             error
	// ErrorStatus is the status of Err. It differs from the one sent if the response had begun.
	ErrorStatus int

	status    int
	sentBytes int64
	// changes starts in firstChange.
	changes     []Change
	firstChange [1]Change
	// createdBucket and creationStatus are the arguments of AddBucketCreation.
	createdBucket  string
	creationStatus int
}

// GetRequest returns the description of the request that response answers. Outside Monitor.Wrap it is a new, unrecorded one.
func GetRequest(response http.ResponseWriter) *Request {
	if request, ok := response.(*Request); ok {
		return request
	}
	return newRequest(response)
}

func newRequest(response http.ResponseWriter) *Request {
	var number [8]byte
	var text [16]byte
	binary.BigEndian.PutUint64(number[:], rand.Uint64())
	hex.Encode(text[:], number[:])
	return &Request{ResponseWriter: response, ID: string(text[:]), Operation: unknownOperation, status: http.StatusOK}
}

// WriteHeader records a final status.
func (r *Request) WriteHeader(status int) {
	if status >= http.StatusOK {
		r.status = status
	}
	r.ResponseWriter.WriteHeader(status)
}

func (r *Request) Write(data []byte) (int, error) {
	count, err := r.ResponseWriter.Write(data)
	r.sentBytes += int64(count)
	return count, err
}

// Unwrap is for http.ResponseController.
func (r *Request) Unwrap() http.ResponseWriter { return r.ResponseWriter }

// Monitor observes the requests of one gateway.
type Monitor struct {
	logger       *slog.Logger
	logsAll      bool
	errorLog     limitedLog
	denialLog    limitedLog
	traffic      *Traffic
	auditLog     *audit.Log
	inProgress   atomic.Int64
	requestCount *prometheus.CounterVec
	duration     *prometheus.HistogramVec

	receivedBytes, sentBytes prometheus.Counter
}

type limitedLog struct {
	limiter         *rate.Limiter
	suppressedCount atomic.Int64
}

// New returns a Monitor that registers its metrics and adds S3 requests to traffic. With logsAll, it logs every request.
func New(registry prometheus.Registerer, traffic *Traffic, logger *slog.Logger, logsAll bool) *Monitor {
	factory := promauto.With(registry)
	m := &Monitor{
		logger: logger, logsAll: logsAll, traffic: traffic,
		requestCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "mobula_http_requests_total", Help: "Finished requests.",
		}, []string{"api", "operation", "status"}),
		duration: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "mobula_http_request_duration_seconds", Help: "Time from a request's headers to the end of its response.",
			Buckets: []float64{.001, .002, .005, .01, .02, .03, .04, .06, .08, .12, .25, .5, 1, 2, 5, 10, 60},
		}, []string{"api", "operation"}),
		receivedBytes: factory.NewCounter(prometheus.CounterOpts{Name: "mobula_http_received_bytes_total", Help: "Declared body bytes of successful requests."}),
		sentBytes:     factory.NewCounter(prometheus.CounterOpts{Name: "mobula_http_sent_bytes_total", Help: "Body bytes of responses."}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "mobula_http_requests_in_progress", Help: "Requests being served."},
		func() float64 { return float64(m.inProgress.Load()) })
	m.errorLog.limiter, m.denialLog.limiter = rate.NewLimiter(logLinesPerSecond, logBurst), rate.NewLimiter(logLinesPerSecond, logBurst)
	return m
}

// API is the value of the label "api".
type API string

// The APIs of a gateway.
const (
	S3   API = "s3"
	JSON API = "json"
)

// Wrap returns handler with observation.
func (m *Monitor) Wrap(api API, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, incoming *http.Request) {
		request, start, hasReturned := newRequest(response), time.Now(), false
		m.inProgress.Add(1)
		defer func() {
			m.inProgress.Add(-1)
			status := max(request.status, request.ErrorStatus)
			if !hasReturned { // The handler has broken the connection with a panic.
				status = max(status, http.StatusInternalServerError)
			}
			if status >= http.StatusInternalServerError && incoming.Context().Err() != nil {
				status = statusClientClosed
			}
			duration := time.Since(start)
			m.countRequest(api, request, incoming, status, duration)
			m.logRequest(request, incoming, status, duration)
			m.auditRequest(request, incoming, status, start.Add(duration))
		}()
		handler.ServeHTTP(request, incoming)
		hasReturned = true
	})
}

var statusLabels = func() (labels [1000]string) {
	for status := range labels {
		labels[status] = strconv.Itoa(status)
	}
	return labels
}()

func (m *Monitor) countRequest(api API, request *Request, incoming *http.Request, status int, duration time.Duration) {
	m.requestCount.WithLabelValues(string(api), request.Operation, statusLabels[status]).Inc()
	m.duration.WithLabelValues(string(api), request.Operation).Observe(duration.Seconds())
	if incoming.ContentLength > 0 && status < http.StatusBadRequest {
		m.receivedBytes.Add(float64(incoming.ContentLength))
	}
	if request.sentBytes > 0 {
		m.sentBytes.Add(float64(request.sentBytes))
	}
	if api == S3 {
		m.traffic.addRequest(incoming.Method == http.MethodGet || incoming.Method == http.MethodHead, isServerError(status), duration)
	}
}

// isServerError excludes 501, which answers a request for a feature that does not exist.
func isServerError(status int) bool {
	return status >= http.StatusInternalServerError && status != http.StatusNotImplemented
}

func (m *Monitor) logRequest(request *Request, incoming *http.Request, status int, duration time.Duration) {
	level, message, budget := slog.LevelInfo, "request", (*limitedLog)(nil)
	switch {
	case isServerError(status):
		level, message, budget = slog.LevelWarn, "request failed", &m.errorLog
	case status == http.StatusForbidden:
		message, budget = "request denied", &m.denialLog
	case !m.logsAll:
		return
	}
	if !m.logsAll && !budget.limiter.Allow() {
		budget.suppressedCount.Add(1)
		return
	}
	attributes := []slog.Attr{
		slog.String("request_id", request.ID), slog.String("operation", request.Operation), slog.Int("status", status),
		slog.String("user", request.User), slog.String("remote_address", incoming.RemoteAddr), slog.String("method", truncateText(incoming.Method)),
		slog.String("host", truncateText(incoming.Host)), slog.String("path", truncateText(incoming.URL.Path)),
		slog.Int64("request_bytes", incoming.ContentLength), slog.Int64("response_bytes", request.sentBytes),
		slog.Float64("duration_ms", float64(duration.Microseconds())/1000),
	}
	if request.Err != nil {
		attributes = append(attributes, slog.String("error", truncateText(request.Err.Error())))
	}
	if budget != nil {
		if count := budget.suppressedCount.Swap(0); count > 0 {
			attributes = append(attributes, slog.Int64("suppressed_count", count))
		}
	}
	m.logger.LogAttrs(incoming.Context(), level, message, attributes...)
}

// truncateText bounds a log field that a client controls. The limit exceeds the longest bucket and key.
func truncateText(text string) string { return text[:min(len(text), 2048)] }
