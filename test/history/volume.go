package history

// Some paths run only under load or at size: batches of copies, results in bulk, tiny outputs inside their records,
// and the reuse of tasks' processes. Busy writers are recorded like any other client. Large jobs have too many outputs
// for that, so they are verified as they end and in each final pass, and the history keeps only the findings.

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/mobula-store/mobula/api"
	"github.com/mobula-store/mobula/client"
)

const (
	// echoCommand prints "NONCE<tab>INPUT CONTENT" for an input of one line. The nonce is also the partition key.
	// Its path has two pieces, because a program with "/proc/" in an argument gets no persistent process.
	echoCommand      = `cat | awk '{ getline nonce < ("/proc" "/sys/kernel/random/uuid"); print nonce "\t" ENVIRON["MOBULA_INPUT"], $0 }'`
	echoFileCommand  = echoCommand + ` | tee "$MOBULA_OUTPUT_DIR/${MOBULA_INPUT##*/}"`
	volumePrefix     = "volume/"
	bulkConcurrency  = 128
	busyReadInterval = 8
)

// inputSet is a prefix of inputs. It has the given input count divided by divisor.
type inputSet struct {
	name             string
	divisor          int
	minSize, maxSize float64
}

var (
	// The outputs of tinyInputs lie on both sides of the size up to which a record holds the bytes.
	tinyInputs  = inputSet{"tiny", 1, 16, 256}
	largeInputs = inputSet{"large", 4, 1 << 10, 100 << 10}
	fileInputs  = inputSet{"files", 16, 16, 16 << 10}

	echoPhase      = api.Phase{Type: api.Map, Command: echoCommand}
	largeJobShapes = []struct {
		inputs inputSet
		phases []api.Phase
	}{
		{largeInputs, []api.Phase{echoWorkerPhase}},
		{tinyInputs, []api.Phase{echoPhase}},
		{fileInputs, []api.Phase{{Type: api.Map, Command: echoFileCommand}}},
		{largeInputs, []api.Phase{echoPhase}},
		{fileInputs, []api.Phase{echoFileWorkerPhase}},
		{tinyInputs, []api.Phase{echoPhase, {Type: api.Reduce, Command: reduceCommand, ReducerCount: 8}}},
		{largeInputs, []api.Phase{echoPhase, {Type: api.Reduce, Command: reduceCommand, ReducerCount: 3}}},
		{tinyInputs, []api.Phase{echoPhase, {Type: api.Reduce, Command: reduceCommand, ReducerCount: 1}}},
	}
)

// LargeJob is the summary of a job that was verified outside the history.
type LargeJob struct {
	Status *api.JobStatus
	// Errors has what its verifications found.
	Errors []string
	// etags maps the key of each output and file to the ETag with which it was first seen.
	etags map[string]string
}

// StartBusyWriters starts clientCount writers of small objects at the first gateway of each site, which then batches their copies.
func (w *Workload) StartBusyWriters(clientCount int) {
	for index := range 2 * clientCount {
		s := w.newSession(index % 2 * len(w.recorder.clients) / 2)
		key := ""
		w.startClient(0, func(random *rand.Rand) bool {
			if key == "" || random.IntN(4) == 0 {
				key = w.newUniqueKey(fmt.Sprint(dataPrefix, "busy/", index, "/"), "key")
			}
			if !s.putObject(key, chooseSize(random, minValueSize, 8<<10)).isAnswered() {
				return false
			}
			return random.IntN(busyReadInterval) != 0 || w.newSession(random.Int()).getObject(key).isAnswered()
		})
	}
}

