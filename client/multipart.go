package client

import (
	"context"
	"encoding/xml"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"github.com/mobula-store/mobula/internal/checksum"
)

// MultipartUpload is an open multipart upload. Upload and UploadStream manage one automatically.
type MultipartUpload struct {
	Bucket, Key, ID string
}

// Part is a stored part of a multipart upload.
type Part struct {
	// Number starts at 1.
	Number int
	ETag   string
	Size   int64
	// Checksum is the CRC-64/NVME of the part.
	Checksum uint64
}

func (u MultipartUpload) newRequest(method string) (*request, error) {
	r, err := newObjectRequest(method, u.Bucket, u.Key)
	if err == nil {
		r.query = url.Values{"uploadId": {u.ID}}
	}
	return r, err
}

// CreateMultipartUpload opens an upload with the attributes of options.
func (c *Client) CreateMultipartUpload(ctx context.Context, bucket, key string, options PutOptions) (MultipartUpload, error) {
	r, err := newObjectRequest(http.MethodPost, bucket, key)
	if err != nil {
		return MultipartUpload{}, err
	}
	r.query = url.Values{"uploads": {""}}
	r.header["X-Amz-Checksum-Algorithm"], r.header["X-Amz-Checksum-Type"] = "CRC64NVME", "FULL_OBJECT"
	options.addAttributes(r)
	var reply struct {
		ID string `xml:"UploadId"`
	}
	err = c.fetchXML(ctx, r, &reply)
	return MultipartUpload{Bucket: bucket, Key: key, ID: reply.ID}, err
}

// UploadPart stores data as a part. Every part but the last has at least 5 MiB.
func (c *Client) UploadPart(ctx context.Context, upload MultipartUpload, number int, data []byte) (Part, error) {
	part := Part{Number: number, Size: int64(len(data)), Checksum: checksum.Compute(data)}
	err := c.putPart(ctx, upload, &part, data, nil)
	return part, err
}

// putPart sends data or section, and sets part.ETag.
func (c *Client) putPart(ctx context.Context, upload MultipartUpload, part *Part, data []byte, section *io.SectionReader) error {
	r, err := upload.newRequest(http.MethodPut)
	if err != nil {
		return err
	}
	r.query.Set("partNumber", strconv.Itoa(part.Number))
	r.data, r.section = data, section
	part.ETag, err = c.putBytes(ctx, r, part.Checksum)
	return err
}

// CompleteMultipartUpload commits the parts, in order, under the conditions of options and returns the object's ETag.
func (c *Client) CompleteMultipartUpload(ctx context.Context, upload MultipartUpload, parts []Part, options PutOptions) (etag string, err error) {
	r, err := upload.newRequest(http.MethodPost)
	if err != nil {
		return "", err
	}
	type entry struct {
		PartNumber              int
		ETag, ChecksumCRC64NVME string
	}
	var body struct {
		XMLName xml.Name `xml:"CompleteMultipartUpload"`
		Part    []entry
	}
	var sum uint64
	for _, part := range parts {
		body.Part = append(body.Part, entry{part.Number, quoteETag(part.ETag), encodeChecksum(part.Checksum)})
		sum = checksum.CRC64NVME.Combine(sum, part.Checksum, part.Size)
	}
	if r.data, err = xml.Marshal(body); err != nil {
		return "", err
	}
	r.header[checksumHeader], r.header["X-Amz-Checksum-Type"] = encodeChecksum(sum), "FULL_OBJECT"
	r.holdTime = longHoldTime
	options.addConditions(r)
	var reply struct {
		XMLName xml.Name `xml:"CompleteMultipartUploadResult"`
		ETag    string
	}
	err = c.fetchXML(ctx, r, &reply)
	return unquoteETag(reply.ETag), err
}

// AbortMultipartUpload discards an upload and its parts.
func (c *Client) AbortMultipartUpload(ctx context.Context, upload MultipartUpload) error {
	r, err := upload.newRequest(http.MethodDelete)
	if err != nil {
		return err
	}
	return c.fetchXML(ctx, r, nil)
}

// listPartETags returns the ETags of an upload's stored parts by part number.
func (c *Client) listPartETags(ctx context.Context, upload MultipartUpload) (map[int]string, error) {
	r, err := upload.newRequest(http.MethodGet)
	if err != nil {
		return nil, err
	}
	etags := map[int]string{}
	for {
		var reply struct {
			IsTruncated          bool
			NextPartNumberMarker string
			Part                 []struct {
				PartNumber int
				ETag       string
			}
		}
		if err := c.fetchXML(ctx, r, &reply); err != nil {
			return nil, err
		}
		for _, part := range reply.Part {
			etags[part.PartNumber] = unquoteETag(part.ETag)
		}
		if !reply.IsTruncated {
			return etags, nil
		}
		r.query.Set("part-number-marker", reply.NextPartNumberMarker)
	}
}
