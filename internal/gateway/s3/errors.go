package s3

import (
	"context"
	"errors"
	"net/http"

	"github.com/mobula-store/mobula/internal/cluster"
	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

const retryAfterSeconds = "1"

// errClientClosed reaches only a client that has closed just its own direction.
var errClientClosed = auth.Errorf(http.StatusServiceUnavailable, "ServiceUnavailable",
	"request cancelled: the client closed its side of the connection before the reply")

func newBadRequest(code, format string, arguments ...any) error {
	return auth.Errorf(http.StatusBadRequest, code, format, arguments...)
}

// newSizeError returns a 400 with the size of the request and the limit that it violates.
func newSizeError(code string, size int64, limitName string, limit int64, message string) *auth.Error {
	return auth.Errorf(http.StatusBadRequest, code, "%s", message).WithDetail("ProposedSize", size).WithDetail(limitName, limit)
}

func newNotImplemented(format string, arguments ...any) error {
	return auth.Errorf(http.StatusNotImplemented, "NotImplemented", format+" is not implemented; nothing was changed", arguments...)
}

var knownErrors = []struct {
	err    error
	status int
	code   string
}{
	{metadata.ErrNoSuchKey, http.StatusNotFound, "NoSuchKey"},
	{metadata.ErrNoSuchVersion, http.StatusNotFound, "NoSuchVersion"},
	{metadata.ErrNoSuchUpload, http.StatusNotFound, "NoSuchUpload"},
	{metadata.ErrPreconditionFailed, http.StatusPreconditionFailed, "PreconditionFailed"},
	{metadata.ErrLocked, http.StatusForbidden, "AccessDenied"},
	{object.ErrInvalidBucketState, http.StatusConflict, "InvalidBucketState"},
	{metadata.ErrPartChanged, http.StatusBadRequest, "InvalidPart"},
	{metadata.ErrStaleBucket, http.StatusServiceUnavailable, "ServiceUnavailable"},
	{object.ErrNoSuchBucket, http.StatusNotFound, "NoSuchBucket"},
	{object.ErrQuotaExceeded, http.StatusForbidden, "QuotaExceeded"},
	{object.ErrBucketExists, http.StatusConflict, "BucketAlreadyExists"},
	{object.ErrBucketNotEmpty, http.StatusConflict, "BucketNotEmpty"},
	{object.ErrBucketReplaced, http.StatusServiceUnavailable, "ServiceUnavailable"},
}

var unavailabilityCauses = map[rpc.Code]string{
	rpc.Unreachable:     "node unreachable",
	rpc.Overloaded:      "overloaded",
	rpc.NoSpace:         "out of space",
	rpc.NoMajority:      "no majority",
	rpc.SiteUnreachable: "other site unreachable",
	rpc.NotReady:        "node not ready",
	// The record exists, so these describe its copies, which repair may restore.
	rpc.Absent:  "no copy available",
	rpc.Corrupt: "no intact copy available",
}

// classifyError maps err to its S3 form. Only an error that is known to be definitive becomes a 4xx.
func classifyError(err error) *auth.Error {
	if !rpc.IsTransient(err) {
		if rejection, ok := errors.AsType[*auth.Error](err); ok {
			return rejection
		}
		for _, known := range knownErrors {
			if errors.Is(err, known.err) {
				return &auth.Error{Status: known.status, Code: known.code, Message: err.Error()}
			}
		}
	}
	code := rpc.GetCode(err)
	cause, unavailable := unavailabilityCauses[code]
	switch {
	case errors.Is(err, object.ErrNoIntactCopy), errors.Is(err, cluster.ErrTooFewStorageNodes):
		return auth.Errorf(http.StatusServiceUnavailable, "ServiceUnavailable", "%v", err)
	case code == rpc.Overloaded:
		return auth.Errorf(http.StatusServiceUnavailable, "SlowDown", "%s: %v", cause, err)
	case unavailable:
		return auth.Errorf(http.StatusServiceUnavailable, "ServiceUnavailable", "%s: %v", cause, err)
	default:
		return auth.Errorf(http.StatusInternalServerError, "InternalError", "%v", err)
	}
}

// isUnknownOutcome reports whether the failed request may have been applied.
func isUnknownOutcome(failure *auth.Error) bool {
	return failure.Status == http.StatusServiceUnavailable || failure.Status == http.StatusInternalServerError
}

func (e *exchange) writeError(err error) {
	failure := classifyError(e.describeDeleteMarker(err))
	if isUnknownOutcome(failure) && errors.Is(e.request.Context().Err(), context.Canceled) {
		// The cancelled step has blamed whichever node it was waiting for.
		err, failure = errClientClosed, errClientClosed
	}
	if failure.Status == http.StatusServiceUnavailable {
		e.setHeader("Retry-After", retryAfterSeconds)
	}
	e.monitored.Err, e.monitored.ErrorStatus = err, failure.Status
	document := newErrorDocument()
	document.addText("Code", failure.Code)
	document.addText("Message", replaceInvalidXML(failure.Message))
	if failure.Status == http.StatusPreconditionFailed {
		document.addText("Condition", findFailedCondition(err, e.request.Header))
	}
	for _, detail := range failure.Details {
		document.addText(detail[0], replaceInvalidXML(detail[1]))
	}
	document.addOptionalText("UploadId", replaceInvalidXML(e.query.Get("uploadId")))
	document.addOptionalText("VersionId", replaceInvalidXML(e.query.Get("versionId")))
	document.addOptionalText("BucketName", replaceInvalidXML(e.bucketName))
	document.addOptionalText("Key", replaceInvalidXML(e.key))
	document.addText("RequestId", e.monitored.ID)
	e.writeDocument(failure.Status, document)
}
