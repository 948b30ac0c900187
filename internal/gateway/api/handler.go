// Package api serves the JSON API under /_mobula/v1/.
package api

import (
	"log/slog"
	"net/http"

	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/object"
)

// NewHandler returns the handler of every path under /_mobula/.
func NewHandler(authenticator *auth.Authenticator, objects *object.Service, jobs *job.Service, logger *slog.Logger) http.Handler {
	return http.NotFoundHandler()
}
