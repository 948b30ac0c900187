package client

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/binary"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/aws/smithy-go/encoding/httpbinding"
	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/checksum"
)

const (
	checksumHeader = "X-Amz-Checksum-Crc64nvme"
	// MaxDeleteCount is the number of keys in one request of DeleteObjects.
	MaxDeleteCount = 1000
)

// ObjectInfo describes an object, or a common prefix of a listing.
type ObjectInfo struct {
	Key  string
	Size int64
	// ETag has no quotes.
	ETag       string
	ModifiedAt time.Time `xml:"LastModified"`
	IsPrefix   bool      `xml:"-"`
}

// PutOptions are the attributes and conditions of a write.
type PutOptions struct {
	ContentType string
	// IfAbsent and IfMatch (an ETag) make the write conditional. A failed condition has status 412.
	IfAbsent bool
	IfMatch  string
	// OnResend tells the caller of PutObject that an attempt of unknown outcome is being repeated.
	// That attempt may still be applied, even after later writes.
	OnResend func()
}

func (o PutOptions) addAttributes(r *request) {
	if o.ContentType != "" {
		r.header["Content-Type"] = o.ContentType
	}
}

func (o PutOptions) addConditions(r *request) {
	if o.IfAbsent {
		r.header["If-None-Match"] = "*"
	}
	if o.IfMatch != "" {
		r.header["If-Match"] = quoteETag(o.IfMatch)
	}
}

func quoteETag(etag string) string { return `"` + etag + `"` }

func unquoteETag(etag string) string { return strings.Trim(etag, `"`) }

func encodeChecksum(sum uint64) string {
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, sum))
}

// newObjectRequest rejects an empty key, which would address the bucket.
func newObjectRequest(method, bucket, key string) (*request, error) {
	r, err := newBucketRequest(method, bucket)
	if err != nil {
		return nil, err
	}
	if key == "" {
		return nil, fmt.Errorf("key in bucket %s is empty", bucket)
	}
	r.path += "/" + key
	return r, nil
}

// PutObject stores data in one request and returns its ETag. On success the object is durable in both sites.
func (c *Client) PutObject(ctx context.Context, bucket, key string, data []byte, options PutOptions) (etag string, err error) {
	r, err := newObjectRequest(http.MethodPut, bucket, key)
	if err != nil {
		return "", err
	}
	r.data, r.onResend = data, options.OnResend
	options.addAttributes(r)
	options.addConditions(r)
	return c.putBytes(ctx, r, checksum.Compute(data))
}

// putBytes sends an object or a part, which the gateway rejects unless it has the CRC-64/NVME sum.
func (c *Client) putBytes(ctx context.Context, r *request, sum uint64) (etag string, err error) {
	r.header[checksumHeader] = encodeChecksum(sum)
	header, _, err := c.fetch(ctx, r)
	return unquoteETag(header.Get("ETag")), err
}

// HeadObject returns an object's size, ETag and modification time.
func (c *Client) HeadObject(ctx context.Context, bucket, key string) (ObjectInfo, error) {
	r, err := newObjectRequest(http.MethodHead, bucket, key)
	if err != nil {
		return ObjectInfo{}, err
	}
	header, _, err := c.fetch(ctx, r)
	if err != nil {
		return ObjectInfo{}, err
	}
	return parseObjectHeader(key, header)
}

func parseObjectHeader(key string, header http.Header) (info ObjectInfo, err error) {
	info = ObjectInfo{Key: key, ETag: unquoteETag(header.Get("ETag"))}
	info.ModifiedAt, _ = http.ParseTime(header.Get("Last-Modified"))
	size := header.Get("Content-Length")
	if _, total, ok := strings.Cut(header.Get("Content-Range"), "/"); ok {
		size = total
	}
	if info.Size, err = strconv.ParseInt(size, 10, 64); err != nil || info.ETag == "" {
		return info, fmt.Errorf("reply for key %q lacks a size or an ETag", key)
	}
	return info, nil
}

// StatObject returns an object's checksum, version and provenance, and the copies that their nodes confirm.
func (c *Client) StatObject(ctx context.Context, bucket, key string) (*api.ObjectStatus, error) {
	return c.statObject(ctx, bucket, key, false)
}

// ListConfirmedObjects returns those of up to api.MaxConfirmedKeyCount keys that the user may read, and of which a node confirms a copy.
func (c *Client) ListConfirmedObjects(ctx context.Context, bucket string, keys []string) ([]ObjectInfo, error) {
	// JSON would replace invalid UTF-8, and so name another key.
	keys = slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !utf8.ValidString(key) })
	reply, err := callAPI[api.ConfirmedObjects](ctx, c, request{method: http.MethodPost, path: "stat/confirmed"}, api.ConfirmationRequest{Bucket: bucket, Keys: keys})
	if err != nil {
		return nil, err
	}
	objects := make([]ObjectInfo, 0, len(reply.Objects))
	for _, object := range reply.Objects {
		if object.Index < 0 || object.Index >= len(keys) {
			return nil, fmt.Errorf("reply has index %d for %d keys", object.Index, len(keys))
		}
		objects = append(objects, ObjectInfo{Key: keys[object.Index], Size: object.Size, ETag: object.ETag})
	}
	return objects, nil
}

