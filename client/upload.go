package client

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/minio/crc64nvme"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

const (
	// PartSize is the unit of parallel transfers. A larger object is uploaded in parts.
	PartSize = 16 << 20
	// partConcurrency is the number of parts of one object in flight.
	partConcurrency = 12
	maxPartCount    = 10_000
	maxPartSize     = 5 << 30
	// streamMemoryBytes bounds the parts that UploadStream buffers, unless one part is larger.
	streamMemoryBytes = 6 * PartSize
	abortTimeout      = 5 * time.Second
)

// UploadOptions configure Upload and UploadStream. Every field is optional.
type UploadOptions struct {
	PutOptions
	// OnProgress receives the size of each stored piece. It is called concurrently.
	OnProgress func(byteCount int64)
	// BeforeCommit is called after the source has been read. Its error cancels the upload.
	BeforeCommit func() error
	// OnCreate receives the ID of a new multipart upload. If it is set, a failed upload stays open for ResumeID.
	OnCreate func(uploadID string)
	// ResumeID makes Upload reuse those parts of an earlier upload that match the source.
	ResumeID string
}

func reportProgress(onProgress func(int64), byteCount int64) {
	if onProgress != nil {
		onProgress(byteCount)
	}
}

func (o UploadOptions) checkSource() error {
	if o.BeforeCommit == nil {
		return nil
	}
	return o.BeforeCommit()
}

// Upload stores size bytes of source in constant memory, in parallel parts if they exceed PartSize, and returns the
// object's ETag. It reads each byte for the checksum and for the request, instead of buffering it. Parts are read once
// more before the commit, and one that differs fails with ErrChanged, so the object is one state of a source that is being written.
func (c *Client) Upload(ctx context.Context, bucket, key string, source io.ReaderAt, size int64, options UploadOptions) (etag string, err error) {
	if size <= smallBodyBytes {
		data := make([]byte, size)
		if _, err := io.ReadFull(io.NewSectionReader(source, 0, size), data); err != nil {
			return "", fmt.Errorf("read %d bytes of the source: %w", size, err)
		}
		if err := checkSection(io.NewSectionReader(source, 0, size), crc64nvme.Checksum(data)); err != nil {
			return "", err
		}
		return c.uploadBytes(ctx, bucket, key, data, options)
	}
	if size <= PartSize {
		return c.uploadSection(ctx, bucket, key, io.NewSectionReader(source, 0, size), options)
	}
	// A node writes parts of whole mebibytes at their final offsets.
	partSize := max(PartSize, ((size-1)/maxPartCount>>20+1)<<20)
	return c.runMultipartUpload(ctx, bucket, key, options, func(upload MultipartUpload, storedETags map[int]string) ([]Part, error) {
		parts := make([]Part, (size+partSize-1)/partSize)
		for index := range parts {
			parts[index] = Part{Number: index + 1, Size: min(partSize, size-int64(index)*partSize), ETag: storedETags[index+1]}
		}
		err := visitParts(ctx, source, parts, func(ctx context.Context, part *Part, section *io.SectionReader) error {
			if err := c.ensurePart(ctx, upload, part, section); err != nil {
				return err
			}
			reportProgress(options.OnProgress, part.Size)
			return nil
		})
		if err != nil {
			return nil, err
		}
		// A write through a shared mapping need not change a file's modification time.
		return parts, visitParts(ctx, source, parts, func(_ context.Context, part *Part, section *io.SectionReader) error {
			return checkSection(section, part.Checksum)
		})
	})
}

// visitParts calls visit concurrently with the section of source of each part. It stops early if ctx ends.
func visitParts(ctx context.Context, source io.ReaderAt, parts []Part, visit func(context.Context, *Part, *io.SectionReader) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partConcurrency)
	for index := 0; index < len(parts) && ctx.Err() == nil; index++ {
		section := io.NewSectionReader(source, int64(index)*parts[0].Size, parts[index].Size)
		group.Go(func() error { return visit(ctx, &parts[index], section) })
	}
	return group.Wait()
}

// checkSection fails with ErrChanged unless section still has the CRC-64/NVME expected.
func checkSection(section *io.SectionReader, expected uint64) error {
	sum, err := computeChecksum(section, io.Discard)
	if err == nil && sum != expected {
		return ErrChanged
	}
	return err
}

func (c *Client) uploadBytes(ctx context.Context, bucket, key string, data []byte, options UploadOptions) (etag string, err error) {
	if err := options.checkSource(); err != nil {
		return "", err
	}
	if etag, err = c.PutObject(ctx, bucket, key, data, options.PutOptions); err == nil {
		reportProgress(options.OnProgress, int64(len(data)))
	}
	return etag, err
}

func (c *Client) uploadSection(ctx context.Context, bucket, key string, section *io.SectionReader, options UploadOptions) (etag string, err error) {
	r, err := newObjectRequest(http.MethodPut, bucket, key)
	if err != nil {
		return "", err
	}
	sum, err := computeChecksum(section, io.Discard)
	if err == nil {
		err = options.checkSource()
	}
	if err != nil {
		return "", err
	}
	r.section = section
	options.addAttributes(r)
	options.addConditions(r)
	if etag, err = c.putBytes(ctx, r, sum); err == nil {
		reportProgress(options.OnProgress, section.Size())
	}
	return etag, err
}

