package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/gateway/audit"
	"github.com/mobula-store/mobula/internal/gateway/audit/auditpb"
	"github.com/mobula-store/mobula/internal/gateway/monitor"
	"github.com/mobula-store/mobula/internal/job/service"
	"github.com/mobula-store/mobula/internal/object"
	"github.com/mobula-store/mobula/internal/rpc"
)

// unauditedPaths change nothing that lasts, are steps of an operation that is recorded, or use auditUserBucket.
var unauditedPaths = []string{"dry-run", "stat/confirmed", "user-bucket", "shells/{id}/input", "shells/{id}", backupChunksPath}

func (r *route) isAudited() bool {
	return r.method != http.MethodGet && !slices.Contains(unauditedPaths, r.path)
}

func (c *call) auditCall() {
	c.change = monitor.GetRequest(c.response).AddChange(monitor.Change{Detail: strings.TrimPrefix(c.URL.RequestURI(), api.PathPrefix)})
}

// auditBody takes a small request body, or the reply that names a new job. Neither holds a secret.
func (c *call) auditBody(body any) {
	if encoded, err := json.Marshal(body); err == nil && c.change != nil {
		c.change.Detail += " " + string(encoded)
	}
}

// auditUserBucket returns the call's context, in which the creation of the user's own bucket is audited.
func (c *call) auditUserBucket() context.Context {
	return service.WithBucketObserver(c.Context(), func(name string, err error) {
		switch code := rpc.GetCode(err); {
		case err == nil:
			monitor.GetRequest(c.response).AddBucketCreation(name, http.StatusOK)
		case !errors.Is(err, object.ErrBucketExists) && code != rpc.Invalid && code != rpc.Denied:
			monitor.GetRequest(c.response).AddBucketCreation(name, http.StatusServiceUnavailable)
		}
	})
}

func (h *handler) findAuditRecords(c *call) (*api.AuditReport, error) {
	isPrefix, prefixErr := c.parseBoolean("prefix")
	since, sinceErr := c.parseInteger("since_ms", math.MaxInt64)
	limit, limitErr := c.parseInteger("limit", api.MaxAuditLimit)
	if err := cmp.Or(prefixErr, sinceErr, limitErr); err != nil {
		return nil, err
	}
	parameters := c.URL.Query()
	return audit.FetchRecords(c.Context(), h.objects.Member, &auditpb.Query{
		Bucket: parameters.Get("bucket"), Key: parameters.Get("key"), IsPrefix: isPrefix, SinceUnixMs: since, Limit: uint32(cmp.Or(limit, api.DefaultAuditLimit)),
	}), nil
}
