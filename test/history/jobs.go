package history

import (
	"context"
	"crypto/md5"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
	"github.com/mobula-store/mobula/internal/wait"
)

const (
	// OutputPrefix precedes the keys of all outputs and files.
	OutputPrefix = "outputs/"
	// ShortNoncePrefix starts the nonce of a simulated attempt whose output is short enough to lie in its record.
	ShortNoncePrefix = "short-"
)

const (
	jobInterval      = time.Second
	sightingInterval = 300 * time.Millisecond
	linesPerInput    = 6
	// mapCommand prints linesPerInput lines of "PARTITION_KEY<tab>INPUT MD5 NONCE LINE_NUMBER".
	// The nonce and the partition keys differ between attempts. The sleep lets faults hit running tasks.
	mapCommand = `digest=$(md5sum); read -r nonce < /proc/sys/kernel/random/uuid; sleep 0.0$((RANDOM % 10))
for line in 0 1 2 3 4 5; do printf 'p%d\t%s %s %s %d\n' $((RANDOM % 32)) "$MOBULA_INPUT" "${digest%% *}" "$nonce" $line; done`
	// reduceCommand prints a nonce and then its input.
	reduceCommand = `cat /proc/sys/kernel/random/uuid -`
	// missingKey is never written. As a named input it fails a job, which then keeps its intermediate outputs.
	missingKey = dataPrefix + "missing"
)

// jobShapes are the phases of the jobs: a map, a map with a reduce, a shuffle, and a worker.
var jobShapes = [][]api.Phase{
	{{Type: api.Map, Command: mapCommand}},
	{{Type: api.Map, Command: mapCommand}, {Type: api.Reduce, Command: reduceCommand, ReducerCount: 1}},
	{{Type: api.Map, Command: mapCommand}, {Type: api.Reduce, Command: reduceCommand, ReducerCount: 3}},
	{mapWorkerPhase},
}

// CountMapLines returns the number of lines that the map attempt with nonce prints.
func CountMapLines(nonce string) int {
	if strings.HasPrefix(nonce, ShortNoncePrefix) {
		return 2
	}
	return linesPerInput
}

// runJob runs one job over keys that are being written, and reports whether it was accepted.
func (w *Workload) runJob(phases []api.Phase, random *rand.Rand) bool {
	bucket := w.recorder.history.Bucket
	job := w.newJob(phases)
	job.Spec.Inputs = []string{client.FormatURL(bucket, w.groups[random.IntN(len(w.groups))].getDirectory())}
	// Named keys, which may be absent, extend the snapshot over the hot keys of other groups.
	if random.IntN(2) == 0 {
		job.Spec.LiteralInputs = []string{client.FormatURL(bucket, missingKey)}
		for range 16 {
			job.Spec.LiteralInputs = append(job.Spec.LiteralInputs, client.FormatURL(bucket, w.groups[random.IntN(len(w.groups))].chooseKey(random)))
		}
	}
	return w.completeJob(job, random)
}

// StartOutputHold submits a job whose snapshot holds the writes of all outputs. Its glob matches nothing, so it is then rejected.
func (w *Workload) StartOutputHold() {
	job, random := w.newJob(jobShapes[0]), rand.New(rand.NewPCG(w.recorder.history.Seed, uint64(w.recorder.ReadClock())))
	job.Spec.Inputs = []string{client.FormatURL(w.recorder.history.Bucket, OutputPrefix+"*absent*")}
	w.clients.Go(func() { w.submitJob(job, random) })
}

func (w *Workload) newJob(phases []api.Phase) *Job {
	output := client.FormatURL(w.recorder.history.Bucket, OutputPrefix)
	return &Job{Spec: api.JobSpec{Phases: phases, Output: output, AllowPartial: true}, Sightings: map[string][]string{}}
}

// completeJob submits job, and records it when it has ended. It reports whether the job was accepted.
func (w *Workload) completeJob(job *Job, random *rand.Rand) bool {
	if !w.submitJob(job, random) {
		return false
	}
	w.recordJob(job)
	return true
}

// recordJob waits for a submitted job, and reads its results.
func (w *Workload) recordJob(job *Job) {
	var following sync.WaitGroup
	following.Go(func() { w.recorder.followOutputs(w.ctx, job) })
	err := w.recorder.waitForJob(w.ctx, job)
	following.Wait()
	if err == nil {
		err = RetryUntilSuccess(w.ctx, func() error { return w.recorder.readResults(w.ctx, job) })
	}
	if err != nil {
		job.Error = err.Error()
	}
	w.recorder.mutex.Lock()
	defer w.recorder.mutex.Unlock()
	w.recorder.history.Jobs = append(w.recorder.history.Jobs, job)
}

