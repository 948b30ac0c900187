package api

// PathPrefix starts every path of the API.
const PathPrefix = "/_mobula/v1/"

// A signed AddressingHeader with the value PathStyle declares that the request's host names no bucket.
// A call of the API needs it on a DNS name that the gateway does not know as its own.
const (
	AddressingHeader = "X-Amz-Mobula-Addressing"
	PathStyle        = "path"
)

// Error codes of the API. A rejected signature has its S3 code instead.
const (
	CodeInvalidRequest     = "InvalidRequest"
	CodeBadDigest          = "BadDigest"
	CodeAccessDenied       = "AccessDenied"
	CodeQuotaExceeded      = "QuotaExceeded"
	CodeNotFound           = "NotFound"
	CodeNoSuchBucket       = "NoSuchBucket"
	CodeNoSuchKey          = "NoSuchKey"
	CodeConflict           = "Conflict"
	CodeSlowDown           = "SlowDown"
	CodeServiceUnavailable = "ServiceUnavailable"
	CodeInternalError      = "InternalError"
)

// Error is the body of every reply that is not 2xx, and the end of a stream that failed.
type Error struct {
	// Status is the HTTP status that the error has before a reply has begun.
	Status  int    `json:"status"`
	Code    string `json:"code"`
	Message string `json:"message"`
}

// NoIntactCopy starts the message of a 503 for an object whose copies are all missing or damaged.
const NoIntactCopy = "no copy is intact"
