// Package auth verifies AWS Signature Version 4.
package auth

import (
	"net/http"

	"github.com/mobula-store/mobula/internal/cluster/clusterpb"
	"github.com/mobula-store/mobula/internal/object"
)

// Error is a rejected request, with its S3 error code and HTTP status.
type Error struct {
	Status  int
	Code    string
	Message string
}

func (e *Error) Error() string { return e.Message }

// Authenticator verifies requests against the access keys in the cluster map.
type Authenticator struct{}

func NewAuthenticator(objects *object.Service) *Authenticator { panic("unimplemented") }

// Authenticate verifies the signature (service "s3", any region) and replaces request.Body with a reader that
// removes aws-chunked framing and returns an *Error instead of io.EOF if the payload does not match its signature.
// The error is an *Error or a transient one.
func (a *Authenticator) Authenticate(request *http.Request) (*clusterpb.User, error) {
	panic("unimplemented")
}
