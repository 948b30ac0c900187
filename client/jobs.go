package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"mime/multipart"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/mobula-store/mobula/api"
)

const defaultPollInterval = 5 * time.Second

// formatJobPath returns a job's path below api.PathPrefix. No job has an ID that is not one path segment.
func formatJobPath(id, suffix string) (string, error) {
	if strings.Trim(id, ".") == "" || strings.Contains(id, "/") {
		return "", fmt.Errorf("invalid job ID %q", id)
	}
	return "jobs/" + id + suffix, nil
}

// callJob is callAPI for an r.path that is relative to the job's.
func callJob[Reply any](ctx context.Context, c *Client, id string, r request, body any) (_ *Reply, err error) {
	if r.path, err = formatJobPath(id, r.path); err != nil {
		return nil, err
	}
	return callAPI[Reply](ctx, c, r, body)
}

// checkEncoding rejects the text that JSON encoding would silently alter.
func checkEncoding(spec *api.JobSpec) error {
	others := []string{spec.Output, spec.OutputSuffix, spec.Init, spec.Publish, spec.Name, spec.Tasks}
	for _, phase := range spec.Phases {
		others = append(others, phase.Command, phase.GroupByKey)
	}
	for _, each := range spec.Each {
		others = append(others, each.Values...)
	}
	for _, asset := range spec.Assets {
		others = append(others, asset.URL)
	}
	for _, texts := range [][]string{spec.Inputs, spec.LiteralInputs, spec.Sidecars, spec.Environment, others} {
		if index := slices.IndexFunc(texts, func(text string) bool { return !utf8.ValidString(text) }); index >= 0 {
			return fmt.Errorf("%.1000q in the job spec is not valid UTF-8", texts[index])
		}
	}
	return nil
}

func getJobID(reply *api.JobReference, err error) (string, error) {
	if err != nil {
		return "", err
	}
	return reply.ID, nil
}

// SubmitJob pins the inputs, starts a job and returns its ID. Resent requests start one job.
func (c *Client) SubmitJob(ctx context.Context, spec *api.JobSpec) (id string, err error) {
	return c.SubmitJobWithToken(ctx, spec, rand.Text())
}

// SubmitJobWithToken is SubmitJob with the caller's idempotency token: all calls with one token start one job.
func (c *Client) SubmitJobWithToken(ctx context.Context, spec *api.JobSpec, token string) (id string, err error) {
	if err := checkEncoding(spec); err != nil {
		return "", err
	}
	r := request{method: http.MethodPost, path: "jobs", holdTime: longHoldTime}
	body := api.SubmitRequest{Token: token, Spec: *spec}
	if spec.Tasks == "" {
		return getJobID(callAPI[api.JobReference](ctx, c, r, body))
	}
	if err := r.setForm(body); err != nil {
		return "", err
	}
	return getJobID(callAPI[api.JobReference](ctx, c, r, nil))
}

// setForm sends the table as it is. Its escapes in JSON would cost both sides ten times as much.
func (r *request) setForm(body api.SubmitRequest) error {
	const usualOverheadBytes = 16 << 10
	table := body.Spec.Tasks
	body.Spec.Tasks = ""
	text, err := json.Marshal(body)
	data := bytes.NewBuffer(make([]byte, 0, len(table)+usualOverheadBytes))
	form := multipart.NewWriter(data)
	err = errors.Join(err,
		form.WriteField(api.RequestPartName, string(text)), form.WriteField(api.TasksPartName, table), form.Close())
	r.header, r.data = map[string]string{"Content-Type": form.FormDataContentType()}, data.Bytes()
	return err
}

// DryRunJob describes the inputs that SubmitJob would pin.
func (c *Client) DryRunJob(ctx context.Context, spec *api.JobSpec) (*api.DryRun, error) {
	if err := checkEncoding(spec); err != nil {
		return nil, err
	}
	return callAPI[api.DryRun](ctx, c, request{method: http.MethodPost, path: "dry-run", holdTime: longHoldTime}, spec)
}

