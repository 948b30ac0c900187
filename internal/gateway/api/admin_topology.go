package api

import (
	"context"
	"slices"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
)

// changeTimeout bounds a change to a node or a site, including the count of a node's copies.
const changeTimeout = 100 * time.Second

// chooseAuthenticator accepts the first administrator's key for a recovery of a cluster that has lost all keys. The restore would install it anyway.
func (h *handler) chooseAuthenticator(c *call) *auth.Authenticator {
	member := h.objects.Member
	if credentials := member.GetInitialAdministrator(); credentials != nil && member.GetMap().GetVersion() == 0 &&
		slices.Contains(recoveryPatterns, c.Pattern) && topology.NewAdministrator(h.objects).IsControlGroupEmpty(c.Context()) {
		return auth.NewInitialAuthenticator(credentials)
	}
	return h.authenticator
}

func (h *handler) getClusterStatus(c *call) (*api.ClusterStatus, error) {
	return topology.NewAdministrator(h.objects).GetStatus(c.Context()), nil
}

func (h *handler) withChange(change func(*topology.Administrator, context.Context, string, *api.ChangeRequest) (*api.ChangePlan, error)) operation {
	return withBody(maxBodyBytes, func(c *call, request *api.ChangeRequest) (*api.ChangePlan, error) {
		ctx, cancel := context.WithTimeout(c.Context(), changeTimeout)
		defer cancel()
		plan, err := change(topology.NewAdministrator(h.objects), ctx, c.PathValue("name"), request)
		if request.Apply {
			h.logger.Info("topology change requested", "user", c.user.Name, "path", c.URL.Path, "force", request.Force, "error", err)
		}
		return plan, err
	})
}

func (h *handler) setBucketSettings(c *call, settings *api.BucketSettings) (*api.BucketSettings, error) {
	return settings, topology.NewAdministrator(h.objects).SetBucket(c.Context(), c.PathValue("name"), settings)
}
