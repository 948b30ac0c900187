package api

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/gateway/auth"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
)

// changeTimeout bounds a change to a node or a site, including the count of a node's copies.
const changeTimeout = 100 * time.Second

// chooseAuthenticator accepts the first administrator's key for a recovery of a cluster that has lost its current keys,
// unless this gateway has read them since its start. The holder of that file can create the cluster again anyway.
func (h *handler) chooseAuthenticator(c *call) *auth.Authenticator {
	member := h.objects.Member
	if credentials := member.GetInitialAdministrator(); credentials != nil && member.GetMapAge() == math.MaxInt64 &&
		slices.Contains(recoveryPatterns, c.Pattern) && h.administrator.IsControlGroupLost(c.Context()) {
		return auth.NewInitialAuthenticator(credentials, h.authenticator)
	}
	return h.authenticator
}

func (h *handler) getClusterStatus(c *call) (*api.ClusterStatus, error) {
	return h.recovery.GetClusterStatus(c.Context()), nil
}

func (h *handler) withChange(change func(*topology.Administrator, context.Context, string, *api.ChangeRequest) (*api.ChangePlan, error)) operation {
	return withBody(maxBodyBytes, func(c *call, request *api.ChangeRequest) (*api.ChangePlan, error) {
		ctx, cancel := context.WithTimeout(c.Context(), changeTimeout)
		defer cancel()
		plan, err := change(h.administrator, ctx, c.PathValue("name"), request)
		if request.Apply {
			h.logger.Info("topology change requested", "user", c.user.Name, "path", c.URL.Path, "force", request.Force, "error", err)
		}
		return plan, err
	})
}

func (h *handler) setBucketSettings(c *call, settings *api.BucketSettings) (*api.BucketSettings, error) {
	return settings, h.administrator.SetBucket(c.Context(), c.PathValue("name"), settings)
}
