package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/wait"
)

// backgroundCommand is a 100 ms task.
const backgroundCommand = "sleep 0.1"

// JobLatencyOptions configure the small-job workload.
type JobLatencyOptions struct {
	InputCount, RunCount int
	// BackgroundInputCount, if set, is the size of another user's job that fills every slot with 100 ms tasks.
	BackgroundInputCount int
}

// RunJobLatency times small jobs, one after another, from each site in turn.
func (t *Target) RunJobLatency(ctx context.Context, options JobLatencyOptions) (*Report, error) {
	inputs, err := t.storeInputs(ctx, Dataset{Count: options.InputCount, MinSize: baseSize, MaxSize: 64 << 10, Encoding: TextAndGzip}, false)
	if err != nil {
		return nil, err
	}
	stopBackgroundJob := func() error { return nil }
	if options.BackgroundInputCount > 0 {
		if stopBackgroundJob, err = t.startBackgroundJob(ctx, options.BackgroundInputCount); err != nil {
			return nil, err
		}
	}
	report := t.newReport("job-latency")
	spec := t.newJobSpec(MapCommand, client.FormatURL(t.bucket, inputPrefix))
	err = forEachIndex(ctx, options.RunCount, 1, func(ctx context.Context, run int) error {
		start := time.Now()
		status, err := runJob(ctx, t.getClient(run), spec)
		if err != nil {
			return err
		}
		report.recordRequest(start, nil, "job", "job "+t.getSite(run))
		return t.verifyOutputs(ctx, status, inputs.formatExpectedOutput(inputs.Count, false, 0))
	})
	if err := errors.Join(err, stopBackgroundJob()); err != nil {
		return nil, err
	}
	return report.computeSummaries()
}

// connectNewUser creates a user with a bucket of its own. Each index gives another one.
func (t *Target) connectNewUser(ctx context.Context, index int) (*Target, error) {
	config := t.config
	config.Seed, config.Progress = config.Seed+uint64(index+1)<<32, io.Discard
	credentials, err := t.getClient(0).CreateUser(ctx, api.User{Name: fmt.Sprintf("bench-%x", config.Seed)})
	if err != nil {
		return nil, err
	}
	config.AccessKey, config.SecretKey = credentials.AccessKey, credentials.SecretKey
	return Connect(ctx, config)
}

// startBackgroundJob returns once a new user's job is running. stop fails if that job did not last.
func (t *Target) startBackgroundJob(ctx context.Context, inputCount int) (stop func() error, err error) {
	other, err := t.connectNewUser(ctx, 0)
	if err != nil {
		return nil, err
	}
	if _, err := other.storeInputs(ctx, Dataset{Count: inputCount, MinSize: 256, MaxSize: 256}, false); err != nil {
		return nil, err
	}
	submitter := other.getClient(0)
	id, err := submitter.SubmitJob(ctx, other.newJobSpec(backgroundCommand, client.FormatURL(other.bucket, inputPrefix)))
	if err != nil {
		return nil, err
	}
	wait.Pause(ctx, writeWarmup)
	return func() error {
		defer other.Close()
		status, err := submitter.GetJobStatus(ctx, id)
		if err == nil && status.State != api.JobRunning {
			return fmt.Errorf("the background job over %d inputs ended before the last timed job; give it more inputs", inputCount)
		}
		return errors.Join(err, submitter.CancelJob(ctx, id))
	}, nil
}
