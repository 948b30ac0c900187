package invocation

import "net/http"

// HasBackoff reports whether request numbers its attempts, as the AWS SDKs and the Go client do. Those wait before they retry a 503.
func HasBackoff(request *http.Request) bool { return request.Header[numberHeader] != nil }