// ensurePart stores section, unless its MD5 is already part.ETag.
func (c *Client) ensurePart(ctx context.Context, upload MultipartUpload, part *Part, section *io.SectionReader) (err error) {
	digest, observer := md5.New(), io.Discard
	if part.ETag != "" {
		observer = digest
	}
	if part.Checksum, err = computeChecksum(section, observer); err != nil || part.ETag == hex.EncodeToString(digest.Sum(nil)) {
		return err
	}
	return c.putPart(ctx, upload, part, nil, section)
}

var copyBuffers = sync.Pool{New: func() any { return new([256 << 10]byte) }}

// copyWithChecksum copies source to destination and returns the CRC-64/NVME and the count of the bytes.
func copyWithChecksum(destination io.Writer, source io.Reader) (sum uint64, byteCount int64, err error) {
	buffer := copyBuffers.Get().(*[256 << 10]byte)
	defer copyBuffers.Put(buffer)
	digest := crc64nvme.New()
	byteCount, err = io.CopyBuffer(io.MultiWriter(digest, destination), source, buffer[:])
	return digest.Sum64(), byteCount, err
}

// computeChecksum returns the CRC-64/NVME of section, and copies the bytes to observer.
func computeChecksum(section *io.SectionReader, observer io.Writer) (uint64, error) {
	sum, byteCount, err := copyWithChecksum(observer, io.NewSectionReader(section, 0, section.Size()))
	if err == nil && byteCount != section.Size() {
		err = fmt.Errorf("%w: read %d bytes, expected %d", ErrChanged, byteCount, section.Size())
	}
	return sum, err
}

// runMultipartUpload opens or resumes an upload, calls storeParts and commits its parts.
func (c *Client) runMultipartUpload(ctx context.Context, bucket, key string, options UploadOptions,
	storeParts func(upload MultipartUpload, storedETags map[int]string) ([]Part, error),
) (etag string, err error) {
	upload := MultipartUpload{Bucket: bucket, Key: key, ID: options.ResumeID}
	var storedETags map[int]string
	if upload.ID != "" {
		if storedETags, err = c.listPartETags(ctx, upload); IsTransient(err) {
			return "", err
		}
	}
	if storedETags == nil {
		if upload, err = c.CreateMultipartUpload(ctx, bucket, key, options.PutOptions); err != nil {
			return "", err
		}
		if options.OnCreate != nil {
			options.OnCreate(upload.ID)
		}
	}
	parts, err := storeParts(upload, storedETags)
	if err == nil {
		err = context.Cause(ctx) // A cancelled storeParts may have stopped early.
	}
	if err == nil {
		err = options.checkSource()
	}
	if err == nil {
		etag, err = c.CompleteMultipartUpload(ctx, upload, parts, options.PutOptions)
	}
	if err != nil && options.OnCreate == nil {
		abortCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
		defer cancel()
		_ = c.AbortMultipartUpload(abortCtx, upload) // On failure the parts only occupy space.
	}
	return etag, err
}

// computeStreamPartSize is PartSize for the first 50 GB and then doubles repeatedly, so that maxPartCount parts exceed 5 TB.
func computeStreamPartSize(number int) int64 {
	return min(int64(PartSize)<<(max(0, number-2200)/800), maxPartSize)
}

// UploadStream stores all bytes of source, whose size is unknown, and returns the object's ETag.
// If source fails, nothing is committed.
func (c *Client) UploadStream(ctx context.Context, bucket, key string, source io.Reader, options UploadOptions) (etag string, err error) {
	var first bytes.Buffer
	if _, err := first.ReadFrom(io.LimitReader(source, PartSize)); err != nil {
		return "", err
	}
	if first.Len() < PartSize {
		return c.uploadBytes(ctx, bucket, key, first.Bytes(), options)
	}
	source = io.MultiReader(&first, source)
	return c.runMultipartUpload(ctx, bucket, key, options, func(upload MultipartUpload, _ map[int]string) ([]Part, error) {
		parts := make([]Part, maxPartCount)
		partCount, memory := 0, semaphore.NewWeighted(streamMemoryBytes)
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error {
			for {
				size := computeStreamPartSize(partCount + 1)
				weight := min(size, streamMemoryBytes)
				if err := memory.Acquire(ctx, weight); err != nil {
					return err
				}
				// Unlike io.ReadFull, ReadFrom distinguishes the source's io.ErrUnexpectedEOF from its end.
				buffer := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
				if byteCount, err := buffer.ReadFrom(io.LimitReader(source, size)); err != nil || byteCount == 0 {
					return err
				}
				if partCount == maxPartCount {
					return fmt.Errorf("stream exceeds %d parts", maxPartCount)
				}
				partCount++
				number, isLast := partCount, int64(buffer.Len()) < size
				group.Go(func() (err error) {
					defer memory.Release(weight)
					if parts[number-1], err = c.UploadPart(ctx, upload, number, buffer.Bytes()); err == nil {
						reportProgress(options.OnProgress, int64(buffer.Len()))
					}
					return err
				})
				if isLast {
					return nil
				}
			}
		})
		err := group.Wait()
		return parts[:partCount], err
	})
}
