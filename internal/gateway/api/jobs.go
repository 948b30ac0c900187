package api

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/internal/checksum"
	"github.com/mobula-store/mobula/internal/gateway/admission"
	"github.com/mobula-store/mobula/internal/invocation"
	"github.com/mobula-store/mobula/internal/job"
	"github.com/mobula-store/mobula/internal/job/service"
	"github.com/mobula-store/mobula/internal/rpc"
)

const streamBufferBytes = 64 << 10

// reserveExpansion adds the memory for the keys that spec expands to, to that of its text.
func (c *call) reserveExpansion(spec *api.JobSpec) error {
	size := c.ticket.GetReservedBytes() + service.EstimateExpansionMemory(spec)
	if size > admission.MaxReservationBytes {
		return rpc.Errorf(rpc.Invalid, "the job's named inputs, their sidecars and the alternatives of its braces need %d MiB of memory, and the limit is %d MiB; "+
			"select the inputs by prefix or glob, or split the job", size>>20, admission.MaxReservationBytes>>20)
	}
	return c.ticket.ReserveMemory(c.Context(), admission.Documents, size)
}

// beginSubmission returns the context of a call that starts a job. It fails if the client has given the call up.
func (c *call) beginSubmission() (context.Context, error) {
	attempt := new(invocation.Attempt)
	attempt.Begin(c.Request, time.Now(), c.user.Name, c.URL.Path)
	return service.WithAttempt(service.WithAccessKey(c.auditUserBucket(), c.accessKeyID), attempt), attempt.Prolong()
}

func (h *handler) submitJob(c *call, request *api.SubmitRequest) (*api.JobReference, error) {
	ctx, err := c.beginSubmission()
	if err != nil {
		return nil, err
	}
	if err := c.reserveExpansion(&request.Spec); err != nil {
		return nil, err
	}
	id, err := h.jobs.SubmitJob(ctx, c.user, request)
	c.auditBody(api.JobReference{ID: id})
	return &api.JobReference{ID: id}, err
}

func (h *handler) dryRunJob(c *call, spec *api.JobSpec) (*api.DryRun, error) {
	if err := c.reserveExpansion(spec); err != nil {
		return nil, err
	}
	plan, err := h.jobs.DryRunJob(c.withMemoryReserver(admission.Documents), c.user, spec)
	if err == nil && plan.Missing == nil {
		plan.Missing = []string{}
	}
	return plan, err
}

func (h *handler) retryJob(c *call, request *api.RetryRequest) (*api.JobReference, error) {
	ctx, err := c.beginSubmission()
	if err != nil {
		return nil, err
	}
	id, err := h.jobs.RetryJob(ctx, c.user, c.PathValue("id"), request)
	return &api.JobReference{ID: id}, err
}

// withJobCheck follows a restore with a check of the succeeded jobs, in the background.
func (h *handler) withJobCheck(restore operation) operation {
	const timeout = 10 * time.Minute
	serve := restore.serve
	restore.serve = func(c *call) error {
		err := serve(c)
		if err == nil {
			go func() {
				ctx, cancel := context.WithTimeout(context.Background(), timeout)
				defer cancel()
				h.jobs.FailJobsWithLostResults(ctx)
			}()
		}
		return err
	}
	return restore
}

func (h *handler) getJobStatus(c *call) (*api.JobStatus, error) {
	wait, err := c.parseInteger("wait_ms", api.MaxWaitMilliseconds)
	if err != nil {
		return nil, err
	}
	return h.jobs.GetStatus(c.Context(), c.user, c.PathValue("id"), int(wait))
}

func (h *handler) getJobLogs(c *call) (*api.JobLogs, error) {
	includesSilent, err := c.parseBoolean("include_silent")
	if err != nil {
		return nil, err
	}
	return h.jobs.GetLogs(c.Context(), c.user, c.PathValue("id"), c.URL.Query().Get("input"), includesSilent)
}

func (h *handler) listJobs(c *call) (*api.JobList, error) {
	limit, err := c.parseInteger("limit", api.MaxJobPageSize)
	if err != nil {
		return nil, err
	}
	isNewestFirst, err := c.parseBoolean("newest_first")
	if err != nil {
		return nil, err
	}
	parameters := c.URL.Query()
	return h.jobs.ListJobs(c.withMemoryReserver(admission.Documents), c.user, api.JobQuery{
		State: api.JobState(parameters.Get("state")), Name: parameters.Get("name"), NewestFirst: isNewestFirst,
		Limit: int(limit), Cursor: parameters.Get("cursor"),
	})
}

