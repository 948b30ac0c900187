package s3

import (
	"bytes"
	"crypto/md5"
	"encoding/xml"
	"hash"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/gateway/admission"
	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/object"
)

const (
	// streamBufferBytes estimates the memory of one streaming upload or download.
	streamBufferBytes = 4 << 20
	// maxXMLBytes holds 1,000 keys of metadata.MaxKeyBytes with every byte escaped, or 10,000 parts with checksums.
	maxXMLBytes = 8 << 20
	// maxXMLTagCount holds those parts, each with nine fields.
	maxXMLTagCount = 200_100
	// These estimate the memory for decoding a document. An attribute has an equals sign.
	xmlMemoryPerByte       = 6
	xmlMemoryPerTag        = 400
	xmlMemoryPerEqualsSign = 128
)

// requestBody reads the verified payload, with an idle timeout and a size limit.
type requestBody struct {
	payload  auth.Payload
	ticket   *admission.Ticket
	deadline *object.RequestDeadline
	// prefetched has been read from payload, and Read has not returned it yet.
	prefetched []byte
	// hash, if set, receives every byte.
	hash             hash.Hash
	limit, readCount int64
	started          bool
}

func (b *requestBody) Read(buffer []byte) (count int, err error) {
	if b.started = true; len(b.prefetched) > 0 {
		count = copy(buffer, b.prefetched)
		b.prefetched = b.prefetched[count:]
	} else {
		count, err = b.readPayload(buffer)
	}
	if b.hash != nil {
		b.hash.Write(buffer[:count])
	}
	if b.readCount += int64(count); b.readCount > b.limit {
		return 0, newBodyTooLarge(b.limit)
	}
	return count, err
}

func (b *requestBody) readPayload(buffer []byte) (int, error) {
	defer b.deadline.ExcludeTime(time.Now())
	return b.ticket.ReadBody(&b.payload, buffer)
}

// setLimit must be called before the first Read.
func (b *requestBody) setLimit(limit int64) error {
	if b.limit = limit; b.payload.Size > limit {
		return newBodyTooLarge(limit)
	}
	return nil
}

func newBodyTooLarge(limit int64) error {
	return auth.Errorf(http.StatusBadRequest, "EntityTooLarge", "the body exceeds this operation's limit of %d bytes", limit).
		WithDetail("MaxSizeAllowed", limit)
}

// reserveUpload reserves the buffers of a large upload only once its first bytes have arrived, so that a client that stalls before that holds little.
func (e *exchange) reserveUpload() error {
	size := e.body.payload.Size
	if size < 0 || size > streamBufferBytes {
		size = streamBufferBytes
	}
	if err := e.ticket.ReserveMemory(e.ctx, admission.Uploads, min(size, admission.SmallBytes)); err != nil || size <= admission.SmallBytes {
		return err
	}
	e.keepAdmitted()
	buffer := slices.Grow(e.body.prefetched, admission.SmallBytes-len(e.body.prefetched))
	for len(buffer) < admission.SmallBytes {
		count, err := e.body.readPayload(buffer[len(buffer):admission.SmallBytes])
		if buffer = buffer[:len(buffer)+count]; err != nil {
			size = 0 // The payload repeats its error or its end.
			break
		}
	}
	e.body.prefetched = buffer
	return e.ticket.ReserveMemory(e.ctx, admission.Uploads, size)
}

// newXMLMeter returns a function for DocumentReader.EstimateMemory.
func newXMLMeter() func([]byte) (int64, error) {
	tagCount := 0
	return func(data []byte) (int64, error) {
		count := bytes.Count(data, []byte("<"))
		if tagCount += count; tagCount > maxXMLTagCount {
			return 0, newBadRequest("MalformedXML", "the body exceeds the limit of %d tags", maxXMLTagCount)
		}
		return int64(xmlMemoryPerByte*len(data) + xmlMemoryPerTag*count + xmlMemoryPerEqualsSign*bytes.Count(data, []byte("="))), nil
	}
}

// readXML reads and verifies the whole body, and decodes it into target. An empty body is accepted if optional is set.
func (e *exchange) readXML(check integrityCheck, target any, optional bool) error {
	if err := e.body.setLimit(maxXMLBytes); err != nil {
		return err
	}
	check.attach(&e.body)
	text, err := io.ReadAll(&admission.DocumentReader{Context: e.ctx, Ticket: &e.ticket, Source: &e.body, EstimateMemory: newXMLMeter()})
	if err != nil {
		return err
	}
	sum := md5.Sum(text)
	if _, err := check.verify(&e.body, object.Digest{MD5: sum[:], Checksum: checksum.Compute(text)}); err != nil {
		return err
	}
	if optional && len(bytes.TrimSpace(text)) == 0 {
		return nil
	}
	if err := xml.Unmarshal(text, target); err != nil {
		return newBadRequest("MalformedXML", "the body is not valid for this operation: %q", err.Error())
	}
	return nil
}

// readCheckedXML is readXML for an operation whose checksum headers describe the body.
func (e *exchange) readCheckedXML(target any, optional bool) error {
	check, err := parseIntegrityCheck(e.request.Header)
	if err != nil {
		return err
	}
	return e.readXML(check, target, optional)
}
