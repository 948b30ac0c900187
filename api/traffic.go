package api

// Traffic is the recent S3 traffic of all gateways that answered.
type Traffic struct {
	IntervalSeconds int `json:"interval_seconds"`
	GatewayCount    int `json:"gateway_count"`
	// Intervals are consecutive, oldest first, and end at the present.
	Intervals []TrafficInterval `json:"intervals"`
}

// TrafficInterval describes the requests that ended in one interval. Reads are GET and HEAD.
type TrafficInterval struct {
	Reads      RequestSummary `json:"reads"`
	Writes     RequestSummary `json:"writes"`
	ErrorCount uint64         `json:"error_count"`
	// Incomplete is set if a gateway does not answer, or has started since.
	Incomplete bool `json:"incomplete,omitempty"`
}

// RequestSummary is a count of requests and their latency. A percentile is rounded up by at most 19%.
type RequestSummary struct {
	Count           uint64  `json:"count"`
	P50Milliseconds float64 `json:"p50_ms"`
	P99Milliseconds float64 `json:"p99_ms"`
}

// Counters are the cumulative costs of the nodes that answered: CPU time, calls, syncs and packets.
type Counters struct {
	NodeCount int `json:"node_count"`
	// Counts has names of the form ROLES.COUNTER, such as storage.cpu_us. The set of names may change between versions.
	Counts map[string]int64 `json:"counts"`
}
