package s3

import (
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
)

const userMetadataPrefix = "X-Amz-Meta-"

// supportedHeaders lists the x-amz-* request headers besides user metadata and checksums, each with its
// supported values, or nil for any value. Any other x-amz-* header asks for a feature that does not exist.
var supportedHeaders = map[string][]string{
	bucketLockHeader:                        {"true", "false"},
	bypassHeader:                            {"true", "false"},
	"X-Amz-Checksum-Algorithm":              nil,
	"X-Amz-Checksum-Mode":                   nil,
	"X-Amz-Checksum-Type":                   nil,
	"X-Amz-Content-Sha256":                  nil,
	"X-Amz-Copy-Source":                     nil,
	"X-Amz-Copy-Source-If-Match":            nil,
	"X-Amz-Copy-Source-If-Modified-Since":   nil,
	"X-Amz-Copy-Source-If-None-Match":       nil,
	"X-Amz-Copy-Source-If-Unmodified-Since": nil,
	"X-Amz-Copy-Source-Range":               nil,
	"X-Amz-Date":                            nil,
	"X-Amz-Decoded-Content-Length":          nil,
	"X-Amz-Expected-Bucket-Owner":           nil,
	"X-Amz-Max-Parts":                       nil,
	"X-Amz-Metadata-Directive":              nil,
	"X-Amz-Mobula-Addressing":               {"path"},
	"X-Amz-Mp-Object-Size":                  nil,
	"X-Amz-Object-Attributes":               nil,
	"X-Amz-Part-Number-Marker":              nil,
	"X-Amz-Sdk-Checksum-Algorithm":          nil,
	"X-Amz-Source-Expected-Bucket-Owner":    nil,
	"X-Amz-Tagging":                         nil,
	"X-Amz-Tagging-Directive":               nil,
	"X-Amz-Trailer":                         nil,

	// These values describe what every bucket and object already is.
	"X-Amz-Acl":              {"", "private", "bucket-owner-full-control"},
	"X-Amz-Bucket-Namespace": {"global"},
	"X-Amz-Object-Ownership": {"BucketOwnerEnforced"},
	"X-Amz-Storage-Class":    {"", storageClass},

	// These have no effect without the feature that they qualify.
	"X-Amz-Api-Version":                            nil,
	"X-Amz-Object-Annotation-Directive":            nil,
	"X-Amz-Optional-Object-Attributes":             nil,
	"X-Amz-Request-Payer":                          nil,
	"X-Amz-Security-Token":                         nil,
	"X-Amz-Te":                                     nil,
	"X-Amz-Transition-Default-Minimum-Object-Size": nil,
	"X-Amz-User-Agent":                             nil,
}

// checkHeaders rejects a header whose meaning the operation would ignore.
func (o *operation) checkHeaders(header http.Header) error {
	mutates := o.method != http.MethodGet && o.method != http.MethodHead
	for name, values := range header {
		switch {
		case strings.HasPrefix(name, userMetadataPrefix), slices.Contains(o.conditions, name), slices.Contains(o.headers, name):
		case strings.HasPrefix(name, "X-Amz-"):
			supportedValues, supported := supportedHeaders[name]
			if !supported && algorithmsByHeader[name] == nil {
				return newNotImplemented("the header %s", strings.ToLower(name))
			}
			for _, value := range values {
				if supportedValues != nil && !slices.ContainsFunc(supportedValues, func(candidate string) bool { return strings.EqualFold(candidate, value) }) {
					return newNotImplemented("the value %q of the header %s", value, strings.ToLower(name))
				}
			}
		case mutates && (name == "Content-Range" || strings.HasPrefix(name, "If-") && !slices.Contains(o.conditions, name)):
			return newNotImplemented("%s with the header %s", o.name, name)
		}
	}
	return nil
}

var signatureParameters = []string{"X-Amz-Algorithm", "X-Amz-Credential", "X-Amz-Date", "X-Amz-Expires", "X-Amz-Signature", "X-Amz-SignedHeaders"}

// moveQueryHeaders turns x-amz-* query parameters into request headers, because presigners move headers into the query.
func (e *exchange) moveQueryHeaders() error {
	for _, parameter := range e.query {
		if !hasAmzPrefix(parameter.Name) || slices.Contains(signatureParameters, parameter.Name) {
			continue
		}
		if !httpguts.ValidHeaderFieldName(parameter.Name) || !httpguts.ValidHeaderFieldValue(parameter.Value) {
			return newBadRequest("InvalidArgument", "query parameter %q is not valid as a header", parameter.Name)
		}
		e.request.Header.Set(parameter.Name, parameter.Value)
	}
	return nil
}
