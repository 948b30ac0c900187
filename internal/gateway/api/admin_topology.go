package api

import (
	"context"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/maintenance/topology"
)

// changeTimeout bounds a change to a node or a site, including the count of a node's copies.
const changeTimeout = 100 * time.Second

func (h *handler) getClusterStatus(c *call) (*api.ClusterStatus, error) {
	return h.recovery.GetClusterStatus(c.Context()), nil
}

func (h *handler) withChange(change func(*topology.Administrator, context.Context, string, *api.ChangeRequest) (*api.ChangePlan, error)) operation {
	return withBody(maxBodyBytes, func(c *call, request *api.ChangeRequest) (*api.ChangePlan, error) {
		ctx, cancel := c.beginChange()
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

func (h *handler) checkStop(c *call, selection *api.NodeSelection) (*api.StopCheck, error) {
	return h.administrator.CheckStop(c.Context(), selection)
}

func (h *handler) setMaintenance(c *call, request *api.MaintenanceRequest) (*api.StopCheck, error) {
	return h.administrator.SetMaintenance(c.Context(), request)
}

func (h *handler) getUpgradeStatus(c *call) (*api.UpgradeStatus, error) {
	return h.administrator.GetUpgradeStatus(c.Context())
}

func (h *handler) finalizeUpgrade(c *call, request *api.FinalizeRequest) (*api.UpgradeStatus, error) {
	return h.administrator.FinalizeUpgrade(c.Context(), request)
}
