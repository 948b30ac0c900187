package api

import (
	"cmp"
	"encoding/json"
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/gateway/audit"
	"github.com/mobula-store/mobula/internal/gateway/audit/auditpb"
	"github.com/mobula-store/mobula/internal/gateway/monitor"
)

// unauditedPaths change nothing that lasts, or are steps of an operation that is recorded.
var unauditedPaths = []string{"dry-run", "user-bucket", "shells/{id}/input", "shells/{id}", backupChunksPath}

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