// StartLargeJobs stores the inputs, and then starts two clients that run jobs of up to inputCount inputs.
func (w *Workload) StartLargeJobs(inputCount int) error {
	r, contents := w.recorder, map[inputSet]map[string][]byte{}
	random := rand.New(rand.NewPCG(r.history.Seed, 0))
	for _, set := range []inputSet{tinyInputs, largeInputs, fileInputs} {
		contents[set] = map[string][]byte{}
		for index := range max(inputCount/set.divisor, 1) {
			word := fmt.Appendf(nil, "%016x", random.Uint64())
			content := append(bytes.Repeat(word, int(chooseSize(random, set.minSize, set.maxSize))/len(word)), '\n')
			contents[set][fmt.Sprint(volumePrefix, set.name, "/", index)] = content
		}
		err := visitConcurrently(w.ctx, contents[set], func(key string, content []byte) error {
			_, err := r.Failover.PutObject(w.ctx, r.history.Bucket, key, content, client.PutOptions{})
			return err
		})
		if err != nil {
			return fmt.Errorf("store the inputs: %w", err)
		}
	}
	for clientIndex := range 2 {
		shapeIndex := clientIndex * len(largeJobShapes) / 2
		w.startClient(jobInterval, func(random *rand.Rand) bool {
			shape := largeJobShapes[shapeIndex%len(largeJobShapes)]
			shapeIndex++
			job := w.newJob(shape.phases)
			job.Spec.Inputs = []string{client.FormatURL(r.history.Bucket, volumePrefix+shape.inputs.name+"/")}
			if shape.inputs == fileInputs {
				job.Spec.Publish = client.FormatURL(r.history.Bucket, w.newUniqueKey(OutputPrefix, "published")+"/")
			}
			if !w.submitJob(job, random) {
				return false
			}
			summary := r.verifyLargeJob(w.ctx, job, contents[shape.inputs])
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.history.LargeJobs = append(r.history.LargeJobs, summary)
			return true
		})
	}
	return nil
}

// visitConcurrently repeats visit for each element until it succeeds, fails with a corruptionError, or ctx ends.
func visitConcurrently[Value any](ctx context.Context, values map[string]Value, visit func(string, Value) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(bulkConcurrency)
	for key, value := range values {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() (corruption error) {
			err := RetryUntilSuccess(ctx, func() error {
				err := visit(key, value)
				if _, isCorrupt := errors.AsType[corruptionError](err); isCorrupt {
					corruption, err = err, nil
				}
				return err
			})
			return errors.Join(corruption, err)
		})
	}
	group.Go(ctx.Err)
	return group.Wait()
}

func (r *Recorder) verifyLargeJob(ctx context.Context, job *Job, inputs map[string][]byte) *LargeJob {
	summary := &LargeJob{Status: &api.JobStatus{ID: job.ID}, etags: map[string]string{}}
	if err := r.checkLargeJob(ctx, job, inputs, summary); err != nil {
		summary.Errors, summary.etags = []string{err.Error()}, nil
	}
	return summary
}

// checkLargeJob waits for job, and requires that its outputs hold each input once, and are those that were seen while it ran.
func (r *Recorder) checkLargeJob(ctx context.Context, job *Job, inputs map[string][]byte, summary *LargeJob) error {
	if err := r.waitForJob(ctx, job); err != nil {
		return fmt.Errorf("it did not end: %w", err)
	}
	summary.Status = job.Status
	if count := int64(len(inputs)); job.Status.State != api.JobSucceeded || job.Status.InputCount != count || job.Status.SucceededCount != count {
		return fmt.Errorf("its status is %+v, expected %d inputs that succeeded", job.Status, count)
	}
	var finals []*api.TaskResult
	var inputKeys []string
	var output bytes.Buffer
	bucketURL := client.FormatURL(r.history.Bucket, "")
	err := RetryUntilSuccess(ctx, func() (err error) {
		finals, inputKeys = nil, nil
		output.Reset()
		job.Listing, err = r.listOutputs(ctx, r.Failover, job)
		return errors.Join(err, r.Failover.WriteJobOutputs(ctx, job.ID, &output), r.Failover.ScanJobResults(ctx, job.ID, false, func(result *api.TaskResult) error {
			if result.Input != "" {
				inputKeys = append(inputKeys, strings.TrimPrefix(result.Input, bucketURL))
			}
			if result.Input == "" || len(job.Spec.Phases) == 1 {
				finals = append(finals, result)
			}
			return nil
		}))
	})
	if err != nil {
		return err
	}
	expectedKeys := slices.Sorted(maps.Keys(inputs))
	if !slices.Equal(inputKeys, expectedKeys) {
		return fmt.Errorf("it has %d results, expected one for each of %d inputs in order", len(inputKeys), len(inputs))
	}
	pieces, err := splitEchoes(output.Bytes(), len(job.Spec.Phases) > 1, inputs, bucketURL)
	if err != nil {
		return err
	}
	if len(pieces) != len(finals) {
		return fmt.Errorf("it printed %d outputs for %d final results", len(pieces), len(finals))
	}
	for index, result := range finals {
		urls := []string{result.Output}
		if job.Spec.Publish != "" {
			if urls = append(urls, job.Spec.Publish+path.Base(result.Input)); !slices.Equal(result.Files, urls[1:]) {
				return fmt.Errorf("%s has the files %q, expected %q", result.Input, result.Files, urls[1:])
			}
		}
		etag := fmt.Sprintf("%x", md5.Sum(pieces[index]))
		for _, url := range urls {
			if !slices.Equal(job.Sightings[url], []string{etag}) {
				return fmt.Errorf("%s was listed with the ETags %q, expected %s", url, job.Sightings[url], etag)
			}
			summary.etags[strings.TrimPrefix(url, bucketURL)] = etag
		}
	}
	if len(job.Sightings) != len(summary.etags) || len(job.Listing) != len(finals) {
		return fmt.Errorf("%d objects were seen and %d outputs remain, expected %d and %d", len(job.Sightings), len(job.Listing), len(summary.etags), len(finals))
	}
	return nil
}

