package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/mobula-store/mobula/client"
)

// Report is the outcome of a workload.
type Report struct {
	Workload string `json:"workload"`
	Seed     uint64 `json:"seed"`
	// Figures are single measurements, with the unit in the name.
	Figures    map[string]float64    `json:"figures,omitempty"`
	Operations map[string]*Operation `json:"operations,omitempty"`

	mutex sync.Mutex
}

// Operation summarizes one kind of request. Latency runs from the scheduled send, retries included.
type Operation struct {
	Count      int64          `json:"count"`
	PerSecond  float64        `json:"per_second"`
	ErrorCount int            `json:"error_count"`
	Errors     map[string]int `json:"errors,omitempty"`
	P50        float64        `json:"p50_ms"`
	P90        float64        `json:"p90_ms"`
	P99        float64        `json:"p99_ms"`
	P999       float64        `json:"p999_ms"`
	// LongestStall is the longest wait of any request, whether it succeeded or not.
	LongestStall float64 `json:"longest_stall_ms"`
	// Histogram is the latencies in microseconds, in HdrHistogram's compressed encoding.
	Histogram string `json:"histogram"`

	latencies  *hdrhistogram.Histogram
	start, end time.Time
}

func (t *Target) newReport(workload string) *Report {
	return &Report{Workload: workload, Seed: t.config.Seed, Figures: map[string]float64{}, Operations: map[string]*Operation{}}
}

func (r *Report) getOperation(name string) *Operation {
	if r.Operations[name] == nil {
		r.Operations[name] = &Operation{Errors: map[string]int{}, latencies: hdrhistogram.New(1, time.Hour.Microseconds(), 3)}
	}
	return r.Operations[name]
}

// recordRequest adds a request that was due at scheduled and has just ended to each named operation.
func (r *Report) recordRequest(scheduled time.Time, err error, names ...string) {
	now := time.Now()
	latency := min(now.Sub(scheduled), time.Hour)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, name := range names {
		operation := r.getOperation(name)
		// An error may belong to the warmup, which must not lower the rate.
		if err == nil && (operation.start.IsZero() || scheduled.Before(operation.start)) {
			operation.start = scheduled
		}
		operation.end = now
		operation.LongestStall = max(operation.LongestStall, float64(latency.Microseconds())/1000)
		if err != nil {
			operation.Errors[classifyError(err)]++
		} else {
			_ = operation.latencies.RecordValue(latency.Microseconds()) // within the histogram's range
		}
	}
}

func (o *Operation) addRequests(other *Operation) {
	o.latencies.Merge(other.latencies)
	o.LongestStall = max(o.LongestStall, other.LongestStall)
	for code, count := range other.Errors {
		o.Errors[code] += count
	}
}

// addUnprefixedOperations adds each operation of one run, whose name has prefix, to the total of all runs, whose name lacks it.
func (r *Report) addUnprefixedOperations(prefix string) {
	for name, operation := range maps.Clone(r.Operations) {
		if name, found := strings.CutPrefix(name, prefix); found {
			total := r.getOperation(name)
			total.addRequests(operation)
			if !operation.start.IsZero() { // The time between the runs must not lower the rate.
				total.end = total.end.Add(operation.end.Sub(operation.start))
			}
		}
	}
}

func classifyError(err error) string {
	if errors.Is(err, errBacklog) {
		return "ClientBacklog"
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return "Timeout"
	}
	return cmp.Or(client.GetErrorCode(err), "Network")
}

// computeSummaries fills in the exported fields of each operation.
func (r *Report) computeSummaries() (*Report, error) {
	for _, operation := range r.Operations {
		getPercentile := func(percentile float64) float64 {
			return float64(operation.latencies.ValueAtPercentile(percentile)) / 1000
		}
		operation.Count, operation.ErrorCount = operation.latencies.TotalCount(), 0
		operation.P50, operation.P90, operation.P99, operation.P999 = getPercentile(50), getPercentile(90), getPercentile(99), getPercentile(99.9)
		for _, count := range operation.Errors {
			operation.ErrorCount += count
		}
		if elapsed := operation.end.Sub(operation.start); elapsed > 0 {
			operation.PerSecond = float64(operation.Count) / elapsed.Seconds()
		}
		encoded, err := operation.latencies.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
		if err != nil {
			return nil, err
		}
		operation.Histogram = string(encoded)
	}
	return r, nil
}

// MergeReports combines the JSON reports of client machines that ran at the same time. A figure takes its largest value.
func MergeReports(encodedReports [][]byte) (*Report, error) {
	merged := &Report{Figures: map[string]float64{}, Operations: map[string]*Operation{}}
	for index, encoded := range encodedReports {
		var report Report
		if err := json.Unmarshal(encoded, &report); err != nil {
			return nil, fmt.Errorf("report %d of %d: %w", index+1, len(encodedReports), err)
		}
		merged.Workload, merged.Seed = report.Workload, report.Seed
		for name, value := range report.Figures {
			merged.Figures[name] = max(merged.Figures[name], value)
		}
		for name, operation := range report.Operations {
			latencies, err := hdrhistogram.Decode([]byte(operation.Histogram))
			if err != nil {
				return nil, fmt.Errorf("histogram of %q: %w", name, err)
			}
			total := merged.getOperation(name)
			operation.latencies = latencies
			total.addRequests(operation)
			total.PerSecond += operation.PerSecond
		}
	}
	return merged.computeSummaries()
}

// WriteText prints the report for people.
func (r *Report) WriteText(output io.Writer) {
	fmt.Fprintf(output, "workload %s, seed %d, all answers verified\n", r.Workload, r.Seed)
	if len(r.Operations) > 0 {
		fmt.Fprintf(output, "%-16s %9s %9s %8s %8s %8s %8s %9s %7s\n", "operation", "count", "per s", "p50 ms", "p90 ms", "p99 ms", "p99.9 ms", "stall ms", "errors")
	}
	for _, name := range slices.Sorted(maps.Keys(r.Operations)) {
		o := r.Operations[name]
		fmt.Fprintf(output, "%-16s %9d %9.0f %8.1f %8.1f %8.1f %8.1f %9.1f %7d", name, o.Count, o.PerSecond, o.P50, o.P90, o.P99, o.P999, o.LongestStall, o.ErrorCount)
		for _, code := range slices.Sorted(maps.Keys(o.Errors)) {
			fmt.Fprintf(output, " %s:%d", code, o.Errors[code])
		}
		fmt.Fprintln(output)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Figures)) {
		fmt.Fprintf(output, "%s %.3f\n", name, r.Figures[name])
	}
}
