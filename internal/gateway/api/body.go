package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"mime"
	"net/http"
	"time"

	"golang.org/x/text/encoding"
	"golang.org/x/text/transform"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/gateway/admission"
	"github.com/mobula-store/mobula/internal/rpc"
)

const (
	// maxSpecBytes bounds a body with a job spec: a million inputs of 250 bytes.
	maxSpecBytes = 256 << 20
	// maxBodyBytes bounds every other body.
	maxBodyBytes = 64 << 10
	// A decoded value is far larger than its shortest text. The limits exceed those of a job's inputs, phases and assets.
	maxValueCount     = 2_100_000
	maxContainerCount = 10_000
	// The estimates of memory include a submission's work on the decoded inputs (journal/gateway-limits.md).
	memoryPerByte  = 4
	memoryPerValue = 200
)

// jsonMeter counts the values of a JSON text before they are decoded.
type jsonMeter struct {
	isInString, isEscaped      bool
	valueCount, containerCount int
}

func (m *jsonMeter) estimateMemory(data []byte) (int64, error) {
	previousCount := m.valueCount
	for _, character := range data {
		switch {
		case m.isEscaped:
			m.isEscaped = false
		case character == '"':
			m.isInString = !m.isInString
		case m.isInString:
			m.isEscaped = character == '\\'
		case character == ',':
			m.valueCount++
		case character == '{', character == '[':
			m.containerCount++
		}
	}
	if m.valueCount > maxValueCount || m.containerCount > maxContainerCount {
		return 0, rpc.Errorf(rpc.Invalid, "it exceeds the limit of %d values, or of %d objects and arrays", maxValueCount, maxContainerCount)
	}
	return int64(memoryPerByte*len(data) + memoryPerValue*(m.valueCount-previousCount)), nil
}

// Read reads the request's body.
func (c *call) Read(buffer []byte) (int, error) { return c.ticket.ReadBody(c.Body, buffer) }

// decodeBody rejects unknown fields and invalid text, because an ignored option or a replaced character could change a job's result.
func (c *call) decodeBody(maxBytes int64, body any) error {
	defer c.deadline.ExcludeTime(time.Now())
	if c.ContentLength > maxBytes {
		return newBodyTooLarge(maxBytes)
	}
	source := &admission.DocumentReader{
		Context: c.Context(), Ticket: &c.ticket, Source: http.MaxBytesReader(c.response, io.NopCloser(c), maxBytes),
		EstimateMemory: new(jsonMeter).estimateMemory,
	}
	var err error
	mediaType, parameters, _ := mime.ParseMediaType(c.Header.Get("Content-Type")) // Any other body is JSON.
	if request, isSubmission := body.(*api.SubmitRequest); isSubmission && mediaType == "multipart/form-data" {
		err = decodeForm(source, parameters["boundary"], request)
	} else {
		err = decodeJSON(source, body)
	}
	if err == nil {
		return nil
	}
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return newBodyTooLarge(maxBytes)
	}
	if rpc.GetCode(err) == rpc.Overloaded {
		return err
	}
	return rpc.Errorf(rpc.Invalid, "invalid request body: %w", err)
}

func decodeJSON(text io.Reader, body any) error {
	decoder := json.NewDecoder(&surrogateValidator{source: transform.NewReader(text, encoding.UTF8Validator)})
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(body); err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return cmp.Or(err, errors.New("data follows the JSON value"))
	}
	return nil
}

func newBodyTooLarge(limit int64) error {
	return rpc.Errorf(rpc.Invalid, "request body exceeds the limit of %d bytes", limit)
}
