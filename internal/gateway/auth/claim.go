package auth

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"
	"time"
)

const (
	signatureAlgorithm = "AWS4-HMAC-SHA256"
	timestampLayout    = "20060102T150405Z"
	dateLength         = len("20060102")

	maxClockSkew         = 15 * time.Minute
	maxPresignedLifetime = 7 * 24 * time.Hour
	maxSignedHeaders     = 512
	maxCredentialBytes   = 256
)

// claim is what a request states about its own signature. Nothing in it has been verified.
type claim struct {
	// credential is accessKeyID + "/" + scope, and scope is DATE/REGION/s3/aws4_request.
	credential, accessKeyID, scope string
	signedHeaders                  string
	signature                      string
	timestamp                      string
	signedAt                       time.Time
	// payloadHash is a hexadecimal SHA-256 or the name of a payload mode.
	payloadHash string
	presigned   bool
	lifetime    time.Duration
}

const version4Advice = "Please use AWS4-HMAC-SHA256: in boto3 pass " +
	"config=botocore.config.Config(signature_version=\"s3v4\"), or run `aws configure set s3.signature_version s3v4`"

func parseClaim(request *http.Request, query Query) (claim, error) {
	authorization := GetHeader(request.Header, "Authorization")
	switch {
	case authorization != "" && query.IsPresigned():
		return claim{}, Errorf(http.StatusBadRequest, "InvalidArgument", "the request has both an Authorization header and an X-Amz-Algorithm parameter")
	case strings.HasPrefix(authorization, "AWS "):
		return claim{}, Errorf(http.StatusBadRequest, "InvalidRequest", "Signature Version 2 is supported in presigned URLs only. %s", version4Advice)
	case authorization != "":
		return parseHeaderClaim(request, authorization)
	case query.IsPresigned():
		return parsePresignedClaim(request, query)
	default:
		return claim{}, Errorf(http.StatusForbidden, "AccessDenied", "the request is not signed; anonymous access is not supported")
	}
}

func parseHeaderClaim(request *http.Request, authorization string) (claim, error) {
	var result claim
	algorithm, fields, _ := strings.Cut(authorization, " ")
	for field := range strings.SplitSeq(fields, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(field), "="); name {
		case "Credential":
			result.credential = value
		case "SignedHeaders":
			result.signedHeaders = value
		case "Signature":
			result.signature = value
		}
	}
	result.timestamp = GetHeader(request.Header, "X-Amz-Date")
	if result.timestamp == "" {
		result.timestamp = GetHeader(request.Header, "Date")
		if date, err := http.ParseTime(result.timestamp); err == nil {
			result.timestamp = date.UTC().Format(timestampLayout)
		}
	}
	if err := result.parseFields(algorithm, "AuthorizationHeaderMalformed"); err != nil {
		return result, err
	}
	result.payloadHash = GetHeader(request.Header, "X-Amz-Content-Sha256")
	if result.payloadHash == "" {
		if request.ContentLength != 0 {
			return result, Errorf(http.StatusBadRequest, "InvalidRequest", "a request with a body requires the header x-amz-content-sha256")
		}
		result.payloadHash = emptyPayloadHash
	}
	return result, nil
}

func parsePresignedClaim(request *http.Request, query Query) (claim, error) {
	const code = "AuthorizationQueryParametersError"
	result := claim{
		presigned:     true,
		credential:    query.Get("X-Amz-Credential"),
		signedHeaders: query.Get("X-Amz-SignedHeaders"),
		signature:     query.Get("X-Amz-Signature"),
		timestamp:     query.Get("X-Amz-Date"),
		payloadHash:   cmp.Or(query.Get("X-Amz-Content-Sha256"), unsignedPayload),
	}
	if hash := GetHeader(request.Header, "X-Amz-Content-Sha256"); hash != "" && result.isHeaderSigned("x-amz-content-sha256") {
		result.payloadHash = hash
	}
	expires := query.Get("X-Amz-Expires")
	seconds, err := strconv.ParseInt(expires, 10, 32)
	result.lifetime = time.Duration(seconds) * time.Second
	if err != nil || result.lifetime > maxPresignedLifetime {
		return result, Errorf(http.StatusBadRequest, code, "X-Amz-Expires is %q; expected at most %.0f seconds", expires, maxPresignedLifetime.Seconds())
	}
	err = result.parseFields(query.Get("X-Amz-Algorithm"), code)
	return result, err
}

