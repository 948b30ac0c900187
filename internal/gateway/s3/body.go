package s3

import (
	"bytes"
	"crypto/md5"
	"encoding/xml"
	"errors"
	"hash"
	"io"
	"net/http"
	"time"

	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/object"
)

const (
	// idleTimeout frees the resources of a client that neither sends nor receives.
	idleTimeout = 2 * time.Minute
	// maxXMLBytes holds 1,000 keys of maxKeyBytes with every byte escaped, or 10,000 parts with checksums.
	maxXMLBytes = 8 << 20
	// xmlMemoryFactor estimates the memory of a decoded document from its size.
	xmlMemoryFactor = 16
)

// requestBody reads the verified payload, with an idle timeout and a size limit.
type requestBody struct {
	payload  auth.Payload
	response http.ResponseWriter
	// hash, if set, receives every byte.
	hash             hash.Hash
	limit, readCount int64
	started          bool
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	b.started = true
	controller := http.NewResponseController(b.response)
	_ = controller.SetReadDeadline(time.Now().Add(idleTimeout))
	count, err := b.payload.Read(buffer)
	if errors.Is(err, io.EOF) {
		// The server keeps reading to detect a disconnect; a deadline would cancel the request.
		_ = controller.SetReadDeadline(time.Time{})
	}
	if b.hash != nil {
		b.hash.Write(buffer[:count])
	}
	if b.readCount += int64(count); b.readCount > b.limit {
		return 0, newBodyTooLarge(b.limit)
	}
	return count, err
}

// setLimit must be called before the first Read.
func (b *requestBody) setLimit(limit int64) error {
	if b.limit = limit; b.payload.Size > limit {
		return newBodyTooLarge(limit)
	}
	return nil
}

func newBodyTooLarge(limit int64) error {
	return newBadRequest("EntityTooLarge", "the body exceeds this operation's limit of %d bytes", limit)
}

// writeBody writes response bytes with an idle timeout. The server clears the deadline after the response.
func (e *exchange) writeBody(data []byte) (int, error) {
	_ = http.NewResponseController(e.response).SetWriteDeadline(time.Now().Add(idleTimeout))
	return e.response.Write(data)
}

// readXML reads and verifies the whole body, and decodes it into target. An empty body is accepted if optional is set.
func (e *exchange) readXML(check integrityCheck, target any, optional bool) error {
	if err := e.body.setLimit(maxXMLBytes); err != nil {
		return err
	}
	size := e.body.payload.Size
	if size < 0 {
		size = maxXMLBytes
	}
	if err := e.reserveMemory(size * xmlMemoryFactor); err != nil {
		return err
	}
	check.attach(&e.body)
	text, err := io.ReadAll(&e.body)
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
