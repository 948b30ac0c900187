package client

import (
	"context"
	"fmt"
	"net/http"

	"github.com/mobula-store/mobula/api"
)

// MoveObject copies an object inside the cluster, and then deletes the source if it is still the version that was copied.
// Otherwise it fails with PreconditionFailed, and the source stays. The two steps are not atomic.
func (c *Client) MoveObject(ctx context.Context, sourceBucket, sourceKey, bucket, key string) error {
	source, err := c.StatRecord(ctx, sourceBucket, sourceKey)
	if err != nil {
		return err
	}
	copyRequest, err := newObjectRequest(http.MethodPut, bucket, key)
	if err != nil {
		return err
	}
	copyRequest.header["X-Amz-Copy-Source-If-Match"] = quoteETag(source.ETag)
	if err := c.sendCopy(ctx, copyRequest, sourceBucket, sourceKey, ""); err != nil {
		return err
	}
	deletion, err := newObjectRequest(http.MethodDelete, sourceBucket, sourceKey)
	if err != nil {
		return err
	}
	// An ETag would not do: two opposite moves of equal objects would delete both.
	deletion.header[api.IfVersionHeader] = source.Version
	if err := c.fetchXML(ctx, deletion, nil); err != nil && GetErrorCode(err) != api.CodeNoSuchKey {
		asReply(err).Resent = true // The copy has been applied.
		return fmt.Errorf("copied to %s, but the source was not deleted: %w", FormatURL(bucket, key), err)
	}
	return nil
}
