package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/mobula-store/mobula/api"
)

// AuditQuery selects the records of a key, or with IsPrefix of the keys that start with it. Without
// a Bucket it selects the changes that concern no single object. A zero Since or Limit takes the default.
type AuditQuery struct {
	Bucket, Key string
	IsPrefix    bool
	Since       time.Time
	Limit       int
}

func formatSince(since time.Time) []string {
	return []string{strconv.FormatInt(max(since.UnixMilli(), 0), 10)}
}

// FindAuditRecords searches the audit logs of all gateways. It requires an administrator.
func (c *Client) FindAuditRecords(ctx context.Context, query AuditQuery) (*api.AuditReport, error) {
	return callAPI[api.AuditReport](ctx, c, request{method: http.MethodGet, path: "admin/audit", holdTime: longHoldTime, query: url.Values{
		"bucket": {query.Bucket}, "key": {query.Key}, "prefix": {strconv.FormatBool(query.IsPrefix)}, "since_ms": formatSince(query.Since), "limit": {strconv.Itoa(query.Limit)},
	}}, nil)
}

// ListBucketUsages returns what the caller's buckets hold, or all buckets for an administrator.
func (c *Client) ListBucketUsages(ctx context.Context) ([]api.BucketUsage, error) {
	reply, err := callAPI[api.BucketUsageList](ctx, c, request{method: http.MethodGet, path: "usage/buckets"}, nil)
	if err != nil {
		return nil, err
	}
	return reply.Buckets, nil
}

// ListCPUUsages returns the CPU time of each user's jobs that were submitted from since on. It requires an administrator.
func (c *Client) ListCPUUsages(ctx context.Context, since time.Time) ([]api.CPUUsage, error) {
	reply, err := callAPI[api.CPUUsageList](ctx, c, request{method: http.MethodGet, path: "admin/cpu", query: url.Values{"since_ms": formatSince(since)}}, nil)
	if err != nil {
		return nil, err
	}
	return reply.Users, nil
}
