// Package auth verifies AWS Signature Version 4, in the Authorization header or in a presigned URL,
// and Version 2 in a presigned URL.
//
// Verification has two steps. The signature over the method, path, query and headers is checked
// before the handler runs. The body is checked while it is read (see Payload), so a handler must
// read it to io.EOF before it changes any state.
package auth

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
)

// Error is a rejected request, with its S3 error code and HTTP status.
type Error struct {
	Status  int
	Code    string
	Message string
	// Details are the further elements of S3's error document, as pairs of a name and a value.
	Details [][2]string
}

// WithDetail adds an element to the error's document.
func (e *Error) WithDetail(name string, value any) *Error {
	e.Details = append(e.Details, [2]string{name, fmt.Sprint(value)})
	return e
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an Error with a formatted message.
func Errorf(status int, code, format string, arguments ...any) *Error {
	return &Error{Status: status, Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Signer describes a verified signature.
type Signer struct {
	AccessKeyID string
	// SignedAt is the time of verification for a presigned URL, whose own time says nothing about the request.
	SignedAt time.Time
}

// Authenticator verifies requests against the access keys in the cluster map. It is safe for concurrent use.
type Authenticator struct {
	// findAccount returns a nil user if the access key definitely does not exist.
	findAccount func(ctx context.Context, accessKeyID string) (user *clusterpb.User, secret string, err error)
	getTime     func() time.Time
	signingKeys signingKeyCache
	// WaitForClock, unless nil, precedes each verification. Its error is transient.
	WaitForClock func(context.Context) error
}

func (a *Authenticator) requireAccount(ctx context.Context, accessKeyID string) (*clusterpb.User, string, error) {
	user, secret, err := a.findAccount(ctx, accessKeyID)
	if err == nil && user == nil {
		err = Errorf(http.StatusForbidden, "InvalidAccessKeyId", "access key %.256q does not exist", accessKeyID).
			WithDetail("AWSAccessKeyId", fmt.Sprintf("%.256s", accessKeyID))
	}
	return user, secret, err
}

// Authenticate verifies the signature (service "s3", any region) and replaces request.Body with a reader that
// removes aws-chunked framing and returns an *Error instead of io.EOF if the payload does not match its signature.
// The error is an *Error or a transient one.
func (a *Authenticator) Authenticate(request *http.Request) (*clusterpb.User, error) {
	query, err := ParseQuery(nil, request.URL.RawQuery)
	if err != nil {
		return nil, err
	}
	payload := new(Payload)
	user, err := a.Verify(request, query, payload)
	if err != nil {
		return nil, err
	}
	request.Body = payload
	return user, nil
}

// Verify is Authenticate for a caller that has parsed the query. It initializes payload and does not modify request.
func (a *Authenticator) Verify(request *http.Request, query Query, payload *Payload) (*clusterpb.User, error) {
	if a.WaitForClock != nil {
		if err := a.WaitForClock(request.Context()); err != nil {
			return nil, err
		}
	}
	if query.IsVersion2() {
		return a.verifyVersion2(request, query, payload)
	}
	claim, err := parseClaim(request, query)
	if err != nil {
		return nil, err
	}
	if err := claim.checkTime(a.getTime()); err != nil {
		return nil, err
	}
	if err := claim.checkSignedHeaders(request.Header); err != nil {
		return nil, err
	}
	user, secret, err := a.requireAccount(request.Context(), claim.accessKeyID)
	if err != nil {
		return nil, err
	}
	key, cached := a.signingKeys.getKey(claim.credential, secret)
	if !cached {
		key = deriveSigningKey(secret, claim.scope)
	}
	if !claim.matchesRequest(request, query, key) {
		return nil, Errorf(http.StatusForbidden, "SignatureDoesNotMatch",
			"the signature does not match the request; check the secret key of %q, and that no proxy changes the path or the headers %s",
			claim.accessKeyID, claim.signedHeaders)
	}
	if !cached {
		// Only verified credentials enter the cache, so unauthenticated requests cannot evict entries.
		a.signingKeys.addKey(claim.credential, key)
	}
	if err := payload.initialize(request, &claim, key); err != nil {
		return nil, err
	}
	if payload.Signer = (Signer{claim.accessKeyID, claim.signedAt}); claim.presigned {
		payload.Signer.SignedAt = a.getTime()
	}
	return user, nil
}
