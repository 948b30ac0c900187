package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/checksum"
)

// callbackError is an error of the caller's code. It is never retried, even if it is transient.
type callbackError struct{ err error }

func (e callbackError) Error() string { return e.err.Error() }

// streamJob sends requests until consume has read a reply to its end marker. buildQuery
// selects the position after the progress that consume has made and reported so far.
func (c *Client) streamJob(ctx context.Context, id, suffix string, buildQuery func() url.Values, consume func(*http.Response) (progressed bool, err error)) error {
	path, err := formatJobPath(id, suffix)
	if err != nil {
		return err
	}
	retries := retrier{client: c}
	for {
		response, err := retries.send(ctx, &request{method: http.MethodGet, path: api.PathPrefix + path, query: buildQuery(), holdTime: longHoldTime})
		if err == nil {
			var progressed bool
			if progressed, err = consume(response); progressed {
				retries.recordProgress()
			}
			response.Body.Close()
		}
		if callback, ok := errors.AsType[callbackError](err); ok || err == nil {
			return callback.err
		}
		if err = retries.prepareRetry(ctx, retries.explainEOF(err)); err != nil {
			return err
		}
	}
}

// ScanJobResults visits each result once: the inputs' in input order, and then the reduce tasks'.
// If the connection breaks after a running job has added earlier results, it fails with ErrChanged.
func (c *Client) ScanJobResults(ctx context.Context, id string, failedOnly bool, visit func(*api.TaskResult) error) error {
	// A resumed stream repeats the last visited result. Results are only ever added,
	// so if that one has kept its index, the results before it are the visited ones.
	var visitedCount int64
	var lastTask taskName
	buildQuery := func() url.Values {
		return url.Values{"failed": {strconv.FormatBool(failedOnly)}, "skip": {strconv.FormatInt(max(0, visitedCount-1), 10)}, "allow_shift": {"true"}}
	}
	return c.streamJob(ctx, id, "/results", buildQuery, func(response *http.Response) (progressed bool, err error) {
		expectRepeat, hasEnded := visitedCount > 0, false
		for line, err := range decodeLines[api.ResultLine](response.Body) {
			switch {
			case hasEnded: // The body has been read to its end, so the connection can be reused.
				return progressed, nil
			case err != nil:
				return progressed, err
			case line.Error != nil:
				return progressed, convertError(line.Error)
			case expectRepeat:
				if line.Result == nil || getTaskName(line.Result) != lastTask {
					return false, fmt.Errorf("resume results of job %s at index %d: %w", id, visitedCount, ErrChanged)
				}
				expectRepeat = false
			case line.Result != nil:
				lastTask, visitedCount, progressed = getTaskName(line.Result), visitedCount+1, true
				if err := visit(line.Result); err != nil {
					return true, callbackError{err}
				}
			case line.End:
				hasEnded = true
			}
		}
		return progressed, io.ErrUnexpectedEOF
	})
}

// taskName identifies a result within its job. The tasks of --each share their input, and identical rows everything but their number.
type taskName struct {
	task, input    string
	phase, reducer int
}

func getTaskName(result *api.TaskResult) taskName {
	if result.Phase != nil && result.Reducer != nil {
		return taskName{phase: *result.Phase, reducer: *result.Reducer}
	}
	return taskName{task: result.Task, input: result.Input}
}

// outputCursor has the count and the checksum of the bytes that the caller's writer has taken, and marks its errors.
type outputCursor struct {
	output    io.Writer
	offset    int64
	sum       uint64
	hasFailed bool
}

func (c *outputCursor) Write(data []byte) (int, error) {
	count, err := c.output.Write(data)
	if c.offset, c.sum = c.offset+int64(count), checksum.Update(c.sum, data[:count]); err != nil {
		c.hasFailed, err = true, callbackError{err}
	}
	return count, err
}

// WriteJobOutputs writes an ended job's final outputs to output in order. Several are joined as the job's Join says.
func (c *Client) WriteJobOutputs(ctx context.Context, id string, output io.Writer) error {
	return c.WriteJobOutputsWithJoin(ctx, id, "", output)
}

// WriteJobOutputsWithJoin is WriteJobOutputs with join in place of the job's mode, unless it is empty.
func (c *Client) WriteJobOutputsWithJoin(ctx context.Context, id string, join api.JoinMode, output io.Writer) error {
	return c.streamOutputs(ctx, id, join, false, &outputCursor{output: output})
}

// FollowJobOutputs is WriteJobOutputsWithJoin for a job that may be running. It writes each output of a job without a
// reduce phase once all earlier tasks have ended. It returns nil only after the job's end, whatever its state.
func (c *Client) FollowJobOutputs(ctx context.Context, id string, join api.JoinMode, output io.Writer) error {
	cursor := &outputCursor{output: output}
	err := c.streamOutputs(ctx, id, join, true, cursor)
	if cursor.hasFailed || !IsTransient(err) {
		return err
	}
	// A job outlasts an outage that is longer than the retries of one request.
	if _, err := c.WaitJob(ctx, id, WaitOptions{}); err != nil {
		return err
	}
	return c.streamOutputs(ctx, id, join, false, cursor)
}

func (c *Client) streamOutputs(ctx context.Context, id string, join api.JoinMode, follows bool, cursor *outputCursor) error {
	buildQuery := func() url.Values {
		query := url.Values{"offset": {strconv.FormatInt(cursor.offset, 10)}}
		if cursor.offset > 0 {
			query.Set("prefix_checksum", api.FormatChecksum(cursor.sum))
		}
		if follows {
			query.Set("follow", "true")
		}
		if join != "" {
			query.Set("join", string(join))
		}
		return query
	}
	err := c.streamJob(ctx, id, "/outputs", buildQuery, func(response *http.Response) (progressed bool, err error) {
		sum, byteCount, err := copyWithChecksum(cursor, response.Body)
		expected, failure := response.Trailer.Get(api.ChecksumTrailer), response.Trailer.Get(api.ErrorTrailer)
		switch {
		case err != nil:
		case failure != "":
			wire := api.Error{Message: failure}
			_ = json.Unmarshal([]byte(failure), &wire)
			err = convertError(&wire)
		case expected == "":
			err = io.ErrUnexpectedEOF
		case expected != api.FormatChecksum(sum):
			err = fmt.Errorf("%w: received %s, expected %s", ErrChecksum, api.FormatChecksum(sum), expected)
		}
		return byteCount > 0, err
	})
	if GetErrorCode(err) == api.CodeBadDigest {
		return fmt.Errorf("%w in the first %d received bytes: %w", ErrChecksum, cursor.offset, err)
	}
	return err
}
