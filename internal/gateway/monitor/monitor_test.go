package monitor

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/internal/gateway/monitor/monitorpb"
)

func newMonitor(logsAll bool) (*Monitor, *bytes.Buffer) {
	log := new(bytes.Buffer)
	return New(prometheus.NewRegistry(), new(Traffic), slog.New(slog.NewJSONHandler(log, nil)), logsAll), log
}

func serveStatus(ctx context.Context, m *Monitor, status int) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	m.Wrap(S3, http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		request := GetRequest(response)
		request.Operation, request.User, request.Err = "GetObject", "alice", errors.New("cause")
		response.Header().Set(RequestIDHeader, request.ID)
		if status == 0 {
			panic(http.ErrAbortHandler)
		}
		response.WriteHeader(status)
	})).ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, http.MethodGet, "/runs/a%0Ab?Signature=secret", nil))
	return recorder
}

func TestFailuresAreLoggedWithTheirIDWithinTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, log := newMonitor(false)
		for range 100 {
			for _, status := range []int{200, 404, 501, 503} {
				serveStatus(t.Context(), m, status)
			}
		}
		require.Equal(t, logBurst, strings.Count(log.String(), "\n"))
		serveStatus(t.Context(), m, 403)
		require.Contains(t, log.String(), "request denied")
		require.NotContains(t, log.String(), "secret")

		log.Reset()
		time.Sleep(time.Second)
		response := serveStatus(t.Context(), m, 503)
		var line map[string]any
		require.NoError(t, json.Unmarshal(log.Bytes(), &line))
		require.Subset(t, line, map[string]any{
			"request_id": response.Header().Get(RequestIDHeader), "user": "alice", "path": "/runs/a\nb", "error": "cause", "suppressed_count": 100.0 - logBurst,
		})
	})
}

func TestEveryOutcomeIsCountedAndInTheAccessLog(t *testing.T) {
	m, log := newMonitor(true)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	serveStatus(t.Context(), m, 206)
	serveStatus(cancelled, m, 503)
	require.Panics(t, func() { serveStatus(t.Context(), m, 0) })
	for _, status := range []string{"206", "499", "500"} {
		var metric dto.Metric
		require.NoError(t, m.requestCount.WithLabelValues("s3", "GetObject", status).Write(&metric))
		require.EqualValues(t, 1, metric.Counter.GetValue(), status)
		require.Contains(t, log.String(), `"status":`+status)
	}
	require.Zero(t, m.inProgress.Load())
}

func TestHistoriesAreMergedByAge(t *testing.T) {
	var first, second Traffic
	for range intervalCount + 5 {
		first.addRequest(true, false, 0)
		first.closeInterval()
	}
	for range 98 {
		first.addRequest(false, false, 20*time.Millisecond)
	}
	second.addRequest(false, true, time.Second)
	second.addRequest(false, true, time.Hour)
	first.closeInterval()
	second.closeInterval()
	traffic := mergeHistories([]*monitorpb.History{first.history.Load(), second.history.Load()})
	require.Len(t, traffic.Intervals, intervalCount)
	require.EqualValues(t, 1, traffic.Intervals[0].Reads.Count)
	newest := traffic.Intervals[intervalCount-1]
	require.EqualValues(t, 100, newest.Writes.Count)
	require.EqualValues(t, 2, newest.ErrorCount)
	require.InEpsilon(t, 20, newest.Writes.P50Milliseconds, 0.19)
	require.InEpsilon(t, 1000, newest.Writes.P99Milliseconds, 0.19)
	require.Zero(t, newest.Reads)
}

func BenchmarkWrap(b *testing.B) {
	m, _ := newMonitor(false)
	handler := m.Wrap(S3, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	response, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/runs/a", nil)
	b.ReportAllocs()
	for b.Loop() {
		handler.ServeHTTP(response, request)
	}
}
