package api

import "github.com/mobula-store/mobula/api"

func (h *handler) getFailureLog(c *call) (*api.FailureLog, error) {
	return h.jobs.GetFailureLog(c.Context(), c.user, c.PathValue("id"), c.PathValue("log_id"))
}
