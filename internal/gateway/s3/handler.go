// Package s3 serves the S3 REST API.
package s3

import (
	"log/slog"
	"net/http"

	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/object"
)

// Handler is the S3 endpoint of one gateway.
type Handler struct{}

// NewHandler returns the S3 endpoint. It must receive request paths unmodified, so it cannot be mounted on an http.ServeMux.
func NewHandler(authenticator *auth.Authenticator, objects *object.Service, logger *slog.Logger) *Handler {
	return &Handler{}
}

func (h *Handler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	response.WriteHeader(http.StatusNotImplemented)
}
