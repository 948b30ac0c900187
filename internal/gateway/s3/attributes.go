package s3

import (
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/metadata/metadatapb"
)

const (
	// maxMetadataBytes bounds the names and values of an object's stored headers. S3 allows 2 KB of user metadata.
	maxMetadataBytes   = 8 << 10
	defaultContentType = "binary/octet-stream"
)

// storedHeaders are the standard headers that an object keeps. A read overrides one with the query parameter "response-" + storedName.
var storedHeaders = []storedHeader{
	{"Content-Type", "content-type"},
	{"Cache-Control", "cache-control"},
	{"Content-Disposition", "content-disposition"},
	{"Content-Encoding", "content-encoding"},
	{"Content-Language", "content-language"},
	{"Expires", "expires"},
}

type storedHeader struct{ canonicalName, storedName string }

// parseAttributes returns the stored headers and the tags of a new object, and the lock that it asks for.
func (e *exchange) parseAttributes() (attributes *metadatapb.Attributes, err error) {
	attributes, header := new(metadatapb.Attributes), e.request.Header
	if attributes.RequestedLock, err = e.parseLockHeaders(); err != nil {
		return nil, err
	}
	if attributes.Headers, err = parseStoredHeaders(header); err != nil {
		return nil, err
	}
	attributes.Tags, err = parseTaggingHeader(auth.GetHeader(header, "X-Amz-Tagging"))
	return attributes, err
}

func parseStoredHeaders(header http.Header) ([]*metadatapb.Pair, error) {
	var pairs []*metadatapb.Pair
	for name, values := range header {
		if strings.HasPrefix(name, userMetadataPrefix) {
			pairs = append(pairs, &metadatapb.Pair{Name: strings.ToLower(name), Value: strings.Join(values, ",")})
		}
	}
	for _, stored := range storedHeaders {
		value := strings.Join(header[stored.canonicalName], ",")
		if stored.canonicalName == "Content-Encoding" {
			value = removeChunkedEncoding(value)
		}
		if value != "" {
			pairs = append(pairs, &metadatapb.Pair{Name: stored.storedName, Value: value})
		}
	}
	size := 0
	for _, pair := range pairs {
		size += len(pair.Name) + len(pair.Value)
	}
	if size > maxMetadataBytes {
		return nil, newBadRequest("MetadataTooLarge", "the stored headers have %d bytes; the limit is %d", size, maxMetadataBytes)
	}
	slices.SortFunc(pairs, comparePairs)
	return pairs, nil
}

func comparePairs(a, b *metadatapb.Pair) int { return strings.Compare(a.Name, b.Name) }

// removeChunkedEncoding drops aws-chunked, which describes the request and not the object.
func removeChunkedEncoding(encodings string) string {
	const chunked = "aws-chunked"
	if encodings == "" || encodings == chunked {
		return ""
	}
	kept := slices.DeleteFunc(strings.Split(encodings, ","), func(encoding string) bool { return strings.TrimSpace(encoding) == chunked })
	return strings.TrimSpace(strings.Join(kept, ","))
}

// setStoredHeaders sends the object's headers. User metadata stays in lower case, because boto3 keeps the spelling.
func (e *exchange) setStoredHeaders(attributes *metadatapb.Attributes) {
	for _, pair := range attributes.GetHeaders() {
		e.setHeader(getResponseHeaderName(pair.Name), pair.Value)
	}
	for _, parameter := range e.query {
		if name, overrides := strings.CutPrefix(parameter.Name, "response-"); overrides {
			e.setHeader(getResponseHeaderName(name), parameter.Value)
		}
	}
	if e.response.Header()["Content-Type"] == nil {
		e.setHeader("Content-Type", defaultContentType)
	}
}

func getResponseHeaderName(storedName string) string {
	for _, stored := range storedHeaders {
		if stored.storedName == storedName {
			return stored.canonicalName
		}
	}
	return storedName
}

func validateOverrides(query auth.Query) error {
	for _, parameter := range query {
		if strings.HasPrefix(parameter.Name, "response-") && !httpguts.ValidHeaderFieldValue(parameter.Value) {
			return newBadRequest("InvalidArgument", "%s is %q, which is not valid in a header", parameter.Name, parameter.Value)
		}
	}
	return nil
}
