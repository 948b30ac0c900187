package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"

	"github.com/mobula-store/mobula/api"
)

// CollectGarbage deletes all garbage and compacts the storage nodes, and returns when that is done. It requires an administrator.
func (c *Client) CollectGarbage(ctx context.Context) (*api.CollectionReport, error) {
	return callAPI[api.CollectionReport](ctx, c, request{method: http.MethodPost, path: "admin/gc", holdTime: longHoldTime}, nil)
}

// DeleteKeptCopies is CollectGarbage, and also deletes for good the copies that CollectionReport.KeptCount counts.
// It fails between the start of a pending salvage and FinishSalvage.
func (c *Client) DeleteKeptCopies(ctx context.Context) (*api.CollectionReport, error) {
	return callAPI[api.CollectionReport](ctx, c, request{method: http.MethodPost, path: "admin/gc", query: url.Values{"delete_kept": {"true"}}, holdTime: longHoldTime}, nil)
}

// AbandonSalvage is DeleteKeptCopies even if a pending salvage has begun. That stays pending if the call fails.
func (c *Client) AbandonSalvage(ctx context.Context) (*api.CollectionReport, error) {
	query := url.Values{"delete_kept": {"true"}, "accept_data_loss": {"true"}}
	return callAPI[api.CollectionReport](ctx, c, request{method: http.MethodPost, path: "admin/gc", query: query, holdTime: longHoldTime}, nil)
}

// CheckCopies checks every record against its copies, and with verify against all their bytes. It requires
// an administrator. A check that is interrupted starts again, unless it has already visited a problem.
func (c *Client) CheckCopies(ctx context.Context, verify bool, visit func(*api.FsckProblem) error) (*api.FsckSummary, error) {
	outgoing := &request{method: http.MethodGet, path: api.PathPrefix + "admin/fsck", query: url.Values{"verify": {strconv.FormatBool(verify)}}}
	retries := retrier{client: c}
	for hasVisited := false; ; {
		response, err := retries.send(ctx, outgoing)
		if err == nil {
			var summary *api.FsckSummary
			summary, err = readFsckLines(json.NewDecoder(response.Body), func(problem *api.FsckProblem) error {
				hasVisited = true
				return visit(problem)
			})
			response.Body.Close()
			if err = retries.explainEOF(err); err == nil || hasVisited {
				return summary, err
			}
		}
		if err = retries.prepareRetry(ctx, err); err != nil {
			return nil, err
		}
	}
}

func readFsckLines(decoder *json.Decoder, visit func(*api.FsckProblem) error) (*api.FsckSummary, error) {
	for {
		var line api.FsckLine
		switch err := decoder.Decode(&line); {
		case err != nil:
			return nil, err
		case line.Error != nil:
			return nil, convertError(line.Error)
		case line.Summary != nil:
			return line.Summary, nil
		case line.Problem != nil:
			if err := visit(line.Problem); err != nil {
				return nil, err
			}
		}
	}
}
