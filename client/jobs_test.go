package client_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

func collectResults(t *testing.T, c *client.Client, id string) (results []*api.TaskResult, err error) {
	err = c.ScanJobResults(t.Context(), id, false, func(result *api.TaskResult) error {
		results = append(results, result)
		return nil
	})
	return results, err
}

// truncateBody ends the reply cleanly but early, as a proxy might: after byteCount bytes and without trailers.
func truncateBody(response *http.Response, byteCount int) {
	body := takeBody(response)
	if len(body) > byteCount {
		body, response.Trailer, response.ContentLength = body[:byteCount], nil, -1
		response.Header.Del("Content-Length")
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
}

func TestJobStreamsSurviveTruncation(t *testing.T) {
	t.Parallel()
	direct, bucket := newBucket(t)
	var expectedOutput []byte
	for index := range 20 {
		data := generateBytes(byte(index), 300)
		expectedOutput = append(expectedOutput, data...)
		_, err := direct.PutObject(t.Context(), bucket, fmt.Sprintf("%02d", index), data, client.PutOptions{})
		require.NoError(t, err)
	}
	// The reply to the first submission is lost.
	submitter := newClient(t, client.Config{}, startProxy(t, func(*http.Response) { panic(http.ErrAbortHandler) }), testCluster.WestURL)
	command := "cat # " + bucket
	id, err := submitter.SubmitJob(t.Context(), &api.JobSpec{Inputs: []string{client.FormatURL(bucket, "")}, Phases: []api.Phase{{Type: api.Map, Command: command}}})
	require.NoError(t, err)
	status, err := direct.WaitJob(t.Context(), id, client.WaitOptions{})
	require.NoError(t, err)
	require.Equal(t, api.JobSucceeded, status.State)
	jobs, err := direct.ListJobs(t.Context())
	require.NoError(t, err)
	assert.Len(t, slices.DeleteFunc(jobs, func(job *api.JobStatus) bool { return job.Phases[0].Command != command }), 1)
	expectedResults, err := collectResults(t, direct, id)
	require.NoError(t, err)
	require.Len(t, expectedResults, 20)

	for name, shorten := range map[string]func(*http.Response, int){"cut": cutBody, "truncated": truncateBody} {
		c := newClient(t, client.Config{}, startProxy(t, func(response *http.Response) { shorten(response, 1500) }))
		results, err := collectResults(t, c, id)
		require.NoError(t, err, name)
		assert.Equal(t, expectedResults, results, name)
		var output bytes.Buffer
		require.NoError(t, c.WriteJobOutputs(t.Context(), id, &output), name)
		assert.Equal(t, expectedOutput, output.Bytes(), name)

		c = newClient(t, client.Config{DisableRetries: true}, startProxy(t, func(response *http.Response) { shorten(response, 0) }))
		_, err = collectResults(t, c, id)
		assert.True(t, client.IsTransient(err), "%s: %v", name, err)
		assert.True(t, client.IsTransient(c.WriteJobOutputs(t.Context(), id, io.Discard)), name)
	}
	assert.ErrorIs(t, newClient(t, client.Config{}, startProxy(t, flipBit)).WriteJobOutputs(t.Context(), id, io.Discard), client.ErrChecksum)
	// The damaged reply breaks, in its middle or before its trailer.
	for _, byteCount := range []int{1500, len(expectedOutput)} {
		c := newClient(t, client.Config{}, startProxy(t, func(response *http.Response) {
			if response.Request.URL.Query().Get("offset") == "0" {
				flipBit(response)
				response.Body, response.Trailer = io.NopCloser(io.LimitReader(response.Body, int64(byteCount))), nil
			}
		}))
		assert.ErrorIs(t, c.WriteJobOutputs(t.Context(), id, io.Discard), client.ErrChecksum, byteCount)
		assert.ErrorIs(t, c.FollowJobOutputs(t.Context(), id, "", io.Discard), client.ErrChecksum, byteCount)
	}

	outputBucket, outputKey, err := client.ParseURL(expectedResults[10].Output)
	require.NoError(t, err)
	require.NoError(t, direct.DeleteObject(t.Context(), outputBucket, outputKey))
	assert.Equal(t, api.CodeConflict, client.GetErrorCode(direct.WriteJobOutputs(t.Context(), id, io.Discard)))
}

func TestResultsOfRunningJobAreNotResumedAtShiftedIndex(t *testing.T) {
	t.Parallel()
	// The Python client's tests read these pairs too.
	text, err := os.ReadFile("testdata/shifted_results.json")
	require.NoError(t, err)
	var pairs map[string][2]*api.TaskResult
	require.NoError(t, json.Unmarshal(text, &pairs))
	for name, pair := range pairs {
		replies := [][]api.ResultLine{{{Result: pair[1]}}, {{Result: pair[0]}, {Result: pair[1]}, {End: true}}}
		var requestCount atomic.Int64
		c := newClient(t, client.Config{}, startServer(t, func(response http.ResponseWriter, _ *http.Request) {
			for _, line := range replies[requestCount.Add(1)-1] {
				assert.NoError(t, json.NewEncoder(response).Encode(line))
			}
		}))
		results, err := collectResults(t, c, "job")
		assert.ErrorIs(t, err, client.ErrChanged, name)
		assert.Len(t, results, 1, name)
	}
}

func TestSpecIsNotAlteredByEncoding(t *testing.T) {
	t.Parallel()
	c := newClient(t, client.Config{}, testCluster.EastURL)
	_, err := c.SubmitJob(t.Context(), &api.JobSpec{Phases: []api.Phase{{Type: api.Map, Command: "grep \xe9"}}})
	assert.ErrorContains(t, err, "not valid UTF-8")
}