// splitEchoes returns the outputs that text concatenates. Each has its inputs in order, and all together have each input once.
func splitEchoes(text []byte, isReduced bool, inputs map[string][]byte, bucketURL string) (pieces [][]byte, err error) {
	isSeen, previousKey := map[string]bool{}, ""
	for line := range bytes.Lines(text) {
		_, record, isEcho := bytes.Cut(line, []byte("\t"+bucketURL))
		if isReduced && !isEcho {
			pieces, previousKey = append(pieces, slices.Clone(line)), "" // A reducer's nonce.
			continue
		}
		key, content, _ := bytes.Cut(record, []byte(" "))
		if !isEcho || isSeen[string(key)] || string(key) <= previousKey || !bytes.Equal(content, inputs[string(key)]) || isReduced && len(pieces) == 0 {
			return nil, fmt.Errorf("the line %.150q, which follows the input %q, is a duplicate, out of order or differs from its input", line, previousKey)
		}
		if isSeen[string(key)], previousKey = true, string(key); isReduced {
			pieces[len(pieces)-1] = append(pieces[len(pieces)-1], line...)
		} else {
			pieces = append(pieces, line)
		}
	}
	if len(isSeen) != len(inputs) {
		return nil, fmt.Errorf("the outputs hold %d inputs, expected %d", len(isSeen), len(inputs))
	}
	return pieces, nil
}

// rereadLargeJobs reads every output and file of the large jobs through gateways. It calls onAnswer after each.
func (r *Recorder) rereadLargeJobs(ctx context.Context, pass string, gateways []int, onAnswer func()) {
	for _, job := range r.history.LargeJobs {
		err := visitConcurrently(ctx, job.etags, func(key, etag string) error {
			data, _, err := r.clients[gateways[rand.N(len(gateways))]].GetObject(ctx, r.history.Bucket, key)
			if err != nil && !client.IsNotFound(err) {
				return err
			}
			if onAnswer(); err != nil || fmt.Sprintf("%x", md5.Sum(data)) != etag {
				return corruptionError{fmt.Errorf("%s holds %.100q (absent: %t), expected the MD5 %s", key, data, err != nil, etag)}
			}
			return nil
		})
		if err != nil {
			job.Errors = append(job.Errors, fmt.Sprintf("%s: %v", pass, err))
		}
	}
}

func (c *checker) checkLargeJobs() {
	for _, job := range c.LargeJobs {
		for _, text := range job.Errors {
			c.reportViolation(CheckExactlyOnce, "large job %s: %s", job.Status.ID, text)
		}
	}
}
