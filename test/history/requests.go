package history

import (
	"context"
	"slices"

	"github.com/mobula-store/mobula/client"
)

// maxBufferedSize is the size above which a gateway streams an object.
const maxBufferedSize = 1 << 20

func (s session) putObject(key string, size int64) *Operation {
	kind := Put
	if size > maxBufferedSize {
		kind = PutStreamed
	}
	return s.sendValue(Operation{Kind: kind, Key: key}, size, client.PutOptions{})
}

func (s session) putObjectIf(key string, size int64, expected ValueID) *Operation {
	options := client.PutOptions{IfAbsent: expected == Absent}
	if expected != Absent {
		options.IfMatch = s.values.getValue(expected).ETag
	}
	return s.sendValue(Operation{Kind: PutIf, Key: key, Expected: expected}, size, options)
}

func (s session) sendValue(o Operation, size int64, options client.PutOptions) *Operation {
	var data []byte
	o.Value, data = s.values.createValue(size, false)
	return s.recordRequest(o, func(ctx context.Context, c *client.Client, o *Operation) error {
		etag, err := c.PutObject(ctx, s.history.Bucket, o.Key, data, options)
		return s.values.verifyETag(o.Value, etag, err)
	})
}

// uploadObject makes a multipart upload. It then repeats the completion or aborts the upload
// through other, neither of which may change a completed object.
func (s session) uploadObject(key string, size int64, other session, shouldAbort bool) *Operation {
	id, data := s.values.createValue(size, true)
	step := Operation{Kind: UploadStep, Key: key}
	var upload client.MultipartUpload
	var parts []client.Part
	last := s.recordRequest(step, func(ctx context.Context, c *client.Client, _ *Operation) (err error) {
		upload, err = c.CreateMultipartUpload(ctx, s.history.Bucket, key, client.PutOptions{})
		return err
	})
	for chunk := range slices.Chunk(data, partSize) {
		if last.Outcome == Succeeded {
			last = s.recordRequest(step, func(ctx context.Context, c *client.Client, _ *Operation) error {
				part, err := c.UploadPart(ctx, upload, len(parts)+1, chunk)
				parts = append(parts, part)
				return err
			})
		}
	}
	complete := func(ctx context.Context, c *client.Client, _ *Operation) error {
		etag, err := c.CompleteMultipartUpload(ctx, upload, parts, client.PutOptions{})
		return s.values.verifyETag(id, etag, err)
	}
	if last.Outcome == Succeeded {
		last = s.recordRequest(Operation{Kind: Complete, Key: key, Value: id}, complete)
	}
	if last.Outcome == Succeeded && !shouldAbort {
		other.recordRequest(step, complete)
	} else if upload.ID != "" {
		other.recordRequest(step, func(ctx context.Context, c *client.Client, _ *Operation) error {
			if err := c.AbortMultipartUpload(ctx, upload); client.GetErrorCode(err) != "NoSuchUpload" {
				return err
			}
			return nil
		})
	}
	return last
}

// copyObject takes the source's value if that never changes, and otherwise Absent.
func (s session) copyObject(source, key string, value ValueID) *Operation {
	return s.recordRequest(Operation{Kind: Copy, Source: source, Key: key, Value: value}, func(ctx context.Context, c *client.Client, _ *Operation) error {
		return c.CopyObject(ctx, s.history.Bucket, source, s.history.Bucket, key)
	})
}

func (s session) deleteObject(key string) *Operation {
	return s.recordRequest(Operation{Kind: Delete, Key: key}, func(ctx context.Context, c *client.Client, _ *Operation) error {
		return c.DeleteObject(ctx, s.history.Bucket, key)
	})
}

func (s session) deleteObjects(keys ...string) *Operation {
	return s.recordRequest(Operation{Kind: DeleteMany, Keys: keys}, func(ctx context.Context, c *client.Client, _ *Operation) error {
		return c.DeleteObjects(ctx, s.history.Bucket, keys)
	})
}

func (s session) headObject(key string) *Operation {
	return s.recordRequest(Operation{Kind: Head, Key: key}, func(ctx context.Context, c *client.Client, o *Operation) error {
		info, err := c.HeadObject(ctx, s.history.Bucket, key)
		if err == nil {
			o.Value, err = s.values.identifyValue(info)
		}
		return err
	})
}

func (s session) getObject(key string) *Operation { return s.getRange(key, 0, 0) }

// getRange reads to the end of the object if length is 0.
func (s session) getRange(key string, offset, length int64) *Operation {
	kind := GetRange
	if offset == 0 && length == 0 {
		kind = Get
	}
	return s.recordRequest(Operation{Kind: kind, Key: key}, func(ctx context.Context, c *client.Client, o *Operation) error {
		reader, err := c.OpenObject(ctx, s.history.Bucket, key, client.GetOptions{Offset: offset, Length: length})
		if err != nil {
			return err
		}
		defer reader.Close()
		if o.Value, err = s.values.identifyValue(reader.Info); err != nil {
			return err
		}
		if remaining := reader.Info.Size - offset; length == 0 || length > remaining {
			length = max(remaining, 0)
		}
		return verifyBody(reader, o.Value, offset, length)
	})
}

// listObjects records all pages as one operation.
func (s session) listObjects(prefix, startAfter string) *Operation {
	return s.recordRequest(Operation{Kind: List, Key: prefix, StartAfter: startAfter}, func(ctx context.Context, c *client.Client, o *Operation) error {
		for info, err := range c.ListObjects(ctx, s.history.Bucket, client.ListOptions{Prefix: prefix, StartAfter: startAfter}) {
			entry := Entry{Key: info.Key}
			if err == nil {
				entry.Value, err = s.values.identifyValue(info)
			}
			if err != nil {
				return err
			}
			o.Entries = append(o.Entries, entry)
		}
		return nil
	})
}
