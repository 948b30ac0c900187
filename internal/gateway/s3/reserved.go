package s3

import (
	"net/http"
	"strings"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/gateway/auth"
)

// reservedSegment starts the paths of the gateway's own endpoints. It is no valid bucket name, but may start a virtual-hosted key.
const reservedSegment = "_mobula"

// IsAPICall reports whether request is for the JSON API. The bucket and key of an S3 request are often a third party's
// text, so the path never decides alone: the request must declare its addressing.
func (h *Handler) IsAPICall(request *http.Request) bool {
	return strings.HasPrefix(request.URL.Path, api.PathPrefix) && declaresPathStyle(request) && !hasQuerySignature(request)
}

// IsAnonymousRead reports whether request may be for the console or a probe: an unsigned GET or HEAD that is not known to be virtual-hosted.
func (h *Handler) IsAnonymousRead(request *http.Request) bool {
	if request.Method != http.MethodGet && request.Method != http.MethodHead || request.Header.Get("Authorization") != "" || hasQuerySignature(request) {
		return false
	}
	bucket, _ := matchDomain(normalizeHostName(request.Host), h.domains)
	return bucket == ""
}

func hasQuerySignature(request *http.Request) bool {
	query, err := auth.ParseQuery(nil, request.URL.RawQuery)
	return err == nil && (query.IsPresigned() || query.IsVersion2())
}

// declaresPathStyle is trustworthy once the request is authenticated, because every x-amz-* header must be signed.
func declaresPathStyle(request *http.Request) bool {
	return auth.GetHeader(request.Header, api.AddressingHeader) == api.PathStyle
}

func newReservedPathError() error {
	return newBadRequest("InvalidBucketName", "%q is not a bucket; a call of the JSON API under %s needs an Authorization header and the signed header \"%s: %s\"",
		reservedSegment, api.PathPrefix, strings.ToLower(api.AddressingHeader), api.PathStyle)
}
