package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// MapCommand is the two-stage pipeline of the job workloads.
	MapCommand = "zcat -f | grep -c " + Motif
	// ReduceCommand sums the map's outputs.
	ReduceCommand = `awk '{n += $1} END {print n}'`
	// writeWarmup is how long the concurrent writes run before the first job is submitted.
	writeWarmup = 2 * time.Second
	// progressInterval is the resolution of a job's time by stage.
	progressInterval = 100 * time.Millisecond
)

// JobOptions configure a job workload.
type JobOptions struct {
	Dataset
	// Command must behave as Kind says.
	Command string
	Kind    TaskKind
	// Image is the job's. If Prefix is set, that directory is added to Image, and its bin is also first on the PATH of xargs.
	Image, Prefix string
	// OutputSize, unless zero, makes a further program pad each output to this many bytes.
	OutputSize int
	Reduce     bool
	// ReducerCount, if above 1, adds a shuffle to that many reducers before the last.
	ReducerCount int
	// RunCount is the number of timed jobs. With 0 the inputs are only stored.
	RunCount int
	// SkipUpload uses the inputs that an earlier run with the same seed stored.
	SkipUpload bool
	// WriteRate is the rate of the write mix that runs beside each job.
	WriteRate float64
	// XargsParallelism holds values of -P at which the same command is timed over local files.
	XargsParallelism []int
	// XargsInputCount, unless zero, limits the inputs for which xargs starts a process each.
	XargsInputCount int
}

// jobRun names the figures and the writes of one timed job.
type jobRun struct {
	report          *Report
	writeRate       float64
	prefix, putName string
}

// addPrefix names a further job of the same run.
func (r jobRun) addPrefix(prefix string) jobRun {
	r.prefix, r.putName = r.prefix+prefix, prefix+r.putName
	return r
}

// RunJob stores a data set and times jobs over it, from the call of submit to the return of wait.
func (t *Target) RunJob(ctx context.Context, options JobOptions) (*Report, error) {
	inputs, err := t.storeInputs(ctx, options.Dataset, options.SkipUpload)
	if err == nil && (options.RunCount > 0 || len(options.XargsParallelism) > 0) {
		err = t.completeMatchCounts(ctx, inputs)
	}
	if err != nil {
		return nil, err
	}
	spec, err := t.prepareJobSpec(ctx, options)
	if err != nil {
		return nil, err
	}
	report := t.newReport("job")
	for number := 1; number <= options.RunCount; number++ {
		run := jobRun{report: report, writeRate: options.WriteRate, prefix: fmt.Sprintf("run_%d_", number), putName: "put"}
		if options.RunCount > 1 {
			run.putName = run.prefix + run.putName
		}
		stdoutRun := run
		if options.Kind == HeadInFile {
			if err := t.timeNamedFiles(ctx, spec, inputs, run); err != nil {
				return nil, err
			}
			stdoutRun = run.addPrefix("stdout_")
		}
		if err := t.timeAndVerifyJob(ctx, spec, inputs, options, stdoutRun); err != nil {
			return nil, err
		}
		if options.RunCount > 1 {
			report.addUnprefixedOperations(run.prefix)
		}
	}
	if err := t.timeXargs(ctx, inputs, options, report); err != nil {
		return nil, err
	}
	return report.computeSummaries()
}

func (t *Target) timeAndVerifyJob(ctx context.Context, spec *api.JobSpec, inputs *inputSet, options JobOptions, run jobRun) error {
	status, err := t.timeJobBesideWrites(ctx, spec, run)
	if err != nil || t.isFollower() {
		return err
	}
	var expected []byte
	if options.Kind == HeadInFile {
		expected = inputs.formatExpectedHeads()
	} else {
		expected = inputs.formatExpectedOutput(inputs.Count, options.Reduce, options.OutputSize)
	}
	figures, start := run.report.Figures, time.Now()
	if err := t.verifyOutputs(ctx, status, expected); err != nil {
		return err
	}
	figures[run.prefix+"cat_seconds"], start = time.Since(start).Seconds(), time.Now()
	if err := t.verifyResults(ctx, status, inputs); err != nil {
		return err
	}
	figures[run.prefix+"results_seconds"] = time.Since(start).Seconds()
	if options.Reduce {
		return t.verifyObjectCount(ctx, status.Output, 1)
	}
	return t.verifyObjectCount(ctx, status.Output, inputs.Count)
}

func (t *Target) newJobSpec(command string, inputs ...string) *api.JobSpec {
	return &api.JobSpec{Phases: []api.Phase{{Type: api.Map, Command: command}}, Inputs: inputs, Output: client.FormatURL(t.bucket, "outputs/")}
}

// runJob returns the status of a job that has succeeded.
func runJob(ctx context.Context, submitter *client.Client, spec *api.JobSpec) (*api.JobStatus, error) {
	id, err := submitter.SubmitJob(ctx, spec)
	if err != nil {
		return nil, err
	}
	return waitForSuccess(ctx, submitter, id, client.WaitOptions{})
}

func waitForSuccess(ctx context.Context, submitter *client.Client, id string, options client.WaitOptions) (*api.JobStatus, error) {
	status, err := submitter.WaitJob(ctx, id, options)
	if err != nil || status.State == api.JobSucceeded {
		return status, err
	}
	return nil, errors.Join(
		fmt.Errorf("job %s is %s with %d failed inputs", id, status.State, status.FailedCount),
		submitter.ScanJobResults(ctx, id, true, func(result *api.TaskResult) error { return fmt.Errorf("%s: %+v", result.Input, result.Error) }))
}