func (h *handler) cancelJob(c *call) error {
	return h.jobs.CancelJob(c.Context(), c.user, c.PathValue("id"))
}

func (h *handler) removeJob(c *call) error {
	return h.jobs.RemoveJob(c.Context(), c.user, c.PathValue("id"))
}

func (h *handler) streamResults(c *call) error {
	skipCount, err := c.parseOffset("skip")
	if err != nil {
		return err
	}
	failedOnly, err := c.parseBoolean("failed")
	if err != nil {
		return err
	}
	allowsShift, err := c.parseBoolean("allow_shift")
	if err == nil && !allowsShift {
		err = h.jobs.CheckResultOrder(c.Context(), c.user, c.PathValue("id"), skipCount > 0)
	}
	if err != nil {
		return err
	}
	c.response.Header().Set("Content-Type", "application/x-ndjson")
	output := bufio.NewWriterSize(c.response, streamBufferBytes)
	encoder := json.NewEncoder(output)
	var visitedCount int64
	err = h.jobs.ScanResults(c.withMemoryReserver(admission.Downloads), c.user, c.PathValue("id"), failedOnly, func(result *api.TaskResult) error {
		if visitedCount++; visitedCount <= skipCount {
			return nil
		}
		return encoder.Encode(api.ResultLine{Result: result})
	})
	last := api.ResultLine{End: true}
	if err != nil {
		if visitedCount <= skipCount {
			return err
		}
		last = api.ResultLine{Error: h.reportError(c, err)}
	}
	_ = encoder.Encode(last) // An error means that the client is gone.
	_ = output.Flush()
	return nil
}

// outputStream begins the reply at the first byte, so that an earlier error keeps its HTTP status.
type outputStream struct {
	response http.ResponseWriter
	begun    bool
	sum      uint64
}

func (s *outputStream) Write(data []byte) (int, error) {
	if !s.begun {
		s.begun = true
		s.response.Header().Set("Content-Type", "application/octet-stream")
		s.response.Header().Set("Trailer", api.ChecksumTrailer+", "+api.ErrorTrailer)
	}
	s.sum = checksum.Update(s.sum, data)
	return s.response.Write(data)
}

// Flush sends what has been written, before a wait for a running job.
func (s *outputStream) Flush() error {
	if !s.begun {
		return nil
	}
	return http.NewResponseController(s.response).Flush()
}

// withMemoryReserver returns the context of a call whose memory depends on the job that it reads.
func (c *call) withMemoryReserver(purpose admission.Purpose) context.Context {
	return job.WithMemoryReserver(c.Context(), func(size int64, isOptional bool) error {
		if isOptional {
			return c.ticket.ReserveSpareMemory(purpose, size)
		}
		return c.ticket.ReserveMemory(c.Context(), purpose, size)
	})
}

func (h *handler) streamOutputs(c *call) error {
	offset, err := c.parseOffset("offset")
	if err != nil {
		return err
	}
	writeOutputs := h.jobs.WriteOutputs
	if follows, err := c.parseBoolean("follow"); err != nil {
		return err
	} else if follows {
		writeOutputs = h.jobs.FollowOutputs
	}
	stream := &outputStream{response: c.response}
	err = stream.writeFromOffset(offset, c.URL.Query().Get("prefix_checksum"), func(offset int64, output io.Writer) error {
		return writeOutputs(c.withMemoryReserver(admission.Downloads), c.user, c.PathValue("id"), api.JoinMode(c.URL.Query().Get("join")), offset, output)
	})
	if err != nil && !stream.begun {
		return err
	}
	_, _ = stream.Write(nil) // Begins an empty reply.
	if err != nil {
		reply := h.reportError(c, err)
		// Clients bound the size of trailers; net/http's default is 4 KiB.
		reply.Message = reply.Message[:min(len(reply.Message), 512)]
		encoded, _ := json.Marshal(reply)
		c.response.Header().Set(api.ErrorTrailer, string(encoded))
	} else {
		c.response.Header().Set(api.ChecksumTrailer, api.FormatChecksum(stream.sum))
	}
	return nil
}