// submitJob resends the submission with one token, through random gateways, until it has an answer.
func (w *Workload) submitJob(job *Job, random *rand.Rand) bool {
	token := w.newUniqueKey(w.recorder.history.Bucket, "")
	job.Call = w.recorder.ReadClock()
	for w.stopping.Err() == nil {
		o := w.newSession(random.Int()).recordRequest(Operation{Kind: Submit}, func(ctx context.Context, c *client.Client, _ *Operation) (err error) {
			job.ID, err = c.SubmitJobWithToken(ctx, &job.Spec, token)
			return err
		})
		if job.Return = o.Return; o.isAnswered() {
			return o.Outcome == Succeeded
		}
		wait.Pause(w.stopping, failureBackoff)
	}
	return false
}

func (r *Recorder) followOutputs(ctx context.Context, job *Job) {
	var output strings.Builder
	if err := r.Failover.FollowJobOutputs(ctx, job.ID, "", &output); err != nil {
		job.FollowError = err.Error()
	}
	job.Followed = new(output.String())
}

// waitForJob lists the outputs while the job runs, to see an output that is later replaced.
func (r *Recorder) waitForJob(ctx context.Context, job *Job) error {
	return RetryUntilSuccess(ctx, func() (err error) {
		job.Status, err = r.Failover.WaitJob(ctx, job.ID, client.WaitOptions{
			Interval: sightingInterval,
			OnStatus: func(*api.JobStatus) { _, _ = r.listOutputs(ctx, r.Failover, job) }, // A later listing replaces a failed one.
		})
		job.Ended = r.ReadClock()
		return err
	})
}

func (job *Job) addSighting(url, etag string) {
	if !slices.Contains(job.Sightings[url], etag) {
		job.Sightings[url] = append(job.Sightings[url], etag)
	}
}

func (r *Recorder) listOutputs(ctx context.Context, c *client.Client, job *Job) ([]string, error) {
	if _, err := r.listPublished(ctx, c, job); err != nil {
		return nil, err
	}
	return r.listPrefix(ctx, c, job, OutputPrefix+job.ID+"/")
}

// listPrefix notes each object as a sighting.
func (r *Recorder) listPrefix(ctx context.Context, c *client.Client, job *Job, prefix string) (urls []string, err error) {
	for info, err := range c.ListObjects(ctx, r.history.Bucket, client.ListOptions{Prefix: prefix}) {
		if err != nil {
			return nil, err
		}
		url := client.FormatURL(r.history.Bucket, info.Key)
		job.addSighting(url, info.ETag)
		urls = append(urls, url)
	}
	return urls, nil
}

// readOutput notes the MD5 of an output's bytes, or that it is absent, as a sighting.
func readOutput(ctx context.Context, c *client.Client, job *Job, url string) (string, error) {
	bucket, key, err := client.ParseURL(url)
	if err != nil {
		return "", err
	}
	data, _, err := c.GetObject(ctx, bucket, key)
	if client.IsNotFound(err) {
		job.addSighting(url, "absent")
		return "", nil
	} else if err == nil {
		job.addSighting(url, fmt.Sprintf("%x", md5.Sum(data)))
	}
	return string(data), err
}

func (r *Recorder) readResults(ctx context.Context, job *Job) error {
	job.Results, job.Outputs = nil, map[string]string{}
	err := r.Failover.ScanJobResults(ctx, job.ID, false, func(result *api.TaskResult) error {
		job.Results = append(job.Results, result)
		return nil
	})
	if err != nil {
		return err
	}
	for _, result := range job.Results {
		// The intermediate outputs of a job that succeeded are deleted.
		if isIntermediate := result.Input != "" && len(job.Spec.Phases) > 1; result.Output == "" || isIntermediate && job.Status.State == api.JobSucceeded {
			continue
		}
		if job.Outputs[result.Output], err = readOutput(ctx, r.Failover, job, result.Output); err != nil {
			return err
		}
	}
	if err := r.readFiles(ctx, job); err != nil {
		return err
	}
	var concatenation strings.Builder
	if err := r.Failover.WriteJobOutputs(ctx, job.ID, &concatenation); err != nil {
		return err
	}
	job.Concatenation = concatenation.String()
	job.Listing, err = r.listOutputs(ctx, r.Failover, job)
	return err
}

// rereadOutputs reads a job's final outputs again. A failure that lasts until the end of the pass becomes the job's error.
func (s session) rereadOutputs(job *Job) error {
	if job.Error != "" && !strings.HasPrefix(job.Error, s.pass) {
		return nil
	}
	urls, err := s.listOutputs(s.ctx, s.clients[s.gateway], job)
	if err == nil && !slices.Equal(urls, job.Listing) {
		job.Error = fmt.Sprintf("%s lists the outputs %q, expected %q", s.pass, urls, job.Listing)
		return nil
	}
	urls = append(urls, job.Published...)
	for index := 0; index < len(urls) && err == nil; index++ {
		_, err = readOutput(s.ctx, s.clients[s.gateway], job, urls[index])
	}
	if job.Error = ""; err != nil {
		job.Error = fmt.Sprintf("%s: %v", s.pass, err)
	}
	return err
}
