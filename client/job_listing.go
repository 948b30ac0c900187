package client

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"net/url"
	"strconv"

	"github.com/mobula-store/mobula/api"
)

const jobPageSize = 1000

// GetJobPage returns one page of the jobs that the user may see. One with a NextCursor may have fewer than query.Limit.
func (c *Client) GetJobPage(ctx context.Context, query api.JobQuery) (*api.JobList, error) {
	parameters := url.Values{
		"state": {string(query.State)}, "name": {query.Name}, "newest_first": {strconv.FormatBool(query.NewestFirst)},
		"limit": {strconv.Itoa(query.Limit)}, "cursor": {query.Cursor},
	}
	return callAPI[api.JobList](ctx, c, request{method: http.MethodGet, path: "jobs", query: parameters}, nil)
}

// ScanJobs visits the pages of the jobs that query selects. query.Limit, unless zero, bounds the jobs of all pages.
func (c *Client) ScanJobs(ctx context.Context, query api.JobQuery, visit func(page []*api.JobStatus) error) error {
	for remainingCount := cmp.Or(query.Limit, math.MaxInt); remainingCount > 0; {
		query.Limit = min(remainingCount, jobPageSize)
		page, err := c.GetJobPage(ctx, query)
		if err != nil {
			return err
		}
		if err := visit(page.Jobs); err != nil || page.NextCursor == "" {
			return err
		}
		query.Cursor, remainingCount = page.NextCursor, remainingCount-len(page.Jobs)
	}
	return nil
}

// ListJobs returns all jobs that the user may see, oldest first.
func (c *Client) ListJobs(ctx context.Context) (jobs []*api.JobStatus, err error) {
	err = c.ScanJobs(ctx, api.JobQuery{}, func(page []*api.JobStatus) error {
		jobs = append(jobs, page...)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return jobs, nil
}