// timeJobBesideWrites returns no status on a follower, which only writes until the job has ended.
func (t *Target) timeJobBesideWrites(ctx context.Context, spec *api.JobSpec, run jobRun) (*api.JobStatus, error) {
	report, writeRate, prefix, warmup := run.report, run.writeRate, run.prefix, writeWarmup
	if writeRate == 0 {
		warmup = 0
	}
	if err := t.waitForStart(ctx, prefix+"start", warmup); err != nil {
		return nil, err
	}
	stop, writeErr := make(chan struct{}), make(chan error, 1)
	if writeRate == 0 {
		writeErr <- nil
	} else {
		mix := t.newWriteMix(WriteOptions{
			Load: Load{Rate: writeRate, Warmup: writeWarmup, Duration: 24 * time.Hour}, OverwriteFraction: DefaultOverwriteFraction,
		})
		go func() {
			err := mix.runLoad(ctx, stop, report, run.putName)
			if err == nil {
				err = mix.verifyKeys(ctx)
			}
			writeErr <- err
		}()
		wait.Pause(ctx, writeWarmup)
	}
	if t.isFollower() {
		_, err := t.receiveMessage(ctx, prefix+"end", 0)
		close(stop)
		return nil, errors.Join(err, <-writeErr)
	}
	endCostWindow := t.startCostWindow(ctx, report, prefix+"per_task.")
	status, err := t.timeJob(ctx, spec, report.Figures, prefix)
	close(stop)
	err = errors.Join(err, t.sendMessage(ctx, prefix+"end", nil))
	if err == nil {
		err = endCostWindow(status.InputCount)
	}
	return status, errors.Join(err, <-writeErr)
}

// timeJob records the job's time and its submission's. A cost report also has the times at which shares of the inputs were done.
func (t *Target) timeJob(ctx context.Context, spec *api.JobSpec, figures map[string]float64, prefix string) (*api.JobStatus, error) {
	t.logStep("submitting")
	start := time.Now()
	id, err := t.getClient(0).SubmitJob(ctx, spec)
	if err != nil {
		return nil, err
	}
	figures[prefix+"submit_seconds"] = time.Since(start).Seconds()
	var options client.WaitOptions
	if t.config.ReportsCosts {
		options = client.WaitOptions{Interval: progressInterval, OnStatus: func(status *api.JobStatus) {
			for _, percent := range []int64{1, 50, 90, 99} {
				if name := fmt.Sprintf("%sseconds_to_%02d_percent", prefix, percent); figures[name] == 0 && 100*status.SucceededCount > percent*status.InputCount {
					figures[name] = time.Since(start).Seconds()
				}
			}
		}}
	}
	status, err := waitForSuccess(ctx, t.getClient(0), id, options)
	if err != nil {
		return nil, err
	}
	seconds := time.Since(start).Seconds()
	t.logStep("job %s took %.3f s", id, seconds)
	figures[prefix+"job_seconds"], figures[prefix+"inputs_per_second"] = seconds, float64(status.InputCount)/seconds
	figures[prefix+"retry_count"] = float64(status.RetryCount)
	figures[prefix+"remote_input_count"] = float64(status.RemoteInputCount)
	return status, nil
}

// formatExpectedOutput returns what "job cat" prints for a job over the first count inputs.
func (s *inputSet) formatExpectedOutput(count int, reduced bool, outputSize int) (expected []byte) {
	if reduced {
		return fmt.Appendln(nil, s.sumMatches())
	}
	for _, matchCount := range s.matchCounts[:count] {
		line := strconv.Itoa(matchCount) // fmt refuses a width of over a million.
		expected = fmt.Appendln(expected, line+strings.Repeat(" ", max(0, outputSize-1-len(line))))
	}
	return expected
}

func (t *Target) verifyOutputs(ctx context.Context, status *api.JobStatus, expected []byte) error {
	output := bytes.NewBuffer(make([]byte, 0, len(expected)))
	if err := t.getClient(1).WriteJobOutputs(ctx, status.ID, output); err != nil {
		return err
	}
	if !bytes.Equal(output.Bytes(), expected) {
		return fmt.Errorf("job %s printed %d bytes that differ from the expected %d", status.ID, output.Len(), len(expected))
	}
	return nil
}

func (t *Target) verifyResults(ctx context.Context, status *api.JobStatus, inputs *inputSet) error {
	count := 0
	err := t.getClient(1).ScanJobResults(ctx, status.ID, false, func(result *api.TaskResult) error {
		if result.Reducer != nil {
			return nil
		}
		if expected := client.FormatURL(t.bucket, inputs.getKey(count)); result.Input != expected || result.Error != nil {
			return fmt.Errorf("result %d is %+v, expected a success of %s", count, result, expected)
		}
		count++
		return nil
	})
	if err == nil && (count != inputs.Count || status.InputCount != int64(count) || status.SucceededCount != int64(count)) {
		return fmt.Errorf("job has %d results and status %+v, expected %d inputs", count, status, inputs.Count)
	}
	return err
}

func (t *Target) verifyObjectCount(ctx context.Context, url string, expected int) error {
	bucket, prefix, err := client.ParseURL(url)
	if err != nil {
		return err
	}
	count := 0
	for _, err := range t.getClient(0).ListObjects(ctx, bucket, client.ListOptions{Prefix: prefix}) {
		if err != nil {
			return err
		}
		count++
	}
	if count != expected {
		return fmt.Errorf("%s lists %d objects, expected %d", url, count, expected)
	}
	return nil
}