// RetryJob starts a job that reuses the pinned inputs and intact outputs of an ended one. An empty token is replaced by a random one.
func (c *Client) RetryJob(ctx context.Context, id string, retry api.RetryRequest) (newID string, err error) {
	retry.Token = cmp.Or(retry.Token, rand.Text())
	r := request{method: http.MethodPost, path: "/retry", holdTime: longHoldTime}
	return getJobID(callJob[api.JobReference](ctx, c, id, r, retry))
}

// GetJobStatus returns a job's current status.
func (c *Client) GetJobStatus(ctx context.Context, id string) (*api.JobStatus, error) {
	return c.pollJob(ctx, id, 0)
}

func (c *Client) pollJob(ctx context.Context, id string, wait time.Duration) (*api.JobStatus, error) {
	query := url.Values{"wait_ms": {strconv.FormatInt(min(wait.Milliseconds(), api.MaxWaitMilliseconds), 10)}}
	return callJob[api.JobStatus](ctx, c, id, request{method: http.MethodGet, query: query, holdTime: wait}, nil)
}

// WaitOptions configure WaitJob. Every field is optional.
type WaitOptions struct {
	// OnStatus receives the status of the running job every Interval, by default 5 s.
	// The interval does not delay WaitJob's return.
	OnStatus func(*api.JobStatus)
	Interval time.Duration
	// OnError receives each transient error that WaitJob outlasts.
	OnError func(error)
}

// WaitJob returns the job's final status, in any state, as soon as it has ended. Once
// a gateway has replied to this client, it waits through outages until ctx ends.
func (c *Client) WaitJob(ctx context.Context, id string, options WaitOptions) (*api.JobStatus, error) {
	for {
		status, err := c.pollJob(ctx, id, cmp.Or(options.Interval, defaultPollInterval))
		switch {
		case err == nil && status.State.IsFinal():
			return status, nil
		case err == nil:
			if options.OnStatus != nil {
				options.OnStatus(status)
			}
		case IsTransient(err) && c.hasConnected():
			if options.OnError != nil {
				options.OnError(err)
			}
			if err := sleep(ctx, maxBackoff); err != nil {
				return nil, err
			}
		default:
			return nil, err
		}
	}
}

// CancelJob cancels a job. Its committed outputs remain.
func (c *Client) CancelJob(ctx context.Context, id string) error {
	_, err := callJob[struct{}](ctx, c, id, request{method: http.MethodPost, path: "/cancel", holdTime: longHoldTime}, nil)
	return err
}

// RemoveJob removes an ended job's record, results and pins.
func (c *Client) RemoveJob(ctx context.Context, id string) error {
	// A removal has no fence, so only this lookup tells the 404 after an applied attempt from that of an absent job.
	_, lookupErr := c.GetJobStatus(ctx, id)
	if IsTransient(lookupErr) {
		return lookupErr
	}
	_, err := callJob[struct{}](ctx, c, id, request{method: http.MethodDelete, holdTime: longHoldTime}, nil)
	if IsNotFound(lookupErr) {
		return err
	}
	return ignoreResent(err, api.CodeNotFound)
}

// GetJobLogs returns the recent stderr of the job's running tasks, or of those of inputURL if that is set.
func (c *Client) GetJobLogs(ctx context.Context, id, inputURL string) (*api.JobLogs, error) {
	return callJob[api.JobLogs](ctx, c, id, request{method: http.MethodGet, path: "/logs", query: url.Values{"input": {inputURL}}}, nil)
}

// GetFailureLog returns the log that the result of a failed task names.
func (c *Client) GetFailureLog(ctx context.Context, id, logID string) (*api.FailureLog, error) {
	return callJob[api.FailureLog](ctx, c, id, request{method: http.MethodGet, path: "/logs/" + logID}, nil)
}
