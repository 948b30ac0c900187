package monitor

import (
	"net/http"
	"time"

	"github.com/mobula-store/mobula/internal/gateway/audit"
	"github.com/mobula-store/mobula/internal/gateway/audit/auditpb"
)

// Change is what a request changes, for the audit log. Its fields are those of auditpb.Record.
type Change struct {
	Bucket, Key, Detail string
	// IsWrite marks a new version of an object.
	IsWrite bool
}

// AddChange records change if the request succeeds, or ends with an unknown outcome. The caller may complete it until then.
func (r *Request) AddChange(change Change) *Change {
	if r.changes == nil {
		r.changes = r.firstChange[:0]
	}
	r.changes = append(r.changes, change)
	return &r.changes[len(r.changes)-1]
}

// AddBucketCreation records that the request has created a bucket as a side effect. status is that of the creation, whatever the request's is.
func (r *Request) AddBucketCreation(name string, status int) {
	r.createdBucket, r.creationStatus = name, status
}

// SetAuditLog precedes the first request.
func (m *Monitor) SetAuditLog(log *audit.Log) { m.auditLog = log }

func (m *Monitor) auditRequest(request *Request, incoming *http.Request, status int, end time.Time) {
	appendRecord := func(operation string, status int, change Change) {
		m.auditLog.Append(&auditpb.Record{
			UnixMs: end.UnixMilli(), User: request.User, Operation: operation, Status: uint32(status), RequestId: request.ID, Address: incoming.RemoteAddr,
			Bucket: change.Bucket, Key: change.Key, Detail: truncateText(change.Detail),
		}, change.IsWrite)
	}
	if request.createdBucket != "" {
		appendRecord("CreateBucket", request.creationStatus, Change{Bucket: request.createdBucket})
	}
	if status >= http.StatusBadRequest && status != statusClientClosed && !isServerError(status) {
		return
	}
	for _, change := range request.changes {
		appendRecord(request.Operation, status, change)
	}
}
