package api

import (
	"encoding/json"
	"net/http"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/maintenance"
)

// fsckProgressInterval keeps a client from taking a long check for a stalled gateway.
const fsckProgressInterval = time.Second

func (h *handler) collectGarbage(c *call) (*api.CollectionReport, error) {
	deleteKept, err := c.parseBoolean("delete_kept")
	if err != nil {
		return nil, err
	}
	acceptDataLoss, err := c.parseBoolean("accept_data_loss")
	if err != nil {
		return nil, err
	}
	return h.recovery.CollectGarbage(c.Context(), deleteKept, acceptDataLoss)
}

func (h *handler) streamFsck(c *call) error {
	verify, err := c.parseBoolean("verify")
	if err != nil {
		return err
	}
	if _, err := h.objects.RefreshMap(c.Context()); err != nil {
		return err
	}
	problems, result := make(chan *api.FsckProblem), make(chan error)
	checker := &maintenance.Checker{Objects: h.objects, Verify: verify, Report: func(problem *api.FsckProblem) error {
		problems <- problem
		return nil
	}}
	go func() { result <- checker.CheckRecords(c.Context()) }()
	c.response.Header().Set("Content-Type", "application/x-ndjson")
	encoder, ticker := json.NewEncoder(c.response), time.NewTicker(fsckProgressInterval)
	defer ticker.Stop()
	// A failed write means that the client is gone, which ends the check through its context.
	for {
		select {
		case problem := <-problems:
			_ = encoder.Encode(api.FsckLine{Problem: problem})
		case <-ticker.C:
			_ = encoder.Encode(api.FsckLine{Progress: new(checker.GetSummary())})
			_ = http.NewResponseController(c.response).Flush()
		case err := <-result:
			last := api.FsckLine{Summary: new(checker.GetSummary())}
			if err != nil {
				last = api.FsckLine{Error: h.reportError(c, err)}
			}
			_ = encoder.Encode(last)
			return nil
		}
	}
}
