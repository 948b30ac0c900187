package api

import (
	"errors"
	"net/http"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/gateway/monitor"
	"github.com/mobula-store/mobula/internal/metadata"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

func classifyError(err error) (status int, code string) {
	if rejection, ok := errors.AsType[*auth.Error](err); ok {
		return rejection.Status, rejection.Code
	}
	switch rpcCode := rpc.GetCode(err); {
	case errors.Is(err, errPrefixChecksum):
		return http.StatusBadRequest, api.CodeBadDigest
	case rpcCode == rpc.Overloaded:
		return http.StatusServiceUnavailable, api.CodeSlowDown
	case rpc.IsTransient(err), rpcCode == rpc.Stale, errors.Is(err, object.ErrBucketReplaced):
		return http.StatusServiceUnavailable, api.CodeServiceUnavailable
	case rpcCode == rpc.Invalid:
		return http.StatusBadRequest, api.CodeInvalidRequest
	case rpcCode == rpc.Denied:
		return http.StatusForbidden, api.CodeAccessDenied
	case errors.Is(err, object.ErrQuotaExceeded):
		return http.StatusForbidden, api.CodeQuotaExceeded
	case errors.Is(err, object.ErrNoSuchBucket):
		return http.StatusNotFound, api.CodeNoSuchBucket
	case errors.Is(err, metadata.ErrNoSuchKey):
		return http.StatusNotFound, api.CodeNoSuchKey
	case rpcCode == rpc.Absent:
		return http.StatusNotFound, api.CodeNotFound
	case rpcCode == rpc.Conflict:
		return http.StatusConflict, api.CodeConflict
	default:
		return http.StatusInternalServerError, api.CodeInternalError
	}
}

// reportError returns err's wire form, and records it for the log and the metrics.
func (h *handler) reportError(c *call, err error) *api.Error {
	status, code := classifyError(err)
	monitored := monitor.GetRequest(c.response)
	monitored.Err, monitored.ErrorStatus = err, status
	return &api.Error{Status: status, Code: code, Message: err.Error()}
}

func (h *handler) writeError(c *call, err error) {
	reply := h.reportError(c, err)
	if reply.Status == http.StatusServiceUnavailable {
		c.response.Header().Set("Retry-After", "1")
	}
	writeJSON(c.response, reply.Status, reply)
}
