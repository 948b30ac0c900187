package api

import (
	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/gateway/monitor"
)

func (h *handler) getTraffic(c *call) (*api.Traffic, error) {
	return monitor.FetchTraffic(c.Context(), h.objects.Member), nil
}

func (h *handler) getCounters(c *call) (*api.Counters, error) {
	return monitor.FetchCounters(c.Context(), h.objects.Member), nil
}