// parseFields validates the fields that both forms share, and derives signedAt, accessKeyID and scope.
func (c *claim) parseFields(algorithm, errorCode string) error {
	if algorithm != signatureAlgorithm {
		return Errorf(http.StatusBadRequest, errorCode, "signature algorithm %.64q is not supported; expected %s", algorithm, signatureAlgorithm)
	}
	if c.signature == "" || !c.isHeaderSigned("host") || strings.Count(c.signedHeaders, ";") >= maxSignedHeaders {
		return Errorf(http.StatusBadRequest, errorCode, "expected a Signature, and SignedHeaders with host and at most %d names", maxSignedHeaders)
	}
	var err error
	if c.signedAt, err = time.Parse(timestampLayout, c.timestamp); err != nil {
		return Errorf(http.StatusForbidden, "AccessDenied", "X-Amz-Date is %.64q; expected the format YYYYMMDDTHHMMSSZ", c.timestamp)
	}
	c.accessKeyID, c.scope, _ = strings.Cut(c.credential, "/")
	date, remainder, _ := strings.Cut(c.scope, "/")
	_, service, _ := strings.Cut(remainder, "/")
	if len(c.credential) > maxCredentialBytes || date != c.timestamp[:dateLength] || service != "s3/aws4_request" {
		return Errorf(http.StatusBadRequest, errorCode, "Credential is %.256q; expected ACCESS_KEY/%s/REGION/s3/aws4_request", c.credential, c.timestamp[:dateLength])
	}
	return nil
}

func (c *claim) checkTime(now time.Time) error {
	age := now.Sub(c.signedAt)
	switch {
	case age < -maxClockSkew, !c.presigned && age > maxClockSkew:
		return Errorf(http.StatusForbidden, "RequestTimeTooSkewed", "request time %s differs from server time %s by more than %s",
			c.timestamp, now.UTC().Format(timestampLayout), maxClockSkew).
			WithDetail("RequestTime", c.timestamp).WithDetail("ServerTime", now.UTC().Format(time.RFC3339)).
			WithDetail("MaxAllowedSkewMilliseconds", maxClockSkew.Milliseconds())
	case c.presigned && (age > c.lifetime || c.lifetime < 0):
		return newExpiredError(c.signedAt.Add(c.lifetime), now)
	}
	return nil
}

func newExpiredError(expiry, now time.Time) error {
	return Errorf(http.StatusForbidden, "AccessDenied", "Request has expired at %s; server time is %s",
		expiry.UTC().Format(timestampLayout), now.UTC().Format(timestampLayout)).
		WithDetail("Expires", expiry.UTC().Format(time.RFC3339)).WithDetail("ServerTime", now.UTC().Format(time.RFC3339))
}

// checkSignedHeaders rejects an unsigned x-amz-* header. Otherwise the holder of a presigned
// PUT could add x-amz-copy-source and read any of the signer's objects.
func (c *claim) checkSignedHeaders(header http.Header) error {
	for name := range header {
		// The payload hash is part of the canonical request by itself.
		if strings.HasPrefix(name, "X-Amz-") && name != "X-Amz-Content-Sha256" && !c.isHeaderSigned(name) {
			return Errorf(http.StatusForbidden, "AccessDenied", "header %s is present but not in SignedHeaders", strings.ToLower(name))
		}
	}
	return nil
}

func (c *claim) isHeaderSigned(name string) bool {
	for signed := range strings.SplitSeq(c.signedHeaders, ";") {
		if len(signed) == len(name) && strings.EqualFold(signed, name) {
			return true
		}
	}
	return false
}
