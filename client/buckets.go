package client

import (
	"context"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/mobula-store/mobula/api"
)

// BucketInfo describes a bucket.
type BucketInfo struct {
	Name      string    `json:"name"`
	CreatedAt time.Time `json:"created_at" xml:"CreationDate"`
}

// newBucketRequest rejects the names that would address something other than a bucket.
func newBucketRequest(method, bucket string) (*request, error) {
	if bucket == "" || bucket[0] == '_' || strings.Contains(bucket, "/") {
		return nil, fmt.Errorf("invalid bucket name %q", bucket)
	}
	return &request{method: method, path: "/" + bucket, header: map[string]string{}}, nil
}

func (c *Client) changeBucket(ctx context.Context, method, bucket string) error {
	r, err := newBucketRequest(method, bucket)
	if err != nil {
		return err
	}
	return c.fetchXML(ctx, r, nil)
}

// CreateBucket creates a bucket that the user owns.
func (c *Client) CreateBucket(ctx context.Context, bucket string) error {
	return c.changeBucket(ctx, http.MethodPut, bucket)
}

// DeleteBucket deletes an empty bucket.
func (c *Client) DeleteBucket(ctx context.Context, bucket string) error {
	return c.changeBucket(ctx, http.MethodDelete, bucket)
}

// ListBuckets returns the user's buckets.
func (c *Client) ListBuckets(ctx context.Context) ([]BucketInfo, error) {
	var reply struct {
		Buckets []BucketInfo `xml:"Buckets>Bucket"`
	}
	err := c.fetchXML(ctx, &request{method: http.MethodGet, path: "/"}, &reply)
	return reply.Buckets, err
}

// EnsureUserBucket returns the name of the user's own bucket, and creates it if necessary.
func (c *Client) EnsureUserBucket(ctx context.Context) (string, error) {
	reply, err := callAPI[api.UserBucket](ctx, c, request{method: http.MethodPut, path: "user-bucket"}, nil)
	if err != nil {
		return "", err
	}
	return reply.Name, nil
}

// ListOptions select the keys of a listing.
type ListOptions struct {
	Prefix, Delimiter, StartAfter string
}

// ListObjects yields objects and common prefixes in key order. An error ends the sequence.
func (c *Client) ListObjects(ctx context.Context, bucket string, options ListOptions) iter.Seq2[ObjectInfo, error] {
	return func(yield func(ObjectInfo, error) bool) {
		for token := ""; ; {
			entries, nextToken, err := c.ListPage(ctx, bucket, options, token)
			if err != nil {
				yield(ObjectInfo{}, err)
				return
			}
			for _, entry := range entries {
				if !yield(entry, nil) {
					return
				}
			}
			if token = nextToken; token == "" {
				return
			}
		}
	}
}

// ListPage returns up to 1,000 entries of a listing. token is empty for the first page, and nextToken for the last.
func (c *Client) ListPage(ctx context.Context, bucket string, options ListOptions, token string) (entries []ObjectInfo, nextToken string, err error) {
	r, err := newBucketRequest(http.MethodGet, bucket)
	if err != nil {
		return nil, "", err
	}
	// XML cannot carry every key, so the gateway percent-encodes them.
	r.query = url.Values{"list-type": {"2"}, "encoding-type": {"url"}}
	for name, value := range map[string]string{
		"prefix": options.Prefix, "delimiter": options.Delimiter, "start-after": options.StartAfter, "continuation-token": token,
	} {
		if value != "" {
			r.query.Set(name, value)
		}
	}
	_, body, err := c.fetch(ctx, r)
	if err != nil {
		return nil, "", err
	}
	page, err := decodeListing(string(body))
	if err != nil {
		return nil, "", fmt.Errorf("decode listing of bucket %s: %w", bucket, err)
	}
	if page.truncated != (page.nextToken != "") {
		return nil, "", fmt.Errorf("listing of bucket %s has IsTruncated %t and continuation token %q", bucket, page.truncated, page.nextToken)
	}
	if options.Delimiter != "" {
		slices.SortFunc(page.entries, func(a, b ObjectInfo) int { return strings.Compare(a.Key, b.Key) })
	}
	return page.entries, page.nextToken, nil
}
