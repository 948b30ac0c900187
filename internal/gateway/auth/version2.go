package auth

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
)

// boto3 and the AWS CLI presign with Signature Version 2 in us-east-1. That version signs neither the
// host nor most query parameters, so such a URL is always path-style and may carry signed parameters only.

// version2Subresources are the query parameters that are part of the signed resource.
var version2Subresources = []string{
	"delete", "location", "partNumber", "response-cache-control", "response-content-disposition", "response-content-encoding",
	"response-content-language", "response-content-type", "response-expires", "tagging", "uploadId", "uploads", "versionId",
}

// version2Parameters are the signature, and the two signed headers that presigners copy into the query.
var version2Parameters = []string{"AWSAccessKeyId", "Expires", "Signature", "content-md5", "content-type"}

// IsVersion2 reports whether the query carries a Signature Version 2.
func (q Query) IsVersion2() bool { return q.Has("AWSAccessKeyId") }

// IsVersion2Parameter reports whether name belongs to the query's Signature Version 2.
func (q Query) IsVersion2Parameter(name string) bool {
	return slices.Contains(version2Parameters, name) && q.IsVersion2()
}

func (a *Authenticator) verifyVersion2(request *http.Request, query Query, payload *Payload) (*clusterpb.User, error) {
	text, err := buildVersion2Text(request, query)
	if err != nil {
		return nil, err
	}
	seconds, err := strconv.ParseInt(query.Get("Expires"), 10, 40)
	expiry, now := time.Unix(seconds, 0), a.getTime()
	if err != nil || expiry.Sub(now) > maxPresignedLifetime+maxClockSkew {
		return nil, Errorf(http.StatusBadRequest, "AuthorizationQueryParametersError",
			"Expires is %.64q; expected a Unix time at most %.0f seconds from now", query.Get("Expires"), maxPresignedLifetime.Seconds())
	}
	if now.After(expiry) {
		return nil, newExpiredError(expiry, now)
	}
	user, secret, err := a.requireAccount(request.Context(), query.Get("AWSAccessKeyId"))
	if err != nil {
		return nil, err
	}
	signer := hmac.New(sha1.New, []byte(secret))
	signer.Write([]byte(text))
	if !hmac.Equal(base64.StdEncoding.AppendEncode(nil, signer.Sum(nil)), []byte(query.Get("Signature"))) {
		return nil, Errorf(http.StatusForbidden, "SignatureDoesNotMatch", "the Signature Version 2 does not match the request; "+
			"it requires a path-style URL and exactly the signed Content-Type. %s", version4Advice)
	}
	err = payload.initialize(request, &claim{payloadHash: unsignedPayload}, nil)
	payload.Signer = Signer{query.Get("AWSAccessKeyId"), now}
	return user, err
}

// buildVersion2Text returns the string to sign, or an error if it would not determine the request.
func buildVersion2Text(request *http.Request, query Query) (string, error) {
	if GetHeader(request.Header, "Authorization") != "" {
		return "", Errorf(http.StatusBadRequest, "InvalidArgument", "the request has both an Authorization header and an AWSAccessKeyId parameter")
	}
	amzHeaders := map[string]string{}
	for name, values := range request.Header {
		if strings.HasPrefix(name, "X-Amz-") {
			amzHeaders[strings.ToLower(name)] = strings.Join(values, ",")
		}
	}
	var subresources []string
	for _, parameter := range query {
		switch name, value := parameter.Name, parameter.Value; {
		case slices.Contains(version2Parameters, name):
		case strings.HasPrefix(name, "x-amz-") && name == strings.ToLower(name) && !strings.ContainsAny(name, ":\n") && !strings.Contains(value, "\n"):
			amzHeaders[name] = value // The parameter replaces a header of the same name.
		case !slices.Contains(version2Subresources, name) || strings.Contains(value, "&"):
			return "", Errorf(http.StatusBadRequest, "InvalidRequest", "Signature Version 2 does not protect the query parameter %.64q. %s", name, version4Advice)
		case value == "":
			subresources = append(subresources, name)
		default:
			subresources = append(subresources, name+"="+value)
		}
	}
	lines := []string{request.Method, GetHeader(request.Header, "Content-Md5"), GetHeader(request.Header, "Content-Type"), query.Get("Expires")}
	for _, name := range slices.Sorted(maps.Keys(amzHeaders)) {
		lines = append(lines, name+":"+amzHeaders[name])
	}
	resource := request.URL.EscapedPath()
	if slices.Sort(subresources); len(subresources) > 0 {
		resource += "?" + strings.Join(subresources, "&")
	}
	return strings.Join(append(lines, resource), "\n"), nil
}
