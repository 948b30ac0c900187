package client

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"strings"

	"github.com/minio/crc64nvme"

	"github.com/mobula-store/mobula/api"
)

// GetOptions select a range and a version. The zero value reads the whole current object.
type GetOptions struct {
	// Offset and Length select a range. A zero Length extends to the end of the object.
	Offset, Length int64
	// IfMatch is the expected ETag. Another one fails with ErrChanged.
	IfMatch string
}

// ObjectReader reads one version of an object. After a broken connection it continues
// at the same offset, or fails with ErrChanged if the object has been replaced.
type ObjectReader struct {
	// Info describes the whole object, also for a range.
	Info ObjectInfo

	ctx         context.Context
	retries     retrier
	bucket      string
	offset, end int64
	body        io.ReadCloser
	// digest is nil for a range. Otherwise it has to end as expectedDigest.
	digest         hash.Hash
	expectedDigest []byte
	err            error
}

// OpenObject starts to read an object. The caller closes the reader.
func (c *Client) OpenObject(ctx context.Context, bucket, key string, options GetOptions) (*ObjectReader, error) {
	if options.Offset < 0 || options.Length < 0 {
		return nil, fmt.Errorf("range with offset %d and length %d is negative", options.Offset, options.Length)
	}
	r := &ObjectReader{Info: ObjectInfo{Key: key, ETag: options.IfMatch}, ctx: ctx, retries: retrier{client: c}, bucket: bucket, offset: options.Offset}
	if options.Length > 0 {
		r.end = options.Offset + options.Length
	}
	header, err := r.openBody()
	if err != nil {
		return nil, err
	}
	if r.Info, err = parseObjectHeader(key, header); err == nil && options.Offset == 0 && options.Length == 0 {
		err = r.selectDigest(header)
	}
	if err != nil {
		r.Close()
		if errors.Is(err, ErrChanged) && options.IfMatch == "" {
			return c.OpenObject(ctx, bucket, key, options) // No byte of the replaced version was returned.
		}
		return nil, err
	}
	if r.end == 0 || r.end > r.Info.Size {
		r.end = r.Info.Size
	}
	return r, nil
}

func (r *ObjectReader) openBody() (http.Header, error) {
	outgoing, err := newObjectRequest(http.MethodGet, r.bucket, r.Info.Key)
	if err != nil {
		return nil, err
	}
	if r.Info.ETag != "" {
		outgoing.header["If-Match"] = quoteETag(r.Info.ETag)
	}
	expectedStatus := http.StatusPartialContent
	switch {
	case r.end > 0:
		outgoing.header["Range"] = fmt.Sprintf("bytes=%d-%d", r.offset, r.end-1)
	case r.offset > 0:
		outgoing.header["Range"] = fmt.Sprintf("bytes=%d-", r.offset)
	default:
		outgoing.header["X-Amz-Checksum-Mode"], expectedStatus = "ENABLED", http.StatusOK
	}
	for {
		response, err := r.retries.send(r.ctx, outgoing)
		if err == nil && response.StatusCode != expectedStatus {
			response.Body.Close()
			return nil, fmt.Errorf("reply has status %d; expected %d", response.StatusCode, expectedStatus)
		} else if err == nil {
			r.body = response.Body
			return response.Header, nil
		} else if r.Info.ETag != "" && (asReply(err).Status == http.StatusPreconditionFailed || IsNotFound(err)) {
			return nil, fmt.Errorf("%w: %w", ErrChanged, err)
		} else if err = r.retries.prepareRetry(r.ctx, err); err != nil {
			return nil, err
		}
	}
}

// selectDigest finds a digest of the whole object. The reply has none for
// a multipart object that was uploaded with another checksum algorithm.
func (r *ObjectReader) selectDigest(header http.Header) (err error) {
	r.digest = crc64nvme.New()
	if encoded := header.Get(checksumHeader); encoded != "" {
		r.expectedDigest, err = base64.StdEncoding.DecodeString(encoded)
		return err
	}
	if !strings.Contains(r.Info.ETag, "-") {
		r.digest = md5.New()
		r.expectedDigest, err = hex.DecodeString(r.Info.ETag)
		return err
	}
	status, err := r.retries.client.StatRecord(r.ctx, r.bucket, r.Info.Key)
	if err != nil {
		return err
	}
	if status.ETag != r.Info.ETag {
		return ErrChanged
	}
	r.expectedDigest, err = hex.DecodeString(strings.TrimPrefix(status.Checksum, api.ChecksumPrefix))
	return err
}

// Read implements io.Reader. It withholds the last bytes of an object that fails its checksum.
func (r *ObjectReader) Read(buffer []byte) (int, error) {
	for r.err == nil && len(buffer) > 0 {
		count, err := r.body.Read(buffer[:min(int64(len(buffer)), r.end-r.offset)])
		r.offset += int64(count)
		if r.digest != nil {
			r.digest.Write(buffer[:count])
		}
		if count > 0 {
			r.retries.recordProgress()
		}
		switch {
		case r.offset < r.end && err != nil:
			r.err = r.resume(err)
		case r.offset < r.end:
		case r.digest != nil && !bytes.Equal(r.digest.Sum(nil), r.expectedDigest):
			r.err, count = fmt.Errorf("%w: received %x, expected %x", ErrChecksum, r.digest.Sum(nil), r.expectedDigest), 0
		default:
			r.err = io.EOF
		}
		if count > 0 {
			return count, nil
		}
	}
	return 0, r.err
}

func (r *ObjectReader) resume(cause error) error {
	r.body.Close()
	if err := r.retries.prepareRetry(r.ctx, r.retries.explainEOF(cause)); err != nil {
		return err
	}
	_, err := r.openBody()
	return err
}

// Close releases the connection.
func (r *ObjectReader) Close() error { return r.body.Close() }

// GetObject returns a whole object.
func (c *Client) GetObject(ctx context.Context, bucket, key string) ([]byte, ObjectInfo, error) {
	reader, err := c.OpenObject(ctx, bucket, key, GetOptions{})
	if err != nil {
		return nil, ObjectInfo{}, err
	}
	defer reader.Close()
	data := make([]byte, reader.Info.Size)
	if _, err := io.ReadFull(reader, data); err != nil {
		return nil, ObjectInfo{}, err
	}
	return data, reader.Info, nil
}