// StatRecord is StatObject without the copies, so it contacts no storage node.
func (c *Client) StatRecord(ctx context.Context, bucket, key string) (*api.ObjectStatus, error) {
	return c.statObject(ctx, bucket, key, true)
}

func (c *Client) statObject(ctx context.Context, bucket, key string, skipCopies bool) (*api.ObjectStatus, error) {
	query := url.Values{"bucket": {bucket}, "key": {key}, "skip_copies": {strconv.FormatBool(skipCopies)}}
	return callAPI[api.ObjectStatus](ctx, c, request{method: http.MethodGet, path: "stat", query: query}, nil)
}

// CopyObject copies an object inside the cluster.
func (c *Client) CopyObject(ctx context.Context, sourceBucket, sourceKey, bucket, key string) error {
	return c.CopyVersion(ctx, sourceBucket, sourceKey, "", bucket, key)
}

// CopyVersion is CopyObject for one version of the source. A copy onto the same key restores that version.
func (c *Client) CopyVersion(ctx context.Context, sourceBucket, sourceKey, versionID, bucket, key string) error {
	r, err := newObjectRequest(http.MethodPut, bucket, key)
	if err != nil {
		return err
	}
	return c.sendCopy(ctx, r, sourceBucket, sourceKey, versionID)
}

// RestoreVersion copies versionID onto its key, whose latest version was listed as current.
// It fails with PreconditionFailed if the key has received other content since.
func (c *Client) RestoreVersion(ctx context.Context, bucket string, current VersionInfo, versionID string) error {
	r, err := newObjectRequest(http.MethodPut, bucket, current.Key)
	if err != nil {
		return err
	}
	if current.IsDeleteMarker {
		r.header["If-None-Match"] = "*"
	} else {
		r.header["If-Match"] = quoteETag(current.ETag)
	}
	return c.sendCopy(ctx, r, bucket, current.Key, versionID)
}

func (c *Client) sendCopy(ctx context.Context, r *request, sourceBucket, sourceKey, versionID string) error {
	r.header["X-Amz-Copy-Source"] = httpbinding.EscapePath(sourceBucket+"/"+sourceKey, false)
	if versionID != "" {
		r.header["X-Amz-Copy-Source"] += "?versionId=" + url.QueryEscape(versionID)
	}
	r.holdTime = longHoldTime
	var reply struct {
		XMLName xml.Name `xml:"CopyObjectResult"`
	}
	return c.fetchXML(ctx, r, &reply)
}

// DeleteObject deletes an object. It succeeds if the key does not exist.
func (c *Client) DeleteObject(ctx context.Context, bucket, key string) error {
	r, err := newObjectRequest(http.MethodDelete, bucket, key)
	if err != nil {
		return err
	}
	return c.fetchXML(ctx, r, nil)
}

// DeleteObjects deletes any number of keys. After an error some of them may remain.
func (c *Client) DeleteObjects(ctx context.Context, bucket string, keys []string) error {
	var hasDeleted atomic.Bool
	for batch := range slices.Chunk(keys, MaxDeleteCount) {
		if err := c.deleteBatch(ctx, bucket, batch, &hasDeleted); err != nil {
			reply := asReply(err)
			reply.Resent = reply.Resent || hasDeleted.Load()
			return err
		}
	}
	return nil
}

// deleteBatch sets hasDeleted if any key may have been deleted.
func (c *Client) deleteBatch(ctx context.Context, bucket string, keys []string, hasDeleted *atomic.Bool) error {
	type entry struct{ Key string }
	body := struct {
		XMLName xml.Name `xml:"Delete"`
		Quiet   bool
		Object  []entry
	}{Quiet: true}
	// The XML encoder replaces some characters, which would name another key.
	isUnsafeInXML := func(r rune) bool { return unicode.IsControl(r) || r >= utf8.RuneError && r <= 0xffff }
	var singleKeys []string
	for _, key := range keys {
		if strings.ContainsFunc(key, isUnsafeInXML) {
			singleKeys = append(singleKeys, key)
		} else {
			body.Object = append(body.Object, entry{key})
		}
	}
	if len(body.Object) > 0 {
		r, err := newBucketRequest(http.MethodPost, bucket)
		if err != nil {
			return err
		}
		r.query = url.Values{"delete": {""}}
		if r.data, err = xml.Marshal(body); err != nil {
			return err
		}
		digest := md5.Sum(r.data)
		r.header["Content-MD5"] = base64.StdEncoding.EncodeToString(digest[:])
		var reply struct {
			XMLName xml.Name `xml:"DeleteResult"`
			Error   []struct{ Key, Code string }
		}
		r.onResend = func() { hasDeleted.Store(true) }
		if err := c.fetchXML(ctx, r, &reply); err != nil {
			return err
		}
		// A single delete retries a transient failure and reports any other.
		deniedCount := 0
		for _, failed := range reply.Error {
			singleKeys = append(singleKeys, failed.Key)
			if failed.Code == api.CodeAccessDenied {
				deniedCount++
			}
		}
		if deniedCount < len(body.Object) {
			hasDeleted.Store(true)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partConcurrency)
	for _, key := range singleKeys {
		group.Go(func() error {
			err := c.DeleteObject(ctx, bucket, key)
			if !IsRejected(err) {
				hasDeleted.Store(true)
			}
			if err != nil {
				return fmt.Errorf("delete %s: %w", FormatURL(bucket, key), err)
			}
			return nil
		})
	}
	return group.Wait()
}
